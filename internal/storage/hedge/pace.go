package hedge

import (
	"context"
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

// Pace decides when one slow request may get a copy. Its methods are for machine.Hedging.Admit.
type Pace struct {
	runtime machine.Runtime
	turns   *turns
	folder  string
	arrived atomic.Int64

	mu          sync.Mutex
	movingUntil time.Time
}

func newPace(ctx context.Context, runtime machine.Runtime, turns *turns, folder string) (context.Context, *Pace) {
	p := &Pace{runtime: runtime, turns: turns, folder: folder}
	return bucket.CountingArrivals(ctx, &p.arrived), p
}

// OnceStill admits no copy of a request that is moving, since it would only share that one's link.
func (p *Pace) OnceStill() (wait time.Duration, _ func(error)) {
	now := p.runtime.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.arrived.Load() >= leastMoved {
		p.arrived.Store(0)
		p.movingUntil = now.Add(stillAfter)
	}
	return max(0, p.movingUntil.Sub(now)), nil
}

// InTurn also waits for a turn: on a full link, a request may stand still behind the others.
func (p *Pace) InTurn() (wait time.Duration, ended func(error)) {
	if wait, _ = p.OnceStill(); wait > 0 {
		return wait, nil
	}
	end := p.turns.take(p.runtime.Now(), p.folder)
	if end == nil {
		return turnPoll, nil
	}
	return 0, func(err error) { end(p.runtime.Now(), err == nil) }
}
