package replica

import (
	"encoding/binary"
	"iter"
	"sort"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

const (
	// historyBytes holds about 300,000 one-file changes.
	historyBytes = 32 << 20
	// Stretched historyStretch times, it holds as many as a writer's log does at its longest.
	historyStretch = 5
	// It takes at most this fraction of the heap before it is stretched.
	historyFraction = 64
	chunkBytes      = 32 << 10
	entryHeader     = 8 + 4 + 8
)

// history holds what every entry behind floor did to the files. It can be ahead of the published view.
type history struct {
	floor  uint64
	chunks []chunk
	// It holds bytes, and has room for so many before it is stretched.
	bytes, room int
	// wanted is the first index that Retain asks for, or zero.
	wanted uint64
	// lastEdits outlasts the chunks.
	lastEdits lastEdits
}

// FitHistory sizes the history for a process that may hold so many bytes alive.
func (r *Replica) FitHistory(heap int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.room = int(min(heap/historyFraction, historyBytes))
}

// Retain stretches the history, within a bound, so that it keeps the effects of the entries from an index on.
func (r *Replica) Retain(first uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wantsLess := first > r.history.wanted
	r.history.wanted = first
	if wantsLess { // A writer whose memory is full gets no further edit that would trim it.
		r.history.trim()
	}
}

func (h *history) trim() {
	for h.overflows() {
		h.floor, h.bytes = h.chunks[0].last, h.bytes-cap(h.chunks[0].data)-h.chunks[0].noteBytes
		h.chunks[0], h.chunks = chunk{}, h.chunks[1:]
	}
}

func (h *history) overflows() bool {
	return h.bytes > historyStretch*h.room || h.bytes > h.room && (h.wanted == 0 || h.chunks[0].last < h.wanted)
}

// chunk holds whole entries: each is an index, a length, a hash and the edits. What they hid is rare, and so is kept
// beside them. Both only grow.
type chunk struct {
	last      uint64 // the index of its newest entry
	data      []byte
	notes     []note
	noteBytes int
}

type note struct {
	index uint64
	tables.Hidden
}

type entry struct {
	index uint64
	edits catalog.Edits
	notes []note
	// hashBefore is that of the catalog before the entry. Only a node that runs the rules knows it.
	hashBefore uint64
}

func (h *history) add(index, hashBefore uint64, edits catalog.Edits, hidden []tables.Hidden) {
	h.lastEdits.note(index, edits)
	size := entryHeader + len(edits)
	if n := len(h.chunks); n == 0 || len(h.chunks[n-1].data)+h.chunks[n-1].noteBytes+size > cap(h.chunks[n-1].data) {
		h.trim()
		h.chunks = append(h.chunks, chunk{data: make([]byte, 0, max(size, chunkBytes))})
		h.bytes += max(size, chunkBytes)
	}
	c := &h.chunks[len(h.chunks)-1]
	c.last, c.data = index, binary.LittleEndian.AppendUint64(c.data, index)
	c.data = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(c.data, uint32(len(edits))), hashBefore), edits...)
	for _, one := range hidden {
		c.notes, c.noteBytes, h.bytes = append(c.notes, note{index, one}), c.noteBytes+one.Bytes(), h.bytes+one.Bytes()
	}
}

// after returns a copy of the chunks that hold entries behind index.
func (h *history) after(index uint64) []chunk {
	first := sort.Search(len(h.chunks), func(i int) bool { return h.chunks[i].last > index })
	return append([]chunk(nil), h.chunks[first:]...)
}

func entriesOf(chunks []chunk) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for _, c := range chunks {
			for len(c.data) > 0 {
				index, end, notes := binary.LittleEndian.Uint64(c.data), entryHeader+int(binary.LittleEndian.Uint32(c.data[8:])), 0
				for notes < len(c.notes) && c.notes[notes].index == index {
					notes++
				}
				if !yield(entry{index, c.data[entryHeader:end], c.notes[:notes], binary.LittleEndian.Uint64(c.data[12:])}) {
					return
				}
				c.data, c.notes = c.data[end:], c.notes[notes:]
			}
		}
	}
}
