package plan

import (
	"math"
	"math/bits"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// fewWindows is how many windows may each read a file that they share. If there are more, one job
	// takes them all. A window that has a file to itself is cheaper to revise.
	fewWindows = 4
	// sizedFiles is how many inputs are listed to size a job. With more, it counts as the largest.
	sizedFiles = 4096
)

// stretch is windows that are worth one job.
type stretch struct {
	span   model.Span
	inputs inputs
	// unreadable is set if each window has a file that this node cannot read.
	unreadable bool
}

// firstStretch returns the windows that begin a span and belong together: those with no data, those that
// cannot be read, or those that share files, as far as their size allows.
func (t *turn) firstStretch(table string, free model.Span, size int64) stretch {
	first := spans.Window(free.Min, size)
	s, inFirst := stretch{span: free}, stretch{span: first}
	maxBytes := uint64(jobBytes)
	// reach is the end of the last window of the files so far, or of the unreadable ones if there are any.
	reach := first.Max
	for file := range t.files(table, free) {
		start, readable := spans.Window(max(file.Span.Min, free.Min), size), t.owns(file)
		if start == first && len(s.inputs.files) == sizedFiles {
			inFirst.inputs.bytes = math.MaxInt64
			return inFirst
		}
		if start != first && !s.takes(start, reach, readable, maxBytes) {
			s.span.Max = start.Min - 1
			break
		}
		if !readable && !s.unreadable {
			s.unreadable, reach = true, first.Max
		}
		if readable != s.unreadable {
			reach = max(reach, spans.Window(file.Span.Max, size).Max)
		}
		if s.inputs.add(file); start == first {
			// If the first window has to read much, the others that share those files come almost free.
			inFirst.inputs, inFirst.unreadable, maxBytes = s.inputs, s.unreadable, max(jobBytes, 2*s.inputs.bytes)
		}
	}
	if len(s.inputs.files) == 0 {
		return s
	}
	if s.span.Max = min(s.span.Max, reach); !s.unreadable && windowsIn(s.span, size) <= fewWindows {
		return inFirst
	}
	return s
}

// takes reports whether a stretch whose files end at reach goes on with one that starts in a later window.
func (s *stretch) takes(start model.Span, reach int64, readable bool, maxBytes uint64) bool {
	switch n := len(s.inputs.files); {
	case n == 0 || n == sizedFiles:
		return false
	case s.unreadable:
		return start.Min-1 <= reach
	}
	return readable && start.Min <= reach && s.inputs.bytes <= maxBytes
}

func windowsIn(span model.Span, size int64) uint64 { return uint64(span.Max-span.Min)/uint64(size) + 1 }

// inputs is what sizing needs to know of a job's files.
type inputs struct {
	files []input
	bytes uint64
}

type input struct {
	striping model.Striping
	bytes    uint64
}

func (in *inputs) add(file model.File) {
	bytes := min(file.Bytes, 1<<40) // so that no sum overflows
	in.files, in.bytes = append(in.files, input{file.Striping, bytes}), in.bytes+bytes
}

// bytesOf returns what a job for some of the series has to read.
func (in *inputs) bytesOf(series model.Striping) uint64 {
	bytes := in.bytes
	for _, file := range in.files {
		if !file.striping.Overlaps(series) {
			bytes -= file.bytes
		}
	}
	return bytes
}

// narrow halves a set of stripes until it has at most the given number, and then for as long as a job
// for it would be large and a half would read clearly less.
func (in *inputs) narrow(series model.Striping, most int) model.Striping {
	for stripesIn(series) > 1 {
		half, bytes := firstHalf(series), in.bytesOf(series)
		if stripesIn(series) <= most && (bytes <= jobBytes || in.bytesOf(half) > bytes/4*3) {
			break
		}
		series = half
	}
	return series
}

// stripesIn returns the number of parts into which a set of series can be split.
func stripesIn(series model.Striping) int {
	if series.Tag == "" {
		return 1
	}
	return bits.OnesCount64(series.Stripes.Bits())
}

func firstHalf(series model.Striping) model.Striping {
	rest := series.Stripes.Bits()
	for range stripesIn(series) / 2 {
		rest &= rest - 1
	}
	return model.Striping{Tag: series.Tag, Stripes: model.Stripes(series.Stripes.Bits() &^ rest)}
}
