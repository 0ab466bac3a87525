package hedge

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// turnPoll is how often a copy that waits asks for its turn.
const turnPoll = 20 * time.Millisecond

// turns paces the copies of all uploads as if they were those of one. The uploads share a link, and when
// it is full all are slow at once, so a copy of each would only make each slower.
type turns struct {
	mu                sync.Mutex
	waiting, underWay int
	last              time.Time
	// spare is how many of those that wait may go at once. A copy that succeeds has overtaken its
	// original, which a full link does not explain, so it lets two more go.
	spare int
}

// await returns when a copy may be sent. Unless it fails, the caller must call end.
func (t *turns) await(ctx context.Context, runtime machine.Runtime) error {
	t.count(1)
	defer t.count(-1)
	for !t.take(runtime.Now()) {
		if err := runtime.Sleep(ctx, turnPoll); err != nil {
			return err
		}
	}
	return nil
}

func (t *turns) count(waiting int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting += waiting
	t.spare = min(t.spare, t.waiting)
}

// take gives a turn if no copy is under way, or after a pause that doubles with each that is.
func (t *turns) take(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.spare == 0 && t.underWay > 0 && now.Sub(t.last) < uploadDelay<<min(t.underWay, uploadCopies) {
		return false
	}
	t.spare, t.underWay, t.last = max(t.spare-1, 0), t.underWay+1, now
	return true
}

func (t *turns) end(succeeded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.underWay--
	if succeeded {
		t.spare = min(t.spare+2, t.waiting)
	}
}
