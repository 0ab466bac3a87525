package maintenance

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// An exercise must succeed maxRepeats times in a row, or for repeatTime, so that luck passes none.
	maxRepeats  = 8
	repeatTime  = time.Second
	repeatPause = 60 * time.Millisecond

	// trialHaste gives a follower half of the leader's time for each step. With the same time, a
	// step that is about as slow for all would stall on the leader and pass on some follower.
	trialHaste = 2
	// maxTriedKeys bounds the reserved keys that one exercise writes to.
	maxTriedKeys = 8

	// noETag is the ETag of no object.
	noETag = `"00000000000000000000000000000000"`
)

// trialLimit keeps trials from leaving behind the stuck calls that would stop this node as leader.
var trialLimit = callLimit{table: 1, all: workLimit.all / 4}

var (
	errGateIsOpen = errors.New("the leader has passed the gate")
	errNoEvidence = errors.New("this node has no way to try the work")
)

// rehearsal does a leader's work on a follower, as far as that takes no effect.
type rehearsal struct {
	worker
	view   *state.View
	job    *logpb.Job
	runner *Runner
}

// rehearse returns nil if this node could take over and then do the job.
func (w *Runner) rehearse(ctx context.Context, view *state.View, job *logpb.Job) error {
	r := &rehearsal{worker: newWorker(w.deps, nil, w.calls), view: view, job: job, runner: w}
	r.progress.haste, r.callLimit, r.executing = trialHaste, trialLimit, r.Runtime.NewSemaphore(1)
	exercise, err := r.exercise()
	if err != nil {
		return err
	}

	ctx, stop := context.WithCancelCause(ctx)
	tasks := r.Runtime.NewGroup()
	defer tasks.Wait()
	defer stop(nil)
	tasks.Go(func() {
		for r.Runtime.Sleep(ctx, watchInterval/trialHaste) == nil {
			if holdups := r.progress.holdups(); len(holdups) > 0 {
				stop(holdups[0].err)
			}
		}
	})

	_, err = r.readHead(ctx)
	if err == nil {
		err = r.probe(ctx)
	}
	if err == nil {
		_ = machine.Each(r.Runtime, []func(context.Context) error{r.passGate, exercise}, func(_ int, do func(context.Context) error) error {
			if err := r.repeat(ctx, do); err != nil {
				stop(err)
			}
			return nil
		})
		err = context.Cause(ctx)
	}
	return err
}

func (r *rehearsal) repeat(ctx context.Context, do func(context.Context) error) error {
	start := r.Runtime.Now()
	for done := 1; ; done++ {
		if err := do(ctx); err != nil || done == maxRepeats || r.Runtime.Now().Sub(start) >= repeatTime {
			return err
		}
		if err := r.Runtime.Sleep(ctx, repeatPause); err != nil {
			return err
		}
	}
}

// probe is run each time, even on a store that has passed. Its writes are the only ones here that the
// bucket accepts, and a full bucket may refuse a write only after it has checked the condition.
func (r *rehearsal) probe(ctx context.Context) error {
	defer r.progress.begin(nil, "the probe", probeTime).end()
	if stop := r.runner.stopProbe.Load(); stop != nil {
		(*stop)() // One lost request of the probe at start-up would otherwise fail every trial until it timed out.
	}
	return r.runner.probe(ctx)
}

// readHead reports whether there is a head, and fails unless a leader with this log may swap it.
func (r *rehearsal) readHead(ctx context.Context) (exists bool, err error) {
	defer r.progress.begin(nil, "the read of the head", 0).end()
	head, _, err := ReadHead(ctx, r.Bucket)
	switch {
	case errors.Is(err, bucket.ErrNotFound) && r.view.Jobs().Gated():
		return false, errHeadMissing
	case errors.Is(err, bucket.ErrNotFound):
		return false, nil
	case err != nil:
		return false, err
	}
	if r.job == theGate && gateIsOpen(head, r.view) {
		r.runner.trials.sawOpenGate(head)
		return true, errGateIsOpen
	}
	term := r.view.Position().Term
	if head.Epoch == r.view.Roster().Epoch && head.Term == term {
		if err := r.Replica.WaitApplied(ctx, head.Index); err != nil { // the head may be ahead of a follower
			return true, err
		}
	}
	return true, head.check(term, r.Replica.View())
}

// passGate tries what a takeover needs: the head, and the seals that the leader has not made.
func (r *rehearsal) passGate(ctx context.Context) error {
	exists, err := r.readHead(ctx)
	if err != nil {
		return err
	}
	writes := []object{{key: HeadKey}}
	if !exists {
		writes[0].key += ".trial" // some stores ignore If-Match where there is no object
	}
	for _, job := range r.view.Jobs().Open() {
		if job.Kind != jobs.Compaction && job.Term < r.view.Position().Term || setbackOf(r.view, job) != nil && stillDue(r.view, job) {
			writes = append(writes, emptyObjects(job)...)
		}
	}
	return r.offer(ctx, writes[:min(len(writes), 1+maxTriedKeys)])
}

