package paging

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

const (
	upkeepInterval = 500 * time.Millisecond
	// smallCatalog is one pack. Such a catalog is loaded whole as soon as it would be paged.
	smallCatalog = 8 << 20
	// fileBytes is about what a whole catalog takes for a file that has no meta, and editBytes what a layer takes for an edit.
	fileBytes = 64
	editBytes = 128
)

// Pages reports whether a reader should page a checkpoint. One whose view is whole goes on serving that while
// it fetches what it lacks, if there is room.
func (p *Pager) Pages(m *snapshot.Manifest) bool {
	view := p.Replica.View()
	files, bytes := m.CatalogSize()
	if view == nil || view.Catalog().Paged() || files == 0 {
		return bytes > min(p.room(), smallCatalog)
	}
	return bytes-bytes/files*int64(view.Catalog().Len()) > p.room()
}

// MaxFiles returns about how many files a reader has room for, if it were sent them whole.
func (p *Pager) MaxFiles() uint64 {
	files := uint64(p.room()/fileBytes) + 1
	if view := p.Replica.View(); view != nil && !view.Catalog().Paged() {
		files += uint64(view.Catalog().Len())
	}
	return files
}

// Run keeps as much of the replica's catalog in memory as there is room for, until ctx ends.
func (p *Pager) Run(ctx context.Context) error {
	filler := filler{Pager: p}
	for failing := false; p.Runtime.Sleep(ctx, upkeepInterval) == nil; {
		view := p.Replica.View()
		if view == nil || view.Level() < level.Five { // Below that a reader runs the rules, which need every file.
			continue
		}
		err := p.upkeep(ctx, view, &filler)
		if err != nil && !failing && ctx.Err() == nil {
			p.Logger.Warn("cannot read the catalog's checkpoint; trying again", "error", err)
		}
		failing = err != nil
	}
	return nil
}

func (p *Pager) upkeep(ctx context.Context, view *state.View, filler *filler) error {
	switch files := view.Catalog(); {
	case !files.Paged():
		if filler.forget(); outgrown(files.Len(), p.room()) {
			p.Logger.Info("the catalog has outgrown this reader's memory, and will be paged from the next checkpoint", "files", files.Len())
			p.Replica.Rearrange(func(_ *state.View, c *catalog.Catalog) { c.PageOut() })
		}
	case p.rebaseIsDue(view):
		return p.rebase(ctx, view)
	case manifestOf(files) != nil && manifestOf(files).HasIndex():
		return filler.fill(ctx, manifestOf(files))
	}
	return nil
}

// outgrown reports whether a whole catalog is to be paged again. The room is what the catalog leaves, so it falls by two
// fifths when one that just fits is made whole. The margin beyond that keeps a catalog from going back and forth.
func outgrown(files int, room int64) bool { return int64(files)*fileBytes > 3*room }

// rebaseIsDue reports whether a paged catalog should move to the newest checkpoint. Each move costs the blocks that have
// changed, so it stays until its layers are large, or half of the grace has passed that its packs would have.
func (p *Pager) rebaseIsDue(view *state.View) bool {
	files, base, newest := view.Catalog(), manifestOf(view.Catalog()), view.Jobs().Checkpoint().GetIndex()
	if base == nil || !base.HasIndex() {
		return newest >= files.Since()
	}
	age := time.Duration(view.Clock().Wall - base.Summary().GetWall()).Abs()
	return newest > files.Since() && (int64(files.Held())*editBytes > p.room()/2 || age > view.Clock().Grace/2 || p.lost.Load() == base.Position())
}

func (p *Pager) rebase(ctx context.Context, view *state.View) error {
	key := view.Jobs().Checkpoint().Keys[0]
	base, err := checkpoint.ReadManifest(ctx, p.Background, key)
	if err == nil && base.HasIndex() {
		p.Replica.Rearrange(func(now *state.View, c *catalog.Catalog) {
			// The state may have been replaced meanwhile, by one of another history.
			if keys := now.Jobs().Checkpoint().GetKeys(); len(keys) > 0 && keys[0] == key {
				c.Rebase(base)
			}
		})
	}
	return err
}
