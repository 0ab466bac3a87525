package paging

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// filesPerRun is what a run has after a split. The average is a third more.
	filesPerRun = packed.MaxRecords / 2
	// Each batch of a listing has growth times the runs of the last, of each class, up to about a pack's worth. One
	// that must wait for the bucket grows once more, since a longer request takes hardly any longer.
	growth       = 8
	maxBatchRuns = 256
	// readWidth is the requests that one read makes at once.
	readWidth = 64
)

// runsFor returns how many runs probably hold so many files, wherever the first of them is.
func runsFor(files int) int { return min(2+files/filesPerRun, maxBatchRuns) }

// batch is a stretch of a listing that is in memory.
type batch struct {
	files catalog.View
	// query.Through is nil in the last batch.
	query catalog.Query
	// It holds so many bytes. Up to fetched of them are not shared with the cache.
	bytes, fetched int64
}

func (b batch) yieldRows(yield func(*catalog.Row) bool) bool {
	for row := range b.files.Rows(b.query) {
		if !yield(row) {
			return false
		}
	}
	return true
}

// batches yields those of a query in order. It ends after an error.
func (p *Pager) batches(ctx context.Context, view *state.View, q catalog.Query, runs int) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		memory := new(fetched)
		defer func() { memory.release() }()
		for q, runs := q, runs; ; runs = min(growth*runs, maxBatchRuns) {
			memory.release()
			memory = new(fetched)
			b, err := p.batch(ctx, view, memory, q, runs)
			if !yield(b, err) || err != nil || b.query.Through == nil {
				return
			}
			q.After = *b.query.Through
		}
	}
}

func (p *Pager) batch(ctx context.Context, view *state.View, memory *fetched, q catalog.Query, runs int) (batch, error) {
	return obtain(ctx, p, view, memory, Request{Query: &q, Files: runs * filesPerRun},
		func(ctx context.Context, from source) (batch, error) {
			from, err := from.forTable(ctx, view, q.Table)
			if err != nil {
				return batch{}, err
			}
			return from.batch(ctx, view.Catalog(), q, runs)
		},
		func(reply Reply) (batch, error) {
			b, err := reply.batch(q)
			b.files = b.files.HidingAs(view.Catalog())
			return b, err
		})
}

// source reads the parts of a base from the cache and, if it has memory to fetch, from the bucket.
type source struct {
	*Pager
	base   *snapshot.Manifest
	memory *allowance
}

func manifestOf(files catalog.View) *snapshot.Manifest {
	base, _ := files.Base().(*snapshot.Manifest)
	return base
}

var (
	errUncached = errors.New("it is not cached")
	errNoIndex  = errors.New("no checkpoint is recent enough for the changes that this reader holds")
)

// batch returns the start of a listing, as far as so many runs of each class reach.
func (s source) batch(ctx context.Context, files catalog.View, q catalog.Query, limit int) (batch, error) {
	if !s.base.HasIndex() {
		return batch{}, errNoIndex
	}
	if s.memory != nil {
		limit = min(growth*limit, maxBatchRuns)
	}
	runs, through, err := s.firstRuns(ctx, q, limit)
	if err != nil {
		return batch{}, err
	}
	q.Through = through
	parts, err := s.parts(ctx, snapshot.PartsOf(runs))
	if err != nil {
		return batch{}, err
	}
	opened, size := make([]packed.Run, len(runs)), 0
	for i := range opened {
		stored := packed.Stored{Block: parts[2*i], Edits: parts[2*i+1]}
		if opened[i], err = s.cache.open(stored, true); err != nil {
			return batch{}, err
		}
		size += len(stored.Block.Data) + len(stored.Edits.Data)
	}
	b := batch{files: files.Over(packed.ViewOf(opened...)), query: q, bytes: int64(size)}
	if s.memory != nil {
		b.fetched = b.bytes
	}
	return b, nil
}

// firstRuns returns those of a batch, and where that ends. It takes fewer if there is no memory to fetch so many.
func (s source) firstRuns(ctx context.Context, q catalog.Query, limit int) ([]snapshot.Run, *catalog.Cursor, error) {
	for ; ; limit = max(limit/2, runsFor(1)) {
		runs, through, err := s.locate(ctx, q, limit)
		if err != nil {
			return nil, nil, err
		}
		if through != nil {
			cut := q
			cut.Through = through
			ranges := cut.Ranges()
			runs = slices.DeleteFunc(runs, func(run snapshot.Run) bool {
				return !slices.ContainsFunc(ranges, func(r packed.Range) bool { return r.Overlaps(run.Low, run.High) })
			})
		}
		bytes := snapshot.BytesOf(snapshot.PartsOf(runs))
		switch {
		case s.memory == nil || s.memory.spend(bytes):
			return runs, through, nil
		case limit <= runsFor(1):
			return runs, through, s.deposit(ctx, s.memory, fetchedCopies*bytes)
		}
	}
}

