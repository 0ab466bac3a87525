package maintenance

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// maxTriedSeals bounds the reserved keys that one rehearsal writes to.
const maxTriedSeals = 8

// trialLimit keeps trials from leaving behind the stuck calls that would stop this node as leader.
var trialLimit = callLimit{table: workLimit.table / 2, all: workLimit.all / 2}

// rehearsal is a worker with no log, and with a bucket that it cannot change.
type rehearsal struct {
	worker
	runner *Runner
	// gated is set once the gate has been passed, and gateWrites once the head has been read.
	gated      bool
	gateWrites atomic.Pointer[[]object]
	// gateTime is the extra time for each of the gate's calls, which may be slow for every writer.
	gateTime time.Duration
	// repeats counts the requests of its runs that have failed.
	repeats atomic.Int64
	// answers counts all of its requests that have ended, and refusals those that the store has turned away.
	answers, refusals atomic.Int64
	// width is how many runs the next round has. Offers stand in for those that do not fit in memory: each only
	// tries the job's keys.
	width, offers int
}

func (w *Runner) newRehearsal() *rehearsal {
	deps := w.deps
	deps.Fenced = nil
	r := &rehearsal{worker: newWorker(deps, nil, w.calls), runner: w, gateTime: stallAfter, width: narrow}
	r.rehearses, r.callLimit, r.Bucket = true, trialLimit, r.counting(&r.repeats)
	return r
}

// counting returns a bucket that counts the requests which fail. They are sent again, so a throttled run would
// otherwise look spotless. A denial is not, and fails its run.
func (r *rehearsal) counting(failed *atomic.Int64) transfer.Store {
	return r.Bucket.As(transfer.Trial).Watch(func(err error) {
		r.answers.Add(1)
		if errors.Is(err, bucket.ErrThrottled) {
			r.refusals.Add(1)
		}
		if err != nil && !bucket.IsRefusal(err) {
			failed.Add(1)
		}
	})
}

// mostlyRefused reports whether the store has turned away more than luck explains of a writer that could do the work.
func (r *rehearsal) mostlyRefused() bool {
	const least, share = 10, 0.55
	refusals := r.refusals.Load()
	return refusals >= least && float64(refusals) > share*float64(r.answers.Load())
}

// A round's runs go side by side, so that a slow bucket costs its time once. The first round is narrow. If all
// runs fail in that and in a wide one, luck is ruled out.
const narrow, wide = 2, 12

// widen gives the next round a run for each runSpacing that the last one took, as far as memory allows. After
// a stall it is narrow, since each run may leave a stuck call behind. Offers can tell only of rights, so
// none follows a run that has failed otherwise.
func (r *rehearsal) widen(job *logpb.Job, last tally, took time.Duration) {
	if r.width, r.offers = narrow, 0; errors.Is(last.err, errStalled) {
		return
	}
	wanted := max(narrow, min(int(took/runSpacing), wide))
	r.width = max(narrow, min(wanted, r.pool().CopiesThatFit(r.Replica.View(), job)))
	if len(job.GetOutputs()) > 0 && (last.denied > 0 || last.succeeded == last.runs) {
		r.offers = wanted - r.width
	}
}

// round does what a new leader would do to get a job done, with the job's own code. The job may be nil. It
// gives up when a step stalls, as the leader's own would be said to have.
func (r *rehearsal) round(ctx context.Context, job *logpb.Job) (got tally) {
	began := r.Runtime.Now()
	ctx, stop := context.WithCancel(ctx)
	watching := r.Runtime.NewGroup()
	defer watching.Wait()
	defer stop()
	watching.Go(func() {
		defer stop()
		for r.Runtime.Sleep(ctx, watchInterval) == nil && len(r.progress.holdups()) == 0 {
			continue
		}
	})
	// For a job, one pass of the gate is enough: the head is the key that the leader needs most.
	var gate error
	runs, offers := make([]error, r.width), make([]error, r.offers)
	offerer := r.worker
	var offerRepeats atomic.Int64
	offerer.Bucket = r.counting(&offerRepeats)
	tasks := r.Runtime.NewGroup()
	start := func(result *error, do func() error) {
		tasks.Go(func() {
			if *result = do(); *result != nil && ctx.Err() != nil {
				*result = errStalled
			}
		})
	}
	if job != nil && !r.gated {
		start(&gate, func() error { return r.passGate(ctx) })
	}
	for i := range runs {
		start(&runs[i], func() error { return r.perform(ctx, job) })
	}
	for i := range offers {
		start(&offers[i], func() error { return offerer.uploadAll(ctx, job, emptyObjects(job)) })
	}
	tasks.Wait()
	r.gated = job == nil || gate == nil
	got = tallyOf(runs, int(r.repeats.Swap(0)), gate)
	// An offer skips most of the job, so it must not speak for a writer whose runs fail at the rest.
	if offered := tallyOf(offers, int(offerRepeats.Load()), nil); got.succeeded == got.runs || got.denied > 0 && offered.denied > 0 {
		offered.failed = min(offered.failed, offered.runs)
		got = got.plus(offered)
	}
	r.widen(job, got, r.Runtime.Now().Sub(began))
	return got
}

