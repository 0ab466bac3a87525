package cow

import (
	"bytes"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// QueueWatermark says how far a queue had come, and holds none of its memory.
type QueueWatermark struct{ first, end, amendments uint64 }

// Watermark returns the queue's.
func (q *Queue) Watermark() QueueWatermark { return QueueWatermark{q.first, q.end, q.amendments} }

// PatchSince returns what brings up to date any snapshot that was taken at or after a watermark, or nil if nothing has changed.
// If a whole chunk is lacking, the patch shares the queue's full chunks. So it costs little to make, however long it is.
func (q *Queue) PatchSince(since QueueWatermark) *logpb.QueuePatch {
	if since == q.Watermark() {
		return nil
	}
	stored := *q
	stored.first -= q.first % chunkRecords // Its chunk still holds those.
	patch := &logpb.QueuePatch{First: q.first, Replaces: since.amendments != q.amendments || since.end < stored.first}
	if !patch.Replaces {
		stored.Forget(since.end)
	}
	patch.From = stored.first
	if FullChunks(stored.first, stored.end) > 1 {
		patch.From -= patch.From % chunkRecords
		for _, chunk := range stored.full {
			patch.Chunks = append(patch.Chunks, chunk.Data)
		}
		stored.Forget(stored.end - stored.end%chunkRecords)
	}
	for record := range stored.All() {
		patch.Records = append(patch.Records, bytes.Clone(record))
	}
	return patch
}

// SpellOut replaces the chunks of what PatchSince has returned by their records.
func SpellOut(patch *logpb.QueuePatch) {
	var records [][]byte
	for _, data := range patch.Chunks {
		var record []byte
		for len(data) > 0 {
			record, data, _ = nextRecord(record, data) // The queue has checked its chunks.
			records = append(records, bytes.Clone(record))
		}
	}
	patch.Chunks, patch.Records = nil, append(records, patch.Records...)
}

// Patch applies what PatchSince has returned. Any of its chunks may have been replaced by a stub.
func (q *Queue) Patch(patch *logpb.QueuePatch) error {
	from, chunks := patch.GetFrom(), patch.GetChunks()
	if patch.GetReplaces() {
		*q = Queue{first: from, end: from, amendments: q.amendments + 1}
	}
	chunked := from + uint64(len(chunks))*chunkRecords
	end := chunked + uint64(len(patch.GetRecords()))
	if q.end < from || q.end > end || patch.GetFirst() > end || len(chunks) > 0 && from%chunkRecords != 0 {
		return ErrMisfit
	}
	for q.end < chunked {
		if !q.complete(chunks[FullChunks(from, q.end)]) {
			return ErrMisfit
		}
	}
	for _, record := range patch.GetRecords()[q.end-chunked:] {
		q.Push(record)
	}
	q.Forget(patch.GetFirst())
	return nil
}

// complete replaces the tail by the full chunk that begins with it, or by its stub. It reports false for any other data.
func (q *Queue) complete(data []byte) bool {
	chunk := FullChunk(data)
	if !chunk.IsStub() {
		count, _, err := countRecords(data, 0)
		if err != nil || count != chunkRecords || !bytes.HasPrefix(data, q.tail) {
			return false
		}
	}
	q.full, q.tail, q.last = append(q.full, chunk), nil, nil
	q.end += chunkRecords - q.end%chunkRecords
	return true
}
