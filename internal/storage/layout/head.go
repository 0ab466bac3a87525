package layout

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const headFormat = 1

// Head names the latest intent that passed the gate. It changes only by If-Match, and is never
// deleted. No two swaps have the same body, because an ETag may be a hash of the body, and a
// repeated one would let a late request through.
type Head struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`
	Term    uint64 `json:"term"`
	Nonce   uint64 `json:"nonce,string"`
	Index   uint64 `json:"index"`
	// Attempt counts the swaps that were sent under this nonce.
	Attempt uint64 `json:"attempt"`
	Node    string `json:"node"`
}

// ErrHeadDamaged says that the object at HeadKey is no head.
var ErrHeadDamaged = errors.New(HeadKey + " is damaged")

// ReadHead returns the head and its ETag, or bucket.ErrNotFound. ErrHeadDamaged comes with the ETag too.
func ReadHead(ctx context.Context, store bucket.Store) (head Head, etag string, err error) {
	body, etag, err := store.Get(ctx, HeadKey)
	if err != nil {
		return head, "", fmt.Errorf("read %s: %w", HeadKey, err)
	}
	if err := bucket.UnmarshalRecord(body, &head); err != nil || head.Format == 0 {
		return Head{}, etag, cmp.Or(bucket.Confirm(ctx, store, HeadKey, body), ErrHeadDamaged)
	}
	if head.Format != headFormat {
		return head, "", fmt.Errorf("%s has format %d, and this build reads only format %d", HeadKey, head.Format, headFormat)
	}
	return head, etag, nil
}

// WriteHead replaces the head that has the ETag, or with none creates it, and returns the new ETag.
func WriteHead(ctx context.Context, store bucket.Store, head Head, etag string) (string, error) {
	head.Format = headFormat
	body, err := bucket.MarshalRecord(head)
	if err == nil {
		etag, err = bucket.Replace(ctx, store, HeadKey, body, etag)
	}
	if err != nil {
		return "", fmt.Errorf("write %s: %w", HeadKey, err)
	}
	return etag, nil
}
