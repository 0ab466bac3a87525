package tables

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (s level2) obey(order *logpb.Order, env jobs.Env) error {
	err := s.carryOut(order, env)
	if err == nil {
		s.jobs.RecordOrder(order, env)
	}
	return err
}

func (s level2) carryOut(order *logpb.Order, env jobs.Env) error {
	switch action := order.Action.(type) {
	case *logpb.Order_Set:
		return s.setPolicy(order, action.Set, env)
	case *logpb.Order_Clear:
		return s.changePolicy(order, action.Clear, func(*logpb.Policy) *logpb.Policy { return nil })
	case *logpb.Order_Pause:
		return s.changePolicy(order, action.Pause, func(p *logpb.Policy) *logpb.Policy { return paused(p, true) })
	case *logpb.Order_Resume:
		return s.changePolicy(order, action.Resume, func(p *logpb.Policy) *logpb.Policy { return paused(p, false) })
	case *logpb.Order_Delete:
		return s.addDelete(order.Table, action.Delete, env)
	}
	return errUnknownOrder
}

// setPolicy gives the policy a new index, which voids its open jobs. It stays paused if it was.
func (s level2) setPolicy(order *logpb.Order, policy *logpb.Policy, env jobs.Env) error {
	old := s.Table(order.Table).Policy(policy.Kind)
	if err := checkIfIndex(order, policy.Kind, old); err != nil {
		return err
	}
	if err := s.checkRoom(order.Table); err != nil {
		return err
	}
	if policy.Kind == jobs.Rollup {
		if err := s.checkTarget(order.Table, policy, env); err != nil {
			return err
		}
	}
	policy.Index, policy.At, policy.Paused = env.At.Index, env.Clock.Wall, old.GetPaused()
	t := s.putPolicy(order.Table, policy.Kind, policy)
	if policy.Kind == jobs.Rollup && (policy.Into != old.GetInto() || policy.Window != old.GetWindow()) {
		s.restartRollup(t, env)
	}
	return nil
}

func (s level2) changePolicy(order *logpb.Order, kind jobs.Kind, change func(*logpb.Policy) *logpb.Policy) error {
	old := s.Table(order.Table).Policy(kind)
	if old == nil {
		return model.Refuse(model.NotFound, "table %q has no %s", order.Table, jobs.KindName(kind))
	}
	if err := checkIfIndex(order, kind, old); err != nil {
		return err
	}
	s.tidy(s.putPolicy(order.Table, kind, change(old)))
	return nil
}

func (s level2) putPolicy(table string, kind jobs.Kind, policy *logpb.Policy) *level2Table {
	s.jobs.ForgetSetbacks(func(b *logpb.Setback) bool { return b.Job.Kind == kind && b.Job.Table == table })
	t := s.edit(table)
	if kind == jobs.Retention {
		t.Retention = policy
	} else if t.Rollup = policy; policy == nil {
		t.dirty, t.frozen, t.Uncounted = spans.Timeline{}, spans.Timeline{}, 0
	}
	return t
}

// checkPolicy refuses a job whose policy has been changed, cleared or paused.
func (s level2) checkPolicy(job *logpb.Job) error {
	if policy := s.Table(job.Table).Policy(job.Kind); policy == nil || policy.Index != job.Cause || policy.Paused {
		return model.Refuse(model.Conflict, "the %s of table %q has changed since index %d", jobs.KindName(job.Kind), job.Table, job.Cause)
	}
	return nil
}

