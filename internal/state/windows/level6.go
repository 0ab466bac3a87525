package windows

import (
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Old opens a record to the rules below level 4, and to the raises that convert their results. Those are frozen, and keep
// to none of the events.
type Old struct{ Dirty, Frozen, Redacted, Whole, Taken, Short, Lapsed *spans.Timeline }

// Old is only for those.
func (r *Record) Old() Old {
	return Old{&r.dirty, &r.frozen, &r.redacted, &r.whole, &r.taken, &r.short, &r.lapsed}
}

// RedactToFreeze is Widened for windows that are about to freeze, as a restore repeats a delete from below level 7.
func (r *Record) RedactToFreeze(span model.Span) { r.redacted.Add(span) }
