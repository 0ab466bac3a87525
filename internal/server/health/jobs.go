package health

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Wanted reports whether a table passes a filter, which is empty for all.
func Wanted(filter, table string) bool { return filter == "" || filter == table }

// JobsOf describes a table's jobs that have not landed, or those of all tables if it has no name.
func JobsOf(look service.Look, deletes []*api.Job, table string, now time.Time) *api.ListJobsResponse {
	view, _ := look()
	work, clock := view.Jobs(), view.Clock()
	res := &api.ListJobsResponse{
		Halted: work.Halt(), SweepHeld: work.Sweep().Held, Tombstones: work.TombstoneCount(),
		CollectionLate: durationpb.New(work.CollectionLate(clock.Grace, now.Add(-clock.Lag()))),
	}
	if view.Started() {
		res.ClockBehind = durationpb.New(clock.Lag())
	}
	for setback := range work.Setbacks(jobs.Clock(clock)) {
		if files, failure := look(); (work.Moot(setback, files) || isSpent(work, setback.Job, files, clock.Now)) && failure() == nil {
			continue
		}
		job := jobOf(setback.Job, "failing")
		job.Id = model.ID(setback.Id).String()
		job.StuckOn, job.Attempts, job.NextAttempt = setback.Failure, setback.Attempts, api.TimeOf(work.NextAttempt(setback))
		if jobs.Parked(setback) {
			job.State = "parked"
		}
		res.Jobs = append(res.Jobs, job)
	}
	for _, job := range work.Open() {
		res.Jobs = append(res.Jobs, jobOf(job, "open"))
	}
	res.Jobs = append(res.Jobs, deletes...)
	res.Jobs = slices.DeleteFunc(res.Jobs, func(job *api.Job) bool { return !Wanted(table, job.Table) && job.Into != table })
	return res
}

func jobOf(job *logpb.Job, state string) *api.Job {
	out := &api.Job{Id: model.ID(job.Id).String(), Kind: jobs.KindName(job.Kind), Table: job.Table, Into: job.Into, State: state, Node: job.Node, Term: job.Term, Since: api.TimeOf(job.At)}
	if job.Table != "" {
		out.MinTime, out.MaxTime = api.TimeOf(job.MinTime), api.TimeOf(job.MaxTime)
	}
	return out
}

// RunsOf describes the jobs that have landed, oldest first.
func RunsOf(view *state.View, req *api.ListRunsRequest) (runs []*api.Run) {
	for r := range view.Jobs().Runs() {
		if r.Index <= req.AfterIndex || req.Latest > 0 && len(runs) == int(req.Latest) {
			break
		}
		if Wanted(req.Table, r.Table) {
			runs = append(runs, &api.Run{
				Kind: jobs.KindName(r.Kind), Table: r.Table, WindowStart: api.TimeOf(r.MinTime), WindowEnd: api.TimeOf(r.MaxTime), InputIndex: r.InputIndex,
				Term: r.Term, Node: r.Node, Index: r.Index, Landed: api.TimeOf(r.At), Files: r.Files, Bytes: r.Bytes,
				Into: r.Into, Striping: api.StripingOf(spans.StripingOf(r)), Rows: r.Rows, Revision: r.Revision,
			})
		}
	}
	slices.Reverse(runs)
	return runs
}

// isSpent reports whether a job that failed has left nothing to do. It had only keys to seal and has closed, or it was a merge
// of files that have gone or expired. A failure of the work that is still due is listed by its own attempt.
func isSpent(work *tables.View, job *logpb.Job, files jobs.Lister, now int64) bool {
	if work.Job(job.Id) != nil {
		return false
	}
	if job.Kind != jobs.Compaction {
		return job.Void
	}
	t := work.Table(job.Table)
	for file := range files.Files(model.Selection{Table: job.Table, Span: spans.Of(job)}) {
		if t.Retention == nil || file.Span.Max >= tables.Cutoff(t.Retention, now) {
			return false
		}
	}
	return true
}
