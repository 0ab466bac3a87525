package paging

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// standIn is the checkpoint that last stood in for a base.
type standIn struct {
	key      string
	manifest *snapshot.Manifest
}

// forTable returns a source of one table's files. A view that has lost its base still has one for each table that
// has not changed since its newest checkpoint.
func (s source) forTable(ctx context.Context, view *state.View, table string) (source, error) {
	if s.base.HasIndex() {
		return s, nil
	}
	newest := view.Jobs().Checkpoint()
	if len(newest.GetKeys()) == 0 || !s.Replica.Unedited(view, table, newest.Index) {
		return s, errNoIndex
	}
	known := s.standIn.Load()
	if known == nil || known.key != newest.Keys[0] {
		if s.memory == nil {
			return s, errUncached
		}
		manifest, err := checkpoint.ReadManifest(ctx, s.Bucket, newest.Keys[0])
		if err != nil {
			return s, err
		}
		known = &standIn{newest.Keys[0], manifest}
		s.standIn.Store(known)
	}
	s.base = known.manifest
	return s, nil
}
