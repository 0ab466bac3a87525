package query

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

// Dear queries stay longest, so in one line they come to hold all places, and then run late together. Queries are therefore
// admitted in lanes, by the processor time that they are expected to take. Each begins in the cheap lane, and moves on
// once its listings show more. A query in any other lane is a scan.

// scanLane has the scans that cost at least so much. For each core it runs atOnce of them, and lets lean in during an overload.
type scanLane struct {
	least        time.Duration
	atOnce, lean int64
}

var scanLanes = []scanLane{{2 * time.Millisecond, 32, 8}, {16 * time.Millisecond, 8, 2}, {128 * time.Millisecond, 2, 1}, {time.Second, 1, 1}}

// scanPatience lets a dashboard ask for dozens of long reports at once.
const scanPatience = 30 * time.Second

// stalledAfter is longer than nearly any request to a sound bucket.
const stalledAfter = 400 * time.Millisecond

// lanes is a node's places and cores for queries.
type lanes struct {
	places     *places
	scanPlaces []*places
	// cores is the cheap queries' share, and scanCores that of all scans.
	cores, scanCores model.Cores
}

func newLanes(resources model.Resources) lanes {
	l := lanes{places: newPlaces(maxQueries), cores: resources.Cores(model.QueryWork), scanCores: resources.Cores(model.ScanWork)}
	for _, lane := range scanLanes {
		l.scanPlaces = append(l.scanPlaces, newPlaces(lane.atOnce*int64(l.cores.Size())))
	}
	return l
}

// limitsOf returns how many scans a lane lets in now, and how many in an overload of its own. While a cheaper lane
// refuses queries, it runs only one. Scans that wait for the bucket leave the cores to others, and need no such limits.
func (l *lanes) limitsOf(lane int) limits {
	limit := limits{most: maxWaiting, lean: scanLanes[lane].lean * int64(l.cores.Size()), patience: scanPatience}
	switch {
	case l.cores.Backlog() == 0 && l.scanCores.Backlog() == 0:
		limit.lean = l.scanPlaces[lane].count
	case l.places.isOverloaded() || slices.ContainsFunc(l.scanPlaces[:lane], (*places).isOverloaded):
		limit.most = 1
	}
	return limit
}

// seat is a request's place in the lanes, and the model.Cores of its lane. It is safe for concurrent use.
type seat struct {
	lanes *lanes
	scans atomic.Bool
	// turns keeps a scan from having more turns in line than there are cores, so that each scan gets as many as another.
	turns share
	// worked is set by each turn of a scan, and cleared by its watch.
	worked atomic.Bool

	// lock guards the rest, and is held while the request waits for a place.
	lock  share
	spent time.Duration
	// in is its lane, or nil if it has left them for good. It has a place there only if seated is set.
	in     *places
	seated bool
	// absent counts its waits for the results of other queries.
	absent int
	// watch is set once it has been let into a lane of scans.
	watch *time.Timer
}

// admit waits for a place in the cheap lane.
func (l *lanes) admit(ctx context.Context) (*seat, error) {
	if err := l.places.take(ctx); err != nil {
		return nil, err
	}
	return &seat{lanes: l, turns: newShare(int64(l.cores.Size())), lock: newShare(1), in: l.places, seated: true}, nil
}

// spend is told the cost of what the request is about to do. It moves to another lane, which may refuse it, only if
// that is far more than all it has done. So one that was let in runs to its end.
func (s *seat) spend(ctx context.Context, cost time.Duration) error {
	const farMore = 4
	unlock, err := s.lock.take(ctx, 1)
	if err != nil {
		return err
	}
	defer unlock()
	moves := cost > farMore*s.spent
	s.spent += cost
	lane := len(scanLanes) - 1
	for lane >= 0 && s.spent < scanLanes[lane].least {
		lane--
	}
	if lane < 0 {
		return nil
	}
	s.scans.Store(true)
	if !moves || s.in == nil || slices.Index(s.lanes.scanPlaces, s.in) >= lane {
		return nil
	}
	s.rise()
	s.in = s.lanes.scanPlaces[lane]
	err = s.in.takeWithin(ctx, s.lanes.limitsOf(lane))
	if s.seated = err == nil; s.seated && s.watch == nil {
		s.watch = tasks.After(stalledAfter, s.riseIfStalled)
	}
	return err
}

// riseIfStalled gives up the place of a scan that has had no use for the idle cores. Otherwise a few that wait for one
// table's objects would shut out the scans of all others. It goes on with no place.
func (s *seat) riseIfStalled() {
	unlock, _ := s.lock.take(context.Background(), 1) // Only a context's end could fail it.
	defer unlock()
	if !s.worked.Swap(false) && s.lanes.scanCores.Backlog() == 0 {
		s.rise()
	}
	if s.in != nil {
		s.watch.Reset(stalledAfter)
	}
}

// rise gives up the place. It needs the lock.
func (s *seat) rise() {
	if s.seated {
		s.in.leave()
	}
	s.seated = false
}

// aside gives up the place while the request waits for another's result, since any number may wait for one that takes long.
func (s *seat) aside(ctx context.Context, wait func() error) error {
	unlock, err := s.lock.take(ctx, 1)
	if err != nil {
		return err
	}
	s.absent++
	s.rise()
	unlock()
	err = wait()
	unlock, _ = s.lock.take(context.WithoutCancel(ctx), 1)
	defer unlock()
	if s.absent--; s.absent > 0 || s.in == nil || s.seated || ctx.Err() != nil {
		return err
	}
	s.seated = s.in.rejoin(ctx) == nil
	return err
}

// quit leaves the lanes for good. The request must have no read under way.
func (s *seat) quit() {
	unlock, _ := s.lock.take(context.Background(), 1)
	defer unlock()
	s.rise()
	if s.in = nil; s.watch != nil {
		s.watch.Stop()
	}
}

func (s *seat) share() model.Cores {
	if s.scans.Load() {
		return s.lanes.scanCores
	}
	return s.lanes.cores
}

func (s *seat) Size() int { return s.lanes.cores.Size() }

func (s *seat) Backlog() time.Duration { return s.share().Backlog() }

func (s *seat) Acquire(ctx context.Context) (func(), error) {
	if !s.scans.Load() {
		return s.lanes.cores.Acquire(ctx)
	}
	leave, err := s.turns.take(ctx, 1)
	if err != nil {
		return nil, err
	}
	release, err := s.lanes.scanCores.Acquire(ctx)
	if err != nil {
		leave()
		return nil, err
	}
	s.worked.Store(true)
	return func() {
		s.worked.Store(true)
		release()
		leave()
	}, nil
}
