package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// seriesBytes is the memory of a series, apart from its tags and its lists.
	seriesBytes = 512
	// copyBytes is that of a number with its time and its version.
	copyBytes = 24
)

// wanting picks points before their overwrites are settled, and so cannot go by their values.
type wanting func(series points.Series, field string, at int64) bool

// gatherer copies the visible cells of files into a list for each field of each series, and then settles which write of a point counts.
type gatherer struct {
	service *Service
	cores   model.Cores
	// divisible is set if it should give up once it has more than a part may hold.
	divisible bool
	wants     wanting

	series map[points.Series]map[string]*copies
	// weight counts the points, with their strings.
	weight, lists int
	memory        answerSize
	spelling      []byte
	times         []int64
}

// copies holds the writes of one field of a series as they were read. Of those of one time, the highest version is the point.
type copies struct {
	points.List
	// versions has the position of each write whose version is not that of the one before it.
	versions []versionFrom
	// mingled is set unless the times rise.
	mingled bool
}

type versionFrom struct {
	position int
	version  uint64
}

func (s *Snapshot) newGatherer(divisible bool) *gatherer {
	return &gatherer{
		service: s.service, cores: s.seat, divisible: divisible,
		series: map[points.Series]map[string]*copies{}, memory: answerSize{held: s.service.memory.Empty()},
	}
}

// restart drops the points.
func (g *gatherer) restart() {
	clear(g.series)
	g.weight, g.lists, g.memory.memory = 0, 0, 0
}

// release gives back the memory of the points.
func (g *gatherer) release() { g.memory.held.Release() }

// load is 1 for the most that a part may hold. Each part decodes the row groups that reach into it, and the rows of those are in order
// of series. So a part of many series takes all the room that it has, where one of a few stays small.
func (g *gatherer) load() float64 {
	const fewPoints, pointsPerList = 1 << 19, 1024
	return float64(g.weight) / float64(min(fewPoints+pointsPerList*g.lists, g.service.PartPoints))
}

func weightOf(l *points.List) int { return l.Len() + l.TextBytes()/copyBytes }

// gather returns the points in order of series.
func (g *gatherer) gather(ctx context.Context, l listed) ([]SeriesPoints, error) {
	l.files = byStart(l.files) // Most lists then need no sorting.
	err := l.inTurn(ctx, func(group *reading.Group) error { return g.add(group, l.files[group.File].Index) })
	if err != nil {
		return nil, err
	}
	return g.settle(ctx)
}

// settle returns what it has been given, in order of series.
func (g *gatherer) settle(ctx context.Context) ([]SeriesPoints, error) {
	return cores.Do(ctx, g.cores, func() ([]SeriesPoints, error) {
		found := make([]SeriesPoints, 0, len(g.series))
		for _, series := range slices.Sorted(maps.Keys(g.series)) {
			fields := make(points.Lists, len(g.series[series]))
			for field, c := range g.series[series] {
				fields[field] = c.settled()
			}
			found = append(found, SeriesPoints{series, fields})
			delete(g.series, series)
		}
		return found, context.Cause(ctx)
	})
}

