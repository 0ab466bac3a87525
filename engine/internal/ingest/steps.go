package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Two steps of a write take longer the more its writer holds: the wait for a core, and the flush. To wait for the outcome
// of one that is slow would be too late, so the room looks at those that are under way whenever a write arrives.

// noteSlowSteps needs the lock.
func (r *room) noteSlowSteps(now time.Time) {
	for len(r.arrivals) > 0 && now.Sub(r.arrivals[0].waiting) >= arrivalTime {
		r.unseat(r.arrivals[0])
		r.arrivals = r.arrivals[1:]
	}
	if len(r.waits) > 0 {
		r.bound.waiting(now, now.Sub(r.waits[0].waiting))
	}
	for _, f := range r.flushes {
		if took := now.Sub(f.began); took < slowFlush {
			break
		} else if took >= r.bound.patience(now) || !f.overtaken && r.lane.isBackedUp(now) {
			r.overdue(now, f)
		}
	}
}

// line is the cores as one write gets them.
type line struct {
	model.Cores
	ticket *ticket
}

func (t *ticket) line() model.Cores { return line{t.room.cores, t} }

// Acquire first waits for one of the sender's places.
func (l line) Acquire(ctx context.Context) (func(), error) {
	defer l.ticket.timeWait()()
	places := l.ticket.share.inLine
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	release, err := l.Cores.Acquire(ctx)
	if err != nil {
		<-places
		return nil, err
	}
	return func() {
		release()
		<-places
	}, nil
}

// turns is the memory as one write gets it.
type turns struct {
	model.Memory
	place chan struct{}
}

func (t *ticket) turnsAt(memory model.Memory) model.Memory { return turns{memory, t.share.atMemory} }

// Reserve first waits for the sender's one place, so that senders have the memory in turns.
func (m turns) Reserve(ctx context.Context, table string, bytes int64) (model.Reservation, error) {
	select {
	case m.place <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	defer func() { <-m.place }()
	return m.Memory.Reserve(ctx, table, bytes)
}

func (t *ticket) timeWait() (end func()) {
	r := t.room
	r.mu.Lock()
	defer r.mu.Unlock()
	t.waiting, r.waits = time.Now(), append(r.waits, t)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		t.waited = max(t.waited, time.Since(t.waiting))
		r.waits = without(r.waits, t)
	}
}

// flushing is one attempt to encode and upload some writes.
type flushing struct {
	tickets []*ticket
	weight  weight
	began   time.Time
	// stored is the size of its files, once they have been encoded.
	stored int
	// overtaken is set once a later flush that is as large has taken under half its time. No queue or narrow link does that.
	overtaken, overdue bool
}

// timeFlush returns a flush that must be ended.
func (r *room) timeFlush(writes []write) *flushing {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := &flushing{began: time.Now()}
	for _, w := range writes {
		f.weight = max(f.weight, w.weight)
		if w.ticket != nil {
			f.tickets = append(f.tickets, w.ticket)
		}
	}
	r.flushes = append(r.flushes, f)
	return f
}

func (r *room) noteEncoded(f *flushing, objects []tableObject) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, object := range objects {
		f.stored += len(object.Body)
	}
}

// endFlush is told whether all of the flush was uploaded, and whether its clients have left.
func (r *room) endFlush(f *flushing, uploaded, givenUp bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, at := time.Now(), slices.Index(r.flushes, f)
	took := now.Sub(f.began)
	for _, earlier := range r.flushes[:at] {
		asLarge := earlier.stored > 0 && f.stored >= earlier.stored*9/10
		earlier.overtaken = earlier.overtaken || uploaded && asLarge && took < now.Sub(earlier.began)/2
	}
	r.flushes = slices.Delete(r.flushes, at, at+1)
	if took >= r.bound.patience(now) || givenUp && took >= slowFlush {
		r.overdue(now, f)
	}
	var bytes int64
	for _, t := range f.tickets {
		bytes += t.bytes
	}
	for _, t := range f.tickets {
		t.flushBytes, t.flushTime, t.overtaken = bytes, t.flushTime+took, f.overtaken
	}
}

func (r *room) overdue(now time.Time, f *flushing) {
	if f.overdue || len(f.tickets) == 0 {
		return
	}
	f.overdue = true
	largest := slices.MaxFunc(f.tickets, func(a, b *ticket) int { return cmp.Compare(a.bytes, b.bytes) })
	if largest.ended || !r.bound.flushing(now, largest.stay, now.Sub(f.began)) {
		return
	}
	if r.outside.ticket == nil {
		r.moveOutside(largest)
	}
	// Uploads share a link equally, so a large flush would wait behind ever new small ones. It now counts twice.
	// Those of a flood go in order.
	for _, t := range f.tickets {
		if !t.ended && t != r.outside.ticket && f.weight != flooding {
			r.charge(t, 2*t.bytes)
		}
	}
}