// emptyObjects stands for a job's outputs. The first two show both of a checkpoint's folders.
func emptyObjects(job *logpb.Job) (objects []object) {
	for _, key := range job.Outputs[:min(len(job.Outputs), 2)] {
		objects = append(objects, object{key: key})
	}
	return objects
}

// offer sends writes whose condition cannot hold. The bucket answers 412 or 404 to a node that may
// write there, and to any other as it does to the leader.
func (r *rehearsal) offer(ctx context.Context, writes []object) error {
	defer r.progress.begin(nil, "a write", timeFor(sizeOf(writes))).end()
	return machine.Each(r.Runtime, writes, func(_ int, o object) error {
		_, err := r.Bucket.Swap(ctx, o.key, o.body, noETag)
		if errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		return cmp.Or(err, errors.New("the bucket ignored If-Match on "+o.key))
	})
}

// exercise returns the part of the job that comes after the gate. It sends no request itself.
// Each repeat reads the files that are live by then, since the first ones may have been collected.
func (r *rehearsal) exercise() (func(context.Context) error, error) {
	switch r.job.Kind {
	case jobs.Rollup:
		return r.rollUp()
	case jobs.Delete:
		return r.deleteRows()
	case jobs.Collection:
		return r.collect()
	case jobs.Sweep:
		return func(ctx context.Context) error {
			return (&sweeper{worker: &r.worker}).prepare(ctx, r.view, r.job).failure
		}, nil
	case jobs.Checkpoint:
		return func(ctx context.Context) error {
			if _, _, err := (&checkpointer{worker: &r.worker}).findBase(ctx, r.view); err != nil {
				return err
			}
			return r.offer(ctx, emptyObjects(r.job))
		}, nil
	case jobs.Retention:
		return nil, errNoEvidence // it needs only the log
	default:
		return func(context.Context) error { return nil }, nil // the gate, or the seal of a claim
	}
}

func (r *rehearsal) rollUp() (func(context.Context) error, error) {
	policy := r.view.Jobs().Table(r.job.Table).Rollup
	if r.Executor == nil || policy.GetIndex() != r.job.Cause {
		return nil, errNoEvidence
	}
	if _, err := r.rollupInputs(r.view, r.job); err != nil {
		return nil, err
	}
	job := proto.CloneOf(r.job)
	job.Outputs = nil
	r.reserve(job, policy.Into, model.RollupShard)
	return func(ctx context.Context) error {
		e := r.prepareRollup(ctx, r.Replica.View(), job)
		if e.failure != nil {
			return e.failure
		}
		return r.offer(ctx, e.uploads)
	}, nil
}

// deleteRows rewrites the first files that the delete still touches. A pass goes in the same order
// and lands what it can, so those are the ones that the leader has failed at.
func (r *rehearsal) deleteRows() (func(context.Context) error, error) {
	d := findDelete(r.view, r.job)
	if d == nil {
		return nil, errNoEvidence
	}
	if len(r.firstTouched(r.view, d)) == 0 {
		return nil, errNoEvidence
	}
	return func(ctx context.Context) error {
		return machine.Each(r.Runtime, r.firstTouched(r.Replica.View(), d), func(_ int, file model.File) error {
			output, err := r.rewrite(ctx, r.job, executeLimit, file)
			if err != nil {
				return err
			}
			return r.offer(ctx, []object{{r.Executor.Key(file.Table, file.Shard, r.newID()), output.Body}})
		})
	}, nil
}

func (r *rehearsal) firstTouched(view *state.View, d *jobs.PendingDelete) (files []model.File) {
	for file := range view.Files(model.Selection{Table: r.job.Table, Shard: d.Record.Shard, Span: d.Span}) {
		if d.Touches(&file) && !d.Covers(&file) && r.owns(file) {
			if files = append(files, file); len(files) == maxRewrites {
				break
			}
		}
	}
	return files
}

// collect repeats the leader's own delete, since a delete takes no condition and any other key would
// not show an object that nobody may delete. A collection has a setback only once it has passed the
// gate, so this is no more than a late copy of that request.
func (r *rehearsal) collect() (func(context.Context) error, error) {
	var keys []string
	for tombstone := range r.view.Jobs().Tombstones() {
		if int64(tombstone.Number) < r.job.MinTime || tombstone.Number >= r.job.CollectBelow {
			break
		}
		keys = append(keys, tombstone.Key)
	}
	if len(keys) == 0 {
		return nil, errNoEvidence // they have gone to the back of the queue
	}
	return func(ctx context.Context) error { return r.deleteKeys(ctx, r.job, keys) }, nil
}
