package ingest

import (
	"math/bits"
	"net/http"
	"sync/atomic"
)

const (
	// A deposit has depositPerByte for each byte of text. That is taken to be gzipRatio times a compressed
	// body, or usualBodyBytes if the client tells no length.
	depositPerByte, gzipRatio, usualBodyBytes = 8, 12, 1 << 20
	// No deposit is over this fraction of the memory for writes, until such writes have proved to need more.
	depositFraction = 4
)

// deposits holds, for each power of two of a request's length, what the last such write needed. Large writes that
// all began with too little would each run out, and under a steady overload none would be saved.
type deposits [64]atomic.Int64

// of returns a request's deposit, of at most so many bytes, and the place for what it turns out to need.
func (d *deposits) of(r *http.Request, most int64) (deposit int64, lastNeed *atomic.Int64) {
	text := min(r.ContentLength, wholeBytes)
	if text < 0 {
		text = usualBodyBytes
	} else if r.Header.Get("Content-Encoding") != "" {
		text *= gzipRatio
	}
	lastNeed = &d[bits.Len64(uint64(text))]
	guess := min(requestBytes+text*depositPerByte, most/depositFraction)
	return max(guess, min(lastNeed.Load(), most)), lastNeed
}
