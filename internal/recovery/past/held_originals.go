package past

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// A backup of a history that a restore has ended may need files that only that history had adopted. No later state lists those,
// and no listing can tell their objects from anybody else's. So the restore names them, for the mirror that must copy them.

type heldOriginals struct {
	Files []heldOriginal `json:"files"`
}

type heldOriginal struct {
	Key   string `json:"key"`
	Bytes uint64 `json:"bytes"`
	Meta  []byte `json:"meta,omitempty"`
}

// WriteHeldOriginals keeps the keys, the sizes and the metadata of some files.
func (b Bucket) WriteHeldOriginals(ctx context.Context, epoch uint64, files []model.File) error {
	var held heldOriginals
	for _, file := range files {
		held.Files = append(held.Files, heldOriginal{file.Key, file.Bytes, file.Meta})
	}
	return writeRecord(ctx, b.Store, layout.HeldOriginalsKey(epoch), held)
}

// ReadHeldOriginals returns none if the restore that began an epoch has left none.
func (b Bucket) ReadHeldOriginals(ctx context.Context, epoch uint64) (files []model.File, _ error) {
	var held heldOriginals
	key := layout.HeldOriginalsKey(epoch)
	body, _, err := b.Store.Get(ctx, key)
	if err == nil {
		err = bucket.UnmarshalRecord(body, &held)
	}
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	for _, file := range held.Files {
		files = append(files, model.File{Key: file.Key, Bytes: file.Bytes, Meta: file.Meta})
	}
	return files, nil
}
