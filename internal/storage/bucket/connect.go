package bucket

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"

	"github.com/tidewell-grid/keelson/internal/machine/names"
)

// These bound every call. A caller that needs an answer sooner sets its own deadline.
const (
	dialTimeout   = 3 * time.Second
	answerTimeout = 20 * time.Second // from a request's last byte to the reply's first
	bodyTimeout   = 5 * time.Second  // between any two bytes of an object
	callTimeout   = 2 * time.Minute  // any call but a listing, with its body
	// idleTimeout is short so that we close a pooled connection before the store does. A write
	// that races with the store's close has an unknown outcome.
	idleTimeout     = 4 * time.Second
	idleConnections = 1024
)

// Each request under way holds a connection, and a writer that cannot open a file stops. Clients leave a quarter of
// the process's descriptors. These parts of the limit stay within that, with room for the disk and the peers.
const (
	busyShare = 5
	idleShare = 64
)

// Connections returns how many requests the process's limit on open files allows to be under way.
func Connections() int { return shareOfFiles(busyShare) }

// shareOfFiles returns one part in so many of the process's descriptors.
func shareOfFiles(parts uint64) int {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for a bad argument.
	return int(max(1, min(files.Cur, math.MaxInt32)/parts))
}

// Config says where a bucket is.
type Config struct {
	// URL is s3://BUCKET/PREFIX.
	URL string
	// Endpoint is the address of a store other than Amazon S3. It is addressed in path style.
	Endpoint string
	// Credentials, if set, are used in place of those in the usual AWS_* settings.
	Credentials Credentials
	// Profile, if set, names the AWS profile whose keys and region are used in place of those.
	Profile string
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
	if cfg.Profile != "" {
		options = append(options, config.WithSharedConfigProfile(cfg.Profile))
	}
	logger := cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	load := func(ctx context.Context) (aws.Config, error) { return config.LoadDefaultConfig(ctx, options...) }
	settings, err := load(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the AWS settings: %w", blameMarkedFile(err))
	}
	settings.Region = strings.TrimSpace(cmp.Or(regionOf(cfg.Profile, settings), settings.Region))
	s := &S3{
		location: location, clock: new(storeClock), traffic: newTraffic(logger, location.Prefix),
		keys: &keyring{load: load, logger: logger, source: settings.Credentials, loaded: time.Now()},
	}
	skew := new(skew)
	s.versions = &shedder{at: location, logger: logger}
	// The settings' client is newHTTPClient's, with any roots that AWS_CA_BUNDLE names.
	tuned := func(change func(*http.Transport)) func(*s3.Options) {
		connections := &pool{client: settings.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(change)}
		c := finishesRequests{readsDates{learnsSkew{connections, skew}, s.clock}}
		return func(o *s3.Options) { o.HTTPClient = c }
	}
	s.copies.Send = s.send
	s.Methods, s.patiently = Methods{s}, tuned(func(t *http.Transport) { t.ResponseHeaderTimeout = 0 })
	s.client = s3.NewFromConfig(settings, tuned(func(t *http.Transport) { t.ResponseHeaderTimeout = answerTimeout }), func(o *s3.Options) {
		o.Credentials = s.keys
		o.HTTPSignerV4, o.DisableClockSkewCorrection = skewedSigner{o.HTTPSignerV4, skew, s.clock}, true
		o.APIOptions = append(o.APIOptions, s.traffic.install, s.versions.install, refuseForeignReplies, blameSettings, leaveEncodingUnsigned)
		tune(o, cfg.Endpoint)
	})
	s.versions.client = s.client
	if err := checkEndpoint(s.Place().Endpoint, location.Bucket); err != nil {
		return nil, err
	}
	if s.client.Options().Region == "" {
		return nil, fmt.Errorf("set AWS_REGION to the region of %s, or give an S3 endpoint", location)
	}
	return s, nil
}

// regionOf returns that of a profile which was asked for. The SDK puts AWS_REGION first, which may be the other bucket's.
func regionOf(profile string, settings aws.Config) string {
	for _, source := range settings.ConfigSources {
		if shared, ok := source.(config.SharedConfig); ok && profile != "" {
			return shared.Region
		}
	}
	return ""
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
			// A large body waits for 100 Continue. Sent sooner, it can turn an early 412 into a reset.
			t.ExpectContinueTimeout = answerTimeout / 2
		})
}

// leaveEncodingUnsigned keeps the SDK from setting Accept-Encoding before it signs, since front ends change that header.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

// finishesRequests adds what is not signed.
type finishesRequests struct{ s3.HTTPClient }

func (c finishesRequests) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Accept-Encoding", "identity")
	// The SDK leaves the version unset, and net/http then sends a body at once in spite of Expect: 100-continue.
	r.ProtoMajor, r.ProtoMinor = 1, 1
	return c.HTTPClient.Do(r)
}

func tune(o *s3.Options, endpoint string) {
	o.Logger = logging.Nop{}
	o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0 // AWS_MAX_ATTEMPTS would override the retryer.
	endpoint = strings.TrimSpace(cmp.Or(endpoint, aws.ToString(o.BaseEndpoint)))
	if endpoint == "" {
		return
	}
	o.BaseEndpoint = &endpoint
	// Other stores are known to save the framing of a checksum trailer as data, and to send the
	// whole object's checksum with a range.
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.UsePathStyle = true
	if o.Region == "" {
		o.Region = "us-east-1"
	}
}
