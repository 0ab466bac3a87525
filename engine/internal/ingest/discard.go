package ingest

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A writer reads discardPerCore bytes of refused bodies a second, which takes about a twentieth of each core.
	discardPerCore = 64 << 20
	// It may run so far ahead of that pace.
	discardLead = time.Second
)

// discards reads the bodies of writes that have failed, since a client that is still sending would see a reset connection
// in place of the answer. No budget hands out that time, so it is rationed: a flood would otherwise take all of it.
type discards struct {
	cores model.Cores

	mu sync.Mutex
	// paidUntil is when the ration will have covered all that was refused.
	paidUntil time.Time
}

// finish leaves the body of a write unread if that was refused for overload, and the ration is spent.
// The server then sends the answer, and closes the connection a moment later.
func (d *discards) finish(r *http.Request, failure error) {
	if model.ReasonOf(failure) != model.Overloaded || d.take(r.ContentLength) {
		discard(r.Body)
	}
}

// take charges for a body even if that stays unread. So none is read during a flood, where a few would help nobody.
// It is given a negative length if that is not known.
func (d *discards) take(length int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if length < 0 {
		length = usualBodyBytes
	}
	owed := max(d.paidUntil.Sub(now), 0)
	cost := time.Duration(min(length, maxBodyBytes)) * time.Second / discardPerCore / time.Duration(d.cores.Size())
	d.paidUntil = now.Add(min(owed+cost, 2*discardLead))
	return owed <= discardLead
}

// discardBuffers are larger than that of io.Discard. Each read is a system call.
var discardBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// discard reads what is left of a body.
func discard(rest io.Reader) {
	buffer := discardBuffers.Get().(*[128 << 10]byte)
	defer discardBuffers.Put(buffer)
	_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, rest, buffer[:]) // The answer is the same.
}
