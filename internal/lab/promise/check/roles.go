package check

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

func (h *history) traceNodes() {
	h.leaders, h.names, h.probes = map[uint64]string{}, map[string]string{}, map[string][]*record.Op{}
	for _, op := range h.ops[record.Started] {
		h.names[op.Node] = op.ID
	}
	for _, op := range h.succeeded(record.Status) {
		h.names[op.Node] = op.Status.Name
		for _, lead := range leadsIn(op.Status) {
			h.leaders[lead.Term] = lead.Leader
		}
	}
	for _, r := range h.runs {
		h.leaders[r.Term] = cmp.Or(h.leaders[r.Term], r.Node)
	}
	for _, op := range h.ops[record.Ready] {
		h.probes[op.Node] = append(h.probes[op.Node], op)
	}
}

func leadsIn(status *record.NodeStatus) []record.Lead {
	return slices.DeleteFunc(append([]record.Lead{status.Lead}, status.Terms...), func(l record.Lead) bool { return l.Leader == "" })
}

// roles returns each node's role by name. Whoever started a node knows better than the node.
func (h *history) roles() map[string]string {
	roles := map[string]string{}
	for _, op := range h.succeeded(record.Status) {
		roles[op.Status.Name] = op.Status.Role
	}
	for _, op := range h.ops[record.Started] {
		roles[op.ID] = op.Text
	}
	return roles
}

func onlyWritersVote(h *history, v *Verdict) {
	roles := h.roles()
	// A name that never answered is given the benefit of the doubt, unless every start was recorded.
	writes := func(name string) bool {
		return roles[name] == "writer" || roles[name] == "" && len(h.ops[record.Started]) == 0
	}
	for _, op := range h.succeeded(record.Status) {
		leads := leadsIn(op.Status)
		usurps := func(m record.Member) bool {
			acts := m.Voter || slices.ContainsFunc(leads, func(l record.Lead) bool { return l.Leader == m.Name })
			return acts && (m.Role != "writer" || !writes(m.Name))
		}
		strangerLeads := slices.ContainsFunc(leads, func(l record.Lead) bool { return !writes(l.Leader) })
		v.observe(!strangerLeads && !slices.ContainsFunc(op.Status.Members, usurps), op, "the status is %+v", op.Status)
	}
	for _, r := range h.runs {
		v.observe(writes(r.Node), r.in, "%+v is not a writer's", r.Run)
	}
}

func termsHaveOneLeader(h *history, v *Verdict) {
	for _, op := range h.succeeded(record.Status) {
		leads := slices.DeleteFunc(leadsIn(op.Status), func(l record.Lead) bool { return h.leaders[l.Term] == l.Leader })
		v.observe(len(leads) == 0, op, "it says %+v, and another status names another leader", leads)
	}
}
