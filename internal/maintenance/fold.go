package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// foldPause is the rest between two looks at the log. Files that land within it are summed in order of time.
	foldPause = 50 * time.Millisecond
	// A fold that must start again rests for refoldRest times as long as its last start took, so that one whose
	// files keep being revised holds no core.
	refoldRest = 4
)

// fold is the plan.Fold: it has the executor sum a window's files as they land. It is only a cache, and
// writes nothing. The window's job is intended, gated and landed like any other.
type fold struct {
	Deps
	calls  *calls
	folder model.Folder
	task   model.RollupTask
	stop   context.CancelFunc

	size   atomic.Int64
	broken atomic.Bool
	// current is the last time at which the sums held every file that was listed.
	current atomic.Pointer[time.Time]
	// objects is those of the job's call while there is one, which thus sees the life of the reads that it waits for.
	objects atomic.Pointer[model.Objects]

	// turn guards trail, which is nil when the fold must start again.
	turn  machine.Semaphore
	trail *trail
}

func beginFold(deps Deps, calls *calls, folder model.Folder, r *tables.Tier, window model.Span) *fold {
	ctx, stop := context.WithCancel(context.Background())
	f := &fold{Deps: deps, calls: calls, folder: folder, stop: stop, turn: deps.Runtime.NewSemaphore(1), task: model.RollupTask{
		Table: r.Source, Into: r.Into, Window: time.Duration(r.Window), Span: window, Budget: model.Budget{Memory: deps.foldMemory(), Splittable: true},
	}}
	f.current.Store(new(f.Runtime.Now()))
	f.Runtime.NewGroup().Go(func() { f.run(ctx) }) // As with any call to the executor, nobody waits for it.
	return f
}

func (f *fold) lag() time.Duration { return f.Runtime.Now().Sub(*f.current.Load()) }

func (f *fold) Size() (int64, bool) { return f.size.Load(), !f.broken.Load() }

func (f *fold) End() { f.stop() }

func (f *fold) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if objects := f.objects.Load(); objects != nil {
		return (*objects).GetRange(ctx, key, offset, length)
	}
	return f.Bucket.For(f.task.Table).Objects().GetRange(ctx, key, offset, length)
}

func (f *fold) run(ctx context.Context) {
	var mayStart time.Time
	for f.turn.Acquire(ctx) == nil {
		began := f.Runtime.Now()
		err := guard.Call(func() error {
			starts := !f.catchUp(f.Replica.View())
			if starts && began.Before(mayStart) {
				return nil
			}
			err := f.addUnread(ctx)
			f.current.Store(&began)
			if now := f.Runtime.Now(); starts {
				mayStart = now.Add(refoldRest * now.Sub(began))
			}
			return err
		})
		if err != nil {
			f.trail = nil
			f.broken.Store(true)
		}
		f.turn.Release()
		if err != nil || f.Runtime.Sleep(ctx, foldPause) != nil {
			return
		}
	}
}

// catchUp reports whether the sums are still of use at a view.
func (f *fold) catchUp(view *state.View) bool {
	if f.trail == nil {
		return false
	}
	events, err := eventsBetween(f.Replica, f.task.Table, f.trail.view, view)
	if err != nil || !f.trail.follow(events, view) {
		f.trail = nil
	}
	return f.trail != nil
}

func eventsBetween(replica Replica, table string, from, to *state.View) (events []model.Event, err error) {
	if from.Jobs().Table(table) == to.Jobs().Table(table) {
		return nil, nil
	}
	for at := from.Position().Index; at < to.Position().Index; {
		some, through, err := replica.Watch(table, at)
		if err != nil || through == at {
			return nil, errors.Join(err, errors.New("the log's recent changes are not at hand"))
		}
		events, at = append(events, some...), through
	}
	return slices.DeleteFunc(events, func(e model.Event) bool { return e.Index > to.Position().Index }), nil
}

func (f *fold) start(view *state.View) {
	f.trail = newTrail(f.folder.BeginFold(f.task), model.Selection{Table: f.task.Table, Span: f.task.Span}, view)
}

// addUnread fails only if the fold is of no more use. A file that could not be read is left for the job,
// which has the means to say so.
func (f *fold) addUnread(ctx context.Context) error {
	if f.trail == nil {
		f.start(f.Replica.View())
	}
	files := slices.DeleteFunc(f.trail.unread, func(file model.File) bool { return !f.owns(file) })
	if f.trail.unread = nil; len(files) == 0 {
		return nil
	}
	f.calls.awaited.Add(1)
	defer f.calls.awaited.Add(-1)
	err := f.trail.fold.Add(ctx, f, files...)
	if f.size.Store(f.trail.fold.Size()); errors.Is(err, model.ErrTooLarge) {
		return err
	}
	return nil
}

// prepare makes the window from the state as it is once the reads under way have ended.
func (f *fold) prepare(ctx context.Context, term *worker, job *logpb.Job, budget model.Budget) effects {
	budget.Memory = f.task.Budget.Memory
	size := f.size.Load()
	var result atomic.Pointer[logpb.JobResult] // the call may outlive this one
	c := call{job: job, limit: executeLimit, shard: model.RollupShard, keys: job.Outputs, holds: size / sumsPerOutput}
	outputs, _, err := term.execute(ctx, c, func(ctx context.Context, objects model.Objects, sink model.Sink) (model.Rewritten, error) {
		f.objects.Store(&objects)
		defer f.objects.Store(nil)
		if err := f.turn.Acquire(ctx); err != nil {
			return model.Rewritten{}, err
		}
		defer f.turn.Release()
		view := f.Replica.View()
		task, read, err := term.rollupTask(view, job, budget)
		if result.Store(read); read == nil || len(task.Inputs) == 0 {
			return model.Rewritten{}, err
		}
		if !f.catchUp(view) {
			f.start(view)
		}
		f.trail.unread = nil
		return model.Rewritten{}, f.trail.fold.Finish(ctx, objects, task, sink)
	})
	return rolledUp(job, result.Load(), outputs, err, budget)
}

// sumsPerOutput is about the least by which sums in memory are larger than their files.
const sumsPerOutput = 4
