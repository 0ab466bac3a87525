package maintenance

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A call to the bucket that a job can do without gets minPatience, and one that it needs gets maxPatience.
	minPatience, maxPatience = 750 * time.Millisecond, 30 * time.Second
	// A command that the log has not taken is tried again after firstRetry, or after lastRetry if it is costly.
	firstRetry, lastRetry = 20 * time.Millisecond, time.Second
)

// worker is what leaders and compactors have in common: the steps of a job after its gate.
type worker struct {
	Deps
	*owners
	log       Log
	progress  *progress
	calls     *calls
	callLimit callLimit
	gate      gate
	// ends is nil but on a leader.
	ends *ends
	// resent is set if the log may commit a command twice, as it does across a change of leader.
	resent bool
	shut   *shutKeys
}

// A gate returns once the job that was opened at an index may write.
type gate func(ctx context.Context, index uint64) error

func noGate(context.Context, uint64) error { return nil }

func newWorker(deps Deps, log Log, calls *calls) worker {
	return worker{
		Deps: deps, owners: &owners{owned: map[string]*ownedJob{}}, log: log, progress: newProgress(deps.Runtime),
		calls: calls, callLimit: workLimit, shut: newShutKeys(),
		gate: noGate,
	}
}

// effects is what a job has prepared, by reading alone.
type effects struct {
	// result is nil if there is nothing to land.
	result  *logpb.JobResult
	uploads []object
	deletes []string
	// paced is set if the job can go slower, so that being throttled is no failure.
	paced bool
	// write, if set, uploads objects that are too large to hold at once.
	write func(context.Context, *logpb.Job) error
	// conclude, if set, completes the result from the view in which it is about to land.
	conclude func(*state.View)
	// splits is set if the job can be planned again in parts, so that being too large is no failure.
	splits bool
	// streamed is set if uploads began while the job was being prepared.
	streamed bool
	// failure is recorded even if part of the work lands.
	failure error
}

// needless returns the keys of the uploads that the result does not name.
func (e effects) needless() (keys []string) {
	named := keysOf(e.result)
	for _, o := range e.uploads {
		if !slices.Contains(named, o.key) {
			keys = append(keys, o.key)
		}
	}
	return keys
}

type object struct {
	key  string
	body []byte
	// shard is that of a file.
	shard string
	// lags, if set, is as in transfer.Store.Pressed.
	lags func(waited time.Duration) bool
}

// errNotLanded ends a job that has no result and has not failed: its plan is out of date.
var errNotLanded = errors.New("the job is no longer needed as it was planned")

// errResultRefused begins the failure of a job that did all of its work.
var errResultRefused = errors.New("the log refused the result")

// finish acts and lands, or else closes the job. It returns nil if the result has landed.
func (w *worker) finish(ctx context.Context, job *logpb.Job, e effects) error {
	if e.result == nil {
		failure := e.failure
		if e.splits && errors.Is(failure, model.ErrTooLarge) {
			failure = nil
		}
		if e.streamed {
			w.abandon(ctx, job, failure)
		} else {
			w.close(ctx, job, failure)
		}
		return errors.Join(errNotLanded, e.failure)
	}
	if err := w.act(ctx, job, e); err != nil {
		switch {
		case e.paced && errors.Is(err, bucket.ErrThrottled):
			w.close(ctx, job, nil) // pacing, and no fault of these keys
		case errors.Is(err, errNotLanded):
			w.abandon(ctx, job, nil)
		default:
			w.abandon(ctx, job, err)
		}
		return err
	}
	if e.conclude != nil {
		e.conclude(w.Replica.View())
	}
	end, err := w.landing(job, e)
	if err != nil {
		w.abandon(ctx, job, err)
		return err
	}
	err = w.land(ctx, job, end, e.failure)
	refusal, refused := errors.AsType[*model.Refusal](err)
	switch {
	case !refused:
		// If the outcome is unknown, the outputs may be live. The leader settles a job left open.
	case refusal.Reason == model.Fenced:
		w.countFenced()
	case refusal.Reason == model.Conflict || refusal.Reason == model.NoMajority:
		w.closeRefused(ctx, job, end, nil)
	default:
		w.closeRefused(ctx, job, end, fmt.Errorf("%w: %w", errResultRefused, err))
	}
	return err
}

