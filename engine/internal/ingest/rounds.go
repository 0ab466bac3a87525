package ingest

import (
	"sync/atomic"
	"time"
)

const (
	// uploadTime is about how long all the uploads of a flush may take. Telegraf gives up after 5 s.
	uploadTime = 2 * time.Second
	// A flush makes a file for each window that it has points in, up to filesPerFlush, and uploads
	// parallelUploads of them at a time. It uploads more at once only if its tables alone need that.
	filesPerFlush   = 2048
	parallelUploads = 32
	mostUploads     = 256
)

// rounds fits a flush to the bucket's speed. A retry starts from nothing, so a flush of too many files would never end.
type rounds struct {
	// last is how long the last upload took.
	last atomic.Int64
}

// count returns how many uploads can follow one another.
func (r *rounds) count() int {
	return int(max(1, uploadTime/max(time.Duration(r.last.Load()), uploadTime*parallelUploads/filesPerFlush)))
}

// files returns how many a flush should make at most.
func (r *rounds) files() int { return r.count() * parallelUploads }

// parallel returns how many of so many files to upload at once.
func (r *rounds) parallel(files int) int {
	return min(max(parallelUploads, files/r.count()), mostUploads)
}
