package query

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// testedGroup is a row group whose rows have all been tested at once. A fleet that reports every few minutes has runs of
// a few rows, and to set up the test of one run costs as much as to test hundreds of rows.
type testedGroup struct {
	// done is set if the group in hand could be. pass then has its rows, and selected those of its columns that are asked for.
	done     bool
	pass     []bool
	selected []*points.Column

	// The rest is scratch.
	positions []int64
	passing   points.List
}

// test needs a filter that goes ByValues, and a number of one kind in each row for each of the group's fields.
func (t *testedGroup) test(ctx context.Context, selector *Selector, g *reading.Group) {
	const mostUnusedRows = 8 // for each that is in a run
	t.done = false
	used := 0
	for _, run := range g.Runs {
		used += int(run.To - run.From)
	}
	if !selector.Filter.ByValues || used*mostUnusedRows < len(g.Times) {
		return
	}
	for row := len(t.positions); row < len(g.Times); row++ {
		t.positions = append(t.positions, int64(row))
	}
	rows, fields := t.positions[:len(g.Times)], points.Lists{}
	t.selected = t.selected[:0]
	for i := range g.Columns {
		c := &g.Columns[i]
		if len(c.Bits) != len(rows) || c.Kind.HasText() || fields[c.Field] != nil {
			return
		}
		fields[c.Field] = &points.List{Kind: c.Kind, Times: rows, Bits: c.Bits}
		if _, selected := slices.BinarySearch(selector.Fields, c.Field); selected {
			t.selected = append(t.selected, c)
		}
	}
	t.pass = points.Resize(t.pass, len(rows))
	for i := range t.pass {
		t.pass[i] = true
	}
	selector.Filter.Test(ctx, SeriesPoints{Fields: fields}, rows, t.pass)
	t.done = true
}

// give hands on the points of a run that pass.
func (t *testedGroup) give(g *reading.Group, run reading.Run, s *scannedSeries, into passingPoints) error {
	times, pass := g.Times[run.From:run.To], t.pass[run.From:run.To]
	if !slices.Contains(pass, true) {
		return nil
	}
	for _, c := range t.selected {
		t.passing.Reset()
		t.passing.Append(&points.List{Kind: c.Kind, Times: times, Bits: c.Bits[run.From:run.To]})
		t.passing.Keep(times, pass)
		if err := into.addNumbers(s, c.Field, &t.passing); err != nil {
			return err
		}
	}
	return nil
}