// closeRefused closes a job whose landing has been refused.
func (w *worker) closeRefused(ctx context.Context, job *logpb.Job, landing *logpb.JobEnd, failure error) {
	if len(landing.Unsettled) > 0 {
		w.abandon(ctx, job, failure)
		return
	}
	w.close(ctx, job, failure, append(keysOf(landing.Result), landing.Written...)...)
}

func keysOf(result *logpb.JobResult) (keys []string) {
	for _, output := range result.Outputs {
		keys = append(keys, output.Key)
	}
	return keys
}

func (w *worker) act(ctx context.Context, job *logpb.Job, e effects) error {
	if e.write != nil {
		return e.write(ctx, job)
	}
	return errors.Join(w.uploadAll(ctx, job, e.uploads), w.deleteKeys(ctx, job, e.deletes))
}

// keyTime is the extra time that a batch delete is allowed for each key.
const keyTime = 5 * time.Millisecond

func (w *worker) deleteKeys(ctx context.Context, job *logpb.Job, keys []string) error {
	left := slices.Collect(slices.Chunk(keys, bucket.MaxBatch))
	err := machine.Each(w.Runtime, left, func(i int, batch []string) error {
		defer w.progress.begin(job, "a delete in the bucket", time.Duration(len(batch))*keyTime).end()
		targets := w.targetsOf(ctx, batch)
		ctx, cancel := w.Runtime.WithTimeout(ctx, maxPatience)
		defer cancel()
		err := targets.delete(ctx, w.Bucket)
		if partial, named := errors.AsType[*bucket.UndeletedError](err); named {
			left[i] = partial.Keys
		} else if err == nil {
			left[i] = nil
		}
		deleted := slices.DeleteFunc(slices.Clone(batch), func(key string) bool { return slices.Contains(left[i], key) })
		unsealed, failure := w.reseal(ctx, deleted)
		left[i] = slices.Concat(left[i], unsealed)
		return cmp.Or(err, failure)
	})
	if err != nil {
		return &bucket.UndeletedError{Keys: slices.Concat(left...), Err: err}
	}
	return nil
}

// abandon closes a job whose writes may be under way, here or on another node.
func (w *worker) abandon(ctx context.Context, job *logpb.Job, failure error) {
	view := w.Replica.View()
	job = cmp.Or(view.Jobs().Job(job.Id), job) // It may have reserved keys for copies since it opened.
	if w.onlyDenied(job.Id) {                  // Its seals would be denied too, and a job that stays open holds up the next takeover.
		w.close(ctx, job, failure, w.withContent(ctx, job.Outputs)...)
		return
	}
	if failure != nil && job.Copies > 0 { // A store that has failed each request may take long over as many seals, and trials wait for the news.
		step := w.progress.begin(job, anUpload, 0)
		defer step.end()
		step.fail(failure)
	}
	taken, err := w.sealKeys(job, func(key string) (bool, error) { return fence.Seal(ctx, w.Bucket, key) })
	if err != nil {
		w.setBack(ctx, job, errors.Join(failure, err))
		return
	}
	end := closing(failure, w.withContent(ctx, taken))
	if view.Level() >= level.Seven {
		end.Sealed = uint32(len(job.Outputs))
	}
	_ = w.end(ctx, job, end, failure) // If that fails, it is settled again.
}

// errInterrupted is the failure of a merge whose process has ended. That process could report nothing, and the merge may be
// what ends it each time. Only the count in the log outlives it, and a landing clears that, so a restart parks nothing.
var errInterrupted = errors.New("its compactor stopped or was cut off before the merge had landed, perhaps for want of memory")

// settle abandons an open job in a task of its own, unless a task has the job already. The failure may be nil.
func (w *worker) settle(ctx context.Context, tasks machine.Group, view *state.View, job *logpb.Job, failure error) {
	if w.isOwned(job.Id) || sealBacksOff(view, job) {
		return
	}
	w.own(job.Id)
	tasks.Go(func() {
		defer w.disown(job.Id)
		if w.Replica.View().Jobs().Job(job.Id) != nil { // its owner may have ended it meanwhile
			w.abandon(ctx, job, failure)
			_ = w.Runtime.Sleep(ctx, firstRetry) // spaces the attempts while the log refuses them
		}
	})
}

// setBack records a failure of a job that stays open, because it may still write.
func (w *worker) setBack(ctx context.Context, job *logpb.Job, failure error) {
	_ = w.end(ctx, job, &logpb.JobEnd{Unsealed: true}, failure) // it stays open either way
}

