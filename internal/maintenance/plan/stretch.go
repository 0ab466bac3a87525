package plan

import (
	"math"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Up to fewWindows each get a job, unless they share over smallBytes. A window that has a file to itself is cheaper to revise.
	fewWindows = 4
	// A job costs a few round trips, however little it reads. So windows that share no file still share a job, until
	// it has smallBytes or smallFiles.
	smallBytes, smallFiles = 1 << 20, 256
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

// firstStretch returns the windows that begin a span and belong together: those with no data, those that cannot be
// read, or those that are small or share files, as far as their size allows. It heeds only the files of due windows.
func (r *rollupTurn) firstStretch(free model.Span, due run) stretch {
	first := r.window(free.Min)
	s, inFirst := stretch{span: free}, stretch{span: first}
	// shared is the size of the first window's files that the next needs too.
	maxBytes, shared, listed := uint64(jobBytes), uint64(0), 0
	// reach is the end of the last window of the files so far, or of the unreadable ones if there are any.
	reach := first.Max
	for file := range r.files(r.rollup.Source, free) {
		start, readable := r.window(max(file.Span.Min, free.Min)), r.owns(file)
		if listed++; start == first && listed > sizedFiles {
			inFirst.inputs.bytes = math.MaxInt64
			return inFirst
		}
		if listed <= sizedFiles && len(spans.Overlapping(due, file.Span)) == 0 {
			continue
		}
		if start != first && (listed > sizedFiles || !s.takes(&file, start, reach, readable, maxBytes)) {
			s.span.Max = start.Min - 1
			break
		}
		if !readable && !s.unreadable {
			s.unreadable, reach = true, first.Max
		}
		if readable != s.unreadable {
			reach = max(reach, r.window(file.Span.Max).Max)
		}
		bytes := bytesWithin(&file, free)
		if s.inputs.add(file.Striping, bytes); start != first {
			continue
		}
		// If the first window has to read much, the others that share those files come almost free.
		inFirst.inputs, inFirst.unreadable, maxBytes = s.inputs, s.unreadable, max(jobBytes, 2*s.inputs.bytes)
		if file.Span.Max > first.Max {
			shared += bytes
		}
	}
	if len(s.inputs.files) == 0 {
		return s
	}
	s.span.Max = min(s.span.Max, reach)
	if !s.unreadable && windowsIn(s.span, r.rollup.Window) <= fewWindows && shared <= max(smallBytes, inFirst.inputs.bytes/8) {
		return inFirst
	}
	return s
}

// takes reports whether a stretch whose files end at reach goes on with one that starts in a later window.
func (s *stretch) takes(file *model.File, start model.Span, reach int64, readable bool, maxBytes uint64) bool {
	switch n := len(s.inputs.files); {
	case n == 0:
		return false
	case s.unreadable:
		return start.Min-1 <= reach
	case start.Min <= reach:
		return readable && s.inputs.bytes <= maxBytes
	default:
		return readable && n < smallFiles && s.inputs.bytes+min(file.Bytes, smallBytes) < smallBytes
	}
}

func windowsIn(span model.Span, size int64) uint64 { return uint64(span.Max-span.Min)/uint64(size) + 1 }
