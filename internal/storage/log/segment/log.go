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
	spoiled bool

	mu sync.Mutex
	// first is the oldest segment, and newest the last one that holds a record.
	first, newest number
	// sealed has an element for each sealed segment: the highest index in it or before it.
	sealed []uint64
	// next is the empty segment that follows the tail, if it has been made. preparing is set meanwhile.
	next      *tail
	preparing bool
	// sharesSeals is set by ShareSeals.
	sharesSeals bool
}

// ShareSeals lets each segment's seal share the sync of its last batch. No build below level 6 may open the log afterward.
func (l *Log) ShareSeals() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sharesSeals = true
}

// Publish makes a draft the directory's log, in one durable step.
func (l *Log) Publish() error { return l.dir.writeFirst(1) }

// Append makes the records durable, all or none, with one sync unless a seal needs its own.
func (l *Log) Append(records ...record.Record) (err error) {
	if len(records) == 0 {
		return nil
	}
	if err := l.endIfFull(records); err != nil {
		return err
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
	l.newest = l.tail.number
	l.mu.Unlock()
	if l.tail.closing {
		return l.leaveTail()
	}
	return nil
}

// endIfFull makes the records the last of a full segment, or the first of the next. The latter costs a sync, which a
// cluster with no leader should not wait for. So a segment may grow to twice its size with a vote and a term's first
// entries, or while it waits for the chance of a shared seal.
func (l *Log) endIfFull(records []record.Record) error {
	l.mu.Lock()
	shares, prepared := l.sharesSeals, l.next != nil
	l.mu.Unlock()
	reaches := func(size int) bool { return l.tail.end > headerSize && l.tail.end >= size }
	electing := records[len(records)-1].HardState.GetTerm() > l.term
	switch {
	case !reaches(l.dir.SegmentBytes):
		return nil
	case shares && prepared:
		return l.tail.announceLast()
	case (shares || electing) && !reaches(2*l.dir.SegmentBytes):
		return nil
	}
	return l.sealTail()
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

func (l *Log) sealTail() error {
	err := l.Prepare()
	l.mu.Lock()
	next := l.next
	l.mu.Unlock()
	if next == nil { // If the other goroutine is still making it, the full segment takes one more batch.
		return err
	}
	if err := l.tail.seal(); err != nil {
		return err
	}
	return l.leaveTail()
}

// leaveTail goes on to the next segment, once the tail is durably sealed.
func (l *Log) leaveTail() error {
	full := l.tail
	l.mu.Lock()
	l.tail, l.next = l.next, nil
	l.sealed = append(l.sealed, l.highest)
	l.mu.Unlock()
	if full.closing {
		return errors.Join(l.tail.vouch(), full.file.Close())
	}
	return full.file.Close()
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
	if l.next != nil {
		err = l.next.file.Close()
	}
	return errors.Join(err, l.tail.file.Close())
}
