package keelson

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Objects is a database's access to the bucket, with keys relative to its prefix. It can neither
// overwrite nor delete: only the fenced path removes an object.
type Objects struct {
	store        bucket.Store
	confirmEpoch func(context.Context) error
}

// Objects returns the node's access to the bucket.
func (n *Node) Objects() Objects { return Objects{n.store, n.consensus.ConfirmEpoch} }

// Get reads a whole object. The error wraps model.ErrNoObject if it has gone.
func (o Objects) Get(ctx context.Context, key string) ([]byte, error) {
	body, _, err := o.store.Get(ctx, key)
	return body, nameMissing(key, err)
}

// GetRange reads part of an object, and less if the object ends first. The error wraps
// model.ErrNoObject if it has gone.
func (o Objects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := o.store.GetRange(ctx, key, offset, length)
	return body, nameMissing(key, err)
}

// Upload writes the object of a file that is yet to be committed. It is sent once. After an error
// the object may or may not exist, so upload again under a new id.
func (o Objects) Upload(ctx context.Context, key string, body []byte) error {
	if _, err := model.KeyID(key); err != nil {
		return err
	}
	if err := o.confirmEpoch(ctx); err != nil {
		return err
	}
	_, err := o.store.Create(ctx, key, body)
	return err
}

func nameMissing(key string, err error) error {
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%s: %w", key, model.ErrNoObject)
	}
	return err
}
