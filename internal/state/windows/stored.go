package windows

import (
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// Share tells a copy of a record that the original still holds its stretches, so that an event leaves those alone.
func (r *Record) Share() {
	for _, t := range [...]*spans.Timeline{&r.dirty, &r.frozen, &r.redacted, &r.whole, &r.taken, &r.surplus, &r.dropped, &r.thinned, &r.short, &r.lapsed} {
		t.Share()
	}
}

// Store fills in the record's part of the stored form.
func (r *Record) Store(to *logpb.RollupRecord) {
	to.Dirty, to.Frozen, to.Redacted = r.dirty.Proto(), r.frozen.Proto(), r.redacted.Proto()
	to.Whole, to.Taken, to.Untagged = r.whole.Proto(), r.taken.Proto(), r.untagged
	to.Surplus, to.SurplusOf, to.Dropped = r.surplus.Proto(), r.surplusOf, r.dropped.Proto()
	to.Thinned, to.AddableAt, to.AddableFrom = r.thinned.Proto(), r.addable.at, r.addable.from
	to.Short, to.Lapsed = r.short.Proto(), r.lapsed.Proto()
}

// Load undoes Store.
func Load(stored *logpb.RollupRecord) Record {
	r := Record{size: stored.Policy.GetWindow(), surplusOf: stored.SurplusOf, untagged: stored.Untagged}
	r.addable = addable{stored.AddableAt, stored.AddableFrom}
	r.dirty.Load(stored.Dirty)
	r.frozen.Load(stored.Frozen)
	r.redacted.Load(stored.Redacted)
	r.whole.Load(stored.Whole)
	r.taken.Load(stored.Taken)
	r.surplus.Load(stored.Surplus)
	r.dropped.Load(stored.Dropped)
	r.thinned.Load(stored.Thinned)
	r.short.Load(stored.Short)
	r.lapsed.Load(stored.Lapsed)
	return r
}

// AppendPatched appends the timelines that a reader is sent as patches, since they may be long. Their order is part of
// that format. Any other travels within the stored form.
func (r *Record) AppendPatched(to []*spans.Timeline) []*spans.Timeline {
	return append(to, &r.dirty, &r.frozen, &r.redacted, &r.whole, &r.taken, &r.short, &r.lapsed, &r.thinned)
}
