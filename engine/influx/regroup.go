package influx

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// regrouping holds the rows of series that take turns, so that JSON can have each series in one piece. It serves
// functions of steps, whose rows are far fewer than their points.
type regrouping struct {
	held   model.Reservation
	byHead map[string]*heldSeries
	all    []*heldSeries
	last   *heldSeries
}

type heldSeries struct {
	seriesHead
	times []int64
	// values has those of one row after another.
	values []points.Point
}

func (r *regrouping) beginSeries(head seriesHead) {
	key := fmt.Sprintf("%q %q", head.name, head.tags)
	if r.last = r.byHead[key]; r.last == nil {
		r.last = &heldSeries{seriesHead: seriesHead{head.name, slices.Clone(head.tags)}}
		r.byHead[key], r.all = r.last, append(r.all, r.last)
	}
}

func (r *regrouping) addRow(at int64, values []points.Point) error {
	bytes := (1 + len(values)) * 3 * valueBytes
	if r.last.times == nil {
		bytes += seriesBytes
	}
	for i := range values {
		bytes += len(values[i].Text)
	}
	if !r.held.Grow(int64(bytes)) {
		return errNoMemory
	}
	r.last.times, r.last.values = append(r.last.times, at), append(r.last.values, values...)
	return nil
}

// regrouped gives the rows of a pass over some parts in the order of their series.
func (s *selection) regrouped(out rowSink, pass func(rowSink) error) error {
	r := regrouping{held: s.memory.Empty(), byHead: map[string]*heldSeries{}}
	defer r.held.Release()
	if err := pass(&r); err != nil {
		return err
	}
	slices.SortFunc(r.all, func(a, b *heldSeries) int {
		return cmp.Or(strings.Compare(a.name, b.name), slices.CompareFunc(a.tags, b.tags, func(x, y [2]string) int { return strings.Compare(x[1], y[1]) }))
	})
	for _, series := range r.all {
		out.beginSeries(series.seriesHead)
		width := len(series.values) / len(series.times)
		for row, at := range series.times {
			if err := cmp.Or(out.addRow(at, series.values[row*width:][:width]), s.meter.work(width)); err != nil {
				return err
			}
		}
	}
	return nil
}
