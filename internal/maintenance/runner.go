package maintenance

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// theProbe names the step that waits for the store to pass.
const theProbe = "the probe of the bucket"

const (
	// probeTime is the extra time for a probe's round trips.
	probeTime    = 2 * time.Second
	probeTimeout = 10 * time.Second
	probePause   = 250 * time.Millisecond
)

// Runner is a node's maintenance for as long as its process lives. A writer calls KeepFolds once, Lead for each term
// that it leads, Trial while its leader is behind, and Match when a follower has passed one.
// A compactor calls Compact. The only error of
// any method wraps bucket.ErrUnfit, and must stop the node.
type Runner struct {
	deps   Deps
	probed atomic.Bool
	warm   atomic.Bool
	calls  *calls
	// terms counts the calls of Lead that are under way.
	terms atomic.Int64
	// leading is the progress of its last term.
	leading     atomic.Pointer[progress]
	heldUp      heldUp
	chores      failingChores
	trials      trials
	turns       turns
	comparisons *comparisons
	folds       *plan.Folds
	peeks       fence.Peeks
	earlySeals  earlySeals
}

// NewRunner starts nothing.
func NewRunner(deps Deps) *Runner {
	if deps.Resources == nil {
		deps.Resources = budget.New(budget.Config{})
	}
	deps.Bucket = deps.Bucket.As(transfer.Maintenance)
	w := &Runner{deps: deps, calls: newCalls()}
	w.comparisons = newComparisons(deps, w.calls)
	w.folds = w.newFolds()
	w.probed.Store(deps.Probed)
	return w
}

// Leads reports whether a call of Lead is under way.
func (w *Runner) Leads() bool { return w.terms.Load() > 0 }

// Executing reports whether a call to the executor is under way.
func (w *Runner) Executing() bool { return w.calls.awaited.Load() > 0 }

// Lead runs the maintenance of one term. It returns when ctx ends or the cluster is halted, and waits
// for no call to the executor.
func (w *Runner) Lead(ctx context.Context, term Term) error {
	w.terms.Add(1)
	defer w.terms.Add(-1)
	w.wakeFolds()
	for ctx.Err() == nil {
		view, err := awaitStart(ctx, w.deps.Replica)
		if err != nil {
			break
		}
		if halt := view.Jobs().Halt(); halt != "" {
			w.deps.Logger.Error("the cluster is halted until it is restored", "reason", halt)
			break
		}
		l := newLeader(w, term)
		w.leading.Store(l.progress)
		switch err := l.run(ctx); {
		case errors.Is(err, bucket.ErrUnfit):
			return err
		case errors.Is(err, fence.ErrOvertaken):
			l.halt(ctx, err)
		}
	}
	return nil
}

// Probe tries the store until it passes or ctx ends. The other methods do that for themselves, but a
// node on an unfit store may never get as far as calling them.
func (w *Runner) Probe(ctx context.Context) error {
	return onlyUnfit(w.awaitProbe(ctx, newProgress(w.deps.Runtime)))
}

func onlyUnfit(err error) error {
	if errors.Is(err, bucket.ErrUnfit) {
		return err
	}
	return nil
}

// awaitProbe returns nil once the store has been seen to honour conditional writes, without which
// no fence holds. It fails only with bucket.ErrUnfit, or when ctx ends.
func (w *Runner) awaitProbe(ctx context.Context, progress *progress) error {
	attempts, abandon := context.WithCancel(ctx) // They are abandoned only once another probe has passed.
	defer abandon()
	step := progress.add(&step{what: theProbe, abandon: abandon}, probeTime)
	defer step.end()
	for !w.probed.Load() {
		err := w.probe(attempts)
		if errors.Is(err, bucket.ErrUnfit) {
			return err
		}
		if w.probed.Load() {
			break
		}
		step.fail(err)
		if err := w.deps.Runtime.Sleep(ctx, probePause); err != nil {
			return err
		}
	}
	return nil
}

// probe returns nil if the store has passed, or passes now.
func (w *Runner) probe(ctx context.Context) error {
	if w.probed.Load() {
		return nil
	}
	ctx, cancel := w.deps.Runtime.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// A probe has many requests, and waits for each. A second one gets past a request that was lost.
	hedging := machine.Hedging{Delay: probeTime + stallAfter, Most: 2, Settles: func(err error) bool { return errors.Is(err, bucket.ErrUnfit) }}
	_, err := machine.Hedge(ctx, w.deps.Runtime, hedging, func(ctx context.Context, _ int) (none struct{}, _ error) {
		return none, bucket.ProbeAndWarn(ctx, w.deps.Runtime, w.deps.Bucket.As(transfer.Control).Once(), w.deps.Node, w.deps.Logger)
	})
	if err != nil {
		return err
	}
	w.probed.Store(true)
	if leader := w.leading.Load(); leader != nil { // It would wait for a probe of its own, which began later.
		leader.abandonProbe()
	}
	return nil
}
