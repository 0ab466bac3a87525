package query

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// An end of a panel's range cuts raw files at another instant with each refresh, so no result is used twice, and a merged file
// has to be decoded far beyond the cut. The points of a round window around the cut are therefore cached, as a timeline.
//
// Its key names the files of the slice, so it is exact for each span that has those same files.

// cutWidths are tried in turn for that window. It is never wider than the query's range.
var cutWidths = []time.Duration{time.Minute, 10 * time.Second, time.Second}

const (
	cellBytes, runBytes = 16, 96
	// A window is chosen so that its timeline should take no more than this fraction of the queries' memory.
	timelineFraction = 48
)

// errNoTimeline says that a window has far more points than its files let expect, or strings that are needed.
var errNoTimeline = errors.New("the points cannot be kept as a timeline")

// cutAt returns the slice around an end of a raw leg, if most of its rows are in files that the leg cuts.
func (e *execution) cutAt(end int64, leg Leg, files []*model.File) (part slice, found bool) {
	for _, width := range cutWidths {
		if uint64(width) > uint64(e.Span.Max-e.Span.Min) {
			continue
		}
		window := model.Span{Min: points.WindowStart(end, width), Max: points.WindowEnd(end, width)}
		part = slice{Leg: leg, kind: cutSlice, window: window}
		part.Span = model.Span{Min: max(window.Min, leg.Span.Min), Max: min(window.Max, leg.Span.Max)}
		if part.Span == window {
			break
		}
		part.files = overlapping(files, part.Span)
		var rows, cutRows float64
		for _, file := range part.files {
			within := model.Span{Min: max(window.Min, file.Span.Min), Max: min(window.Max, file.Span.Max)}
			share := rowsWithin(file, window)
			if rows += share; !part.Span.Covers(within) {
				cutRows += share
			}
		}
		if e.fitsTimeline(rows) {
			part.key = new(hiddenHasher).keyOf(e.question(leg, cutSlice), window, part.files)
			return part, cutRows > rows/2
		}
	}
	return part, false
}

func (e *execution) timelineBytes() int64 { return e.service.memory.Size() / timelineFraction }

func (e *execution) fitsTimeline(rows float64) bool {
	return rows*float64(len(e.Fields)*cellBytes) <= float64(e.timelineBytes())
}

// resultOfCut reads a slice that has no timeline like any other.
func (e *execution) resultOfCut(ctx context.Context, part slice) (*partial, error) {
	whole := part
	whole.Span = part.window
	t, err := shared(ctx, e.Snapshot, part, (*timeline).size, func(ctx context.Context) (t *timeline, err error) {
		err = e.scan(ctx, whole, func(a *aggregate) { t = a.timeline() })
		if errors.Is(err, errNoTimeline) || errors.Is(err, errNoRoom) {
			return &timeline{missing: true}, nil
		}
		return t, err
	})
	switch {
	case err != nil:
		return nil, err
	case !t.missing:
		held := e.service.memory.Empty()
		defer held.Release()
		result, err := cores.Do(ctx, e.seat, func() (*partial, error) {
			return t.replay(newAggregate(shape{Aggregation: e.Aggregation, span: part.Span, grain: 1}, held))
		})
		if !errors.Is(err, model.ErrTooLarge) {
			return result, err
		}
	}
	return e.resultOf(ctx, slice{Leg: part.Leg, files: part.files})
}

// run is cells of one series and kind, in order of time.
type run struct {
	line  *line
	kind  points.Kind
	times []int64
	bits  []uint64
}

// keepRun takes the place of addCells for a timeline.
func (a *aggregate) keepRun(l *line, kind points.Kind, times []int64, bits []uint64) error {
	const copies, slack = 2, 4
	if a.memory > copies*slack*a.timelineBytes || kind.Summarises() || kind == points.Text && a.Needs&(First|Last) != 0 {
		return errNoTimeline
	}
	a.runs = append(a.runs, run{l, kind, slices.Clone(times), slices.Clone(bits)})
	return a.grow(runBytes+len(l.tags)+copies*cellBytes*len(times), 0, "")
}

// timeline holds each visible point of a window once. It never changes, since queries share it.
type timeline struct {
	// missing is set if it could not be made.
	missing bool
	// lines are sorted, and runs are in the order of their lines.
	lines []lineKey
	runs  []packedRun
	times []int64
	bits  []uint64
}

// packedRun has positions in a timeline.
type packedRun struct {
	line, from, to int
	kind           points.Kind
}

func (a *aggregate) timeline() *timeline {
	slices.SortStableFunc(a.runs, func(x, y run) int { return a.compareLines(x.line, y.line.lineKey) })
	cells := 0
	for _, r := range a.runs {
		cells += len(r.times)
	}
	t := &timeline{runs: make([]packedRun, len(a.runs)), times: make([]int64, 0, cells), bits: make([]uint64, 0, cells)}
	for i, r := range a.runs {
		if i == 0 || r.line.lineKey != a.runs[i-1].line.lineKey { // Each share of a read has made lines of its own.
			t.lines = append(t.lines, r.line.lineKey)
		}
		t.runs[i] = packedRun{len(t.lines) - 1, len(t.times), len(t.times) + len(r.times), r.kind}
		t.times, t.bits = append(t.times, r.times...), append(t.bits, r.bits...)
	}
	return t
}

// replay adds the points within the span of an empty aggregate, and returns its result.
func (t *timeline) replay(a *aggregate) (*partial, error) {
	var l *line
	current := -1
	for _, r := range t.runs {
		times, bits := t.times[r.from:r.to], t.bits[r.from:r.to]
		from, _ := slices.BinarySearch(times, a.span.Min)
		to := sort.Search(len(times), func(i int) bool { return times[i] > a.span.Max })
		if from >= to {
			continue
		}
		if r.line != current {
			l, current = a.newLine(t.lines[r.line]), r.line
		}
		if err := a.addCells(l, r.kind, times[from:to], bits[from:to]); err != nil {
			return nil, err
		}
	}
	return a.partial(), nil
}

func (t *timeline) size() int64 {
	bytes := bytesOf(t.lines) + bytesOf(t.runs) + bytesOf(t.times) + bytesOf(t.bits)
	for _, l := range t.lines {
		bytes += int64(len(l.tags))
	}
	return bytes
}
