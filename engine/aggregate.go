package engine

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// aggregate builds the rows of an answer.
type aggregate struct {
	span model.Span
	// every is zero for one row in all.
	every time.Duration
	// grain is the window that a summary stands for. It is 1 ns in a table that is no rollup's.
	grain    time.Duration
	earliest int64
	steps    map[int64]*points.Summary
}

func newAggregate(span model.Span, every, grain time.Duration) *aggregate {
	return &aggregate{span, every, max(grain, 1), math.MaxInt64, map[int64]*points.Summary{}}
}

// reach returns the times of the rows that bear on the answer. A summary is timed at its window's start.
func (a *aggregate) reach() model.Span {
	return model.Span{Min: points.WindowStart(a.span.Min, a.grain), Max: a.span.Max}
}

func (a *aggregate) add(frame *points.Frame) error {
	for _, field := range frame.Fields {
		for _, cell := range field.Cells {
			at := frame.Rows[cell.Row].Time
			if cell.Kind == points.Count {
				if err := a.checkUncut(at); err != nil {
					return err
				}
			}
			if at < a.span.Min {
				continue
			}
			step := a.stepOf(at)
			summary := a.steps[step]
			if summary == nil {
				if len(a.steps) == maxQueryRows {
					return model.Refuse(model.Invalid, "the answer has over %d rows: narrow the time range or raise every", maxQueryRows)
				}
				summary = new(points.Summary)
				a.steps[step] = summary
			}
			a.earliest = min(a.earliest, at)
			summary.Add(cell)
		}
	}
	return nil
}

func (a *aggregate) stepOf(at int64) int64 {
	if a.every == 0 {
		return 0
	}
	return points.WindowStart(at, a.every)
}

// checkUncut refuses a query that would take part of a summary, whose points cannot be told apart.
func (a *aggregate) checkUncut(at int64) error {
	window := model.Span{Min: at, Max: points.WindowEnd(at, a.grain)}
	switch {
	case a.stepOf(window.Min) != a.stepOf(window.Max):
		return model.Refuse(model.Invalid, "every is %v, which cuts this rollup's windows of %v: use a multiple of them, or query the table below", a.every, a.grain)
	case !a.span.Covers(window):
		return model.Refuse(model.Invalid, "the time range cuts this rollup's window from %s to %s: take all of it or none (minTime and maxTime are both included), or query the table below",
			formatTime(window.Min), formatTime(window.Max))
	}
	return nil
}

func (a *aggregate) rows(exact bool) (rows []*api.Row, err error) {
	for _, start := range slices.Sorted(maps.Keys(a.steps)) {
		s := a.steps[start]
		if a.every == 0 {
			start = a.earliest
		}
		sum, least, most := s.Exact()
		if !exact && (sum != nil || least != nil || most != nil) {
			return nil, model.Refuse(Inexact, "the row at %s has an integer that a double cannot hold: set exact, and read exactSum, exactMin and exactMax", formatTime(start))
		}
		rows = append(rows, &api.Row{
			Time: api.TimeOf(start), Count: s.Count, Strings: s.Texts, Sum: s.Sum, Min: s.Min, Max: s.Max,
			ExactSum: digits(sum), ExactMin: digits(least), ExactMax: digits(most),
		})
	}
	return rows, nil
}

func digits(number *big.Int) string {
	if number == nil {
		return ""
	}
	return number.String()
}

func formatTime(at int64) string { return time.Unix(0, at).UTC().Format(time.RFC3339Nano) }
