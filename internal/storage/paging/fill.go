package paging

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

const (
	// fillWidth is the requests that the background makes at once. Hundreds of readers may be doing so together.
	fillWidth = 4
	// pagesAtOnce is how much of the index is read at a time: about a pack.
	pagesAtOnce = 256
	// fullRest is how long a fill rests that has found the cache's room taken by work.
	fullRest = 30 * time.Second
)

var errFull = errors.New("the cache is full")

// filler loads a base in the background. It has one user at a time.
type filler struct {
	*Pager
	// plan was made for a base, when the cache had some room.
	base    *snapshot.Manifest
	planned int64
	plan    plan
	// metFull is when the plan last found the cache full.
	metFull time.Time
}

// plan is what is left to load.
type plan struct {
	// newestFirst is the parts that fit. If all do, inOrder has them in the order of their keys.
	newestFirst, inOrder []snapshot.Location
	whole                bool
}

// candidate is a run, with the latest time at which one of its files may start.
type candidate struct {
	newest       int64
	block, edits snapshot.Location
}

// planFor picks the newest runs that fit. It sorts them. A whole state also needs room for its jobs.
func planFor(runs []candidate, room, jobBytes int64) (p plan) {
	total := jobBytes
	for _, run := range runs {
		total += cost(run.block.Length) + cost(run.edits.Length)
	}
	if p.whole = total <= room; p.whole {
		for _, run := range runs {
			p.inOrder = append(p.inOrder, run.block, run.edits)
		}
	}
	slices.SortFunc(runs, func(a, b candidate) int { return cmp.Compare(b.newest, a.newest) })
	for _, run := range runs {
		if room -= cost(run.block.Length) + cost(run.edits.Length); room < 0 {
			break
		}
		p.newestFirst = append(p.newestFirst, run.block, run.edits)
	}
	return p
}

// forget lets go of all that only a paged catalog needs.
func (f *filler) forget() {
	f.base, f.plan = nil, plan{}
	f.cache.keepOnly(nil)
}

// fill goes on with the plan for a base. After an error it can be called again.
func (f *filler) fill(ctx context.Context, base *snapshot.Manifest) error {
	if room := f.room(); base != f.base || room > 2*f.planned {
		runs, indexBytes, err := f.survey(ctx, base)
		if err != nil {
			return err
		}
		f.base, f.planned, f.plan = base, room, planFor(runs, room-indexBytes, base.JobBytes())
		f.metFull = time.Time{}
	}
	if f.Runtime.Now().Sub(f.metFull) < fullRest {
		return nil
	}
	_, lacking := f.cache.peek(f.plan.newestFirst)
	err := f.read(ctx, base, f.ranges(), f.plan.newestFirst, lacking, func(_ int, part packed.Part) error {
		if !f.cache.offer(part) {
			return errFull
		}
		return nil
	})
	if err == nil && f.plan.whole {
		return f.makeWhole(ctx)
	}
	if errors.Is(err, errFull) && f.plan.whole && f.room() >= f.planned {
		f.metFull = f.Runtime.Now()
		return nil
	}
	if err == nil || errors.Is(err, errFull) {
		f.plan = plan{}
		return nil
	}
	return err
}

func (f *filler) ranges() snapshot.Ranges {
	return checkpoint.Ranges(f.Runtime, f.Background, fillWidth)
}

// survey reads the whole index of a base, and drops from the cache what only earlier ones had.
func (f *filler) survey(ctx context.Context, base *snapshot.Manifest) (runs []candidate, indexBytes int64, _ error) {
	current := map[packed.Digest]bool{base.Tables().Digest: true}
	for wanted := range slices.Chunk(snapshot.LocationsOf(base.Pages(packed.Range{})), pagesAtOnce) {
		pages, err := f.load(ctx, base, f.ranges(), wanted)
		if err != nil {
			return nil, 0, err
		}
		for _, page := range pages {
			listed, err := base.DecodePage(page, packed.Range{})
			if err != nil {
				return nil, 0, err
			}
			for _, run := range listed {
				runs = append(runs, candidate{catalog.Newest(run.Low, run.High), run.Block, run.Edits})
			}
			cached, _ := f.cache.peek(snapshot.PartsOf(listed))
			for _, part := range append(cached, page) {
				current[part.Digest] = true
			}
			indexBytes += cost(page.Name().Length)
		}
	}
	if f.base != nil && f.base != base {
		f.cache.keepOnly(current)
	}
	return runs, indexBytes, nil
}

// makeWhole turns a catalog whose base is all in the cache into one that needs neither the cache nor the bucket.
func (f *filler) makeWhole(ctx context.Context) error {
	parts, lacking := f.cache.peek(f.plan.inOrder)
	if len(lacking) > 0 {
		return nil // Work has taken the room for now.
	}
	files, err := f.base.Files(parts)
	if err != nil {
		return err
	}
	tombstones, err := f.readStubs(ctx)
	if err != nil {
		return err
	}
	var sealed catalog.View
	f.Replica.Rearrange(func(s *state.State) {
		s.Catalog().BeginLayer()
		sealed = s.Catalog().Freeze()
	})
	if manifestOf(sealed) != f.base {
		return nil
	}
	finish := sealed.Flatten(files)
	f.Replica.Rearrange(func(s *state.State) {
		if s.ExchangeTombstones(func(digest packed.Digest) []byte { return tombstones[digest] }); !s.View().HasStubs() {
			finish(s.Catalog())
		}
	})
	return nil
}

// readStubs returns the tombstones for which the replica has stubs.
func (f *filler) readStubs(ctx context.Context) (map[packed.Digest][]byte, error) {
	wanted, err := f.base.LocateStubs(f.Replica.View().JobParts())
	if err != nil {
		f.lost.Store(f.base.Position())
		return nil, err
	}
	parts, err := f.base.Read(ctx, f.ranges(), wanted)
	tombstones := map[packed.Digest][]byte{}
	for _, part := range parts {
		tombstones[part.Digest] = part.Data
	}
	return tombstones, err
}
