package bucket

import (
	"context"
	"errors"
	"fmt"
)

// ErrUnfit means that a store was seen to mishandle a conditional write, so no fence can hold on it.
var ErrUnfit = errors.New("the store does not honour conditional writes")

const probePrefix = "_keelson/probe/"

// Probe checks that a store honours both conditions, on one small object that is kept under the
// node's name. An error that wraps ErrUnfit is a verdict, and names its reason. Any other error
// proves nothing, as when the bucket is unreachable: try again later.
func Probe(ctx context.Context, store Store, node string) error {
	key := probePrefix + node
	err := probeCreate(ctx, store, key)
	if err == nil {
		err = probeSwap(ctx, store, key)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("%w: it does not implement them: %w", ErrUnfit, err)
	}
	return err
}

func probeCreate(ctx context.Context, store Store, key string) error {
	for range 2 { // the first may find the key absent
		switch _, err := store.Create(ctx, key, []byte("probe")); {
		case errors.Is(err, ErrPrecondition):
			return nil
		case err != nil:
			return err
		}
	}
	return fmt.Errorf("%w: a PUT with If-None-Match: * replaced an existing object", ErrUnfit)
}

func probeSwap(ctx context.Context, store Store, key string) error {
	_, etag, err := store.Get(ctx, key)
	switch {
	case errors.Is(err, ErrNotFound):
		return fmt.Errorf("%w: a PUT with If-None-Match: * was refused although its key is absent", ErrUnfit)
	case err != nil:
		return err
	case etag == "":
		return fmt.Errorf("%w: it sends no ETag", ErrUnfit)
	}
	// Each body names the ETag before it, so no ETag of this key ever becomes valid again.
	body := []byte("probe after " + etag)
	if _, err := store.Swap(ctx, key, body, etag); err != nil {
		// A refusal is right if a late request from an earlier probe has changed the object.
		if errors.Is(err, ErrPrecondition) {
			if _, current, _ := store.Get(ctx, key); current == etag {
				return fmt.Errorf("%w: a PUT with If-Match and the current ETag was refused", ErrUnfit)
			}
		}
		return err
	}
	switch _, err := store.Swap(ctx, key, body, etag); {
	case err == nil:
		return fmt.Errorf("%w: a PUT with If-Match and an outdated ETag replaced the object", ErrUnfit)
	case errors.Is(err, ErrPrecondition):
		return nil
	default:
		return err
	}
}
