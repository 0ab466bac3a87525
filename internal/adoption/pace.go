package adoption

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// Most of an object's cost is in its request to the bucket, which holds none of the budget's cores. Unpaced, a run made saves
// wait, and moved the lead. So it spaces its objects evenly, and slows down when it is woken late, as consensus then is too.
const (
	// The rates are in objects a second. The rate rises by acceleration in each second.
	leastRate, mostRate, acceleration = 200, 2400, 500
	// shortestPause spares a timer for each object, and a wake-up that takes over lateWake shows that the cores are busy.
	shortestPause, lateWake = time.Millisecond, 4 * time.Millisecond
)

// pace decides when the next object is read.
type pace struct {
	// mu is held through a pause, so those who wait go in turn.
	mu   sync.Mutex
	rate float64
	next time.Time
}

func (p *pace) await(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pause := p.admit(time.Now()); pause > 0 && machine.Sleep(ctx, pause) {
		p.woke(time.Now())
	}
}

// admit counts an object, and returns how long it must wait. Time that was lost is hardly made up.
func (p *pace) admit(now time.Time) time.Duration {
	if earliest := now.Add(-lateWake); p.next.Before(earliest) {
		p.next = earliest
	}
	p.next, p.rate = p.next.Add(time.Duration(float64(time.Second)/p.rate)), min(p.rate+acceleration/p.rate, mostRate)
	if pause := p.next.Sub(now); pause >= shortestPause {
		return pause
	}
	return 0
}

func (p *pace) woke(now time.Time) {
	if now.Sub(p.next) > lateWake {
		p.rate = max(p.rate*0.9, leastRate)
	}
}

// Every save waits while the writers apply a change that is ahead of it. So a run's changes are as small as lets them, one
// at a time, carry batchRate files a second. That is above mostRate, so that it can catch up after a slow read.
const leastBatch, batchRate = 16, mostRate * 5 / 4

// batching decides how many files the next change adds.
type batching struct {
	// usual is the mean time of the recent ones.
	usual time.Duration
}

func (b *batching) size() int { return max(leastBatch, int(batchRate*b.usual.Seconds())) }

// saved lets one stall enlarge the next batches only a little.
func (b *batching) saved(took time.Duration) {
	b.usual += (min(took, 2*b.usual+shortestPause) - b.usual) / 4
}
