package lead

import "time"

// PaddingBytes is what the followers send each other, to time their links, while their leader's are slow.
const PaddingBytes = 256 << 10

// Backlog times how long a leader's entries take to reach a majority, one batch after another.
type Backlog struct {
	// The batch ends at index, has so many bytes, and was all appended by the time since.
	index, bytes uint64
	since        time.Duration
	// behind counts the bytes that have been appended after it.
	behind uint64
}

// Appended counts new entries.
func (b *Backlog) Appended(bytes uint64) { b.behind += bytes }

// Review returns how long the batch has been on its way, and its bytes. arrived tells whether a
// majority has the entry at an index. Once it has, all up to last is the next batch.
func (b *Backlog) Review(now time.Duration, last uint64, arrived func(index uint64) bool) (wait time.Duration, bytes uint64) {
	if arrived(b.index) {
		*b = Backlog{index: last, bytes: b.behind, since: now}
	}
	return now - b.since, b.bytes
}

// quicker reports whether a candidate would have sent the leader's batch four times over by now.
func quicker(r Results, c Candidate) bool {
	return c.Crossing > 0 && ratio(r.BatchWait, c.Crossing)*PaddingBytes >= 4*float64(r.BatchBytes)
}
