package bucket

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"

	"github.com/tidewell-grid/keelson/internal/machine/names"
)

// These bound every call. A caller that needs an answer sooner sets its own deadline.
const (
	dialTimeout   = 3 * time.Second
	answerTimeout = 20 * time.Second // from a request's last byte to the reply's first
	listTimeout   = time.Minute      // the first attempt at a page, which may have to pass many old versions
	bodyTimeout   = 5 * time.Second  // between any two bytes of an object
	callTimeout   = 2 * time.Minute  // any call but a listing, retries and the transfer included
	// idleTimeout is short so that we close a pooled connection before the store does. A write
	// that races with the store's close has an unknown outcome.
	idleTimeout     = 4 * time.Second
	idleConnections = 256
	readAttempts    = 3
	maxReadBackoff  = 200 * time.Millisecond
)

// Config says where a bucket is.
type Config struct {
	// URL is s3://BUCKET/PREFIX.
	URL string
	// Endpoint is the address of a store other than Amazon S3. It is addressed in path style.
	Endpoint string
	// Credentials, if set, are used in place of those in the usual AWS_* settings.
	Credentials Credentials
	// Logger, if set, is told when the store stops working, and why.
	Logger *slog.Logger
}

// Credentials are a static access key.
type Credentials struct {
	AccessKeyID     string
	SecretAccessKey string
}

// Open returns the Store that cfg names. It sends no request, so it succeeds with the bucket down.
func Open(ctx context.Context, cfg Config) (*S3, error) {
	location, err := ParseLocation(cfg.URL)
	if err != nil {
		return nil, err
	}
	options := []func(*config.LoadOptions) error{config.WithHTTPClient(newHTTPClient())}
	if key := cfg.Credentials; key != (Credentials{}) {
		provider := credentials.NewStaticCredentialsProvider(key.AccessKeyID, key.SecretAccessKey, "")
		options = append(options, config.WithCredentialsProvider(provider))
	}
	if cfg.Endpoint != "" {
		if u, err := url.Parse(cfg.Endpoint); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, fmt.Errorf("S3 endpoint %q must have the form http://HOST:PORT or https://HOST", cfg.Endpoint)
		}
	}
	settings, err := config.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return nil, fmt.Errorf("read the AWS settings: %w", err)
	}
	followKeysFile(ctx, &settings)
	clock, calls := new(storeClock), newTraffic(cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), location.Prefix)
	wrap := func(c s3.HTTPClient) s3.HTTPClient { return awaitsContinue{followsUploads{readsDates{c, clock}}} }
	// The settings' client is newHTTPClient's, with any roots that AWS_CA_BUNDLE names.
	tuned := func(change func(*http.Transport)) func(*s3.Options) {
		c := wrap(settings.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(change))
		return func(o *s3.Options) { o.HTTPClient = c }
	}
	client := s3.NewFromConfig(settings, func(o *s3.Options) {
		o.HTTPClient = wrap(o.HTTPClient)
		o.APIOptions = append(o.APIOptions, calls.install, refuseForeignReplies)
		tune(o, cfg.Endpoint)
	})
	if client.Options().Region == "" {
		return nil, fmt.Errorf("set AWS_REGION to the region of %s, or give an S3 endpoint", location)
	}
	reads := newReadSlots()
	return &S3{
		client: client, location: location, clock: clock, traffic: calls,
		uploads: make(slots, UploadsAtOnce()), reads: reads,
		withinSlots: tuned(func(t *http.Transport) { t.MaxConnsPerHost = cap(reads.all) + cap(reads.spare) }),
		patiently:   tuned(func(t *http.Transport) { t.ResponseHeaderTimeout = 0 }),
	}, nil
}

func newHTTPClient() *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().
		WithTransportOptions(func(t *http.Transport) {
			t.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
				return names.Dial(ctx, address, dialTimeout)
			}
			// Over HTTP/2 a request and all its copies would share one connection, and keep it when it falls silent.
			t.Protocols = new(http.Protocols)
			t.Protocols.SetHTTP1(true)
			t.TLSClientConfig.NextProtos = []string{"http/1.1"}
			t.MaxIdleConns = min(idleConnections, shareOfFiles(idleShare))
			t.MaxIdleConnsPerHost = t.MaxIdleConns
			t.IdleConnTimeout = idleTimeout
			t.ResponseHeaderTimeout = answerTimeout
			// A large body waits for 100 Continue. Sent sooner, it can turn an early 412 into a reset.
			t.ExpectContinueTimeout = answerTimeout / 2
		})
}

// awaitsContinue marks requests as HTTP/1.1. The SDK leaves the version unset, and net/http then
// sends a body at once in spite of the SDK's Expect: 100-continue.
type awaitsContinue struct{ s3.HTTPClient }

func (c awaitsContinue) Do(r *http.Request) (*http.Response, error) {
	r.ProtoMajor, r.ProtoMinor = 1, 1
	return c.HTTPClient.Do(r)
}

func tune(o *s3.Options, endpoint string) {
	o.Logger = logging.Nop{}
	// AWS_MAX_ATTEMPTS would otherwise override the retryer below.
	o.RetryMaxAttempts = 0
	// Its retries have a budget, so a store that throttles gets little more traffic than was asked for.
	o.Retryer = retry.NewStandard(func(r *retry.StandardOptions) {
		r.MaxAttempts = readAttempts
		r.Backoff = retry.NewExponentialJitterBackoff(maxReadBackoff)
	})
	if endpoint != "" {
		o.BaseEndpoint = &endpoint
	}
	if o.BaseEndpoint == nil {
		return
	}
	// Other stores are known to save the framing of a checksum trailer as data, and to send the
	// whole object's checksum with a range.
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.UsePathStyle = true
	if o.Region == "" {
		o.Region = "us-east-1"
	}
}
