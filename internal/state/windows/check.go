package windows

import (
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Verify returns an error if a window is both dirty and frozen. No state in which that is so may be loaded.
func (r *Record) Verify() error {
	for dirty := range r.dirty.Within(model.AllTime()) {
		if r.frozen.Overlaps(dirty.Span) {
			return fmt.Errorf("the windows %s are dirty and frozen", spans.Format(dirty.Span))
		}
	}
	return nil
}

// Check is Verify with every other invariant, for the tests of a state from level 4 on. The rollup counts from an instant,
// and the state is at an index.
func (r *Record) Check(start int64, index uint64) error {
	for _, set := range []struct {
		name    string
		windows *spans.Timeline
	}{{"dirty", &r.dirty}, {"frozen", &r.frozen}, {"redacted", &r.redacted}, {"whole", &r.whole}, {"surplus", &r.surplus}, {"dropped", &r.dropped}, {"thinned", &r.thinned}} {
		for span := range set.windows.Spans(model.AllTime()) {
			if span.Min > span.Max || span != r.align(span) {
				return fmt.Errorf("the %s span %s is not whole windows", set.name, spans.Format(span))
			}
		}
	}
	for dirty := range r.dirty.Within(model.AllTime()) {
		if dirty.Min < start {
			return fmt.Errorf("the windows %s are dirty, and before the start", spans.Format(dirty.Span))
		}
		if dirty.Index == 0 || dirty.Owed > dirty.Index || dirty.Index > index { // No job could read what makes them current.
			return fmt.Errorf("the windows %s wait for index %d and owe %d, at index %d", spans.Format(dirty.Span), dirty.Index, dirty.Owed, index)
		}
	}
	for redacted := range r.redacted.Spans(model.Span{Min: start, Max: model.AllTime().Max}) {
		if !r.AllFrozen(redacted) {
			return fmt.Errorf("the windows %s are redacted, and not all frozen", spans.Format(redacted))
		}
	}
	if r.short.Len()+r.lapsed.Len() > 0 {
		return fmt.Errorf("%d spans are left from level 3", r.short.Len()+r.lapsed.Len())
	}
	return r.Verify()
}
