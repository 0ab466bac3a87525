package replica

import (
	"sort"

	"github.com/tidewell-grid/keelson/internal/state"
)

const (
	// watermarkStep is the least distance between two watermarks, in entries.
	watermarkStep = 128
	// They thin out with age. A reader is patched from at most this part of its lag further back than it need be.
	watermarkSlack = 8
)

// watermarks are those of some earlier views, oldest first. The first is that of the state as it was restored.
type watermarks []state.Watermark

// note takes the watermark of the newest view, if one is due.
func (w watermarks) note(view *state.View) watermarks {
	now := view.Position().Index
	if now < w[len(w)-1].Index+watermarkStep {
		return w
	}
	kept := w[:1]
	for i := 1; i < len(w); i++ {
		if i == len(w)-1 || (w[i+1].Index-kept[len(kept)-1].Index)*watermarkSlack > now-w[i+1].Index {
			kept = append(kept, w[i])
		}
	}
	return append(kept, view.Watermark())
}

// at returns the newest that is not past an index, or else the first.
func (w watermarks) at(index uint64) state.Watermark {
	return w[max(1, sort.Search(len(w), func(i int) bool { return w[i].Index > index }))-1]
}
