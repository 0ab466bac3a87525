package mirror

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	// An object holds a permit for each permitBytes while it is copied, and at least one. So they bound both memory and requests.
	// That is what a link of 10 Gbit/s has under way over 80 ms, both in objects of 100 kB and in those of 40 MB.
	permits     = 3072
	permitBytes = 256 << 10
	// unsizedPermits are held for an object whose size is not known.
	unsizedPermits = 16
	// A room begins with firstPermits, and never has fewer than leastPermits.
	firstPermits, leastPermits = 128, 4
	// A copy that takes longer than promptCopy has shared the link with too many.
	promptCopy = 5 * time.Second
)

// room bounds the copies that are under way by what the link carries. Connections share a link evenly, so with too many of them
// none would end for minutes, and the archive's own requests would crawl. It is safe for concurrent use.
type room struct {
	runtime machine.Runtime
	// turn is held while a copy waits, so that small objects cannot keep a large one out.
	turn  machine.Semaphore
	freed machine.Signal

	mu         sync.Mutex
	size, used uint64
	// alone is how long a copy has taken in the least room, if even that was slow. A store may be slow however little it is sent.
	alone time.Duration
}

func newRoom(runtime machine.Runtime) *room {
	return &room{runtime: runtime, turn: runtime.NewSemaphore(1), freed: runtime.NewSignal(), size: firstPermits}
}

// admit waits until there is room for an object. One that is larger than all the room is copied alone.
func (r *room) admit(ctx context.Context, bytes uint64) (release func(), _ error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := r.turn.Acquire(ctx); err != nil {
		return nil, err
	}
	defer r.turn.Release()
	wanted := min(bytes/permitBytes+1, permits)
	if bytes == 0 {
		wanted = unsizedPermits
	}
	for !r.take(wanted) {
		if err := r.freed.Wait(ctx); err != nil {
			return nil, err
		}
	}
	began := r.runtime.Now()
	return func() { r.free(wanted, r.runtime.Now().Sub(began)) }, nil
}

func (r *room) take(wanted uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	fits := r.used == 0 || r.used+wanted <= r.size
	if fits {
		r.used += wanted
	}
	return fits
}

// free lets a room that is in use treble with each generation of prompt copies, and halves it with one of slow ones.
func (r *room) free(taken uint64, took time.Duration) {
	r.mu.Lock()
	defer r.freed.Raise()
	defer r.mu.Unlock()
	if took <= promptCopy {
		r.alone = 0
	} else if r.size == leastPermits {
		r.alone = took
	}
	switch {
	case took > max(promptCopy, 2*r.alone):
		r.size = max(r.size-min((taken+1)/2, r.size/2), leastPermits)
	case 3*r.used >= r.size:
		r.size = min(r.size+2*taken, permits)
	}
	r.used -= taken
}
