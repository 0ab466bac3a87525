package maintenance

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// earlySeals holds those that this node sent when it last stood for election, until a takeover asks for them.
type earlySeals struct {
	mu    sync.Mutex
	byKey map[string]*earlySeal
}

type earlySeal struct {
	// ended is raised once answered is set, or the request has failed. Only one takeover waits for it, once.
	ended    machine.Signal
	answered atomic.Bool
	taken    bool
}

var errNoEarlySeal = errors.New("the seal that was sent during the election has failed")

// Stand seals the keys of the open rollups, so that a takeover need not begin with that. It is for a node that has won its pre-vote,
// and so is ending their term. If it loses, it has at worst failed a job: a seal never changes an object. It does not block.
func (w *Runner) Stand(ctx context.Context, tasks machine.Group) {
	view := w.deps.Replica.View()
	if view == nil || !w.probed.Load() {
		return
	}
	var keys []string
	for _, job := range view.Jobs().Open() {
		if job.Kind == jobs.Rollup {
			keys = append(keys, job.Outputs...)
		}
	}
	keys, seals := w.earlySeals.renew(w.deps.Runtime, keys[:min(len(keys), maxEarlySeals)])
	for i, seal := range seals {
		tasks.Go(func() { seal.send(ctx, w.deps, keys[i]) })
	}
}

// send leaves any failure for the takeover to meet.
func (s *earlySeal) send(ctx context.Context, deps Deps, key string) {
	defer s.ended.Raise()
	ctx, cancel := deps.Runtime.WithTimeout(ctx, minPatience)
	defer cancel()
	taken, err := deps.sealEagerly(ctx, key)
	s.taken = taken
	s.answered.Store(err == nil)
}

// maxEarlySeals bounds what each candidate of a contested election sends.
const maxEarlySeals = 128

// renew forgets all other keys, and returns those that have yet to be sealed.
func (e *earlySeals) renew(runtime machine.Runtime, keys []string) (unsealed []string, seals []*earlySeal) {
	e.mu.Lock()
	defer e.mu.Unlock()
	earlier := e.byKey
	e.byKey = make(map[string]*earlySeal, len(keys))
	for _, key := range keys {
		seal := earlier[key]
		if seal == nil || !seal.answered.Load() {
			seal = &earlySeal{ended: runtime.NewSignal()}
			unsealed, seals = append(unsealed, key), append(seals, seal)
		}
		e.byKey[key] = seal
	}
	return unsealed, seals
}

func (e *earlySeals) take(key string) *earlySeal {
	e.mu.Lock()
	defer e.mu.Unlock()
	defer delete(e.byKey, key)
	return e.byKey[key]
}

// seal takes the first answer, be it to a request of its own or to an early one.
func (l *leader) seal(ctx context.Context, key string) (taken bool, err error) {
	early := l.runner.earlySeals.take(key)
	switch {
	case early == nil:
		return l.sealEagerly(ctx, key)
	case early.answered.Load():
		return early.taken, nil
	}
	both := machine.Hedging{Most: 2, Tries: 2, Settles: func(err error) bool { return !errors.Is(err, errNoEarlySeal) }}
	return machine.Hedge(ctx, l.Runtime, both, func(ctx context.Context, number int) (bool, error) {
		if number == 0 {
			return l.sealEagerly(ctx, key)
		}
		if early.ended.Wait(ctx) != nil || !early.answered.Load() {
			return false, errNoEarlySeal
		}
		return early.taken, nil
	})
}
