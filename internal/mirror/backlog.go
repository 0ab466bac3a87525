package mirror

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxBacklogBytes bounds the entries that wait for a segment. Beyond that a checkpoint stands in for them.
	maxBacklogBytes = archive.MaxTailBytes
	// maxDebts bounds the files that wait to be copied. Beyond that a listing of the standby finds them.
	maxDebts = 200_000
)

// backlog is what the standby lacks of the state that the mirror has reached. It does no I/O.
type backlog struct {
	// entries end at that state.
	entries []archive.Entry
	bytes   int
	debts   []debt
	// unlisted, unless it is zero, is an index as of which only a listing can tell what the standby lacks.
	unlisted uint64
	// needsCheckpoint is set if nothing shows that the entries continue the standby's chain.
	needsCheckpoint bool
}

// debt is a file whose object has yet to be copied.
type debt struct {
	model.File
	// since is an index whose segment vouches for the object, whichever mirror writes it.
	since uint64
	// failure is set once the cluster's bucket has been found to lack the object.
	failure error
}

// leapTo forgets all that led to a state at an index.
func (b *backlog) leapTo(index uint64) { *b = backlog{unlisted: index, needsCheckpoint: true} }

// addEntry takes the next entry.
func (b *backlog) addEntry(e archive.Entry) {
	b.entries = append(b.entries, e)
	b.bytes += len(e.Data)
	if b.bytes > maxBacklogBytes {
		b.entries, b.bytes = nil, 0
	}
}

// addDebt takes a file that the state at an index needs.
func (b *backlog) addDebt(d debt) {
	if len(b.debts) == maxDebts {
		b.debts, b.unlisted = nil, d.since
	}
	b.debts = append(b.debts, d)
}

// settle forgets what the standby's chain has by now.
func (b *backlog) settle(end chainEnd) {
	through := end.Last.Index
	b.entries = slices.DeleteFunc(b.entries, func(e archive.Entry) bool { return e.Index <= through })
	b.debts = slices.DeleteFunc(b.debts, func(d debt) bool { return d.since <= through })
	b.bytes = 0
	for _, e := range b.entries {
		b.bytes += len(e.Data)
	}
	if b.unlisted <= through && !end.isBroken {
		b.unlisted = 0
	}
}

// isLacking reports whether the cluster's bucket has been found to lack an object.
func (b *backlog) isLacking() bool {
	return slices.ContainsFunc(b.debts, func(d debt) bool { return d.failure != nil })
}

// isOwed reports whether the standby is due a segment that ends at a state.
func (b *backlog) isOwed(view *state.View, end chainEnd) bool {
	index := view.Position().Index
	return index > end.Last.Index || index == end.Last.Index && end.isBroken
}

// continues reports whether the entries lead from the end of the standby's chain to a state.
func (b *backlog) continues(end chainEnd, view *state.View) bool {
	return !b.needsCheckpoint && end.Last.Index+uint64(len(b.entries)) == view.Position().Index
}
