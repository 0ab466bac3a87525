package query

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/model"
)

// These are about the processor time of each step of a query. Lanes are eight times apart, so they need not be exact.
const (
	// A read of all series decodes each file. One that names some tags picks rows from it, and one of a few series hardly any.
	fileCost, pickedFileCost, fewFileCost = 100 * time.Microsecond, 30 * time.Microsecond, 8 * time.Microsecond
	// A point is added up, or tested first, or given out. A window is a row of a rollup.
	pointCost, testedPointCost, givenPointCost, windowCost = 10 * time.Nanosecond, 20 * time.Nanosecond, 100 * time.Nanosecond, 60 * time.Nanosecond
	// Each row of a result is added to the total, and each of its lines becomes a series of the answer.
	rowCost, lineCost = 200 * time.Nanosecond, 4 * time.Microsecond
)

// forecast adds up what a query is about to do.
type forecast struct {
	// fixed does not depend on which rows are picked, and ofRows is the cost of all rows of the files.
	fixed  time.Duration
	ofRows float64
	files  []*model.File
	lines  int
}

// addFiles takes the rows of each to be spread evenly over its time.
func (f *forecast) addFiles(files []*model.File, span model.Span, perFile, perRow time.Duration) {
	for _, file := range files {
		f.ofRows += rowsWithin(file, span) * float64(perRow)
	}
	f.fixed, f.files = f.fixed+time.Duration(len(files))*perFile, append(f.files, files...)
}

func rowsWithin(file *model.File, span model.Span) float64 {
	if !file.Span.Overlaps(span) {
		return 0
	}
	length := func(s model.Span) float64 { return float64(uint64(s.Max-s.Min)) + 1 }
	return float64(file.Rows) * length(model.Span{Min: max(span.Min, file.Span.Min), Max: min(span.Max, file.Span.Max)}) / length(file.Span)
}

// total is for a read that picks the series with some tags.
func (f *forecast) total(s *Snapshot, tags map[string][]string) time.Duration {
	ofRows := min(f.ofRows*s.cache.PickedShare(f.files, tags), float64(time.Hour))
	return f.fixed + time.Duration(ofRows) + time.Duration(f.lines)*lineCost
}

func costPerFile(tags map[string][]string) time.Duration {
	if len(tags) > 0 {
		return pickedFileCost
	}
	return fileCost
}

// costOf returns that of some slices. Those that are at hand, or that another query is reading, cost only their rows.
func (e *execution) costOf(parts []slice) time.Duration {
	var f forecast
	e.addSlices(&f, parts)
	return f.total(e.Snapshot, e.Tags)
}

func (e *execution) addSlices(f *forecast, parts []slice) {
	for _, part := range parts {
		kept, comes := e.cache.Expected(part.key)
		switch kept := kept.(type) {
		case *partial:
			f.fixed, f.lines = f.fixed+time.Duration(len(kept.sums))*rowCost, max(f.lines, len(kept.lines))
		case *timeline:
			f.fixed += time.Duration(len(kept.runs)) * rowCost
			comes = !kept.missing
		}
		switch {
		case comes:
		case part.kind == openSlice:
			e.addSlices(f, part.batches)
		case part.kind == wholeSlice:
			f.fixed += time.Duration(len(part.files)) * fewFileCost
		default:
			f.addFiles(part.files, part.Span, costPerFile(e.Tags), e.costPerRow(part.Leg))
		}
	}
}

func (e *execution) costPerRow(leg planner.Leg) time.Duration {
	each := pointCost
	if leg.Grain > 1 {
		each = windowCost
	} else if e.Filter != nil || e.Detail != 0 {
		each = testedPointCost
	}
	return each * time.Duration(max(len(e.fieldsToRead()), 1))
}

// costOfAll returns that of giving out the selected rows of some files.
func (s *Snapshot) costOfAll(l listed) time.Duration {
	var f forecast
	each := pointCost // A read of no field lists names.
	if len(l.selection.Fields) > 0 {
		each = givenPointCost * time.Duration(len(l.selection.Fields))
	}
	f.addFiles(slices.Clip(l.files), l.selection.Span, costPerFile(l.selection.Tags), each)
	return f.total(s, l.selection.Tags)
}
