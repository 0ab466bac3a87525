package tables

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// minWindow keeps a policy from asking for more jobs than one head object can gate.
const minWindow = 100 * time.Millisecond

func validatePolicy(p *logpb.Policy) error {
	switch {
	case p.GetKind() == jobs.Retention && p.Keep <= 0:
		return model.Refuse(model.Invalid, "keep must be longer than zero; to keep everything, clear the policy")
	case p.GetKind() == jobs.Retention:
		return nil
	case p.GetKind() != jobs.Rollup:
		return model.Refuse(model.Invalid, "a policy is a retention or a rollup")
	case time.Duration(p.Window) < minWindow:
		return model.Refuse(model.Invalid, "window must be at least %s", minWindow)
	case p.Delay < 0:
		return model.Refuse(model.Invalid, "delay must not be negative")
	case len(p.Spec) > model.MaxSpecBytes:
		return model.Refuse(model.Invalid, "the spec has %d bytes; the limit is %d", len(p.Spec), model.MaxSpecBytes)
	}
	if err := model.ValidateTable(p.Into); err != nil {
		return model.Refuse(model.Invalid, "into: %v", err)
	}
	return nil
}

func checkIfIndex(order *logpb.Order, kind jobs.Kind, old *logpb.Policy) error {
	if order.IfIndex != nil && *order.IfIndex != old.GetIndex() {
		return model.Refuse(model.Conflict, "the %s of table %q was last set at index %d, not %d", jobs.KindName(kind), order.Table, old.GetIndex(), *order.IfIndex)
	}
	return nil
}

func errPolicyChanged(job *logpb.Job) error {
	return model.Refuse(model.Conflict, "the %s of table %q has changed since index %d", jobs.KindName(job.Kind), job.Table, job.Cause)
}

func paused(old *logpb.Policy, paused bool) *logpb.Policy {
	policy := proto.CloneOf(old)
	policy.Paused = paused
	return policy
}

// Standing returns the policy of a table that another would replace, or nil.
func (v *View) Standing(table string, policy *logpb.Policy) *logpb.Policy {
	if policy.Kind == jobs.Retention {
		return v.Table(table).Retention
	}
	if r := v.Table(policy.Into).Rollup; r != nil && r.Source == table && !r.Cleared {
		return r.Policy
	}
	return nil
}

// continues reports whether a policy goes on with a rollup's record. One that names no start, or no spec, keeps it.
func continues(r *Tier, table string, p *logpb.Policy) bool {
	return r != nil && r.Source == table && r.Window == p.Window && (p.From == nil || startOf(p) == startOf(r.Policy)) && (p.Spec == "" || p.Spec == r.Spec)
}

// planSet gives a policy a new index, which voids its open jobs. It stays paused if it was. The same
// policy again changes nothing, since configuration management sets it over and over.
func (v *View) planSet(order *logpb.Order, policy *logpb.Policy, files jobs.Lister) (plan, error) {
	table, old := order.Table, v.Standing(order.Table, policy)
	if err := checkIfIndex(order, policy.Kind, old); err != nil {
		return plan{}, err
	}
	stamp := func(s *State, env jobs.Env) {
		policy.Index, policy.At, policy.Paused = env.At.Index, env.Clock.Wall, old.GetPaused()
		policy.Pattern = policy.Pattern || old.GetPattern() // A restore sets policies too.
		s.jobs.ForgetPolicy(policy.Kind, table, policy.Into)
	}
	if policy.Kind == jobs.Retention {
		if old.GetKeep() == policy.Keep {
			return plan{}, nil
		}
		return plan{apply: func(s *State, env jobs.Env) {
			stamp(s, env)
			s.setRetention(table, policy, env)
		}}, v.checkRoom(table)
	}
	details, err := v.detailsAfter(table, policy)
	if err != nil {
		return plan{}, err
	}
	if r := v.Table(policy.Into).Rollup; continues(r, table, policy) {
		if !r.Cleared && r.Delay == policy.Delay && proto.Equal(details, r.Details) {
			return plan{}, nil
		}
		return plan{apply: func(s *State, env jobs.Env) {
			stamp(s, env)
			r := s.edit(policy.Into).Rollup
			policy.From, policy.Spec = r.From, r.Spec
			policy.Details, policy.Forget = details, nil
			keepsMore := hasMore(details, r.Details)
			r.Policy, r.Cleared = policy, false
			if keepsMore {
				s.makeAgain(r, env)
			}
		}}, nil
	}
	return plan{apply: func(s *State, env jobs.Env) {
		stamp(s, env)
		policy.Details, policy.Forget = details, nil
		if r := s.Table(policy.Into).Rollup; r != nil && r.Source == table && !s.asReleased() {
			if policy.Spec = cmp.Or(policy.Spec, r.Spec); !r.Cleared {
				policy.From = cmp.Or(policy.From, r.From)
			}
		}
		s.startRollup(table, policy, env)
	}}, v.checkTarget(table, policy, files)
}

