package segment

import (
	"errors"
	"sync"

	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// aheadShare is the part of a segment that is filled with zeros at a time.
const aheadShare = 16

// Log is an open log. One goroutine appends, and one trims and prepares. After an error it must only be closed.
type Log struct {
	dir Dir

	// These belong to the goroutine that appends.
	tail    *tail
	batch   []byte
	highest uint64 // of all the entries so far
	term    uint64 // of the last one

	mu sync.Mutex
	// first is the oldest segment, and newest the last one that holds a record.
	first, newest number
	// sealed has an element for each sealed segment: the highest index in it or before it.
	sealed []uint64
	// next is the empty segment that follows the tail, if it has been made. preparing is set meanwhile.
	next      *tail
	preparing bool
}

// Publish makes a draft the directory's log, in one durable step.
func (l *Log) Publish() error { return l.dir.writeFirst(1) }

// Append makes the records durable, all or none, with one sync unless the segment is full.
func (l *Log) Append(records ...record.Record) (err error) {
	if len(records) == 0 {
		return nil
	}
	if l.full(records) {
		if err := l.nextSegment(); err != nil {
			return err
		}
	}
	if l.batch, err = appendBatch(l.batch[:0], records); err != nil {
		return err
	}
	if err := l.tail.append(l.batch, l.dir.PageBytes, l.dir.SegmentBytes/aheadShare); err != nil {
		return err
	}
	for _, r := range records {
		l.note(r)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.newest = l.tail.number
	return nil
}

// full reports whether the records belong in the next segment. Its seal costs a sync, which a cluster with no
// leader should not wait for. So a vote and a term's first entries may fill a segment to twice its size.
func (l *Log) full(records []record.Record) bool {
	size := l.dir.SegmentBytes
	if records[len(records)-1].HardState.GetTerm() > l.term {
		size *= 2
	}
	return l.tail.end > max(headerSize, size-1)
}

func (l *Log) note(r record.Record) {
	if n := len(r.Entries); n > 0 {
		l.highest, l.term = max(l.highest, r.LastIndex()), r.Entries[n-1].GetTerm()
	}
}

// Prepare makes the next segment ahead of need, which spares an Append two of its four syncs. Every
// writer's segment fills at about the same entry, so no quorum hides them.
func (l *Log) Prepare() error {
	l.mu.Lock()
	needed, n := l.next == nil && !l.preparing, l.first+number(len(l.sealed))+1
	l.preparing = l.preparing || needed
	l.mu.Unlock()
	if !needed {
		return nil
	}
	next, err := l.dir.createTail(n)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next, l.preparing = next, false
	return err
}

func (l *Log) nextSegment() error {
	err := l.Prepare()
	l.mu.Lock()
	full, next := l.tail, l.next
	l.mu.Unlock()
	if next == nil { // If the other goroutine is still making it, the full segment takes one more batch.
		return err
	}
	l.tail = next
	if err := errors.Join(full.seal(), full.file.Close()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sealed, l.next = append(l.sealed, l.highest), nil
	return nil
}

// Trim removes the oldest segments that hold no entry after index. The newest record always stays,
// for its hard state.
func (l *Log) Trim(index uint64) error {
	l.mu.Lock()
	before := l.first
	for l.first < l.newest && l.sealed[0] <= index {
		l.first, l.sealed = l.first+1, l.sealed[1:]
	}
	first := l.first
	l.mu.Unlock()
	if first == before {
		return nil
	}
	if err := l.dir.writeFirst(first); err != nil {
		return err
	}
	return l.dir.removeBefore(first)
}

// Surplus returns the highest index in the segments ahead of the newest few, or zero.
func (l *Log) Surplus(few int) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.sealed) < few {
		return 0
	}
	return l.sealed[len(l.sealed)-few]
}

// Close releases the log.
func (l *Log) Close() (err error) {
	if l.next != nil && l.next != l.tail {
		err = l.next.file.Close()
	}
	return errors.Join(err, l.tail.file.Close())
}
