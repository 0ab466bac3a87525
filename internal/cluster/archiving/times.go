package archiving

import (
	"cmp"
	"slices"
	"time"
)

// maxStamps bounds the memory of Times, which grows only while the bucket is down.
const maxStamps = 1 << 16

// Times remembers when a leader saved the entries that the archive lacks. A restore to a time goes by that.
type Times struct {
	// stamps are in the order of their indexes.
	stamps []stamp
}

// stamp says that the entries from one index through another were saved at once.
type stamp struct {
	first, last uint64
	at          int64
}

// Note takes entries that were saved at a time. They must follow all those before.
func (t *Times) Note(first, last uint64, at time.Time) {
	if len(t.stamps) < maxStamps {
		t.stamps = append(t.stamps, stamp{first, last, at.UnixNano()})
	}
}

// Of returns when an entry was saved, in Unix nanoseconds, or zero if that is unknown.
func (t *Times) Of(index uint64) int64 {
	rest := t.from(index)
	if len(rest) == 0 || rest[0].first > index {
		return 0
	}
	return rest[0].at
}

// Forget drops the times of the entries up to an index.
func (t *Times) Forget(through uint64) { t.stamps = t.from(through + 1) }

// from returns the stamps that reach an index.
func (t *Times) from(index uint64) []stamp {
	i, _ := slices.BinarySearchFunc(t.stamps, index, func(s stamp, index uint64) int { return cmp.Compare(s.last, index) })
	return t.stamps[i:]
}
