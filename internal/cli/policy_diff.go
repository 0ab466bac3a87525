package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

// A phase of `policy apply` begins once the last has succeeded. So nothing expires sooner unless every rollup
// that is to outlive it has been set, and no rollup is cleared unless its successor has.
type phase int

const (
	keepingMore phase = iota
	settingRollups
	clearingRollups
	keepingLess
	// The last two are in the order of orderPatterns.
	retainingPatterns
	clearingPatterns
)

// policyEdit is one order that brings a table nearer to the file.
type policyEdit struct {
	phase phase
	// height orders the rollups, each after the one that fills its source, and the patterns.
	height int
	table  string
	// Of these three, old is nil for a new policy or a stripe, and wanted for a stripe or a policy to clear.
	old, wanted *api.Policy
	stripe      string
	// ofPattern is set if it changes what new tables get.
	ofPattern bool
}

// diffPolicies returns the edits in the order of their phases. It leaves alone the tables that the file does not list, and counts them.
func diffPolicies(listed *api.ListPoliciesResponse, file policyFile) (edits []policyEdit, unlisted int) {
	standing, stripes, sources := map[string][]*api.Policy{}, map[string]string{}, map[string]string{}
	for _, p := range listed.Policies {
		standing[p.Table] = append(standing[p.Table], p)
	}
	for _, stripe := range listed.Stripes {
		stripes[stripe.Table] = stripe.Tag
	}
	for _, t := range file.Tables {
		for _, r := range t.Rollups {
			sources[r.Into] = t.Name
		}
	}
	for _, t := range file.Tables {
		own := diffTable(t, standing[t.Name], heightOf(t.Name, sources))
		if t.isPattern() && sources[t.Name] == "" {
			orderPatterns(own)
		}
		edits = append(edits, own...)
		if t.Stripe != "" && t.Stripe != stripes[t.Name] {
			edits = append(edits, policyEdit{phase: keepingMore, table: t.Name, stripe: t.Stripe})
		}
		delete(standing, t.Name)
	}
	slices.SortStableFunc(edits, comparePhases)
	return edits, len(standing)
}

func comparePhases(a, b policyEdit) int {
	return cmp.Or(cmp.Compare(a.phase, b.phase), cmp.Compare(a.height, b.height))
}

// heightOf counts the rollups below a table. It gives up on a circle, which the cluster refuses.
func heightOf(table string, sources map[string]string) (height int) {
	const highest = 64
	for table = sources[table]; table != "" && height < highest; table = sources[table] {
		height++
	}
	return height
}

func diffTable(t fileTable, standing []*api.Policy, height int) (edits []policyEdit) {
	left := map[string]*api.Policy{} // by target, which a retention lacks
	for _, p := range standing {
		left[p.Into] = p
	}
	for _, wanted := range t.policies() {
		old := left[wanted.Into]
		delete(left, wanted.Into)
		switch edit := (policyEdit{table: t.Name, old: old, wanted: wanted}); {
		case old != nil && fulfils(old, wanted):
		case wanted.Into != "":
			edit.phase, edit.height = settingRollups, height
			edits = append(edits, edit)
		case old == nil || wanted.Keep.AsDuration() < old.Keep.AsDuration():
			edit.phase = keepingLess
			edits = append(edits, edit)
		default:
			edits = append(edits, edit)
		}
	}
	for _, old := range standing {
		switch {
		case left[old.Into] == nil:
		case old.Into == "":
			edits = append(edits, policyEdit{phase: keepingMore, table: t.Name, old: old})
		default:
			edits = append(edits, policyEdit{phase: clearingRollups, table: t.Name, old: old})
		}
	}
	return edits
}

func (t fileTable) policies() (all []*api.Policy) {
	if t.Retention != nil {
		all = append(all, &api.Policy{Kind: "retention", Table: t.Name, Keep: durationpb.New(time.Duration(*t.Retention))})
	}
	for _, r := range t.Rollups {
		p := &api.Policy{Kind: "rollup", Table: t.Name, Into: r.Into, Window: durationpb.New(time.Duration(r.Window)), Delay: durationpb.New(time.Duration(r.Delay)), Spec: r.Spec, Details: r.details()}
		if r.From != nil {
			p.From = timestamppb.New(r.From.Time)
		}
		all = append(all, p)
	}
	return all
}

// fulfils reports whether to set a policy would change nothing. A rollup keeps its start and its spec unless another is named.
func fulfils(old, wanted *api.Policy) bool {
	return old.Keep.AsDuration() == wanted.Keep.AsDuration() &&
		old.Window.AsDuration() == wanted.Window.AsDuration() &&
		old.Delay.AsDuration() == wanted.Delay.AsDuration() &&
		proto.Equal(old.Details, wanted.Details) &&
		(wanted.From == nil || old.From != nil && startsIn(old.From.AsTime(), wanted.From.AsTime(), old.Window.AsDuration())) &&
		(wanted.Spec == "" || wanted.Spec == old.Spec)
}

// without returns, in order, those of some details that the others lack, or nil.
func without(details, others *api.Details) *api.Details {
	rest := func(of func(*api.Details) []string) []string {
		fields := slices.Compact(slices.Sorted(slices.Values(of(details))))
		return slices.DeleteFunc(fields, func(field string) bool { return slices.Contains(of(others), field) })
	}
	left := &api.Details{Integral: rest((*api.Details).GetIntegral), States: rest((*api.Details).GetStates), Percentiles: rest((*api.Details).GetPercentiles)}
	if proto.Size(left) == 0 {
		return nil
	}
	return left
}

func (e policyEdit) shortens() bool { return e.phase == keepingLess || e.phase == retainingPatterns }

// forgotten returns the details that a rollup is to stop keeping, or nil.
func (e policyEdit) forgotten() *api.Details {
	return without(e.old.GetDetails(), e.wanted.GetDetails())
}

// startsIn reports whether two times are in one window. Windows count from 1970.
func startsIn(a, b time.Time, window time.Duration) bool {
	startOf := func(t time.Time) int64 {
		return t.UnixNano() - (t.UnixNano()%int64(window)+int64(window))%int64(window)
	}
	return startOf(a) == startOf(b)
}

func (e policyEdit) String() string {
	switch table := printable(e.table); {
	case e.stripe != "":
		return fmt.Sprintf("~ %s: stripe by %s", table, printable(e.stripe))
	case e.old == nil:
		return fmt.Sprintf("+ %s: %s", table, printable(describeRule(e.wanted)))
	case e.wanted == nil:
		return fmt.Sprintf("- %s: %s", table, printable(describeRule(e.old)))
	default:
		return fmt.Sprintf("~ %s: %s, in place of %s", table, printable(describeRule(e.wanted)), printable(describeRule(e.old)))
	}
}
