package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
)

var errWrongRange = errors.New("the store sent another range")

// S3 is a Store on Amazon S3 or a compatible server. Reads are retried briefly; writes never are.
type S3 struct {
	client   *s3.Client
	location Location
	clock    *storeClock
	traffic  *traffic
	uploads  slots
	reads    readSlots
	// withinSlots gives reads of data no more connections than they have slots, since a dial outlasts a request that is cancelled.
	withinSlots func(*s3.Options)
	// patiently is the option of a listing.
	patiently func(*s3.Options)
}

func sendOnce(o *s3.Options) { o.Retryer = aws.NopRetryer{} }

// withContentMD5 sums a request as S3 first asked, in place of the SDK's CRC32. Many other stores take
// no batch delete without it, and some refuse a request that has both.
func withContentMD5(o *s3.Options) {
	if o.BaseEndpoint == nil {
		return
	}
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		_, _ = stack.Initialize.Remove("AWSChecksum:SetupInputContext") // with it gone, the SDK adds no sum
		return smithyhttp.AddContentChecksumMiddleware(stack)
	})
}

// Place returns where the store is.
func (s *S3) Place() Place { return Place{s.location, aws.ToString(s.client.Options().BaseEndpoint)} }

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string) ([]byte, string, error) {
	body, out, err := s.get(ctx, key, 0, mostOf(key), nil)
	if err != nil {
		return nil, "", err
	}
	return body, aws.ToString(out.ETag), nil
}

// GetRange implements Store.
func (s *S3) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := checkRange(offset, length); err != nil {
		return nil, err
	}
	body, out, err := s.get(ctx, key, offset, length, byteRange(offset, length))
	if err != nil {
		return nil, err
	}
	if len(body) == 0 { // some stores ignore a range on an empty object
		return nil, fmt.Errorf("get %s: %w", key, ErrRange)
	}
	if !startsAt(out, offset) {
		return nil, fmt.Errorf("get %s: %w: asked for bytes from %d, and got %q", key, errWrongRange, offset, aws.ToString(out.ContentRange))
	}
	return body, nil
}

func (s *S3) get(ctx context.Context, key string, offset, most int64, part *string) ([]byte, *s3.GetObjectOutput, error) {
	if err := checkKey(s.location.Prefix, key); err != nil {
		return nil, nil, err
	}
	d := download{client: s.client, offset: offset, most: most, in: s3.GetObjectInput{Bucket: &s.location.Bucket, Key: s.absolute(key), Range: part}}
	var err error
	if strings.HasPrefix(key, ownPrefix) {
		err = d.run(ctx)
	} else {
		err = s.reads.run(ctx, key, func(ctx context.Context) error { return d.run(ctx, s.withinSlots) })
	}
	if err != nil {
		return nil, nil, fmt.Errorf("get %s: %w", key, err)
	}
	return d.body.Bytes()[:min(int64(d.body.Len()), most)], d.first, nil
}

// Create implements Store.
func (s *S3) Create(ctx context.Context, key string, body []byte) (string, error) {
	return s.put(ctx, key, body, &s3.PutObjectInput{IfNoneMatch: new("*")})
}

// Swap implements Store.
func (s *S3) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if err := checkETag(etag); err != nil {
		return "", err
	}
	return s.put(ctx, key, body, &s3.PutObjectInput{IfMatch: &etag})
}

