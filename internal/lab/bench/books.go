package bench

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// keepWindows is how long a window stays in the books by itself: long enough to have been compacted.
const keepWindows = time.Minute

// books are the model of a farm's rollups. Their size does not grow with the length of a run.
type books struct {
	feed  turbines.Feed
	wider []time.Duration
	// still is locked to change what has landed, and for reading while a wider window is checked.
	still sync.RWMutex

	mu sync.Mutex
	// windows are the first tier's latest, oldest first.
	windows []*window
	// retired holds the sums of earlier ones, by the wider windows that they are in.
	retired map[model.Span]*sums
}

// window is one of the first tier.
type window struct {
	span model.Span
	// posts are those that have lines in it, and are not yet saved.
	posts sync.WaitGroup
	// filled is closed once sums is set.
	filled chan struct{}
	sums   *sums
	closed bool // It has been followed.
}

func (b *books) open(span model.Span) *window {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := &window{span: span, filled: make(chan struct{})}
	b.windows = append(b.windows, w)
	return w
}

func (b *books) fill(w *window) {
	w.sums = sumsOf(b.feed, w.span)
	close(w.filled)
}

// close notes that a window has been followed, and retires those that are old enough.
func (b *books) close(w *window) {
	b.mu.Lock()
	w.closed = true
	b.mu.Unlock()
	if !b.still.TryRLock() { // A window that is being changed stays, until the next close.
		return
	}
	defer b.still.RUnlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.windows[0].closed && b.windows[0].span.Max < w.span.Max-int64(keepWindows) {
		for _, width := range b.wider {
			span := spanAround(b.windows[0].span.Min, width)
			if b.retired[span] == nil {
				b.retired[span] = newSums(b.feed, span)
			}
			b.retired[span].add(b.windows[0].sums)
		}
		b.windows = slices.Delete(b.windows, 0, 1)
	}
	maps.DeleteFunc(b.retired, func(span model.Span, _ *sums) bool { return span.Max < b.windows[0].span.Min-int64(keepWindows) })
}

// sumsIn returns a copy of what a window of any tier must hold.
func (b *books) sumsIn(span model.Span) *sums {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := newSums(b.feed, span)
	if retired := b.retired[span]; retired != nil {
		all.add(retired)
	}
	for _, w := range b.windows {
		if w.span.Overlaps(span) {
			<-w.filled
			all.add(w.sums)
		}
	}
	return all
}

// oldest returns the oldest window that can still be changed, or nil if none has been followed yet.
func (b *books) oldest() *window {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.windows) == 0 || !b.windows[0].closed {
		return nil
	}
	return b.windows[0]
}

// erase forgets a turbine until the end of the oldest window.
func (b *books) erase(turbine int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.windows[0].sums.ofTurbine(turbine))
	for _, s := range b.retired {
		clear(s.ofTurbine(turbine))
	}
}
