package executor

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// latePoints holds the points of some late files, each once, and finds them in other row groups. It does no I/O.
type latePoints struct {
	points.Vectors
	stripes model.Stripes
	// tags holds the values of each, unless the series are spelled out.
	tags map[string][]string
	// rows is by series, values has those of each tag, and columns the positions of each field's.
	rows    map[string]points.Run
	values  map[string]map[string]bool
	columns map[string][]int
	// copies marks, by column, the cells that another file has too. resent is set if there is one.
	copies [][]bool
	resent bool
}

// sharedRow is a row of a group, and a late one of the same series and time.
type sharedRow struct{ own, late uint32 }

func newLatePoints(sorted *points.Sorted) *latePoints {
	l := &latePoints{
		Vectors: sorted.Vectors, rows: map[string]points.Run{}, values: map[string]map[string]bool{}, columns: map[string][]int{},
		tags: map[string][]string{}, copies: make([][]bool, len(sorted.Columns)),
	}
	for _, part := range sorted.Parts {
		l.stripes |= part.Stripes
	}
	for i := range l.Columns {
		l.columns[l.Columns[i].Field] = append(l.columns[l.Columns[i].Field], i)
	}
	for i := 0; i < len(l.Tags) && !l.Whole(); i++ {
		l.tags[l.Tags[i].Name] = usedValues(&l.Tags[i])
	}
	for name, values := range tagValues(&l.Vectors) {
		l.values[name] = make(map[string]bool, len(values))
		for _, value := range values {
			l.values[name][value] = true
		}
	}
	var series []byte
	for from, to := uint32(0), uint32(0); int(from) < len(l.Times); from = to {
		for int(to) < len(l.Times) && !slices.ContainsFunc(l.Tags, func(tag points.Tag) bool { return tag.Of[to] != tag.Of[from] }) {
			to++
		}
		series = l.AppendSeries(series[:0], from)
		l.rows[string(series)] = points.Run{From: from, To: to}
	}
	return l
}

// sharedRows returns them in order of the group's. It is safe for concurrent use.
func (l *latePoints) sharedRows(g *reading.Group) (shared []sharedRow) {
	var series []byte
	for _, run := range l.possibleRuns(g) {
		series = g.AppendSeries(series[:0], run.From)
		late := l.rows[string(series)]
		for row := run.From; row < run.To && late.From < late.To; row++ {
			skipped, found := slices.BinarySearch(l.Times[late.From:late.To], g.Times[row])
			late.From += uint32(skipped)
			for twin := late.From; found && twin < late.To && l.Times[twin] == g.Times[row]; twin++ {
				shared = append(shared, sharedRow{row, twin})
			}
		}
	}
	return shared
}

// possibleRuns leaves out those with a tag's value that no late point has, which spares spelling most series.
func (l *latePoints) possibleRuns(g *reading.Group) []reading.Run {
	runs := slices.Clone(g.Runs)
	for i := 0; i < len(g.Tags) && !g.Whole(); i++ {
		tag := &g.Tags[i]
		possible := make([]bool, len(tag.Values))
		for entry, value := range tag.Values {
			possible[entry] = value == "" || l.values[tag.Name][value]
		}
		runs = slices.DeleteFunc(runs, func(run reading.Run) bool { return !possible[tag.Of[run.From]] })
	}
	return runs
}

// markCopies reports whether the shared rows have a late point, and whether each has the same value.
func (l *latePoints) markCopies(g *reading.Group, shared []sharedRow) (found, same bool) {
	for i := range g.Columns {
		own := &g.Columns[i]
		for _, number := range l.columns[own.Field] {
			late := &l.Columns[number]
			for _, row := range shared {
				ownCell, inOwn := own.CellIn(row.own)
				lateCell, inLate := late.CellIn(row.late)
				if !inOwn || !inLate {
					continue
				}
				if own.Kind != late.Kind || own.Kind.Summarises() || own.Bits[ownCell] != late.Bits[lateCell] ||
					own.Kind == points.Text && own.Texts[ownCell] != late.Texts[lateCell] {
					return true, false
				}
				if l.copies[number] == nil {
					l.copies[number] = make([]bool, len(late.Bits))
				}
				l.copies[number][lateCell], l.resent, found = true, true, true
			}
		}
	}
	return found, true
}

// dropMarked takes the copies out. Nothing can be found afterwards.
func (l *latePoints) dropMarked() {
	for number, copies := range l.copies {
		if copies == nil {
			continue
		}
		all := &l.Columns[number]
		kept := points.Column{Field: all.Field, Kind: all.Kind}
		for cell, copied := range copies {
			if copied {
				continue
			}
			if kept.Add(all.Row(cell), all.Bits[cell]); all.Kind == points.Text {
				kept.Texts = append(kept.Texts, all.Texts[cell])
			}
		}
		*all = kept
	}
	l.Columns = slices.DeleteFunc(l.Columns, func(c points.Column) bool { return len(c.Bits) == 0 })
}