// locate returns, in order, up to so many runs of each class of a query. If a class has more, it also returns
// the last place in the listing up to which no class does.
func (s source) locate(ctx context.Context, q catalog.Query, limit int) (runs []snapshot.Run, through *catalog.Cursor, _ error) {
	// The first page of a class may list only one of its runs, so two are read.
	const pagesPerClass, fewRuns = 2, 2
	if whole := catalog.RangeOf(q.Table); len(s.base.Pages(whole)) <= pagesPerClass {
		// Most tables lie within a run or two, and then one search stands for those of all classes.
		pages, err := s.parts(ctx, snapshot.LocationsOf(s.base.Pages(whole)))
		if err != nil {
			return nil, nil, err
		}
		if all, err := s.runsIn(pages, whole, fewRuns+1); len(all) <= fewRuns {
			return all, nil, err
		}
	}
	ranges := q.Ranges()
	counts := make([]int, len(ranges))
	var wanted []snapshot.Location
	for class, within := range ranges {
		pages := s.base.Pages(within)
		counts[class], wanted = len(pages), append(wanted, snapshot.LocationsOf(pages[:min(len(pages), pagesPerClass)])...)
	}
	pages, err := s.parts(ctx, wanted)
	if err != nil {
		return nil, nil, err
	}
	for class, within := range ranges {
		read := min(counts[class], pagesPerClass)
		found, err := s.runsIn(pages[:read], within, limit+1)
		if err != nil {
			return nil, nil, err
		}
		if pages = pages[read:]; len(found) > limit || counts[class] > read {
			found = found[:min(len(found), limit)]
			if end := catalog.CursorOfKey(found[len(found)-1].High); through == nil || bytes.Compare(end[:], through[:]) < 0 {
				through = &end
			}
		}
		runs = append(runs, found...)
	}
	// One run may hold the end of a class and the start of the next.
	return slices.CompactFunc(runs, func(a, b snapshot.Run) bool { return a.Block == b.Block }), through, nil
}

func (s source) runsIn(pages []packed.Part, within packed.Range, limit int) (runs []snapshot.Run, _ error) {
	for _, page := range pages {
		opened, err := s.cache.open(packed.Stored{Block: page}, false)
		if err != nil {
			return nil, err
		}
		found, err := s.base.Runs(opened, within, limit-len(runs))
		if err != nil {
			return nil, err
		}
		runs = append(runs, found...)
	}
	return runs, nil
}

func (s source) parts(ctx context.Context, wanted []snapshot.Location) ([]packed.Part, error) {
	parts, lacking := s.cache.peek(wanted)
	if len(lacking) == 0 {
		return parts, nil
	}
	if s.memory == nil {
		return nil, errUncached
	}
	s.counts.fromBucket.Add(1)
	return s.load(ctx, s.base, checkpoint.Ranges(s.Runtime, s.Bucket, readWidth), wanted)
}

// load returns some parts, and caches those that it had to fetch.
func (p *Pager) load(ctx context.Context, base *snapshot.Manifest, from snapshot.Ranges, wanted []snapshot.Location) ([]packed.Part, error) {
	parts, lacking := p.cache.peek(wanted)
	return parts, p.read(ctx, base, from, wanted, lacking, func(i int, part packed.Part) error {
		parts[i] = part
		p.cache.add(part)
		return nil
	})
}

// read fetches the wanted parts at some positions, and notes if the base has lost one.
func (p *Pager) read(ctx context.Context, base *snapshot.Manifest, from snapshot.Ranges, wanted []snapshot.Location, positions []int, take func(int, packed.Part) error) error {
	picked := make([]snapshot.Location, len(positions))
	for i, position := range positions {
		picked[i] = wanted[position]
	}
	err := base.ReadEach(ctx, from, picked, func(i int, part packed.Part) error { return take(positions[i], part) })
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, snapshot.ErrDamaged) {
		p.lost.Store(base.Position())
	}
	return err
}

// tables returns those of the base, as the layers have changed them. Only a table that has lost files, and gained
// none, needs a look at its blocks.
func (s source) tables(ctx context.Context, files catalog.View) ([]string, error) {
	if !s.base.HasIndex() {
		return nil, errNoIndex
	}
	stored, err := s.parts(ctx, []snapshot.Location{s.base.Tables()})
	if err != nil {
		return nil, err
	}
	if s.memory != nil {
		s.memory.release()
	}
	filled, thinned := files.EditedTables()
	emptied := map[string]bool{}
	for some := range slices.Chunk(thinned, readWidth) {
		empty := make([]bool, len(some))
		err := machine.Each(s.Runtime, some, func(i int, table string) (err error) {
			empty[i], err = s.isEmpty(ctx, files, table)
			return err
		})
		if err != nil {
			return nil, err
		}
		for i, table := range some {
			emptied[table] = empty[i]
		}
	}
	tables := append(slices.DeleteFunc(snapshot.ParseTables(stored[0]), func(table string) bool { return emptied[table] }), filled...)
	slices.Sort(tables)
	return slices.Compact(tables), nil
}

func (s source) isEmpty(ctx context.Context, files catalog.View, table string) (bool, error) {
	if s.memory != nil { // Many tables are looked at side by side.
		s.memory = s.newAllowance(s.memory.line)
		defer s.memory.release()
	}
	for q := (catalog.Query{Selection: model.Selection{Table: table, Span: model.AllTime()}}); ; {
		b, err := s.batch(ctx, files, q, runsFor(1))
		if err != nil || !b.yieldRows(func(*catalog.Row) bool { return false }) {
			return false, err
		}
		if b.query.Through == nil {
			return true, nil
		}
		q.After = *b.query.Through
	}
}
