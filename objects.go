package keelson

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/quota"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// Objects is a database's access to the bucket, with keys relative to its prefix. It can neither overwrite nor
// delete: only the fenced path removes an object. Its requests wait in the node's queue, where folders take turns.
// One that fails or seems lost is sent again, so a caller should not repeat a call at once.
type Objects struct {
	reads, uploads transfer.Store
	confirmEpoch   func(context.Context) error
	suspectBucket  func()
	quota          *quota.Meter
}

// Objects returns the node's access to the bucket.
func (n *Node) Objects() Objects {
	return Objects{n.transfers.As(transfer.Query), n.transfers.As(transfer.Ingest), n.consensus.ConfirmEpoch, n.consensus.SuspectBucket, &n.quota}
}

// Get reads a whole object. The error wraps model.ErrNoObject if it has gone. An empty object counts as gone,
// since maintenance leaves those at keys that must not be written again.
func (o Objects) Get(ctx context.Context, key string) ([]byte, error) {
	body, _, err := o.reads.Get(ctx, key)
	if err == nil && len(body) == 0 {
		err = bucket.ErrNotFound
	}
	return body, o.noted(transfer.NameMissing(key, err))
}

// GetRange reads part of an object, and less if the object ends first. The error wraps
// model.ErrNoObject if it has gone.
func (o Objects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := o.reads.Objects().GetRange(ctx, key, offset, length)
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
//
// The bucket takes none of its requests that comes over 15 minutes after the call, or after the txn.Arrival of a write.
// So under the default grace none can store the object again once it has been deleted.
func (o Objects) Upload(ctx context.Context, key string, body []byte) error {
	since, ofWrite := txn.Arrival(ctx)
	if !ofWrite {
		since = time.Now()
	}
	if _, err := model.KeyID(key); err != nil {
		return err
	}
	if err := o.quota.Admit(len(body)); err != nil {
		return err
	}
	if err := o.confirmEpoch(ctx); err != nil {
		return err
	}
	_, err := o.uploads.Do(ctx, bucket.Request{Op: bucket.Create, Key: key, Body: body, Since: since})
	return err
}

// UploadWait estimates how long the last of so many further uploads would wait in the node's queue, so that a database
// can refuse a write which it could not save in time. If throttled is set, the store takes only so many uploads a
// second, and fewer and larger files would save more.
func (o Objects) UploadWait(uploads int) (wait time.Duration, throttled bool) {
	return o.uploads.UploadWait(uploads)
}

// UploadsAtOnce returns how many uploads the process's limit on open files allows a node, and as many reads. Further
// ones wait, so work that needs many of them by a deadline should take turns.
func UploadsAtOnce() int { return transfer.AtOnce(bucket.Connections()) }

// newlyCommitted returns a function that adds up the files which the catalog has gained since its last call. The objects
// of adopted files were there before, and so were those that a starting node catches up on.
func (n *Node) newlyCommitted() func() int64 {
	var seen uint64
	started := time.Now()
	return func() (bytes int64) {
		view := n.replica.View()
		if view == nil {
			return 0
		}
		for file := range view.Catalog().AddedAfter(cmp.Or(seen, view.Position().Index)) {
			if !model.IsAlias(file.Key) && file.ID.Timestamp().After(started) {
				bytes += int64(file.Bytes)
			}
		}
		seen = view.Position().Index
		return bytes
	}
}

// traffic tells the server how the node's requests to the bucket go.
type traffic struct {
	store *bucket.S3
	queue transfer.Store
	quota *quota.Meter
}

func (t traffic) Failure() error     { return t.store.Failure() }
func (t traffic) Full() error        { return t.quota.Full() }
func (t traffic) Throttling() string { return t.queue.Throttling() }

func (t traffic) Collectors() []prometheus.Collector {
	return append(t.queue.Collectors(), t.store.Collector())
}
