package model

import "slices"

// Listing is the live files of a selection, all as of the state that Read names.
type Listing struct {
	Files []File
	Read  Read
}

// Event is what one log entry did to one table. To follow the table, drop the files of Remove, give
// Deletes and Expired to those that are left, and then take those of Add.
type Event struct {
	Index uint64
	// Add holds files as a listing shows them, with what a read of each must hide.
	Add, Remove []File
	Deletes     []Delete
	Expired     []Span
}

// OrAllTime gives a selection whose span was left out all of time, where it would pick only the first
// instant of 1970.
func (s Selection) OrAllTime() Selection {
	if s.Span == (Span{}) {
		s.Span = AllTime()
	}
	return s
}

// Validate refuses a selection that can be of no file.
func (s Selection) Validate() error {
	if s.Span.Min > s.Span.Max {
		return Refuse(Invalid, "the selection's span ends before it starts")
	}
	return ValidateTable(s.Table)
}

// DeleteLists lets the files of one listing share their lists of pending deletes. A thousand deletes on
// ten thousand files would otherwise be held ten million times. The zero value is ready.
type DeleteLists struct {
	byHash map[uint64][]Delete
	held   int
}

// Share gives a file the list of an earlier one, if they are the same. It returns the length of a list that is new.
func (l *DeleteLists) Share(f *File) int {
	if _, isShared := f.SharedFrom(); isShared || len(f.PendingDeletes) == 0 {
		return 0
	}
	var hash uint64
	for i := range f.PendingDeletes {
		hash = hash*1_000_003 + f.PendingDeletes[i].Index
	}
	if known := l.byHash[hash]; slices.EqualFunc(known, f.PendingDeletes, sameDelete) {
		f.PendingDeletes = known
		return 0
	}
	// A scan that keeps no file must not keep every list either.
	if l.held += len(f.PendingDeletes); l.byHash == nil || l.held > maxHeldDeletes {
		l.byHash, l.held = map[uint64][]Delete{}, len(f.PendingDeletes)
	}
	l.byHash[hash] = slices.Clip(f.PendingDeletes)
	f.PendingDeletes = l.byHash[hash]
	return len(f.PendingDeletes)
}

// sameDelete does not go by the id alone, since one order or job may hide several spans under its id.
func sameDelete(a, b Delete) bool { return a.ID == b.ID && a.Index == b.Index && a.Span == b.Span }

const maxHeldDeletes = 1 << 16
