package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// S3 is a Store and a Client on Amazon S3 or a compatible server. It sends each request at once, and only once.
// Queues and repeats belong to package transfer.
type S3 struct {
	Methods
	client   *s3.Client
	location Location
	keys     *keyring
	clock    *storeClock
	traffic  *traffic
	copies   Copies
	// heedsCondition is nil until a conditional delete has been tried.
	heedsCondition atomic.Pointer[bool]
	// patiently is the option of a listing, whose caller sets the only limit. Writes have it too until slowUntil, in Unix nanoseconds.
	patiently func(*s3.Options)
	slowUntil atomic.Int64
	versions  *shedder
	// takesLate is nil until TakesLateUploads knows.
	takesLate atomic.Pointer[bool]
}

// Place returns where the store is.
func (s *S3) Place() Place { return Place{s.location, aws.ToString(s.client.Options().BaseEndpoint)} }

// Do implements Client.
func (s *S3) Do(ctx context.Context, r Request) (Reply, error) { return s.copies.Do(ctx, r) }

// send takes an alias as it is spelt.
func (s *S3) send(ctx context.Context, r Request) (reply Reply, err error) {
	growStack(0)
	if err := r.check(s.location.Prefix); err != nil {
		return reply, err
	}
	if r.Op == List {
		return s.list(ctx, r)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r.Moved = cmp.Or(r.Moved, new(atomic.Int64))
	switch r.Op {
	case Delete:
		return reply, s.delete(ctx, r.Keys)
	case Create, Swap:
		return s.put(ctx, r)
	}
	if reply, err = s.get(ctx, r); err != nil {
		err = fmt.Errorf("get %s: %w", r.Key, err)
	}
	return reply, err
}

func (s *S3) put(ctx context.Context, r Request) (Reply, error) {
	in := &s3.PutObjectInput{Bucket: &s.location.Bucket, Key: s.absolute(r.Key), Body: r.Content()}
	if r.Op == Create {
		in.IfNoneMatch = new("*")
	} else {
		in.IfMatch = &r.ETag
	}
	ctx = context.WithValue(ctx, sinceKey{}, r.Since)
	if r.flaw != noFlaw {
		ctx = context.WithValue(ctx, flawedKey{}, r.flaw)
	}
	began := time.Now()
	defer s.notePut(began)
	out, err := s.client.PutObject(ctx, in, withContentMD5(r.flaw), func(o *s3.Options) {
		if began.UnixNano() < s.slowUntil.Load() {
			s.patiently(o)
		}
		if o.HTTPClient = (followsUploads{o.HTTPClient, r.Moved}); r.flaw == lateBody {
			o.HTTPClient = delaysBodies{o.HTTPClient}
		}
	})
	if err != nil {
		return Reply{}, fmt.Errorf("put %s: %w", r.Key, classify(err))
	}
	return Reply{ETag: *out.ETag}, nil
}

// notePut lifts answerTimeout from the next writes if one has taken that long. Otherwise a store that always does would take none.
func (s *S3) notePut(began time.Time) {
	const slowSpell = 10 * time.Minute
	if now := time.Now(); now.Sub(began) >= answerTimeout {
		s.slowUntil.Store(now.Add(slowSpell).UnixNano())
	}
}

func (s *S3) deleteBatch(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	batch, named := &types.Delete{Quiet: new(true)}, map[string][]string{}
	for _, key := range keys {
		alias := resolve(key)
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: s.absolute(alias.Object), VersionId: versionOf(alias), ETag: conditionOf(alias)})
		named[alias.Object] = append(named[alias.Object], key)
	}
	out, err := s.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &s.location.Bucket, Delete: batch}, withContentMD5(noFlaw))
	refusal, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if errors.Is(classify(err), errors.ErrUnsupported) || answered && refusal.HTTPStatusCode() == http.StatusMethodNotAllowed {
		return s.deleteSingly(ctx, keys)
	}
	if err != nil {
		return fmt.Errorf("delete %d keys: %w", len(keys), classify(err))
	}
	if isWebPage(out.ResultMetadata) {
		return errors.New("delete: the reply is a web page, and not the store's")
	}
	// A 200 says only that the batch was read; each key has its own outcome.
	failures := slices.DeleteFunc(out.Errors, func(failure types.Error) bool {
		return isGone(outcomeByCode[aws.ToString(failure.Code)])
	})
	if len(failures) == 0 {
		return nil
	}
	first := failures[0]
	cause := classify(&smithy.GenericAPIError{Code: aws.ToString(first.Code), Message: aws.ToString(first.Message)})
	left := &UndeletedError{Err: fmt.Errorf("delete %d keys: %d failed, among them %s: %w", len(keys), len(failures), aws.ToString(first.Key), cause)}
	for _, failure := range failures {
		key, ours := strings.CutPrefix(aws.ToString(failure.Key), s.location.Prefix)
		if !ours || named[key] == nil {
			return left.Err // It may be any of them.
		}
		left.Keys = append(left.Keys, named[key]...)
	}
	return left
}

