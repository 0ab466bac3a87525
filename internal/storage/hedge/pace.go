package hedge

import (
	"context"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A request is moving while it carries leastMoved bytes in each stillAfter.
const (
	leastMoved = 4 << 10
	stillAfter = time.Second
)

// queuePoll is how often a read that has yet to be sent is looked at. There may be tens of thousands.
const queuePoll = 500 * time.Millisecond

// Pace decides when one slow request may get a copy. Its methods are for machine.Hedging.Admit.
type Pace struct {
	runtime machine.Runtime
	turns   *turns
	folder  string
	arrived atomic.Int64
	queued  atomic.Int64
	// downlink is nil for an upload, whose copies fill the link whether or not they are answered.
	downlink *downlink
	began    time.Time

	mu          sync.Mutex
	movingUntil time.Time
	// seen is what had arrived at the last look, and free counts the copies that took no turn.
	seen int64
	free int
}

func newPace(ctx context.Context, runtime machine.Runtime, turns *turns, key string) (context.Context, *Pace) {
	p := &Pace{runtime: runtime, turns: turns, folder: path.Dir(key), began: runtime.Now()}
	return bucket.CountingQueued(bucket.CountingArrivals(ctx, &p.arrived), &p.queued), p
}

// OnceStill admits no copy of a request that is moving, since it would only share that one's link.
func (p *Pace) OnceStill() (wait time.Duration, _ func(error)) {
	now := p.runtime.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if arrived := p.arrived.Load(); arrived != p.seen {
		p.seen = arrived
		p.downlink.carried(now)
	}
	if p.seen >= leastMoved {
		p.seen = 0
		p.arrived.Store(0)
		p.movingUntil = now.Add(stillAfter)
	}
	return max(0, p.movingUntil.Sub(now)), nil
}

// InTurn also waits for a turn: on a full link, a request may stand still behind the others. Where
// the link has room, the first copies of a read need none. A read that has yet to be sent gets none, which would pass the queue.
func (p *Pace) InTurn() (wait time.Duration, ended func(error)) {
	if p.queued.Load() > 0 {
		return queuePoll, nil
	}
	if wait, _ = p.OnceStill(); wait > 0 {
		return wait, nil
	}
	if end := p.turns.take(p.runtime.Now(), p.folder); end != nil {
		return 0, func(err error) { end(p.runtime.Now(), err == nil) }
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free < freeCopies && p.downlink.hasRoom(p.began, p.runtime.Now()) {
		p.free++
		return 0, nil
	}
	return turnPoll, nil
}
