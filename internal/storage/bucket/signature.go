package bucket

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// SignatureLife is how far the time of a signature may lie from the store's clock when its request begins.
const SignatureLife = 15 * time.Minute

// signatureRefusals are the statuses with which stores refuse the time of a signature.
var signatureRefusals = []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}

// dateNoise is how much two replies may differ in what they say of the same clock.
const dateNoise = 5 * time.Second

// skew is how far the time of a signature is put ahead of this node's clock.
type skew struct {
	// accepted is the last with which the store took a request.
	present, accepted atomic.Int64
}

// learnsSkew notes how far the store's clock is ahead of this node's, but only when a signature may have been
// refused. A time that the store accepts needs no correction, whatever Date a gateway puts on the reply.
type learnsSkew struct {
	s3.HTTPClient
	skew *skew
}

func (c learnsSkew) Do(r *http.Request) (*http.Response, error) {
	used := c.skew.present.Load()
	reply, err := c.HTTPClient.Do(r)
	if err != nil || reply.StatusCode >= http.StatusInternalServerError || r.Context().Value(flawedKey{}) != nil {
		return reply, err
	}
	if !slices.Contains(signatureRefusals, reply.StatusCode) {
		if reply.StatusCode < http.StatusBadRequest || reply.StatusCode == http.StatusPreconditionFailed { // A gateway may give any other by itself.
			c.skew.accepted.Store(used)
		}
	} else if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
		next := time.Until(date)
		if (next - time.Duration(used)).Abs() < dateNoise { // It was signed by that very Date, which may thus be a gateway's.
			next = time.Duration(c.skew.accepted.Load())
		}
		c.skew.present.Store(int64(next))
	}
	return reply, nil
}

// flawedKey is that of a context's value, which is set if its Request is meant to be refused.
type flawedKey struct{}

// sinceKey is that of a context's value, which is the Since of its Request.
type sinceKey struct{}

// skewedSigner signs for the time that learnsSkew has found, or for the Since of a request that has one.
type skewedSigner struct {
	s3.HTTPSignerV4
	skew  *skew
	clock *storeClock
}

func (s skewedSigner) SignHTTP(ctx context.Context, key aws.Credentials, r *http.Request, hash, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	now := time.Now()
	at := now.Round(0).Add(time.Duration(s.skew.present.Load()))
	if since, _ := ctx.Value(sinceKey{}).(time.Time); !since.IsZero() {
		at = notAhead(at, s.clock.read(now)).Add(-age(since, now))
	}
	return s.HTTPSignerV4.SignHTTP(ctx, key, r, hash, service, region, at, options...)
}

// notAhead keeps a fast clock from making a signature outlive SignatureLife. The store would not accept a clock that is
// ahead by more than that, so a Date which says so is a gateway's, and is ignored.
func notAhead(own, date time.Time) time.Time {
	if lead := own.Sub(date); lead > 0 && lead <= SignatureLife {
		return date
	}
	return own
}

// age asks both clocks, since only the wall clock counts a suspension, and only the monotonic one cannot be set back.
func age(since, now time.Time) time.Duration { return max(now.Sub(since), now.Round(0).Sub(since)) }

// TakesLateUploads reports whether the store has been seen to accept a signature that has expired. It asks by a read, which every
// node may make, until it has had an answer.
func (s *S3) TakesLateUploads(ctx context.Context) bool {
	if known := s.takesLate.Load(); known != nil {
		return *known
	}
	ctx, cancel := context.WithTimeout(ctx, 5*briefPatience)
	defer cancel()
	ctx = context.WithValue(context.WithValue(ctx, flawedKey{}, oldSignature), sinceKey{}, time.Now().Add(-3*SignatureLife))
	_, err := s.send(ctx, Request{Op: Get, Key: probePrefix + expiredKey})
	takes := errors.Is(err, ErrNotFound)
	if takes || IsRefusal(err) && !errors.Is(err, ErrThrottled) {
		s.takesLate.Store(&takes)
	}
	return takes
}
