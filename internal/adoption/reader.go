package adoption

import (
	"context"
	"sync"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// smallObjectBytes is the size up to which an object is fetched whole, and once.
const smallObjectBytes = 256 << 10

// objectReader is the model.Objects for one object. It learns the version id from the reads, since a listing has none.
type objectReader struct {
	client bucket.Client
	task   model.OriginalTask

	mu        sync.Mutex
	whole     []byte
	versionID string
}

func (r *run) readerOf(o *listed) *objectReader {
	key := model.Alias{Object: o.Key, ETag: o.ETag}.Key()
	return &objectReader{client: bucket.ClientOf(r.Store), task: model.OriginalTask{Key: key, Size: o.Size, Mapping: r.Mapping, NonFiniteAsNull: r.NonFiniteAsNull}}
}

func (o *objectReader) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if o.task.Size > smallObjectBytes {
		return o.fetch(ctx, key, offset, length)
	}
	whole, err := o.fetch(ctx, key, 0, o.task.Size)
	if err != nil {
		return nil, err
	}
	if offset >= int64(len(whole)) {
		return nil, bucket.ErrRange
	}
	end := min(offset+length, int64(len(whole)))
	return whole[offset:end:end], nil
}

func (o *objectReader) fetch(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	o.mu.Lock()
	whole := o.whole
	o.mu.Unlock()
	if whole != nil {
		return whole, nil
	}
	reply, err := o.client.Do(ctx, bucket.Request{Op: bucket.GetRange, Key: key, Offset: offset, Length: length})
	if err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.versionID = reply.VersionID
	if o.task.Size <= smallObjectBytes {
		o.whole = reply.Body
	}
	return reply.Body, nil
}
