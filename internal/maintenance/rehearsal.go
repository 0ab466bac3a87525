package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// maxTriedSeals bounds the reserved keys that one rehearsal writes to.
const maxTriedSeals = 8

// trialLimit keeps trials from leaving behind the stuck calls that would stop this node as leader.
var trialLimit = callLimit{table: workLimit.table / 2, all: workLimit.all / 2}

// rehearsal is a worker with no log, and with a bucket that it cannot change.
type rehearsal struct {
	worker
	runner *Runner
	// gated is set once the gate has been passed.
	gated bool
}

func (w *Runner) newRehearsal() *rehearsal {
	deps := w.deps
	deps.Bucket, deps.Fenced = harmless{deps.Bucket}, nil
	r := &rehearsal{worker: newWorker(deps, nil, w.calls), runner: w}
	r.callLimit = trialLimit
	return r
}

// run does what a new leader would do to get a job done, with the job's own code. The job may be nil.
func (r *rehearsal) run(ctx context.Context, job *logpb.Job) error {
	return machine.Each(r.Runtime, []func(context.Context, *logpb.Job) error{r.passGate, r.perform},
		func(_ int, do func(context.Context, *logpb.Job) error) error { return do(ctx, job) })
}

func (r *rehearsal) perform(ctx context.Context, job *logpb.Job) error {
	if job == nil {
		return nil
	}
	e := r.prepareAgain(ctx, r.Replica.View(), job)
	if e.failure != nil {
		return e.failure
	}
	return r.act(ctx, job, e)
}

// passGate tries what a takeover needs: the probe, the head, and the seals that the leader has not made.
// For a job, once is enough: the head is the key that the leader needs most.
func (r *rehearsal) passGate(ctx context.Context, job *logpb.Job) (err error) {
	if job != nil && r.gated {
		return nil
	}
	defer func() { r.gated = err == nil }()
	probing := r.progress.begin(nil, "the probe", probeTime)
	err = r.runner.probe(ctx)
	if probing.end(); err != nil {
		return err
	}
	defer r.progress.begin(nil, "the gate", stallAfter).end()
	view := r.Replica.View()
	term, writes := view.Position().Term, []object{{key: HeadKey}}
	switch head, _, err := ReadHead(ctx, r.Bucket); {
	case errors.Is(err, bucket.ErrNotFound) && view.Jobs().Gated():
		return errHeadMissing
	case errors.Is(err, bucket.ErrNotFound):
		writes[0].key += decoy
	case err != nil:
		return err
	case head.Epoch != view.Roster().Epoch || head.Term != term: // The leader's own may be ahead of this log.
		if err := head.check(term, view); err != nil {
			return err
		}
	}
	for _, job := range view.Jobs().Open() {
		if job.Kind != jobs.Compaction && job.Term < term && len(writes) <= maxTriedSeals {
			writes = append(writes, emptyObjects(job)...)
		}
	}
	return machine.Each(r.Runtime, writes, func(_ int, o object) error {
		_, err := r.Bucket.Create(ctx, o.key, nil)
		return err
	})
}

// emptyObjects stands for a job's outputs. The first two show both of a checkpoint's folders.
func emptyObjects(job *logpb.Job) (objects []object) {
	for _, key := range job.Outputs[:min(len(job.Outputs), 2)] {
		objects = append(objects, object{key: key})
	}
	return objects
}

const (
	// decoy ends the key of an object that nobody ever writes.
	decoy = ".trial"
	// maxOffered bounds the bytes of a write that cannot land. A store may refuse a longer body unseen.
	maxOffered = 1 << 20
)

// harmless is a bucket whose writes and deletes are sent, and change nothing. The store answers them
// as it would the real ones, if this node lacks the right or the route. It does not embed the Store,
// so that no new way to write can pass through it unnoticed.
type harmless struct{ store bucket.Store }

func (h harmless) Get(ctx context.Context, key string) ([]byte, string, error) {
	return h.store.Get(ctx, key)
}

func (h harmless) Time() time.Time { return h.store.Time() }

func (h harmless) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return h.store.GetRange(ctx, key, offset, length)
}

func (h harmless) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	return h.store.List(ctx, prefix, after)
}

func (h harmless) Swap(ctx context.Context, key string, body []byte, _ string) (string, error) {
	return h.Create(ctx, key, body)
}

// Create sends a condition that cannot hold, and takes the refusal for success.
func (h harmless) Create(ctx context.Context, key string, body []byte) (string, error) {
	_, err := h.store.Swap(ctx, key, body[:min(len(body), maxOffered)], bucket.NoETag)
	if errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrNotFound) {
		return bucket.NoETag, nil
	}
	return "", cmp.Or(err, errors.New("the bucket ignored If-Match on "+key))
}

// Delete takes no condition, so it names a key beside each of the real ones.
func (h harmless) Delete(ctx context.Context, keys []string) error {
	keys = slices.Clone(keys)
	for i := range keys {
		keys[i] += decoy
	}
	return h.store.Delete(ctx, keys)
}
