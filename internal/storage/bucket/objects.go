package bucket

import (
	"context"
	"fmt"
	"iter"
)

// Objects yields, in order, every object whose key has the prefix. An error ends the sequence.
func Objects(ctx context.Context, store Store, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for after, more := "", true; more; {
			var page []Object
			var err error
			if page, more, err = store.List(ctx, prefix, after); err != nil {
				yield(Object{}, fmt.Errorf("list %q: %w", prefix, err))
				return
			}
			for _, o := range page {
				if after = o.Key; !yield(o, nil) {
					return
				}
			}
		}
	}
}

// Replace writes over the object that has the ETag, or with none creates it, and returns the new ETag.
func Replace(ctx context.Context, store Store, key string, body []byte, etag string) (string, error) {
	if etag == "" {
		return store.Create(ctx, key, body)
	}
	return store.Swap(ctx, key, body, etag)
}
