package keelson

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
	"github.com/tidewell-grid/keelson/model"
)

// Objects is a database's access to the bucket, with keys relative to its prefix. It can neither
// overwrite nor delete: only the fenced path removes an object. A request that is slow or lost is sent again
// beside the first.
type Objects struct {
	store         bucket.Store
	files         *hedge.Files
	confirmEpoch  func(context.Context) error
	suspectBucket func()
}

// Objects returns the node's access to the bucket.
func (n *Node) Objects() Objects {
	return Objects{n.store, n.files, n.consensus.ConfirmEpoch, n.consensus.SuspectBucket}
}

// Get reads a whole object. The error wraps model.ErrNoObject if it has gone.
func (o Objects) Get(ctx context.Context, key string) ([]byte, error) {
	body, _, err := o.files.Get(bucket.ForDatabase(ctx), o.store, key)
	return body, o.noted(nameMissing(key, err))
}

// GetRange reads part of an object, and less if the object ends first. The error wraps
// model.ErrNoObject if it has gone.
func (o Objects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := o.files.GetRange(bucket.ForDatabase(ctx), unhedged{o.store}, key, offset, length)
	return body, o.noted(err)
}

// noted passes on the error of a read. One that its caller gave up counts too, since a bucket that hangs shows no other way.
func (o Objects) noted(err error) error {
	if err != nil && !errors.Is(err, model.ErrNoObject) {
		o.suspectBucket()
	}
	return err
}

// Upload writes the object of a file that is yet to be committed. After an error
// the object may or may not exist, so upload again under a new id.
func (o Objects) Upload(ctx context.Context, key string, body []byte) error {
	if _, err := model.KeyID(key); err != nil {
		return err
	}
	if err := o.confirmEpoch(ctx); err != nil {
		return err
	}
	return o.files.Upload(ctx, o.store, key, body)
}

// UploadsAtOnce returns how many uploads the process's limit on open files allows a node. Further ones wait, so work
// that needs many of them by a deadline should take turns.
func UploadsAtOnce() int { return bucket.UploadsAtOnce() }

// unhedged is the bucket for those that send their reads again themselves.
type unhedged struct{ store bucket.Store }

func (u unhedged) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := u.store.GetRange(ctx, key, offset, length)
	return body, nameMissing(key, err)
}

func nameMissing(key string, err error) error {
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%s: %w", key, model.ErrNoObject)
	}
	return err
}
