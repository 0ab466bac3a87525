package record

import (
	"slices"
	"sync"
	"time"
)

// past is how long before a run its clock starts, so that late points have a positive time too.
const past = 8 * TopWindow

// Recorder collects the ops of a run. It is safe for concurrent use.
type Recorder struct {
	Setup
	observe func(*Op)

	mu  sync.Mutex
	ops []*Op
}

// NewRecorder starts a record and its clock. If observe is not nil it is called, concurrently, with each op.
func NewRecorder(setup Setup, observe func(*Op)) *Recorder {
	now := time.Now()
	setup.Format = format
	setup.Origin = now.Add(-past - time.Duration(now.UnixNano())%TopWindow) // Truncate would drop the monotonic reading
	return &Recorder{Setup: setup, observe: observe}
}

// At returns a time on the record's clock.
func (s Setup) At(t time.Time) Time { return t.Sub(s.Origin) }

// Now reads the record's clock.
func (r *Recorder) Now() Time { return r.At(time.Now()) }

// Add keeps an op, which must not change afterwards.
func (r *Recorder) Add(op *Op) {
	r.mu.Lock()
	r.ops = append(r.ops, op)
	r.mu.Unlock()
	if r.observe != nil {
		r.observe(op)
	}
}

// Note keeps an Event or a Stuck, as of now.
func (r *Recorder) Note(kind Kind, text string) {
	now := r.Now()
	r.Add(&Op{Kind: kind, Sent: now, Got: now, Text: text})
}

// Snapshot returns the record so far.
func (r *Recorder) Snapshot() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &Record{r.Setup, slices.Clip(r.ops)}
}
