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
	// maxQueries cheap ones run at once on a node.
	maxQueries = 256
	// One slow request to the bucket can fill all places, since most queries need the newest file. So up to maxWaiting others wait in line.
	maxWaiting = 4096
	// A line that has stood for longestLine is no stall but an overload, in which it only makes every answer late. Its lane
	// then lets only a few in, until it has refused none for calmAfter. A shortLine may stand behind one long query.
	longestLine, calmAfter = 2 * time.Second, 5 * time.Second
	shortLine              = 4
)

var errLongLine = model.Refuse(model.Overloaded, "this node has more queries than it can answer in time")

// places admits the queries of one lane in order of arrival. One that is refused has done no work, so a node that is offered more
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

// limits says how many queries may run or wait: the most at any time, and lean in an overload.
type limits struct {
	most, lean int64
	patience   time.Duration
}

// take waits for a place of a cheap query, which the caller must leave.
func (p *places) take(ctx context.Context) error {
	return p.takeWithin(ctx, limits{most: p.count + maxWaiting, lean: (p.count+1)/2 + 1, patience: queryPatience})
}

func (p *places) takeWithin(ctx context.Context, limit limits) error {
	if !p.enter(time.Now(), limit) {
		return errLongLine
	}
	if p.free.TryAcquire(1) {
		return nil
	}
	waiting, cancel := cores.Patience(ctx, limit.patience)
	defer cancel()
	return p.await(waiting)
}

// rejoin is for a query that has left its place for a while, and refuses none.
func (p *places) rejoin(ctx context.Context) error {
	p.mu.Lock()
	p.noteArrival(time.Now())
	p.entered++
	p.mu.Unlock()
	return p.await(ctx)
}

func (p *places) await(ctx context.Context) error {
	if p.free.Acquire(ctx, 1) != nil {
		p.exit()
		return context.Cause(ctx)
	}
	return nil
}

func (p *places) isOverloaded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.overloaded) < calmAfter
}

func (p *places) leave() {
	p.free.Release(1)
	p.exit()
}

// enter reports whether a query that arrives may run or wait.
func (p *places) enter(now time.Time, limit limits) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteArrival(now)
	sheds := now.Sub(p.overloaded) < calmAfter && p.entered >= limit.lean
	if sheds || now.Sub(p.lineBegan) > longestLine && p.entered >= p.count+shortLine {
		p.overloaded = now
		return false
	}
	if p.entered >= limit.most {
		return false
	}
	p.entered++
	return true
}

// noteArrival needs the lock.
func (p *places) noteArrival(now time.Time) {
	if p.entered <= p.count {
		p.lineBegan = now
	}
}

func (p *places) exit() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.entered--
}
