package query

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A query reads up to mostSlicesAtOnce side by side, and one for each memoryPerSlice of the queries' memory.
	mostSlicesAtOnce = 48
	memoryPerSlice   = 64 << 20
	// Adding up to fewRows to the total is quicker than waiting for a core.
	fewRows = 4096
)

// execution carries out one plan of an aggregation.
type execution struct {
	*Snapshot
	Selector
	Aggregation
	total *aggregate
	// lineSets holds the line hash of each slice that was added, with the time of its earliest last value.
	lineSets map[uint64]int64
	// releases give back the memory of its lists of files.
	releases []func()
}

// execute returns the total of some legs.
func (s *Snapshot) execute(ctx context.Context, selector Selector, how Aggregation, legs []Leg) (*aggregate, error) {
	e := execution{Snapshot: s, Selector: selector, Aggregation: how, total: newAggregate(shape{Aggregation: how}, nil), lineSets: map[uint64]int64{}}
	return e.total, e.run(ctx, legs)
}

// run adds the legs, which are in order of time, to the total.
func (e *execution) run(ctx context.Context, legs []Leg) error {
	defer func() {
		for _, release := range e.releases {
			release()
		}
	}()
	if lines, known := e.lastValues(); known {
		return e.runNewestFirst(ctx, legs, lines)
	}
	var all []slice
	for _, leg := range legs {
		parts, err := e.slicesOf(ctx, leg)
		if err != nil {
			return err
		}
		all = append(all, parts...)
	}
	if e.onlyLast() {
		slices.Reverse(all)
	}
	return e.add(ctx, all)
}

// add includes some slices in the total, once the node has room for what they cost.
func (e *execution) add(ctx context.Context, parts []slice) error {
	if err := e.seat.spend(ctx, e.costOf(parts)); err != nil {
		return err
	}
	return e.each(ctx, parts, e.include)
}

// lastValues returns the most values that the answer can have, if it is only of last values and the query names all of its groups.
func (e *execution) lastValues() (count int, known bool) {
	count = len(e.Fields)
	for _, name := range e.GroupBy {
		count = min(count*len(e.Tags[name]), maxQueryRows+1)
	}
	return count, count > 0 && e.onlyLast()
}

// runNewestFirst reads ever more slices at a time, until it has all of the lines. No older slice can change a last value.
func (e *execution) runNewestFirst(ctx context.Context, legs []Leg, lines int) error {
	batch := 1
	for _, leg := range slices.Backward(legs) {
		parts, err := e.slicesOf(ctx, leg)
		slices.Reverse(parts)
		for ; err == nil && len(parts) > 0 && len(e.total.order) < lines; batch = min(2*batch, mostSlicesAtOnce) {
			newer := min(batch, len(parts))
			parts, err = parts[newer:], e.add(ctx, parts[:newer])
		}
		if err != nil || len(e.total.order) == lines {
			return err
		}
	}
	return nil
}

// each reads slices side by side, and gives their results in order, so that a sum rounds alike whichever of them were cached.
func (e *execution) each(ctx context.Context, parts []slice, take func(context.Context, *partial) error) error {
	for ; len(parts) > 0; parts = parts[1:] { // Most of a refreshed panel's are at hand, and not worth a goroutine.
		result := e.keptResultOf(parts[0])
		if result == nil {
			break
		}
		if err := take(ctx, result); err != nil {
			return err
		}
	}
	reads, ctx := tasks.WithContext(ctx)
	reads.SetLimit(int(min(1+e.service.memory.Size()/memoryPerSlice, mostSlicesAtOnce)))
	previous := make(chan struct{})
	close(previous)
	for _, part := range parts {
		turn, done := previous, make(chan struct{})
		previous = done
		reads.Go(func() error {
			if err := e.give(ctx, part, turn, take); err != nil {
				return err
			}
			close(done)
			return nil
		})
	}
	return reads.Wait()
}

// keptResultOf returns nil unless the cache has just what give would find there.
func (e *execution) keptResultOf(part slice) *partial {
	if part.key == "" || part.kind != timeSlice && part.kind != batchSlice {
		return nil
	}
	result, _ := e.cache.Kept(part.key).(*partial)
	return result
}

// give reads a slice at once, and gives its results once the turn has come.
func (e *execution) give(ctx context.Context, part slice, turn <-chan struct{}, take func(context.Context, *partial) error) (err error) {
	results := make([]*partial, 1)
	var rest []slice
	switch {
	case part.kind == openSlice:
		held := e.service.memory.Empty()
		defer held.Release()
		results, rest, err = e.readOpen(ctx, part, held)
	case part.kind == wholeSlice:
		return e.addWhole(ctx, part, turn)
	case part.uncut != nil:
		results[0], err = e.resultOfCutBatch(ctx, part)
	case part.kind == cutSlice:
		results[0], err = e.resultOfCut(ctx, part)
	default:
		results[0], err = e.resultOf(ctx, part)
	}
	if err != nil {
		return err
	}
	if err := awaitTurn(ctx, turn); err != nil {
		return err
	}
	for _, result := range results {
		if err := take(ctx, result); err != nil {
			return err
		}
	}
	if rest == nil {
		return nil
	}
	return e.each(ctx, rest, take)
}