// checkTarget refuses a rollup policy under which rows would be counted twice or in the wrong window.
func (s level2) checkTarget(table string, policy *logpb.Policy, env jobs.Env) error {
	for next := policy.Into; next != ""; next = s.Table(next).Rollup.GetInto() {
		if next == table {
			return model.Refuse(model.Invalid, "rolling %q up into %q would form a cycle", table, policy.Into)
		}
	}
	fed := func(t *level2Table) bool {
		return t.source != "" && (s.Table(t.source).Rollup.GetInto() == t.Name || hasFiles(env.Catalog, t.Name, model.AllTime()))
	}
	from, into, window := s.Table(table), s.Table(policy.Into), time.Duration(policy.Window)
	switch {
	case fed(into) && into.source != table:
		return model.Refuse(model.Precondition, "table %q holds the rollups of %q; choose another", into.Name, into.source)
	case into.source == table && policy.Window%into.grain != 0 && hasFiles(env.Catalog, into.Name, model.AllTime()):
		return model.Refuse(model.Precondition, "table %q holds windows of %s, which cannot be split into windows of %s; roll up into a new table",
			into.Name, time.Duration(into.grain), window)
	case fed(from) && policy.Window%from.grain != 0:
		return model.Refuse(model.Precondition, "table %q holds windows of %s, and %s is not a multiple of that", table, time.Duration(from.grain), window)
	case into.Rollup != nil && into.Rollup.Window%policy.Window != 0:
		return model.Refuse(model.Precondition, "table %q is itself rolled up by %s, which is not a multiple of %s", into.Name, time.Duration(into.Rollup.Window), window)
	case from.frozenUnder(policy, env.Catalog).Overlaps(spans.Window(env.Clock.Wall, policy.Window)):
		return model.Refuse(model.Precondition, "table %q holds rollups of rows that have expired from the present window of %s, which could take no more writes; roll up into a new table",
			into.Name, window)
	}
	return s.checkRoom(policy.Into)
}

// restartRollup makes every window of a new policy dirty. That is one stretch however many files
// there are: the planner finds the windows that hold data.
func (s level2) restartRollup(t *level2Table, env jobs.Env) {
	into := s.edit(t.Rollup.Into)
	into.source, into.grain = t.Name, t.Rollup.Window
	t.dirty, t.frozen, t.Uncounted = spans.Timeline{}, *t.frozenUnder(t.Rollup, env.Catalog), 0
	t.markData(model.AllTime(), env)
}

// frozenUnder returns what a new rollup policy must leave alone: the frozen or expired spans of which
// its target holds rollups. Any other window is rolled up from the rows that it has left.
func (t *level2Table) frozenUnder(policy *logpb.Policy, catalog jobs.Catalog) *spans.Timeline {
	frozen := spans.Timeline{}
	for _, s := range slices.AppendSeq(slices.Collect(t.frozen.Within(model.AllTime())), t.expired.Within(model.AllTime())) {
		if last := spans.Window(s.Max, policy.Window); last.Min > s.Min && !hasFiles(catalog, policy.Into, last) {
			s.Max = last.Min - 1
		}
		if hasFiles(catalog, policy.Into, spans.Align(s.Span, policy.Window)) {
			frozen.Put(s)
		}
	}
	return &frozen
}

// addDelete hides the rows at once. Their windows change now, and not when the files are rewritten.
func (s level2) addDelete(table string, d *logpb.RowDelete, env jobs.Env) error {
	if len(s.Table(table).Deletes) >= MaxDeletes && !s.restoring {
		return model.Refuse(model.Overloaded, "table %q has %d pending deletes, which is the limit", table, MaxDeletes)
	}
	if err := s.checkRoom(table); err != nil {
		return err
	}
	d.Index, d.At = env.At.Index, env.Clock.Wall
	t := s.edit(table)
	t.setDeletes(append(slices.Clip(t.Deletes), pendingDelete(d)))
	s.noteDelete(table, &t.Deletes[len(t.Deletes)-1])
	if t.Rollup != nil {
		t.markData(spans.Of(d), env)
	}
	return nil
}

// checkRoom refuses to know of more tables than the limit.
func (s level2) checkRoom(name string) error {
	if s.Table(name) == level2Blank && s.old.Len() >= level2MaxTables {
		return model.Refuse(model.Overloaded, "%d tables have policies or pending deletes, which is the limit", level2MaxTables)
	}
	return nil
}

// tidy forgets a table about which there is nothing to remember.
func (s level2) tidy(t *level2Table) {
	if t.Retention == nil && t.Rollup == nil && len(t.Deletes) == 0 && t.expired.Len() == 0 && t.source == "" {
		s.old.Delete(t.Name)
	}
}
