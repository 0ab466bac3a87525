// Package chain names a place in the archive, and tells how much of a log the archive holds up to there. It does no I/O.
package chain

import "github.com/tidewell-grid/keelson/model"

// Cursor names a segment, and with it the chain up to there. The zero Cursor is that of an empty chain.
type Cursor struct {
	// Number counts the segments from 1.
	Number uint64
	// Last is the position that the chain has reached.
	Last model.Position
	// Sum is the segment's checksum. It covers the checksum of the segment before, and so the whole chain.
	Sum uint64
	// Created is a time that the bucket's clock had reached before the segment was there, in Unix
	// nanoseconds. It is zero if the bucket told none.
	Created int64
}

// Log is what a writer has applied.
type Log interface {
	Applied() model.Position
	// Contradicts reports whether a saved entry cannot be of one history with this log.
	Contradicts(saved model.Position) bool
}

// Shares reports whether a log shows that it is of one history with a saved entry. An index alone shows nothing, since
// disks that are rolled back use an index twice. No term has two leaders, so two entries of one term are of one log.
func Shares(log Log, saved model.Position) bool {
	applied := log.Applied()
	return (saved.Index <= applied.Index || saved.Term == applied.Term) && !log.Contradicts(saved)
}

// Through returns the index up to which an applied log is in the chain that ends at a cursor.
func (c Cursor) Through(log Log) uint64 {
	if !Shares(log, c.Last) {
		return 0
	}
	return min(c.Last.Index, log.Applied().Index)
}

// Holds reports whether the chain has a saved entry, which the log need not have applied yet.
func (c Cursor) Holds(log Log, saved model.Position) bool {
	if saved.Index > c.Last.Index { // In an outage this is asked of thousands of entries at each tick.
		return false
	}
	return saved.Term == c.Last.Term || saved.Index <= c.Through(log) && !log.Contradicts(saved)
}
