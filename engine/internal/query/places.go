package query

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxQueries run at once on a node.
	maxQueries = 256
	// One slow request to the bucket can fill all places, since most queries need the newest file. So up to maxWaiting others wait in line.
	maxWaiting = 4096
	// A line that has stood for longestLine is no stall but an overload, in which it only makes every answer late. The node
	// then lets no more in than half of its places hold, until it has refused none for calmAfter.
	longestLine, calmAfter = 2 * time.Second, 5 * time.Second
)

var errLongLine = model.Refuse(model.Overloaded, "this node has more queries than it can answer in time")

// places admits queries in order of arrival. One that is refused has done no work, so a node that is offered more
// than it can answer goes on answering as many as it can.
type places struct {
	free  *semaphore.Weighted
	count int64

	mu sync.Mutex
	// entered counts the queries that run or wait. While there is a line, it has stood since lineBegan.
	entered   int64
	lineBegan time.Time
	// overloaded is when a query was last refused for an overload.
	overloaded time.Time
}

func newPlaces(count int64) *places { return &places{free: semaphore.NewWeighted(count), count: count} }

// take waits for a place, which the caller must leave.
func (p *places) take(ctx context.Context) error {
	if !p.enter(time.Now()) {
		return errLongLine
	}
	if p.free.TryAcquire(1) {
		return nil
	}
	waiting, cancel := cores.Patience(ctx, queryPatience)
	defer cancel()
	if p.free.Acquire(waiting, 1) != nil {
		p.exit()
		return context.Cause(waiting)
	}
	return nil
}

func (p *places) leave() {
	p.free.Release(1)
	p.exit()
}

// enter reports whether a query that arrives may run or wait.
func (p *places) enter(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := p.entered - p.count
	if waiting <= 0 {
		p.lineBegan = now
	}
	sheds := now.Sub(p.overloaded) < calmAfter && p.entered > (p.count+1)/2
	if sheds || now.Sub(p.lineBegan) > longestLine {
		p.overloaded = now
		return false
	}
	if waiting == maxWaiting {
		return false
	}
	p.entered++
	return true
}

func (p *places) exit() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.entered--
}