// tallyOf sums up the ends of some runs, which needed so many second attempts, beside a gate that may have failed.
func tallyOf(runs []error, repeats int, gate error) tally {
	got := tally{runs: len(runs), failed: min(repeats, len(runs)), err: gate}
	for _, err := range runs {
		switch {
		case err == nil:
			got.succeeded++
		case errors.Is(err, errStalled):
			got.failed, got.err = got.failed+silentRun, err
		case errors.Is(err, bucket.ErrDenied):
			got.denied++
			fallthrough
		default:
			got.failed, got.err = got.failed+1, cmp.Or(got.err, err)
		}
	}
	return got
}

func (r *rehearsal) perform(ctx context.Context, job *logpb.Job) error {
	if job == nil {
		return r.passGate(ctx)
	}
	e := r.prepareAgain(ctx, r.Replica.View(), job)
	if e.failure != nil {
		return e.failure
	}
	if r.Replica.View().Jobs().Job(job.Id) != nil { // It is open, and must be sealed even if its work is done.
		e.uploads = append(e.uploads, emptyObjects(job)...)
	}
	return r.act(ctx, job, e)
}

// passGate tries what a takeover needs: the probe, the head, and the seals that the leader has not made.
// Like a takeover, it does not read again what it has read.
func (r *rehearsal) passGate(ctx context.Context) error {
	probing := r.progress.begin(nil, "the probe", probeTime)
	err := r.runner.probe(ctx)
	if probing.end(); err != nil {
		return err
	}
	step := r.progress.begin(nil, "the gate", r.gateTime)
	defer step.end()
	if r.gateWrites.Load() == nil {
		writes, err := r.readGate(ctx)
		if err != nil {
			return err
		}
		r.gateWrites.Store(&writes)
		step.advance(r.gateTime)
	}
	return machine.Each(r.Runtime, *r.gateWrites.Load(), func(i int, o object) (err error) {
		if i == 0 { // the head
			_, err = r.Bucket.Create(ctx, o.key, nil)
		} else {
			_, err = fence.Seal(ctx, r.Bucket, o.key)
		}
		return err
	})
}

// readGate returns what a takeover would write.
func (r *rehearsal) readGate(ctx context.Context) ([]object, error) {
	view := r.Replica.View()
	term, writes := view.Position().Term, []object{{key: layout.HeadKey}}
	switch head, _, err := layout.ReadHead(ctx, r.Bucket); {
	case errors.Is(err, bucket.ErrNotFound):
		writes[0].key += bucket.TrialSuffix
	case err != nil:
		return nil, err
	case head.Epoch != view.Roster().Epoch || head.Term != term: // The leader's own may be ahead of this log.
		if err := fence.CheckHead(head, term, view); err != nil {
			return nil, err
		}
	}
	for _, job := range view.Jobs().Open() {
		if job.Kind != jobs.Compaction && job.Term < term && len(writes) <= maxTriedSeals {
			writes = append(writes, emptyObjects(job)...)
		}
	}
	return writes, nil
}

// emptyObjects stands for a job's outputs. The first two show both of a checkpoint's folders.
func emptyObjects(job *logpb.Job) (objects []object) {
	for _, key := range job.Outputs[:min(len(job.Outputs), 2)] {
		objects = append(objects, object{key: key})
	}
	return objects
}