// mostFailuresInARow ends a series of single deletes, so that a store which is down or overloaded is left alone.
const mostFailuresInARow = 3

// deleteSingly is for a store with no batch delete. As in a batch, a key that is denied holds up no other.
// One that fails in another way is tried again after the rest.
func (s *S3) deleteSingly(ctx context.Context, keys []string) error {
	denied, queue, failures := new(UndeletedError), slices.Clone(keys), 0
	for len(queue) > 0 {
		key := queue[0]
		queue = queue[1:]
		err := s.deleteOne(ctx, key)
		switch {
		case err == nil:
			failures = 0
		case errors.Is(err, ErrDenied):
			denied.Keys, denied.Err = append(denied.Keys, key), cmp.Or(denied.Err, err)
		default:
			queue = append(queue, key)
			failures++
		}
		if failures == mostFailuresInARow {
			return &UndeletedError{Keys: slices.Concat(denied.Keys, queue), Err: err}
		}
	}
	if denied.Err != nil {
		return denied
	}
	return nil
}

func (s *S3) deleteOne(ctx context.Context, key string) error {
	alias := resolve(key)
	out, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.location.Bucket, Key: s.absolute(alias.Object), VersionId: versionOf(alias), IfMatch: conditionOf(alias)})
	if err == nil && isWebPage(out.ResultMetadata) {
		err = errForeignReply
	}
	err = classify(err)
	if err == nil || isGone(err) {
		return nil
	}
	return fmt.Errorf("delete %s: %w", key, err)
}

// isWebPage reports whether a gateway has answered a delete. The SDK reads any page as a result with no errors.
func isWebPage(result middleware.Metadata) bool {
	reply, ok := awsmiddleware.GetRawResponse(result).(*smithyhttp.Response)
	return ok && reply.StatusCode != http.StatusNoContent && strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html")
}

func (s *S3) absolute(key string) *string { return new(s.location.Prefix + key) }

// ErrBadRequest marks a 400. S3 also gives that for an object which it cannot decrypt.
var ErrBadRequest = errors.New("bad request")

// A 404 or a 409 names an outcome only with its code. A missing bucket, or a proxy with no route,
// answers 404 too, and must not be taken for an absent object.
var (
	outcomeByCode = map[string]error{
		"NoSuchKey":                      ErrNotFound,
		"NoSuchVersion":                  ErrNotFound,
		"PreconditionFailed":             ErrPrecondition,
		"ConditionalRequestConflict":     ErrConflict,
		"OperationAborted":               ErrConflict,
		"MissingContentMD5":              errors.ErrUnsupported,
		"NotImplemented":                 errors.ErrUnsupported,
		"InvalidRequest":                 errors.ErrUnsupported,
		"InvalidArgument":                errors.ErrUnsupported,
		"QuotaExceeded":                  ErrFull,
		"XMinioAdminBucketQuotaExceeded": ErrFull,
		"XMinioStorageFull":              ErrFull,
		"SlowDown":                       ErrThrottled,
	}
	outcomeByStatus = map[int]error{
		http.StatusBadRequest:                   ErrBadRequest,
		http.StatusForbidden:                    ErrDenied,
		http.StatusPreconditionFailed:           ErrPrecondition,
		http.StatusRequestedRangeNotSatisfiable: ErrRange,
		http.StatusTooManyRequests:              ErrThrottled,
		http.StatusServiceUnavailable:           ErrThrottled,
		http.StatusInsufficientStorage:          ErrFull,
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
	if code == "RequestTimeTooSkewed" { // Its status is that of a denial, which nobody tries again.
		return fmt.Errorf("%w: %w", ErrSkewed, err)
	}
	for _, outcome := range []error{outcomeByCode[code], outcomeByStatus[status]} {
		if outcome != nil && !errors.Is(err, outcome) {
			err = fmt.Errorf("%w: %w", outcome, err)
		}
	}
	return err
}