func awaitTurn(ctx context.Context, turn <-chan struct{}) error {
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// addWhole reads a leg at once, and gives its rows to the total once the turn has come.
func (e *execution) addWhole(ctx context.Context, part slice, turn <-chan struct{}) error {
	if err := e.takeTurn(ctx, (&listed{files: part.files}).stored(), queryPatience); err != nil {
		return err
	}
	var rows *aggregate
	if err := e.scan(ctx, part, func(a *aggregate) { rows = a }); err != nil {
		return err
	}
	if err := awaitTurn(ctx, turn); err != nil {
		return err
	}
	return e.total.absorb(rows, e.Grow)
}

// include adds the result of the next slice. Last values come newest first, and a slice adds none if its lines all have later ones.
func (e *execution) include(ctx context.Context, result *partial) error {
	if e.onlyLast() {
		if earliest, seen := e.lineSets[result.lineHash]; seen && earliest > result.lasts.Max {
			return nil
		}
		e.lineSets[result.lineHash] = result.lasts.Min
	}
	if len(result.sums) > fewRows {
		release, err := e.seat.Acquire(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	return e.total.include(result, e.Grow)
}

func (e *execution) resultOf(ctx context.Context, part slice) (*partial, error) {
	return shared(ctx, e.Snapshot, part, (*partial).size, func(ctx context.Context) (result *partial, err error) {
		err = e.scan(ctx, part, func(a *aggregate) { result = a.partial() })
		return result, err
	})
}

// scan reads a slice's files. The memory of what it gives to keep is counted only during that call.
func (e *execution) scan(ctx context.Context, part slice, keep func(*aggregate)) error {
	l := listed{files: part.files, selection: e.selection(part.Leg), memory: e.service.small}
	if part.Grain > 1 {
		l.memory = min(l.memory, scanBytes)
	} else if part.kind == timeSlice && e.Filter == nil && len(e.Tags) == 0 {
		l.memory = max(l.memory, e.service.memoryToCompare(part.files))
	}
	how := shape{
		Aggregation: e.Aggregation, span: part.Span, grain: part.Grain,
		roundedUntil: e.state.Lineage(part.Table).RoundedUntil, notesSpans: part.kind == batchSlice,
	}
	if part.kind == cutSlice {
		how.timelineBytes = e.timelineBytes()
	}
	return e.read(ctx, l, func(ctx context.Context, l listed) error {
		rows, err := e.rowsOf(ctx, l, how)
		if err == nil {
			keep(rows)
		}
		return err
	})
}

// memoryToCompare returns what a tally needs to tell that interleaved files share no point, given them in order of their start.
// A parallel backfill leaves such files. With less memory it would read them again and again.
func (s *Service) memoryToCompare(files []*model.File) int64 {
	const fewestRows, bytesPerRow, mostBytes, neighbours = 256 << 10, 24, 48 << 20, model.StripeCount
	var rows uint64
	interleaved := false
	for i, file := range files {
		rows += file.Rows
		interleaved = interleaved || slices.ContainsFunc(files[max(i-neighbours, 0):i], func(earlier *model.File) bool {
			return earlier.Span.Overlaps(file.Span) && earlier.Striping.Overlaps(file.Striping)
		})
	}
	if !interleaved || rows < fewestRows {
		return 0
	}
	return min(int64(min(rows*bytesPerRow, mostBytes)), s.memory.Size()/8)
}

func (e *execution) rowsOf(ctx context.Context, l listed, how shape) (*aggregate, error) {
	if e.Filter != nil {
		return e.scanFiltered(ctx, l, how)
	}
	rows, err := aggregateOf(ctx, l, how)
	if err != nil {
		return nil, err
	}
	rows.settleDetails()
	return rows, e.readTexts(ctx, l, rows)
}

func (e *execution) selection(leg Leg) reading.Selection {
	selection := e.within(leg.Span)
	selection.Span.Min = points.WindowStart(leg.Span.Min, leg.Grain) // A window that the leg cuts is seen, and refused.
	selection.NoSums, selection.NoFirst, selection.NoLast = e.Needs&Sums == 0 && !e.SkipsTexts, e.Needs&First == 0, e.Needs&Last == 0
	selection.Without = e.unusedParts()
	return selection
}
