package bucket

import (
	"cmp"
	"context"
	"errors"
)

// Offer sends a write whose condition cannot hold, and takes the refusal for success, as it does the word that
// another write of the key is under way. It fails as a real write would if this node lacks the right or the route.
func Offer(ctx context.Context, store Store, key string, body []byte) error {
	_, err := store.Swap(ctx, key, body, NoETag)
	if errors.Is(err, ErrPrecondition) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) {
		return nil
	}
	return cmp.Or(err, errors.New("the bucket ignored If-Match on "+key))
}
