package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Diverge says that the rows of some tables differ from here on from those in the log's history. So may those of every
// table that rollups join to them. No job of theirs lands again.
func (r *Redo) Diverge(names ...string) {
	work := &r.s.jobs.View
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		if r.diverged[name] {
			continue
		}
		r.diverged[name] = true
		if tier := work.Table(name).Rollup; tier != nil {
			queue = append(queue, tier.Source)
		}
		for tier := range work.RollupsOf(name) {
			queue = append(queue, tier.Into)
		}
	}
	r.s.jobs.EndWhere(r.s.env(), r.skips)
	r.giveUpDivergedUndo()
}

// skips reports whether a job is left out. Those of the garbage are, since they go by the files of every table.
func (r *Redo) skips(job *logpb.Job) bool {
	ofTable := job.Kind == jobs.Retention || job.Kind == jobs.Rollup || job.Kind == jobs.Delete || job.Kind == jobs.Compaction
	return !ofTable || r.diverged[job.Table] || r.diverged[everyTable]
}

// maintain applies as much of a maintenance command as concerns the tables that have not diverged.
func (r *Redo) maintain(e Logged, command *logpb.JobsCommand) {
	switch change := command.Change.(type) {
	case *logpb.JobsCommand_Note_, *logpb.JobsCommand_Copy_:
		r.s.Apply(e.Entry)
	case *logpb.JobsCommand_Undo:
		r.undoStep(e, change.Undo)
	case *logpb.JobsCommand_Claim:
		if r.noteOpen(change.Claim); !r.skips(change.Claim) {
			r.s.Apply(e.Entry)
		}
	case *logpb.JobsCommand_Intent:
		r.noteOpen(change.Intent.Jobs...)
		if change.Intent.Jobs = slices.DeleteFunc(change.Intent.Jobs, r.skips); len(change.Intent.Jobs) > 0 {
			r.s.Apply(Entry{Index: e.Index, Term: e.Term, Data: mustEncode(&logpb.Command{Kind: &logpb.Command_Jobs{Jobs: command}})})
		}
	case *logpb.JobsCommand_End:
		r.end(e, change.End)
	case *logpb.JobsCommand_Ends_:
		r.end(e, change.Ends.Ends...)
	}
}

func (r *Redo) noteOpen(opened ...*logpb.Job) {
	for _, job := range opened {
		r.open[string(job.Id)] = job
	}
}

// end applies the ends of some jobs. That of a job which is not open changes nothing. A batch is saved even if some of its
// ends are refused, and on a table that has not diverged those are the ones that the log's history refused too.
func (r *Redo) end(e Logged, ends ...*logpb.JobEnd) {
	for _, end := range ends {
		if r.s.jobs.Job(end.Id) == nil {
			r.miss(end)
		}
	}
	refused := r.s.Apply(e.Entry).Err() != nil
	for _, end := range ends {
		if refused && r.s.jobs.Job(end.Id) != nil {
			r.miss(end)
		}
		if !end.Unsealed {
			delete(r.open, string(end.Id))
		}
	}
}

// miss notes a result that does not land in this history. Later jobs of its table have read other files than it has.
func (r *Redo) miss(end *logpb.JobEnd) {
	job := r.open[string(end.Id)]
	if job == nil || end.Result == nil {
		return
	}
	if !r.skips(job) {
		r.Diverge(job.Table)
	}
	if job.Kind == jobs.Rollup {
		windows := r.unmade[job.Into]
		windows.Add(spans.Of(job))
		r.unmade[job.Into] = windows
	}
}

// CheckMade refuses to let the rows of a table go uncounted where the log's history had counted them.
func (r *Redo) CheckMade(table string) (err error) {
	for tier := range r.s.jobs.RollupsOf(table) {
		err = cmp.Or(err, r.checkMade(tier))
	}
	return err
}

func (r *Redo) checkMade(tier *tables.Tier) error {
	unmade := r.unmade[tier.Into]
	for windows := range unmade.Spans(model.AllTime()) {
		if r.s.jobs.Waits(tier, windows) {
			return fmt.Errorf("rollup %q would lose its windows %s, which were made after the undone commands and must be made again", tier.Into, spans.Format(windows))
		}
	}
	return nil
}

// followCleared comes before an order. Nothing makes the windows of a cleared rollup again, so its clearing is a conflict,
// unless it is later dropped, or set again while the tables below still have their rows.
func (r *Redo) followCleared(e Logged, order *logpb.Order) {
	switch {
	case order.GetClear() == jobs.Rollup:
		for tier := range r.s.jobs.RollupsOf(order.Table) {
			if err := r.checkMade(tier); err != nil && !tier.Cleared && cmp.Or(order.Into, tier.Into) == tier.Into {
				r.cleared[tier.Into] = conflictOf(e, order, err)
			}
		}
	case order.GetSet() != nil:
		delete(r.cleared, order.GetSet().Into)
	case order.GetDrop() != nil:
		delete(r.cleared, order.Table)
		delete(r.unmade, order.Table)
		r.settleAbove(order.Table)
	}
}

// settleAbove makes final the conflicts of the cleared rollups above a table.
func (r *Redo) settleAbove(table string) {
	for tier := range r.s.jobs.RollupsOf(table) {
		if conflict, found := r.cleared[tier.Into]; found {
			r.conflicts = append(r.conflicts, conflict)
			delete(r.cleared, tier.Into)
		}
		r.settleAbove(tier.Into)
	}
}