func byStart(files []*model.File) []*model.File {
	return slices.SortedStableFunc(slices.Values(files), func(a, b *model.File) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
}

// add takes a row group, whose rows have the given version unless they carry their own.
func (g *gatherer) add(group *reading.Group, version uint64) error {
	for _, run := range group.Runs {
		g.spelling = group.AppendSeries(g.spelling[:0], run.From)
		for i := range group.Columns {
			column := &group.Columns[i]
			from, to := column.CellAt(run.From), column.CellAt(run.To)
			if err := g.addWanted(group, column, from, to, version); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *gatherer) addWanted(group *reading.Group, column *points.Column, from, to int, version uint64) error {
	if g.wants == nil {
		return g.addCells(group, column, from, to, version)
	}
	series := points.Series(g.spelling)
	for cell := from; cell < to; cell++ {
		if !g.wants(series, column.Field, group.Times[column.Row(cell)]) {
			continue
		}
		if err := g.addCells(group, column, cell, cell+1, version); err != nil {
			return err
		}
	}
	return nil
}

// addCells takes cells of the series in the spelling.
func (g *gatherer) addCells(group *reading.Group, column *points.Column, from, to int, version uint64) error {
	if from == to {
		return nil
	}
	cells := cellsOf(group, column, from, to, &g.times)
	return g.addList(column.Field, &cells, func(c *copies, position int) {
		if len(group.Versions) == 0 {
			c.noteVersion(position, version)
		}
		for cell := from; cell < to && len(group.Versions) > 0; cell++ {
			c.noteVersion(position+cell-from, group.Versions[column.Row(cell)])
		}
	})
}

// addSettled takes points that no other write has the time of.
func (g *gatherer) addSettled(one SeriesPoints) error {
	g.spelling = append(g.spelling[:0], one.Series...)
	for field, list := range one.Fields {
		if list.Len() == 0 {
			continue
		}
		if err := g.addList(field, list, func(c *copies, position int) { c.noteVersion(position, 0) }); err != nil {
			return err
		}
	}
	return nil
}

// addList takes cells of the series in the spelling, and has their versions noted from a position on.
func (g *gatherer) addList(field string, cells *points.List, noteVersions func(c *copies, position int)) error {
	g.weight += weightOf(cells)
	if g.divisible && g.load() > 1 {
		return ErrPartTooLarge
	}
	if err := g.charge(cells.TextBytes()); err != nil { // The texts of a dictionary may come to a thousand times their row group.
		return err
	}
	c, before := g.copiesOf(field)
	held := c.Len()
	c.mingled = c.mingled || held > 0 && cells.Times[0] <= c.Times[held-1]
	c.Append(cells)
	for i := held; i < len(c.Texts); i++ {
		if i > 0 && c.Texts[i] == c.Texts[i-1] {
			c.Texts[i] = c.Texts[i-1]
		} else {
			c.Texts[i] = strings.Clone(c.Texts[i]) // It would keep its whole page.
		}
	}
	noteVersions(c, held)
	return g.charge(c.bytes() - before)
}

// cellsOf returns some cells of one run. The list shares the group's memory, or else the scratch.
func cellsOf(group *reading.Group, column *points.Column, from, to int, scratch *[]int64) points.List {
	cells := points.List{Kind: column.Kind, Bits: column.Bits[from:to]}
	if column.Kind == points.Text {
		cells.Texts = column.Texts[from:to]
	}
	if first, last := column.Row(from), column.Row(to-1); int(last-first) == to-1-from {
		cells.Times = group.Times[first : last+1]
		return cells
	}
	cells.Times = (*scratch)[:0]
	for _, row := range column.Rows[from:to] {
		cells.Times = append(cells.Times, group.Times[row])
	}
	*scratch = cells.Times
	return cells
}

// copiesOf returns those of a field of the series in the spelling, and how much of their memory has been charged. That is negative for a new series.
func (g *gatherer) copiesOf(field string) (c *copies, charged int) {
	fields := g.series[points.Series(g.spelling)]
	if fields == nil {
		fields, charged = map[string]*copies{}, -seriesBytes-len(g.spelling)
		g.series[points.Series(g.spelling)] = fields
	}
	if c = fields[field]; c != nil {
		return c, c.bytes()
	}
	c = &copies{}
	fields[field] = c
	g.lists++
	return c, charged
}

func (g *gatherer) charge(bytes int) error {
	if g.memory.grow(bytes, 0, "") != nil {
		return errNoRoom
	}
	return nil
}

func (c *copies) noteVersion(position int, version uint64) {
	if last := len(c.versions) - 1; last < 0 || c.versions[last].version != version {
		c.versions = append(c.versions, versionFrom{position, version})
	}
}

func (c *copies) bytes() int { return c.Bytes() + 16*cap(c.versions) }

// settled returns the points in order of time.
func (c *copies) settled() *points.List {
	changes := c.versions
	c.versions = nil
	if !c.mingled {
		return &c.List
	}
	versionOf := func(position int32) uint64 {
		next := sort.Search(len(changes), func(i int) bool { return changes[i].position > int(position) })
		return changes[next-1].version
	}
	order := orderOf(c.Times)
	latest := &points.List{Times: make([]int64, 0, len(order)), Bits: make([]uint64, 0, len(order))}
	for len(order) > 0 {
		best, same := order[0], 1
		for ; same < len(order) && c.Times[order[same]] == c.Times[best]; same++ {
			if versionOf(order[same]) > versionOf(best) {
				best = order[same]
			}
		}
		latest.Add(c.At(int(best)))
		order = order[same:]
	}
	return latest
}

// orderOf returns the positions of some times in their order, and those of equal ones in their own.
// They are mostly a few long stretches that each rise, so it merges those in pairs.
func orderOf(times []int64) []int32 {
	order, merged := make([]int32, len(times)), make([]int32, 0, len(times))
	var ends []int
	for i := range order {
		if order[i] = int32(i); i+1 == len(times) || times[i+1] < times[i] {
			ends = append(ends, i+1)
		}
	}
	for len(ends) > 1 {
		joined := ends[:0]
		for pair := range slices.Chunk(ends, 2) {
			left, right := order[len(merged):pair[0]], order[pair[0]:pair[len(pair)-1]]
			for len(left) > 0 && len(right) > 0 {
				if times[right[0]] < times[left[0]] {
					merged, right = append(merged, right[0]), right[1:]
				} else {
					merged, left = append(merged, left[0]), left[1:]
				}
			}
			merged = append(append(merged, left...), right...)
			joined = append(joined, len(merged))
		}
		order, merged, ends = merged, order[:0], joined
	}
	return order
}
