package maintenance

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

	// gatherWait lets the jobs that are planned together at a takeover share the first swap.
	gatherWait = 3 * time.Millisecond

	// keyPace is how often some stores take a write to one key.
	keyPace = time.Second

	firstRetry = 20 * time.Millisecond
	lastRetry  = time.Second
)

// errHeadMissing stops maintenance: without the head, only an archive can show that this log is the latest.
var errHeadMissing = errors.New(layout.HeadKey + " has been deleted; put it back, or restore the cluster")

// fence is one term's hold on the head.
type fence struct {
	Deps
	term     Term
	nonce    uint64
	progress *progress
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

func newFence(w *Runner, term Term, progress *progress) *fence {
	return &fence{
		Deps: w.deps, term: term, progress: progress, head: w.deps.Bucket.As(transfer.Control), peek: w.peeked.Swap(nil),
		nonce: random(w.deps.Runtime), turn: w.deps.Runtime.NewSemaphore(1), patience: minPatience,
	}
}

// inspect returns once it has found a head that this leader may swap. It precedes the first intent,
// which could otherwise hide a rollback.
func (f *fence) inspect(ctx context.Context) (head layout.Head, err error) {
	if err := f.turn.Acquire(ctx); err != nil {
		return head, err
	}
	defer f.turn.Release()
	err = f.persist(ctx, func() bool {
		head = f.found
		return f.fresh
	})
	return head, err
}

// swapInspected fails unless it replaces the head that inspect has returned.
func (f *fence) swapInspected(ctx context.Context) error {
	if err := f.turn.Acquire(ctx); err != nil {
		return err
	}
	defer f.turn.Release()
	return f.call(ctx)
}

// pass returns once the head has named the intent at index, or a later one of this term. It fails
// only with errOvertaken, or when ctx ends.
func (f *fence) pass(ctx context.Context, index uint64) error {
	passed := func() bool { return f.passed.reached(index) }
	// A later job may get the turn first. One that has passed meanwhile must not wait for that swap too.
	unpassed, stop := f.passed.until(ctx, index)
	defer stop()
	if passed() {
		return nil
	}
	if err := f.turn.Acquire(unpassed); err != nil {
		if passed() {
			return nil
		}
		return err
	}
	defer f.turn.Release()
	return f.persist(ctx, passed)
}

// persist is for the holder of the turn.
func (f *fence) persist(ctx context.Context, done func() bool) error {
	step := f.progress.begin(nil, "the gate", 0)
	defer step.end()
	for failures := 0; !done(); {
		err := f.call(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errOvertaken):
			f.countFenced()
			return err
		case err == nil:
			step.advance(0)
			continue
		}
		// Such a store has only asked this leader to wait. The next swap gates all that has come meanwhile.
		if early := keyPace - f.Runtime.Now().Sub(f.swapped); early > 0 && errors.Is(err, bucket.ErrThrottled) && failures == 0 {
			_ = f.Runtime.Sleep(ctx, early) // the next call sees ctx end
			step.advance(0)
			continue
		}
		// A lost race is the bucket at work. Only one that keeps being lost is a fault.
		if raced := errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrConflict); !raced || failures > 2 {
			f.Logger.Warn("the maintenance gate failed", "error", err)
			step.fail(err)
			_ = f.Runtime.Sleep(ctx, retryPause(failures)) // the next call sees ctx end
		}
		failures++
	}
	return nil
}

func retryPause(failures int) time.Duration { return min(firstRetry<<min(failures, 8), lastRetry) }

// call makes one request: it swaps a head that it has checked, and otherwise reads it.
func (f *fence) call(ctx context.Context) (err error) {
	if f.fresh && f.attempts == 0 {
		_ = f.Runtime.Sleep(ctx, gatherWait) // the call sees ctx end
	}
	ctx, cancel := f.Runtime.WithTimeout(ctx, f.patience)
	defer cancel()
	start := f.Runtime.Now()
	if f.fresh {
		err = f.swap(ctx)
	} else {
		err = f.read(ctx)
	}
	f.fresh = err == nil || f.fresh && errors.Is(err, bucket.ErrThrottled) // A read first would be a second chance to be turned away.
	f.patience = min(max(2*f.Runtime.Now().Sub(start), f.patience*3/4, minPatience), maxPatience)
	return err
}

// read is the only source of an ETag that this leader did not make itself. Taking one without the
// check would remove the fence.
func (f *fence) read(ctx context.Context) error {
	var err error
	head, etag, peeked := f.peek.result(ctx)
	if f.peek = nil; !peeked {
		head, etag, err = layout.ReadHead(ctx, f.head)
	}
	view := f.Replica.View()
	switch {
	case errors.Is(err, bucket.ErrNotFound) && (f.etag != "" || view.Jobs().Gated()):
		return f.doWithoutHead(ctx)
	case errors.Is(err, bucket.ErrNotFound):
		return nil
	case err != nil:
		return err
	}
	if err := checkHead(head, f.term.Term(), view); err != nil {
		return err
	}
	f.etag, f.found = etag, head
	if head.Term == f.term.Term() && head.Nonce == f.nonce {
		f.passed.raise(head.Index) // a swap whose reply was lost
	}
	return nil
}

// swap names this term's latest intent. If its outcome is unknown, it may land at any time until
// another swap replaces the same ETag, and is right whenever it does.
func (f *fence) swap(ctx context.Context) error {
	view := f.Replica.View()
	f.attempts++
	head := layout.Head{
		Cluster: view.Roster().Cluster, Epoch: view.Roster().Epoch,
		Term: f.term.Term(), Nonce: f.nonce, Attempt: f.attempts, Node: f.Node,
	}
	head.Index, _ = view.Jobs().LatestIntent(head.Term, head.Nonce) // whoever waits has committed one
	etag, err := layout.WriteHead(ctx, f.head, head, f.etag)
	if err != nil {
		return err
	}
	f.etag, f.swapped = etag, f.Runtime.Now()
	f.passed.raise(head.Index)
	return nil
}
