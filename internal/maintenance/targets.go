package maintenance

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// targets are the keys of a batch delete, as they are to be sent.
type targets struct {
	sent []string
	// asked holds the tombstone's key for each that is sent.
	asked []string
	// unseen names the originals that the bucket did not answer for.
	unseen bucket.UndeletedError
}

// targetsOf looks at each original that is deleted by its ETag. It may have to read one whole, so it has no batch's time limit.
func (w *worker) targetsOf(ctx context.Context, keys []string) targets {
	plain := slices.DeleteFunc(slices.Clone(keys), bucket.IsUnversioned)
	originals := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !bucket.IsUnversioned(key) })
	t := targets{sent: plain, asked: slices.Clone(plain)}
	for some := range slices.Chunk(originals, originalsAtOnce) {
		found, failures := make([]string, len(some)), make([]error, len(some))
		_ = machine.Each(w.Runtime, some, func(i int, key string) error {
			found[i], failures[i] = bucket.WithPresentETag(ctx, w.Bucket, key)
			return nil
		})
		for i, key := range some {
			if failures[i] == nil {
				t.sent, t.asked = append(t.sent, found[i]), append(t.asked, key)
			} else {
				t.unseen = bucket.UndeletedError{Keys: append(t.unseen.Keys, key), Err: failures[i]}
			}
		}
	}
	return t
}

// delete names what is left by the keys of the tombstones.
func (t targets) delete(ctx context.Context, store bucket.Store) error {
	err := store.Delete(ctx, t.sent)
	partial, named := errors.AsType[*bucket.UndeletedError](err)
	left := t.unseen
	switch {
	case named:
		left.Err = err
		for _, key := range partial.Keys {
			left.Keys = append(left.Keys, t.asked[slices.Index(t.sent, key)])
		}
	case err != nil, left.Err == nil:
		return err
	}
	return &left
}
