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
	for record := range stored.All() {
		patch.Records = append(patch.Records, bytes.Clone(record))
	}
	return patch
}

// Patch applies what PatchSince has returned.
func (q *Queue) Patch(patch *logpb.QueuePatch) error {
	if patch.GetReplaces() {
		*q = Queue{first: patch.GetFrom(), end: patch.GetFrom(), amendments: q.amendments + 1}
	}
	end := patch.GetFrom() + uint64(len(patch.GetRecords()))
	if q.end < patch.GetFrom() || q.end > end || patch.GetFirst() > end {
		return ErrMisfit
	}
	for _, record := range patch.GetRecords()[q.end-patch.GetFrom():] {
		q.Push(record)
	}
	q.Forget(patch.GetFirst())
	return nil
}