func (s *S3) put(ctx context.Context, key string, body []byte, in *s3.PutObjectInput) (string, error) {
	if err := checkKey(s.location.Prefix, key); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	release, err := s.uploads.take(ctx, key)
	if err != nil {
		return "", fmt.Errorf("put %s: wait for other uploads: %w", key, err)
	}
	defer release()
	in.Bucket, in.Key, in.Body = &s.location.Bucket, s.absolute(key), bytes.NewReader(body)
	out, err := s.client.PutObject(ctx, in, sendOnce, withContentMD5, withLateBody(ctx))
	if err != nil {
		return "", fmt.Errorf("put %s: %w", key, classify(err))
	}
	return *out.ETag, nil
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, keys []string) error {
	if err := checkBatch(s.location.Prefix, keys); err != nil || len(keys) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	batch := &types.Delete{Quiet: new(true)}
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: s.absolute(key)})
	}
	out, err := s.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &s.location.Bucket, Delete: batch}, sendOnce, withContentMD5)
	if err != nil {
		return fmt.Errorf("delete %d keys: %w", len(keys), classify(err))
	}
	// The SDK reads any page as a result with no errors.
	if reply, ok := awsmiddleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response); ok && strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html") {
		return errors.New("delete: the reply is a web page, and not the store's")
	}
	// A 200 says only that the batch was read; each key has its own outcome.
	failures := slices.DeleteFunc(out.Errors, func(failure types.Error) bool { return aws.ToString(failure.Code) == "NoSuchKey" })
	if len(failures) == 0 {
		return nil
	}
	first := failures[0]
	cause := classify(&smithy.GenericAPIError{Code: aws.ToString(first.Code), Message: aws.ToString(first.Message)})
	left := &UndeletedError{Err: fmt.Errorf("delete %d keys: %d failed, among them %s: %w", len(keys), len(failures), aws.ToString(first.Key), cause)}
	for _, failure := range failures {
		key, ours := strings.CutPrefix(aws.ToString(failure.Key), s.location.Prefix)
		if !ours || !slices.Contains(keys, key) {
			return left.Err // It may be any of them.
		}
		left.Keys = append(left.Keys, key)
	}
	return left
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix, after string) ([]Object, bool, error) {
	run, limited := ctx.Value(emptyRunKey{}).(*emptyRun)
	if !limited {
		return ListPatiently(ctx, machine.System(), s, prefix, after, listTimeout, timers.SlowestListing, func() {})
	}
	in := &s3.ListObjectsV2Input{
		Bucket:  &s.location.Bucket,
		Prefix:  s.absolute(prefix),
		MaxKeys: new(int32(MaxBatch)),
		// Without this, one foreign key that XML cannot carry would spoil its whole page.
		EncodingType: types.EncodingTypeUrl,
	}
	// SeaweedFS forgets the prefix when it is asked to start outside it.
	if after != "" && strings.HasPrefix(after, prefix) {
		in.StartAfter = s.absolute(after)
	} else if after > prefix {
		return nil, false, nil
	}
	// S3 may send an empty page that is not the last, as it does over a run of delete markers.
	in.ContinuationToken = run.token.Load()
	for {
		out, err := s.client.ListObjectsV2(ctx, in, s.patiently)
		if err != nil {
			return nil, false, fmt.Errorf("list %s: %w", prefix, classify(err))
		}
		if page, err := s.relative(out); err != nil || len(page) > 0 || !aws.ToBool(out.IsTruncated) {
			return page, aws.ToBool(out.IsTruncated), err
		}
		if next := aws.ToString(out.NextContinuationToken); next == "" || next == aws.ToString(in.ContinuationToken) {
			return nil, false, fmt.Errorf("list %s: the store has more, and does not say from where", prefix)
		}
		in.ContinuationToken = out.NextContinuationToken
		run.pass(in.ContinuationToken)
	}
}

func (s *S3) absolute(key string) *string { return new(s.location.Prefix + key) }

func (s *S3) relative(out *s3.ListObjectsV2Output) (page []Object, err error) {
	for _, entry := range out.Contents {
		key := aws.ToString(entry.Key)
		if out.EncodingType == types.EncodingTypeUrl {
			if key, err = url.QueryUnescape(key); err != nil {
				return nil, fmt.Errorf("list: %w", err)
			}
		}
		// The prefix itself is a key when a console has made a "folder" for it.
		if key, ours := strings.CutPrefix(key, s.location.Prefix); ours && key != "" {
			page = append(page, Object{Key: key, Size: aws.ToInt64(entry.Size), Modified: aws.ToTime(entry.LastModified)})
		}
	}
	return page, nil
}

// A 404 or a 409 names an outcome only with its code. A missing bucket, or a proxy with no route,
// answers 404 too, and must not be taken for an absent object.
var (
	outcomeByCode = map[string]error{
		"NoSuchKey":                  ErrNotFound,
		"ConditionalRequestConflict": ErrConflict,
		"OperationAborted":           ErrConflict,
		"MissingContentMD5":          errors.ErrUnsupported,
		"SlowDown":                   ErrThrottled,
	}
	outcomeByStatus = map[int]error{
		http.StatusForbidden:                    ErrDenied,
		http.StatusPreconditionFailed:           ErrPrecondition,
		http.StatusRequestedRangeNotSatisfiable: ErrRange,
		http.StatusTooManyRequests:              ErrThrottled,
		http.StatusServiceUnavailable:           ErrThrottled,
		http.StatusNotImplemented:               errors.ErrUnsupported,
	}
)

// classify adds to an SDK error the outcome that it proves, if any.
func classify(err error) error {
	var code string
	var status int
	if answer := smithy.APIError(nil); errors.As(err, &answer) {
		code = answer.ErrorCode()
	}
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		status = response.HTTPStatusCode()
	}
	// The SDK's budget of retries runs out when many reads have failed, whatever this one's error.
	if _, spent := errors.AsType[ratelimit.QuotaExceededError](err); spent {
		return fmt.Errorf("%w: %w", ErrThrottled, err)
	}
	if outcome := cmp.Or(outcomeByStatus[status], outcomeByCode[code]); outcome != nil {
		return fmt.Errorf("%w: %w", outcome, err)
	}
	return err
}