// checkTarget refuses a new rollup whose rows would mix with others.
func (v *View) checkTarget(table string, policy *logpb.Policy, files jobs.Lister) error {
	if err := v.checkChain(table, policy); err != nil {
		return err
	}
	into, old := policy.Into, v.Table(policy.Into).Rollup
	_, held := v.showsUndropped(files, into, model.AllTime())
	for above := range v.above(into) {
		if !held {
			_, held = v.shows(files, above.Into, model.AllTime())
		}
	}
	if !held && !v.trusting && old != nil { // A new record, here and above, would let deleted rows be counted again.
		held = slices.ContainsFunc(slices.AppendSeq([]*Tier{old}, v.above(into)), func(r *Tier) bool { return v.keepsOut(r, files) })
	}
	switch {
	case old != nil && old.Source != table && (held || !old.Cleared):
		return model.Refuse(model.Precondition, "table %q holds the rollups of %q; choose another", into, old.Source)
	case held && old == nil:
		return model.Refuse(model.Precondition, "table %q holds rows of its own, or has rollups that do; roll up into a new table", into)
	case held && old.Window != policy.Window:
		return model.Refuse(model.Precondition, "table %q holds windows of %s, which cannot become windows of %s; roll up into a new table, or drop this one first",
			into, time.Duration(old.Window), time.Duration(policy.Window))
	case held && policy.Spec != "" && policy.Spec != old.Spec:
		return model.Refuse(model.Precondition, "table %q holds rows that were made by another spec; roll up into a new table, or drop this one first", into)
	case held:
		return model.Refuse(model.Precondition, "table %q already holds rows, so the start of its rollup cannot change; roll up into a new table, or drop this one first", into)
	}
	return v.checkRoom(table, into)
}

// checkChain refuses a rollup under which rows would be counted twice or in the wrong window.
func (v *View) checkChain(table string, policy *logpb.Policy) error {
	into, window := policy.Into, time.Duration(policy.Window)
	if table == into || slices.ContainsFunc(slices.Collect(v.chain(table)), func(r *Tier) bool { return r.Source == into }) {
		return model.Refuse(model.Invalid, "rolling %q up into %q would form a cycle", table, into)
	}
	if grain := v.Table(table).Grain; grain != 0 && window%grain != 0 {
		return model.Refuse(model.Precondition, "table %q holds windows of %s, and %s is not a multiple of that", table, grain, window)
	}
	for above := range v.RollupsOf(into) {
		if above.Window%policy.Window != 0 {
			return model.Refuse(model.Precondition, "table %q is itself rolled up by %s, which is not a multiple of %s", into, time.Duration(above.Window), window)
		}
	}
	root, tree := v.Root(table), map[string]bool{into: true}
	for _, r := range slices.AppendSeq(slices.Collect(v.above(root)), v.above(into)) {
		tree[r.Into] = true
	}
	if len(tree) > MaxRollups {
		return model.Refuse(model.Overloaded, "table %q would have %d rollups above it, and the limit is %d", root, len(tree), MaxRollups)
	}
	return nil
}

