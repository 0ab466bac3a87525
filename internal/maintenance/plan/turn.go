package plan

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// turn is one look at a lane.
type turn struct {
	*Planner
	kind  *kind
	lane  *lane
	name  string
	table *tables.Table
	now   time.Duration
	// taken holds the lane's jobs that a new one must not collide with.
	taken []*logpb.Job

	// live is set while the jobs of a window that has just closed are offered.
	live    bool
	offered []*Job
	// read counts the files that were listed.
	read int
	// rest is how long the lane is left alone afterwards. If unfinished is set, it then has another turn.
	rest       time.Duration
	unfinished bool
}

func (t *turn) files(table string, span model.Span) iter.Seq[model.File] {
	return t.counted(t.view.ForPlanning().Files(model.Selection{Table: table, Span: span}))
}

func (t *turn) counted(files iter.Seq[model.File]) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range files {
			if t.read++; !yield(file) {
				return
			}
		}
	}
}

func (t *turn) owns(file model.File) bool { return t.executor != nil && t.executor.Owns(file) }

// offer reports whether there is room for a job. If there is not, the lane gets another turn in time.
func (t *turn) offer(job *Job) bool {
	running := len(t.lane.running)
	// No backlog of an earlier turn holds up a live window, so the first of those counts as the lane's first job.
	if job.Fold != nil || t.live && len(t.offered) == 0 && !slices.ContainsFunc(t.lane.running, func(other *Job) bool { return other.Live }) {
		running = 0
	}
	job.began, job.suspect, job.Live = t.now, t.lane.suspect, t.live
	if !t.kind.pool.admit(job, running, jobs.MaxOpen, t.memory) {
		t.dueAt(t.kind.clock(t.view.Clock()) + int64(retryRest)) // its own jobs may hang while others make room
		return false
	}
	job.kind, job.lane = t.kind, t.name
	t.offered, t.lane.running, t.taken = append(t.offered, job), append(t.lane.running, job), append(t.taken, job.Record)
	return true
}

// dueAt wakes the lane at an instant of its kind's clock, unless it is to wake earlier.
func (t *turn) dueAt(instant int64) {
	if earlier, found := t.kind.queue.due.times[t.name]; !found || instant < earlier {
		t.kind.queue.due.set(t.name, instant)
	}
}

func (t *turn) newJob(span model.Span, cause uint64) *Job {
	return &Job{Record: &logpb.Job{Kind: t.kind.Kind, Table: t.name, MinTime: span.Min, MaxTime: span.Max, Cause: cause}}
}
