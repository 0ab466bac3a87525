package ingest

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// The bucket charges for each file, and a flush makes one for each of its tables. So a writer pauses between flushes, to
// let writes share files. It gathers four kinds of write apart, so that none waits out a pause that another has earned.
const (
	// A lone write has a few tables, which lately had no two writes at once. A pause would gather nothing for it.
	lone = iota
	// A full write fills its files by itself.
	full
	// A sparse write is any other.
	sparse
	// A flood is the writes of senders that hold others up, whatever their tables.
	flood

	kinds
)

const (
	loneTables = 4
	// A full write has fileBytes of text for each of its tables.
	fileBytes = 16 << 10
	// A table counts as shared for so long after it has had two writes at once.
	sharedMemory = 10 * time.Second
	maxPause     = 500 * time.Millisecond
)

// pace is the even pause from one flush of a kind to the next. A flush that follows none begins at once.
type pace struct{ least, perTable time.Duration }

var paces = [kinds]pace{
	lone:   {least: 20 * time.Millisecond},
	full:   {least: 100 * time.Millisecond, perTable: 25 * time.Millisecond},
	sparse: {perTable: 100 * time.Millisecond},
	flood:  {least: 100 * time.Millisecond, perTable: 25 * time.Millisecond},
}

func (p pace) after(tables int) time.Duration {
	return min(max(p.least, time.Duration(tables)*p.perTable), maxPause)
}

// sharing follows which tables have several writes at once. Two that meet in a slot only pass for shared.
type sharing [4096]struct {
	unanswered int
	last       time.Time
}

// enter returns the kind of a write, which must leave before it is answered.
func (s *sharing) enter(now time.Time, w write) (kind int) {
	shared := len(w.tables) > loneTables
	for table := range w.tables {
		slot := &s[s.slotOf(table)]
		if slot.unanswered++; slot.unanswered > 1 {
			slot.last = now
		}
		shared = shared || now.Sub(slot.last) < sharedMemory
	}
	switch {
	case w.weight == flooding:
		return flood
	case !shared:
		return lone
	case w.bytes-requestBytes >= fileBytes*len(w.tables):
		return full
	}
	return sparse
}

func (s *sharing) leave(w write) {
	for table := range w.tables {
		s[s.slotOf(table)].unanswered--
	}
}

func (s *sharing) slotOf(table string) uint64 { return xxhash.Sum64String(table) % uint64(len(s)) }