// startRollup begins a record on a target that has no rows. It counts those that the source still holds.
func (s *State) startRollup(table string, policy *logpb.Policy, env jobs.Env) {
	if old := s.Table(policy.Into).Rollup; old != nil {
		s.detach(old)
		defer s.tidy(old.Source, env)
	}
	for above := range s.above(policy.Into) {
		s.windowsOf(above).Restarted()
	}
	if len(s.Table(table).Targets) == 0 {
		s.markUnchecked(table)
		s.markUntraced(table)
	}
	r := s.link(table, policy)
	s.alignVeil(r.Into, env)
	if s.trusting {
		s.startTrusting(r, env)
		return
	}
	for _, tier := range slices.AppendSeq([]*Tier{r}, s.above(r.Into)) {
		s.grant(tier, model.AllTime())
	}
	s.markData(r, model.AllTime(), env)
	s.finishErasures(r.Into, env) // The old record may have owed them windows.
}

// planClear takes the clearing of a retention as the word that the table is to keep all its points, also if a pattern has passed it over.
func (v *View) planClear(order *logpb.Order, kind jobs.Kind) (plan, error) {
	t := v.Table(order.Table)
	if kind != jobs.Retention || !t.passedOver {
		return v.planChange(order, kind, func(*logpb.Policy) *logpb.Policy { return nil })
	}
	return plan{apply: func(s *State, env jobs.Env) {
		s.jobs.ForgetPolicy(kind, t.Name, "")
		s.edit(t.Name).passedOver = false
		s.setRetention(t.Name, nil, env)
		s.tidy(t.Name, env)
	}}, checkIfIndex(order, kind, t.Retention)
}

// planChange pauses, resumes or clears a policy. The function returns nil to clear it.
func (v *View) planChange(order *logpb.Order, kind jobs.Kind, change func(*logpb.Policy) *logpb.Policy) (plan, error) {
	table, old := order.Table, v.Table(order.Table).Retention
	if kind != jobs.Retention {
		r, err := v.namedRollup(order, kind)
		if err != nil {
			return plan{}, err
		}
		if old = r.Policy; change(old) == nil && r.windows.Owes(model.AllTime()) {
			return plan{}, model.Refuse(model.Precondition, "rollup %q has yet to make windows again after a delete or a loss; resume it and let them land, or drop that table", r.Into)
		}
	}
	if old == nil {
		return plan{}, errNoPolicy(table, kind)
	}
	return plan{apply: func(s *State, env jobs.Env) {
		s.jobs.ForgetPolicy(kind, table, old.Into)
		switch changed := change(old); {
		case kind == jobs.Retention:
			s.setRetention(table, changed, env)
			s.tidy(table, env)
		case changed != nil:
			s.edit(old.Into).Rollup.Policy = changed
		default:
			s.edit(old.Into).Rollup.Cleared = true
			s.tidy(old.Into, env)
		}
	}}, checkIfIndex(order, kind, old)
}

func errNoPolicy(table string, kind jobs.Kind) error {
	return model.Refuse(model.NotFound, "table %q has no %s", table, jobs.KindName(kind))
}

// namedRollup returns the standing rollup that an order means.
func (v *View) namedRollup(order *logpb.Order, kind jobs.Kind) (named *Tier, err error) {
	var targets []string
	for r := range v.RollupsOf(order.Table) {
		if kind == jobs.Rollup && !r.Cleared && (order.Into == "" || order.Into == r.Into) {
			named, targets = r, append(targets, r.Into)
		}
	}
	switch {
	case len(targets) > 1:
		return nil, model.Refuse(model.Invalid, "table %q has %d rollups; say with into which is meant: %s", order.Table, len(targets), strings.Join(targets, ", "))
	case named == nil && order.Into != "":
		return nil, model.Refuse(model.NotFound, "table %q has no rollup into %q", order.Table, order.Into)
	case named == nil:
		return nil, errNoPolicy(order.Table, kind)
	}
	return named, nil
}
