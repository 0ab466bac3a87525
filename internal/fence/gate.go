package fence

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

const (
	// minPatience is how long a call on the head may take before it counts as failed.
	// Patience doubles with each call that outlasts it, so a bucket that is slow for all still works.
	minPatience = 750 * time.Millisecond
	maxPatience = 30 * time.Second

	// GatherWait lets the jobs that are planned together at a takeover share the first swap.
	GatherWait = 3 * time.Millisecond

	// keyPace is how often some stores take a write to one key.
	keyPace = time.Second

	firstRetry = 20 * time.Millisecond
	lastRetry  = time.Second
)

// ErrHeadMissing stops maintenance: without the head, only an archive can show that this log is the latest.
var ErrHeadMissing = errors.New(layout.HeadKey + " has been deleted or damaged; put it back, or restore the cluster")

// Gate is one term's hold on the head.
type Gate struct {
	Leader
	nonce uint64
	// head is of the class Control. A swap that loses to its own copy is recognised by the read that follows.
	head bucket.Store
	// passed is the index of the latest intent that the head has named.
	passed watermark

	// turn guards the rest. Whoever has it swaps for all who wait, so one swap gates many jobs.
	turn machine.Semaphore
	// fresh is set while etag, which is empty for no head, is the last that was seen and checked.
	fresh bool
	etag  string
	// found is the head that was last read.
	found    layout.Head
	attempts uint64
	patience time.Duration
	swapped  time.Time
	// peek, if set, stands for the first read.
	peek *peek
}

// NewGate sends nothing. The nonce is a random number, which tells this leader from any other that believes it has the term.
func NewGate(leader Leader, nonce uint64, peeks *Peeks) *Gate {
	return &Gate{
		Leader: leader, nonce: nonce, head: leader.Bucket.As(transfer.Control), peek: peeks.latest.Swap(nil),
		turn: leader.Runtime.NewSemaphore(1), patience: minPatience,
	}
}

// Nonce returns what each intent of this term must carry.
func (g *Gate) Nonce() uint64 { return g.nonce }

// HasPassed reports whether the head has named the intent at index, or a later one of this term.
func (g *Gate) HasPassed(index uint64) bool { return g.passed.reached(index) }

// Inspect returns once it has found a head that this leader may swap. It precedes the first intent,
// which could otherwise hide a rollback.
func (g *Gate) Inspect(ctx context.Context) (head layout.Head, err error) {
	if err := g.turn.Acquire(ctx); err != nil {
		return head, err
	}
	defer g.turn.Release()
	err = g.persist(ctx, func() bool {
		head = g.found
		return g.fresh
	})
	return head, err
}

// SwapInspected fails unless it replaces the head that Inspect has returned.
func (g *Gate) SwapInspected(ctx context.Context) error {
	if err := g.turn.Acquire(ctx); err != nil {
		return err
	}
	defer g.turn.Release()
	return g.call(ctx)
}

// Pass returns once the head has named the intent at index, or a later one of this term. It fails
// only with ErrOvertaken, or when ctx ends.
func (g *Gate) Pass(ctx context.Context, index uint64) error {
	passed := func() bool { return g.passed.reached(index) }
	// A later job may get the turn first. One that has passed meanwhile must not wait for that swap too.
	unpassed, stop := g.passed.until(ctx, index)
	defer stop()
	if passed() {
		return nil
	}
	if err := g.turn.Acquire(unpassed); err != nil {
		if passed() {
			return nil
		}
		return err
	}
	defer g.turn.Release()
	return g.persist(ctx, passed)
}

// persist is for the holder of the turn.
func (g *Gate) persist(ctx context.Context, done func() bool) error {
	step := g.Begin()
	defer step.End()
	for failures := 0; !done(); {
		err := g.call(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, ErrOvertaken):
			g.Fenced()
			return err
		case err == nil:
			step.Advance()
			continue
		}
		// Such a store has only asked this leader to wait. The next swap gates all that has come meanwhile.
		if early := keyPace - g.Runtime.Now().Sub(g.swapped); early > 0 && errors.Is(err, bucket.ErrThrottled) && failures == 0 {
			_ = g.Runtime.Sleep(ctx, early) // the next call sees ctx end
			step.Advance()
			continue
		}
		// A lost race is the bucket at work. Only one that keeps being lost is a fault.
		if raced := errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrConflict); !raced || failures > 2 {
			g.Logger.Warn("the maintenance gate failed", "error", err)
			step.Fail(err)
			_ = g.Runtime.Sleep(ctx, RetryPause(failures)) // the next call sees ctx end
		}
		failures++
	}
	return nil
}

// RetryPause is the wait after so many failures of a step that all maintenance waits for.
func RetryPause(failures int) time.Duration { return min(firstRetry<<min(failures, 8), lastRetry) }

// call makes one request: it swaps a head that it has checked, and otherwise reads it.
func (g *Gate) call(ctx context.Context) (err error) {
	if g.fresh && g.attempts == 0 {
		_ = g.Runtime.Sleep(ctx, GatherWait) // the call sees ctx end
	}
	ctx, cancel := g.Runtime.WithTimeout(ctx, g.patience)
	defer cancel()
	start := g.Runtime.Now()
	if g.fresh {
		err = g.swap(ctx)
	} else {
		err = g.read(ctx)
	}
	g.fresh = err == nil || g.fresh && errors.Is(err, bucket.ErrThrottled) // A read first would be a second chance to be turned away.
	g.patience = min(max(2*g.Runtime.Now().Sub(start), g.patience*3/4, minPatience), maxPatience)
	return err
}

// read is the only source of an ETag that this leader did not make itself. Taking one without the
// check would remove the fence.
func (g *Gate) read(ctx context.Context) error {
	var err error
	head, etag, peeked := g.peek.result(ctx)
	if g.peek = nil; !peeked {
		head, etag, err = layout.ReadHead(ctx, g.head)
	}
	view := g.View()
	switch {
	case errors.Is(err, bucket.ErrNotFound) && (g.etag != "" || view.Jobs().Gated()):
		return g.doWithoutHead(ctx, "")
	case errors.Is(err, layout.ErrHeadDamaged):
		return g.doWithoutHead(ctx, etag)
	case errors.Is(err, bucket.ErrNotFound):
		return nil
	case err != nil:
		return err
	}
	if err := CheckHead(head, g.Term.Term(), view); err != nil {
		return err
	}
	g.etag, g.found = etag, head
	if head.Term == g.Term.Term() && head.Nonce == g.nonce {
		g.passed.raise(head.Index) // a swap whose reply was lost
	}
	return nil
}

// swap names this term's latest intent. If its outcome is unknown, it may land at any time until
// another swap replaces the same ETag, and is right whenever it does.
func (g *Gate) swap(ctx context.Context) error {
	view := g.View()
	g.attempts++
	head := layout.Head{
		Cluster: view.Roster().Cluster, Epoch: view.Roster().Epoch,
		Term: g.Term.Term(), Nonce: g.nonce, Attempt: g.attempts, Node: g.Node,
	}
	head.Index, _ = view.Jobs().LatestIntent(head.Term, head.Nonce) // whoever waits has committed one
	etag, err := layout.WriteHead(ctx, g.head, head, g.etag)
	if err != nil {
		return err
	}
	g.etag, g.swapped = etag, g.Runtime.Now()
	g.passed.raise(head.Index)
	return nil
}
