// Package bucket is Keelson's view of object storage: the few calls that plain S3 offers, with
// their outcomes named. It sends each once, and package transfer decides when.
package bucket

import (
	"context"
	"errors"
	"slices"
	"time"
)

// The outcomes after which a request is known not to have been applied. After any other error a
// write may still land, at any later time.
var (
	ErrNotFound     = errors.New("no such object")
	ErrPrecondition = errors.New("precondition failed") // 412
	ErrConflict     = errors.New("concurrent write")    // 409: says nothing about who won
	ErrDenied       = errors.New("denied")              // 403
	// ErrRange means that a range starts at or past the end of its object.
	ErrRange = errors.New("range is outside the object")
	// ErrSkewed is a 403 for the time of the signature alone. The next request is signed for the store's time.
	ErrSkewed = errors.New("signed for the wrong time")
)

// IsRefusal reports whether an error has one of those outcomes.
func IsRefusal(err error) bool {
	return slices.ContainsFunc([]error{ErrNotFound, ErrPrecondition, ErrConflict, ErrDenied, ErrRange, ErrSkewed}, func(outcome error) bool { return errors.Is(err, outcome) })
}

// ErrThrottled marks a 503 or 429. It is a reason to back off, not an outcome: S3 does not promise
// that a request answered with a 5xx had no effect.
var ErrThrottled = errors.New("bucket is throttling")

// These two are limits of the store that only its operator can lift.
var (
	// ErrFull says that it has no room, or that the bucket has reached its quota.
	ErrFull = errors.New("the bucket is full")
	// ErrRewrites says that it stores new objects, and fails only those that Keelson writes again and again.
	ErrRewrites = errors.New("the store refuses only rewrites")
)

// UndeletedError is that of a batch delete which has removed every key but some.
type UndeletedError struct {
	Keys []string
	Err  error
}

func (e *UndeletedError) Error() string { return e.Err.Error() }
func (e *UndeletedError) Unwrap() error { return e.Err }

// MaxBatch is the most keys in one page of a listing or one batch delete.
const MaxBatch = 1000

// MaxKeyBytes is S3's limit on a key, the bucket's prefix included.
const MaxKeyBytes = 1024

// Object is one entry of a listing.
type Object struct {
	Key      string
	Size     int64
	Modified time.Time
	// ETag has no quotes.
	ETag string
	// Archived is set for a storage class that cannot be read without being restored.
	Archived bool
}

// Store is a bucket, with keys relative to its prefix. Every write is conditional.
type Store interface {
	Get(ctx context.Context, key string) (body []byte, etag string, err error)
	// GetRange returns length bytes, or fewer if the object ends first.
	GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// Create writes with If-None-Match: *.
	Create(ctx context.Context, key string, body []byte) (etag string, err error)
	// Swap writes with If-Match. For an absent key S3 answers ErrNotFound, and some other stores
	// ErrPrecondition.
	Swap(ctx context.Context, key string, body []byte, etag string) (newETag string, err error)
	// Delete removes up to MaxBatch keys, not atomically. A key that is absent counts as removed.
	Delete(ctx context.Context, keys []string) error
	// List returns, in order, one page of the keys that have the prefix and sort behind after.
	// A page may be short, but is not empty when there is more. The order is the store's own (by
	// bytes on S3, by directory on SeaweedFS), so continue only from the last key of a page.
	List(ctx context.Context, prefix, after string) (page []Object, more bool, err error)
	// Time returns a time that the store's own clock has reached, by its replies so far, or zero if
	// none has told. It sends nothing and does not block.
	Time() time.Time
}
