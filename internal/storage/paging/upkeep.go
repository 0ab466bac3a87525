package paging

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	upkeepInterval = 500 * time.Millisecond
	// warmPatience bounds how long a move to a checkpoint waits for its blocks.
	warmPatience = 10 * time.Second
	// fillSpacing is the mean time between two readers that begin to load one checkpoint in the background.
	fillSpacing = 250 * time.Millisecond
	// firstPlace gives a crowd the time to start before the first of them does so.
	firstPlace = 0.125
	// catchUpPatience bounds how long a new reader puts off its upkeep.
	catchUpPatience = 10 * time.Second
	// indexPatience bounds the look at a checkpoint's index that may spare a reader from paging it.
	indexPatience = 3 * time.Second
	// smallCatalog is one pack. Such a catalog is loaded whole as soon as it would be paged.
	smallCatalog = 8 << 20
)

// Pages reports whether a reader should page a checkpoint. One whose view is whole goes on serving that while
// it fetches what it lacks, if there is room.
func (p *Pager) Pages(m *snapshot.Manifest) bool {
	bytes := m.CatalogBytes() + m.JobBytes()
	view := p.Replica.View()
	switch {
	case view == nil || view.Catalog().Paged():
		return bytes > min(p.room(), smallCatalog)
	case uint64(bytes) <= p.MaxNewBytes():
		return false
	case uint64(bytes) > p.MaxBytes():
		return true
	}
	ctx, cancel := p.Runtime.WithTimeout(context.Background(), indexPatience)
	defer cancel()
	lacking, err := m.Beside(view).LackingBytes(ctx, checkpoint.Ranges(p.Runtime, p.Background, readWidth))
	return err != nil || lacking > p.MaxNewBytes()
}

// MaxNewBytes returns how much of a catalog a reader has room to load beside the one that it serves. It is never zero.
func (p *Pager) MaxNewBytes() uint64 { return uint64(p.room() + 1) }

// MaxBytes returns the size of the largest catalog that a reader may have room to load whole, if that shares all of its own.
func (p *Pager) MaxBytes() uint64 {
	bytes := p.MaxNewBytes()
	if view := p.Replica.View(); view != nil && !view.Catalog().Paged() {
		bytes += uint64(view.PageableBytes())
	}
	return bytes
}

// Run keeps as much of the replica's catalog in memory as there is room for, until ctx ends.
func (p *Pager) Run(ctx context.Context) error {
	var place [1]byte
	_, _ = p.Runtime.Read(place[:]) // That never fails.
	k := keeper{filler: filler{Pager: p}, turn: turn{place: firstPlace + float64(place[0])/256}}
	p.awaitCatchUp(ctx)
	for failing := false; p.Runtime.Sleep(ctx, upkeepInterval) == nil; {
		view := p.Replica.View()
		if view == nil {
			continue
		}
		err := k.upkeep(ctx, view)
		if err != nil && !failing && ctx.Err() == nil {
			p.Logger.Warn("cannot read the catalog's checkpoint; trying again", "error", err)
		}
		failing = err != nil
	}
	return nil
}

// awaitCatchUp waits for a roster that shows how many have started with this reader. The checkpoint's does not.
func (p *Pager) awaitCatchUp(ctx context.Context) {
	ctx, cancel := p.Runtime.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	for p.Replica.Lag(p.Runtime.Now()) > timers.CaughtUp {
		if p.Runtime.Sleep(ctx, upkeepInterval/5) != nil {
			return
		}
	}
}

// keeper is what Run remembers from one round to the next.
type keeper struct {
	filler
	turn turn
}

// turn spreads the background loads of a fleet. Readers start together, and move to a checkpoint together. If all then
// loaded it at once, the listings that users wait for would queue behind that.
type turn struct {
	// place is this reader's among all, from firstPlace to one more.
	place float64
	// The catalog has had base since then.
	base  catalog.Base
	since time.Time
}

func (t *turn) hasCome(base catalog.Base, members int, now time.Time) bool {
	if base != t.base {
		t.base, t.since = base, now
	}
	return now.Sub(t.since) >= time.Duration(t.place*float64(members))*fillSpacing
}

func (k *keeper) upkeep(ctx context.Context, view *state.View) error {
	switch files := view.Catalog(); {
	case !files.Paged():
		k.forget()
	case k.rebaseIsDue(view):
		return k.rebase(ctx, view)
	case manifestOf(files).HasIndex() && k.turn.hasCome(files.Base(), len(view.Roster().Members), k.Runtime.Now()):
		return k.fill(ctx, manifestOf(files))
	}
	return nil
}

// rebaseIsDue reports whether a paged catalog should move to the newest checkpoint. Each move costs the blocks that have
// changed, so it stays until its layers are large, or half of the grace has passed that its packs would have.
func (p *Pager) rebaseIsDue(view *state.View) bool {
	files, base, newest := view.Catalog(), manifestOf(view.Catalog()), view.Jobs().Checkpoint().GetIndex()
	if !base.HasIndex() {
		return newest >= files.Since()
	}
	age := time.Duration(view.Clock().Wall - base.Summary().GetWall()).Abs()
	return newest > files.Since() && (view.PageableBytes() > layersRoom(p.room())/2 || age > view.Clock().Grace/2 || p.lost.Load() == base.Position())
}

func (p *Pager) rebase(ctx context.Context, view *state.View) error {
	base, err := checkpoint.ReadManifest(ctx, p.Background, view.Jobs().Checkpoint().Keys[0])
	if err == nil && base.HasIndex() {
		p.moveTo(ctx, view.Catalog(), base)
	}
	return err
}

// moveTo first fetches what has changed of the blocks in use. Those are the newest, and so the likeliest to have.
func (p *Pager) moveTo(ctx context.Context, from catalog.View, base *snapshot.Manifest) {
	ctx, cancel := p.Runtime.WithTimeout(ctx, warmPatience)
	defer cancel()
	_ = p.warm(ctx, base) // Listings fetch whatever is left.
	stored := base.JobParts()
	p.Replica.Rearrange(func(s *state.State) {
		// The state may have been replaced meanwhile, by one of another history.
		if s.Catalog().Current().Base() != from.Base() || !s.Catalog().Rebase(base) {
			return
		}
		s.ExchangeTombstones(func(digest packed.Digest) []byte {
			if _, found := stored[digest]; !found {
				return nil
			}
			return state.Stub(digest).Data
		})
	})
}

// warm fetches the runs of a base that take the place of those which listings have read.
func (p *Pager) warm(ctx context.Context, base *snapshot.Manifest) error {
	ranges, from := p.cache.listedRanges(), checkpoint.Ranges(p.Runtime, p.Background, readWidth)
	var pages, parts []snapshot.Location
	for _, within := range ranges {
		pages = append(pages, snapshot.LocationsOf(base.Pages(within))...)
	}
	if _, err := p.load(ctx, base, from, slices.Compact(pages)); err != nil {
		return err
	}
	cached := source{p, base, nil}
	for _, within := range ranges {
		pages, err := cached.parts(ctx, snapshot.LocationsOf(base.Pages(within)))
		if err != nil {
			return err
		}
		runs, err := cached.runsIn(pages, within, maxBatchRuns)
		if err != nil {
			return err
		}
		parts = append(parts, snapshot.PartsOf(runs)...)
	}
	_, err := p.load(ctx, base, from, parts)
	return err
}
