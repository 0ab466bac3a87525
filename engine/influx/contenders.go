package influx

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// The highest few points of a step are among the highest few of each run of rows in it. So a read for nothing but min, max,
// top or bottom drops all other rows as they are read, and gathers next to none.

// contenders marks the rows that one input may pick.
type contenders struct {
	field   string
	count   int
	highest bool
	step    query.Step
}

// onlyContenders adds that test to a read's filter, which may be nil, if the read needs no other rows.
func (r *read) onlyContenders(condition *query.Filter) *query.Filter {
	in := r.inputs[0]
	if len(r.inputs) > 1 || in.picks == 0 || len(r.filter.fields) > 0 || !isField(in.field) || isCast(in.field.Type) {
		return condition
	}
	if kinds := r.declared[in.field.Val]; kinds != kindsOf(widest(kinds)) || !isNumber(widest(kinds)) { // A conversion may change their order.
		return condition
	}
	c := contenders{field: in.field.Val, count: in.picks, highest: in.function == "max" || in.function == "top", step: r.step}
	if condition == nil {
		return &query.Filter{Test: c.test}
	}
	return &query.Filter{Fields: condition.Fields, Test: func(ctx context.Context, one query.SeriesPoints, rows []int64, pass []bool) {
		condition.Test(ctx, one, rows, pass)
		c.test(ctx, one, rows, pass)
	}}
}

func (c contenders) test(_ context.Context, one query.SeriesPoints, rows []int64, pass []bool) {
	l := one.Fields[c.field]
	if l.Len() <= c.count || len(l.Kinds) > 0 {
		return
	}
	keys, row := make([]rankKey, 0, l.Len()), 0
	for i, at := range l.Times {
		for rows[row] != at {
			row++
		}
		if pass[row] {
			keys = append(keys, c.keyOf(l, i))
		}
	}
	clear(pass)
	for len(keys) > 0 {
		end := c.step.Of(keys[0].time).Max
		inStep := keys[:sort.Search(len(keys), func(i int) bool { return keys[i].time > end })]
		keys = keys[len(inStep):]
		if len(inStep) > c.count {
			moveToPlace(inStep, c.count-1)
		}
		for _, key := range inStep[:min(len(inStep), c.count)] {
			row, _ = slices.BinarySearch(rows, key.time)
			pass[row] = true
		}
	}
}

// keyOf returns a key that precedes those of the points which the function prefers it to.
func (c contenders) keyOf(l *points.List, i int) rankKey {
	p := points.Point{Time: l.Times[i], Bits: l.Bits[i]}
	if l.Kind == points.Float && math.Float64frombits(p.Bits) == 0 { // A float has two zeros.
		p.Bits = 0
	}
	key := (&ranking{kind: l.Kind}).keyOf(&p)
	if c.highest {
		key.value = ^key.value
	}
	return key
}