// close ends a job that can no longer write, and condemns the objects that it has written. If that fails,
// the leader settles it later.
func (w *worker) close(ctx context.Context, job *logpb.Job, failure error, written ...string) {
	_ = w.end(ctx, job, closing(failure, written), failure)
}

func closing(failure error, written []string) *logpb.JobEnd {
	end := &logpb.JobEnd{Written: written}
	if left, named := errors.AsType[*bucket.UndeletedError](failure); named && len(left.Keys) <= bucket.MaxBatch {
		end.Undeleted = left.Keys
	}
	return end
}

func (w *worker) end(ctx context.Context, job *logpb.Job, end *logpb.JobEnd, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	end.Id, end.Unanswered = job.Id, w.unansweredOf(job)
	if failure != nil {
		end.Failure = jobs.Brief(failure.Error())
		w.Logger.Warn("a maintenance job failed", "kind", jobs.KindName(job.Kind), "table", job.Table, "from", spans.FormatTime(job.MinTime), "error", failure)
	}
	if w.ends != nil {
		return w.ends.submit(ctx, job, end)
	}
	return w.commitEnd(ctx, end)
}

func (w *worker) commitEnd(ctx context.Context, end *logpb.JobEnd) error {
	_, err := w.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}})
	return err
}

// commit returns a view that holds the command.
func (w *worker) commit(ctx context.Context, command *logpb.JobsCommand) (*state.View, error) {
	var id model.ID
	if w.resent {
		id = w.newID()
	}
	data, err := state.EncodeJobs(id, command)
	if err != nil {
		return nil, err
	}
	at, err := w.log.Propose(ctx, data)
	// A writer may take longer over a compactor's landing than any request waits. It takes up a repeat where it is.
	for end := command.GetEnd(); w.resent && end.GetResult() != nil && w.awaitsAnswer(ctx, end, err); {
		if id.Timestamp().UnixNano() < w.Replica.View().Clock().Horizon { // The log no longer takes that id.
			return w.commit(ctx, command)
		}
		at, err = w.log.Propose(ctx, data)
	}
	if err != nil {
		return nil, err
	}
	err = w.Replica.WaitApplied(ctx, at.Index)
	return w.Replica.View(), err
}

// awaitsAnswer reports, after a pause, whether an end with no known outcome may still land within its lease.
func (w *worker) awaitsAnswer(ctx context.Context, end *logpb.JobEnd, err error) bool {
	if _, refused := errors.AsType[*model.Refusal](err); err == nil || refused || w.Runtime.Sleep(ctx, firstRetry) != nil {
		return false
	}
	view := w.Replica.View()
	job := view.Jobs().Job(end.Id)
	return job != nil && job.LeaseEnd > view.Clock().Now
}

// newID takes its time from the log, so that a node with a wrong clock makes ids that are accepted.
func (w *worker) newID() model.ID {
	return ulid.MustNew(ulid.Timestamp(w.Replica.View().Clock().Present()), w.Runtime)
}

func (w *worker) newJob(kind jobs.Kind, table string, span model.Span) *logpb.Job {
	return &logpb.Job{Id: w.newID().Bytes(), Kind: kind, Node: w.Node, Table: table, MinTime: span.Min, MaxTime: span.Max}
}

// reserve adds a fresh key to a job that is not open yet.
func (w *worker) reserve(job *logpb.Job, table, shard string) {
	job.Outputs = append(job.Outputs, w.Executor.Key(table, shard, w.newID()))
}

func (d Deps) owns(file model.File) bool { return d.Executor != nil && d.Executor.Owns(file) }

func (d Deps) countFenced() {
	if d.Fenced != nil {
		d.Fenced()
	}
}

func random(runtime machine.Runtime) uint64 {
	var b [8]byte
	_, _ = runtime.Read(b[:]) // never fails
	return binary.LittleEndian.Uint64(b[:])
}

// awaitStart returns the first view, from the present one on, of a cluster that takes changes.
func awaitStart(ctx context.Context, replica Replica) (*state.View, error) {
	for next := uint64(0); ; {
		if err := replica.WaitApplied(ctx, next); err != nil {
			return nil, err
		}
		view := replica.View()
		if view.Started() {
			return view, nil
		}
		next = view.Position().Index + 1
	}
}

func clockOf(view *state.View) jobs.Clock { return jobs.Clock(view.Clock()) }
