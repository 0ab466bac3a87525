package tables

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// BeginEpoch accepts a history that an operator has restored, without the files whose objects are
// lost.
func (s *State) BeginEpoch(restore *logpb.LastIntent, lost []model.File, env jobs.Env) {
	s.jobs.BeginEpoch(restore)
	s.garbage.BeginEpoch()
	s.rules().lose(lost, env)
	s.doubtSurveys(func(string) bool { return true }, env)
	s.mirror()
}

// EndOldWork follows BeginEpoch. It closes the open jobs, and ends any wait for an earlier release's take-back.
func (s *State) EndOldWork(env jobs.Env) {
	s.EndAll(env)
	s.endCheck(false, env)
}

// Repeat runs a function that applies the orders of a history which a restore has ended. No limit on pending
// deletes holds meanwhile: they had finished one after another, and refusing one would bring its rows back.
func (s *State) Repeat(apply func()) {
	s.restoring = true
	defer func() { s.restoring = false }()
	apply()
}

// planLoss does for one file what a restore does for all whose objects are gone.
func planLoss(table string, lost *logpb.JobResult_Input, files jobs.Lister) (plan, error) {
	for file := range files.Files(model.Selection{Table: table, Span: model.Span{Min: lost.GetMinTime(), Max: lost.GetMinTime()}}) {
		if string(file.ID[:]) == string(lost.GetId()) {
			return plan{apply: func(s *State, env jobs.Env) {
				env.Lost = true
				env.Catalog.Swap(nil, []model.File{file})
				s.changedFiles(nil, []model.File{file}, env)
				s.lose([]model.File{file}, env)
			}}, nil
		}
	}
	return plan{}, model.Refuse(model.NotFound, "the file is not live in table %q", table)
}

// lose keeps the rollups from shrinking when files have left the catalog with no delete or expiry.
func (s *State) lose(lost []model.File, env jobs.Env) {
	if len(lost) == 0 {
		return
	}
	spans, roots := map[string]spans.Timeline{}, map[string]bool{}
	for i := range lost {
		if name := lost[i].Table; !s.Table(name).HidesAll(&lost[i]) {
			s.noteLossInUndos(name, lost[i].Span, env)
			if !s.trusting && s.Table(name).Rollup == nil {
				s.markGone(name, lost[i].Span)
			}
			gone := spans[name]
			gone.Add(lost[i].Span)
			spans[name], roots[s.Root(name)] = gone, true
		}
	}
	for _, root := range slices.Sorted(maps.Keys(roots)) {
		for r := range s.RollupsOf(root) {
			s.repair(r, spans[root], spans, env)
		}
	}
}

// noteLossInUndos keeps an undo from putting back what a table knew before a loss. One that concerns no rollup only needs
// to know of it.
func (s *State) noteLossInUndos(table string, span model.Span, env jobs.Env) {
	if s.asReleased() || len(s.UndosEndedByLoss(table, span)) > 0 {
		s.obstructMarks(table, span, "the loss of a file", env)
		return
	}
	s.amendBefore(table, func(t *Table) {
		if t.Rollup == nil {
			t.loseRows(span)
		}
	})
}

// UndosEndedByLoss returns the orders that could not be undone once a table had lost a file within a span.
func (v *View) UndosEndedByLoss(table string, span model.Span) []*logpb.Revocable {
	return slices.DeleteFunc(v.guardsAround(table), func(guard *logpb.Revocable) bool { return !marks(guard, span) || len(guard.Tables) == 1 })
}

// repair decides a rollup's windows, given the spans in which its source lacks rows for good. There, the
// windows that hold rows are the better record, and freeze. A window that has lost a file of its own is
// made again from what the source has left. If that is not all, the same goes for the rollups above.
func (s *State) repair(r *Tier, damagedBelow spans.Timeline, lost map[string]spans.Timeline, env jobs.Env) {
	table := r.Into
	var damaged spans.Timeline
	for below := range damagedBelow.Within(model.AllTime()) {
		span := r.align(below.Span)
		for waiting := range r.windows.Dirty().Within(span) {
			if waiting.IsOwed() { // An earlier loss may have taken its rows.
				damaged.Add(spans.Clip(waiting.Span, span))
			}
		}
		s.forfeit(r, span)
		if s.freezeRows(r, span, env); !s.trusting {
			s.jobs.Void(r.Into, span)
		}
	}
	r = s.edit(table).Rollup
	gone := lost[table]
	for own := range gone.Within(model.AllTime()) {
		span := r.align(own.Span)
		if r.Cleared {
			damaged.Add(span)
		}
		for _, part := range slices.AppendSeq(slices.Collect(r.windows.Frozen().Within(span)), damagedBelow.Within(span)) {
			damaged.Add(spans.Clip(r.align(part.Span), span))
			s.withhold(r, spans.Clip(r.align(part.Span), span))
		}
	}
	for above := range s.RollupsOf(table) {
		s.repair(above, damaged, lost, env)
	}
	for own := range gone.Within(model.AllTime()) {
		change := changeAt(own.Span, env)
		if !r.Cleared {
			change.Owed = env.At.Index
		}
		s.mark(r, change, env)
	}
}
