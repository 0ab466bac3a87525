package query

import (
	"container/list"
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
	// One slow request to the bucket can fill all places, since most queries need the newest file. So others wait in line.
	// They are refused on arrival once that has maxWaiting, or its first has waited for longestLine.
	maxWaiting  = 4096
	longestLine = 2 * time.Second
)

var errLongLine = model.Refuse(model.Overloaded, "this node has more queries than it can answer in time")

// places admits queries in order of arrival. One that is refused has done no work, so a node that is offered more
// than it can answer goes on answering as many as it can.
type places struct {
	free *semaphore.Weighted

	mu sync.Mutex
	// line holds when each waiting query arrived.
	line list.List
}

func newPlaces(count int64) *places { return &places{free: semaphore.NewWeighted(count)} }

// take waits for a place, which the caller must leave.
func (p *places) take(ctx context.Context) error {
	if p.free.TryAcquire(1) {
		return nil
	}
	stepOut, err := p.joinLine()
	if err != nil {
		return err
	}
	defer stepOut()
	waiting, cancel := cores.Patience(ctx, queryPatience)
	defer cancel()
	if p.free.Acquire(waiting, 1) != nil {
		return context.Cause(waiting)
	}
	return nil
}

func (p *places) leave() { p.free.Release(1) }

func (p *places) joinLine() (stepOut func(), _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if first := p.line.Front(); p.line.Len() == maxWaiting || first != nil && time.Since(first.Value.(time.Time)) > longestLine {
		return nil, errLongLine
	}
	own := p.line.PushBack(time.Now())
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.line.Remove(own)
	}, nil
}
