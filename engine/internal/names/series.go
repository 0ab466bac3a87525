package names

import (
	"context"
	"iter"
	"math/bits"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// tableSeries numbers the series of a table, so that a file's take one bit each.
type tableSeries struct {
	numbers map[points.Series]int
	series  []points.Series
	files   map[model.ID]bitset
	// filling lets one query at a time read files, since a dashboard sends all of its variables at once.
	filling *semaphore.Weighted
}

type bitset []uint64

func (b *bitset) grow(words int) { *b = append(*b, make(bitset, max(0, words-len(*b)))...) }

func (b *bitset) add(n int) {
	b.grow(n/64 + 1)
	(*b)[n/64] |= 1 << (n % 64)
}

func (b *bitset) remove(n int) {
	b.grow(n/64 + 1)
	(*b)[n/64] &^= 1 << (n % 64)
}

// addAll reports whether another set had a new member.
func (b *bitset) addAll(other bitset) (grew bool) {
	b.grow(len(other))
	for i, word := range other {
		grew, (*b)[i] = grew || word&^(*b)[i] != 0, (*b)[i]|word
	}
	return grew
}

// without yields the members that another set lacks.
func (b bitset) without(other bitset) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range b {
			if i < len(other) {
				word &^= other[i]
			}
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// Found holds the series of a span, in no useful order.
type Found struct {
	Sure   []points.Series
	Doubts []Doubt
}

// Doubt holds series that may or may not have a point in the span, and the refusal of an answer that depends on one of them.
type Doubt struct {
	Series  []points.Series
	Refusal error
}

// Series returns those that have a visible point within a span, in a table or in its rollups.
func (x *Index) Series(ctx context.Context, snapshot *query.Snapshot, table string, span model.Span) (Found, error) {
	return x.series(ctx, snapshot, table, span, span)
}

// SeriesAround is Series, with all those of an expired window that the span cuts.
func (x *Index) SeriesAround(ctx context.Context, snapshot *query.Snapshot, table string, span model.Span) (Found, error) {
	return x.series(ctx, snapshot, table, span, model.AllTime())
}

func (x *Index) series(ctx context.Context, snapshot *query.Snapshot, table string, span, bounds model.Span) (found Found, _ error) {
	if span.Min > span.Max {
		return found, nil
	}
	legs, surplus, err := snapshot.Cover(ctx, table, span)
	if err != nil {
		return found, err
	}
	s := x.beginSeries(snapshot, table)
	if found.Doubts, err = s.includeLegs(ctx, table, legs, span, bounds); err != nil {
		return found, err
	}
	for _, windows := range surplus {
		doubts, err := s.includeSurplus(ctx, table, windows, span, bounds)
		if err != nil {
			return found, err
		}
		found.Doubts = append(found.Doubts, doubts...)
	}
	found.Sure = s.spell(s.visible.without(nil))
	return found, snapshot.Grow(int64(len(found.Sure)) * entryBytes)
}

// includeLegs adds the series that some legs have within a span, and returns the doubts about the windows that the bounds cut.
func (s *seriesLookup) includeLegs(ctx context.Context, table string, legs []query.Leg, span, bounds model.Span) (doubts []Doubt, _ error) {
	inside, cut := planner.Split(bounds, legs)
	if err := s.includeAll(ctx, table, inside); err != nil {
		return nil, err
	}
	for _, window := range cut {
		doubtful, err := s.includeCut(ctx, table, window, span)
		if err != nil {
			return nil, err
		}
		doubts = append(doubts, Doubt{doubtful, planner.RefuseCut(span, []query.Leg{window})})
	}
	return doubts, nil
}

// includeSurplus is includeLegs for windows that may count deleted points. A series that only these have may be a deleted
// one, unless the surplus is known to be of others.
func (s *seriesLookup) includeSurplus(ctx context.Context, table string, windows query.Leg, span, bounds model.Span) ([]Doubt, error) {
	candidates, err := s.onlyIn(ctx, table, windows)
	if err != nil {
		return nil, err
	}
	surplusOf := s.snapshot.State().Coverage(windows.Table, windows.Span).SurplusOf
	var affected []int
	for i, series := range s.spell(slices.Values(candidates)) {
		if len(surplusOf) == 0 || slices.ContainsFunc(surplusOf, series.Carries) {
			affected = append(affected, candidates[i])
		}
	}
	doubts := []Doubt{{s.spell(slices.Values(affected)), planner.RefuseSurplus(table, windows)}}
	if len(affected) == len(candidates) {
		return doubts, nil
	}
	cut, err := s.includeLegs(ctx, table, []query.Leg{windows}, span, bounds)
	for _, n := range affected {
		s.visible.remove(n)
	}
	return append(doubts, cut...), err
}

type seriesLookup struct {
	*lookup
	table   *tableSeries
	visible bitset
}

func (x *Index) beginSeries(snapshot *query.Snapshot, table string) *seriesLookup {
	l := x.begin(snapshot)
	return &seriesLookup{lookup: l, table: l.seriesOf(table)}
}

// includeAll reads a file that the table's digest covers only if it may show a series that is hidden in the samples.
func (s *seriesLookup) includeAll(ctx context.Context, table string, legs []query.Leg) error {
	c, err := s.takeCensus(ctx, legs, digestOf(s.snapshot.State().Lineage(table).Schema))
	if err != nil {
		return err
	}
	sampled, err := s.readSamples(ctx, c)
	if err != nil {
		return err
	}
	return s.eachBatchOf(ctx, legs, func(files []model.File, within model.Span) error {
		missing := s.spell(sampled.without(s.visible))
		return s.include(ctx, slices.DeleteFunc(files, func(file model.File) bool {
			whole, _ := hidingWhole(file, within)
			mayShow := func(series points.Series) bool { return !whole.Hides(max(file.Span.Min, within.Min), series.Tag) }
			return c.uncovered[periodOf(&file)].count == 0 && !slices.ContainsFunc(missing, mayShow)
		}), within)
	})
}

func (s *seriesLookup) spell(numbers iter.Seq[int]) (series []points.Series) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := range numbers {
		series = append(series, s.table.series[n])
	}
	return series
}

// include adds the visible series of some files.
func (s *seriesLookup) include(ctx context.Context, files []model.File, within model.Span) error {
	if err := s.fill(ctx, files); err != nil {
		return err
	}
	sets, err := s.read(ctx, s.decide(files, within), within)
	if err != nil {
		return err
	}
	for _, set := range sets {
		s.visible.addAll(set)
	}
	return nil
}

// fill puts the series of some files in the cache.
func (s *seriesLookup) fill(ctx context.Context, files []model.File) error {
	if len(s.unread(files)) == 0 {
		return nil
	}
	if err := s.table.filling.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.table.filling.Release(1)
	unread := s.unread(files)
	sets, err := s.read(ctx, unread, model.AllTime())
	if err != nil {
		return err
	}
	s.mu.Lock()
	for i, file := range unread {
		s.table.files[file.ID] = sets[i]
		s.bytes += int64(8*cap(sets[i])) + entryBytes
	}
	s.mu.Unlock()
	return s.account()
}

func (l *lookup) seriesOf(table string) *tableSeries {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tables[table] == nil {
		l.tables[table] = &tableSeries{numbers: map[points.Series]int{}, files: map[model.ID]bitset{}, filling: semaphore.NewWeighted(1)}
		l.bytes += int64(len(table)) + 4*entryBytes
	}
	return l.tables[table]
}

func (s *seriesLookup) unread(files []model.File) (unread []*model.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range files {
		if _, known := s.table.files[file.ID]; !known {
			unread = append(unread, unhidden(file))
		}
	}
	return unread
}

// decide adds the series that the cache shows to be visible. It returns the files that have another, which
// may or may not be hidden by the times of its rows.
func (s *seriesLookup) decide(files []model.File, within model.Span) (doubtful []*model.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.table
	for i := range files {
		file := &files[i]
		whole, exact := hidingWhole(*file, within)
		for n := range t.files[file.ID].without(s.visible) {
			if whole.Hides(max(file.Span.Min, within.Min), t.series[n].Tag) {
				continue
			}
			if !exact {
				doubtful = append(doubtful, file)
				break
			}
			s.visible.add(n)
		}
	}
	return slices.DeleteFunc(doubtful, func(file *model.File) bool { // Later files may have shown all of its series.
		for range t.files[file.ID].without(s.visible) {
			return false
		}
		return true
	})
}

// hidingWhole returns a file with only the deletes and expiries that reach all of its times within a span. If that is
// exact, each of its series is either visible or hidden, whatever the times of its rows.
func hidingWhole(file model.File, within model.Span) (whole model.File, exact bool) {
	times := model.Span{Min: max(file.Span.Min, within.Min), Max: min(file.Span.Max, within.Max)}
	whole, exact = *unhidden(file), times == file.Span
	for _, d := range file.PendingDeletes {
		if d.Span.Covers(times) {
			whole.PendingDeletes = append(whole.PendingDeletes, d)
		} else if d.Span.Overlaps(times) {
			exact = false
		}
	}
	for _, span := range file.Expired {
		if span.Covers(times) {
			whole.Expired = append(whole.Expired, span)
		} else if span.Overlaps(times) {
			exact = false
		}
	}
	return whole, exact
}

// read returns, for each file, the series that have a visible row within a span.
func (s *seriesLookup) read(ctx context.Context, files []*model.File, within model.Span) ([]bitset, error) {
	if len(files) == 0 {
		return nil, nil
	}
	sets := make([]bitset, len(files))
	request := reading.Request{Selection: reading.Selection{Span: within, Projection: parquetfile.Projection{OnlySeries: true}}, Files: files}
	var spelling []byte
	return sets, s.snapshot.Reader().Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		s.mu.Lock()
		t := s.table
		for _, run := range g.Runs {
			spelling = g.AppendSeries(spelling[:0], run.From)
			n, known := t.numbers[points.Series(spelling)]
			if !known {
				series := points.Series(spelling)
				n, t.series = len(t.series), append(t.series, series)
				t.numbers[series] = n
				s.bytes += int64(len(series)) + entryBytes
			}
			sets[g.File].add(n)
		}
		s.mu.Unlock()
		return s.account()
	})
}
