package replica

import (
	"encoding/binary"
	"sort"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// historyBytes holds about 300,000 one-file changes.
	historyBytes = 32 << 20
	chunkBytes   = 32 << 10
	// watchBatch is the number of files after which Watch returns no further event.
	watchBatch = 4096
	// bytesPerFile is about what a file gains when it is unpacked.
	bytesPerFile = 128
)

// Watch returns the changes to a table in the entries behind afterIndex, up to and including
// through. They are in order and have no gap, and include the work of maintenance. To follow a
// table, take Changed, call Watch, and wait only if through has not moved.
//
// If the history no longer reaches back to afterIndex, the error is an OutOfRange refusal.
func (r *Replica) Watch(table string, afterIndex uint64) (events []model.Event, through uint64, err error) {
	return r.WatchWithin(table, afterIndex, func(int) bool { return true })
}

// WatchWithin is Watch for a caller that is short of memory. It asks before it decodes each event, with
// about the bytes that it takes in a message, and stops at one for which there is no room.
func (r *Replica) WatchWithin(table string, afterIndex uint64, hasRoom func(bytes int) bool) (events []model.Event, through uint64, err error) {
	r.mu.Lock()
	view, floor := r.view, r.history.floor
	chunks := r.history.after(afterIndex)
	r.mu.Unlock()
	if afterIndex < floor {
		return nil, afterIndex, model.Refuse(model.OutOfRange, "this node holds the changes after index %d only; list the table again and watch from there", floor)
	}
	if view == nil {
		return nil, afterIndex, nil
	}
	through = max(afterIndex, view.Position().Index)
	files := 0
	for _, c := range chunks {
		for data := c.data; len(data) > 0; {
			var index uint64
			var edits catalog.Edits
			if index, edits, data = cutEntry(data); index <= afterIndex {
				continue
			}
			if index > through || files >= watchBatch {
				return events, min(through, index-1), nil
			}
			count, bytes := edits.Size(table)
			if count == 0 {
				continue
			}
			if !hasRoom(bytes + count*bytesPerFile) {
				return events, index - 1, nil
			}
			add, remove := edits.Of(table)
			events, files = append(events, model.Event{Index: index, Add: add, Remove: remove}), files+count
		}
	}
	return events, through, nil
}

// history holds the edits of every entry behind floor. It can be ahead of the published view.
type history struct {
	floor  uint64
	chunks []chunk
	bytes  int
}

// chunk holds whole entries: each is an index, a length and the edits. Its data only grows.
type chunk struct {
	last uint64 // the index of its newest entry
	data []byte
}

const entryHeader = 8 + 4

func (h *history) add(index uint64, edits catalog.Edits) {
	size := entryHeader + len(edits)
	if n := len(h.chunks); n == 0 || len(h.chunks[n-1].data)+size > cap(h.chunks[n-1].data) {
		for h.bytes > historyBytes {
			h.floor, h.bytes = h.chunks[0].last, h.bytes-cap(h.chunks[0].data)
			h.chunks[0], h.chunks = chunk{}, h.chunks[1:]
		}
		h.chunks = append(h.chunks, chunk{data: make([]byte, 0, max(size, chunkBytes))})
		h.bytes += max(size, chunkBytes)
	}
	c := &h.chunks[len(h.chunks)-1]
	c.last, c.data = index, binary.LittleEndian.AppendUint64(c.data, index)
	c.data = append(binary.LittleEndian.AppendUint32(c.data, uint32(len(edits))), edits...)
}

func cutEntry(data []byte) (index uint64, edits catalog.Edits, rest []byte) {
	end := entryHeader + int(binary.LittleEndian.Uint32(data[8:]))
	return binary.LittleEndian.Uint64(data), data[entryHeader:end], data[end:]
}

// after returns a copy of the chunks that hold entries behind index.
func (h *history) after(index uint64) []chunk {
	first := sort.Search(len(h.chunks), func(i int) bool { return h.chunks[i].last > index })
	return append([]chunk(nil), h.chunks[first:]...)
}
