package check

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

const (
	leadWithin   = 10 * time.Second
	refuseWithin = 2 * time.Second
	doubtFor     = 3 * time.Second // after the majority is lost, a change may be left in doubt
)

type span struct{ from, to record.Time }

func (h *history) traceNodes() {
	h.leaders, h.names, h.probes = map[uint64]string{}, map[string]string{}, map[string][]*record.Op{}
	for _, op := range h.succeeded(record.Status) {
		h.names[op.Node] = op.Status.Name
		for _, lead := range leadsIn(op.Status) {
			h.leaders[lead.Term] = lead.Leader
		}
	}
	for _, op := range h.ops[record.Ready] {
		h.probes[op.Node] = append(h.probes[op.Node], op)
	}
}

func leadsIn(status *record.NodeStatus) []record.Lead {
	return slices.DeleteFunc(append([]record.Lead{status.Lead}, status.Terms...), func(l record.Lead) bool { return l.Leader == "" })
}

func onlyWritersVote(h *history, v *Verdict) {
	learners := map[string]bool{}
	for _, op := range h.succeeded(record.Status) {
		learners[op.Status.Name] = op.Status.Role != "writer"
	}
	for _, op := range h.succeeded(record.Status) {
		usurps := func(m record.Member) bool {
			leads := slices.ContainsFunc(op.Status.Terms, func(l record.Lead) bool { return l.Leader == m.Name })
			return (m.Voter || leads || m.Name == op.Status.Leader) && (m.Role != "writer" || learners[m.Name])
		}
		v.observe(!slices.ContainsFunc(op.Status.Members, usurps), op, "the status is %+v", op.Status)
	}
}

func termsHaveOneLeader(h *history, v *Verdict) {
	for _, op := range h.succeeded(record.Status) {
		leads := leadsIn(op.Status)
		leads = slices.DeleteFunc(leads, func(l record.Lead) bool { return h.leaders[l.Term] == l.Leader })
		v.observe(len(leads) == 0, op, "it says %+v, and another status names another leader", leads)
	}
}

// spans returns the times, while there was load, at which the majority was certainly in a state.
func (h *history) spans(state string) (spans []span) {
	commits := h.ops[record.Commit]
	if len(commits) == 0 {
		return nil
	}
	start, end := commits[0].Sent, commits[len(commits)-1].Sent
	current, since := record.Unsure, start
	for _, event := range append(slices.Clone(h.ops[record.Event]), &record.Op{Sent: end, Text: record.Unsure}) {
		if event.Text == current || !slices.Contains([]string{record.Up, record.Down, record.Unsure}, event.Text) {
			continue
		}
		if s := (span{max(since, start), min(event.Sent, end)}); current == state && s.from < s.to {
			spans = append(spans, s)
		}
		current, since = event.Text, event.Sent
	}
	return spans
}

// gaps returns the times with a majority up and no new change saved. A retry of an older change
// does not count, since it might be answered with no leader.
func (h *history) gaps() (gaps []span) {
	var saves []record.Time
	for _, c := range h.changes {
		if c.saved == c.Op {
			saves = append(saves, c.Got)
		}
	}
	slices.Sort(saves)
	for _, up := range h.spans(record.Up) {
		last := up.from
		for _, at := range saves {
			if up.from < at && at < up.to {
				gaps, last = append(gaps, span{last, at}), at
			}
		}
		gaps = append(gaps, span{last, up.to})
	}
	return gaps
}

func majoritySaves(h *history, v *Verdict) {
	for _, gap := range h.gaps() {
		v.observe(gap.to-gap.from <= leadWithin, &record.Op{Sent: gap.from, Got: gap.to}, "nothing was saved")
	}
}

func minorityDoesNothing(h *history, v *Verdict) {
	ops := slices.Concat(h.ops[record.Write], h.ops[record.Delete], h.reads())
	for _, c := range h.changes {
		ops = append(ops, c.Op)
	}
	for _, down := range h.spans(record.Down) {
		for _, op := range ops {
			if down.from < op.Sent && op.Got < down.to && op.Answered() {
				v.observe(!op.OK() || len(op.Labels) > 0 && !op.Labels[0].Linearizable, op, "it succeeded with no majority")
			}
		}
	}
}

// probesAround returns a node's probes from the last one before a span to the first one after it.
// It returns none unless the node answered them all.
func (h *history) probesAround(node string, s span) []*record.Op {
	probes := h.probes[node]
	from := sort.Search(len(probes), func(i int) bool { return probes[i].Sent >= s.from }) - 1
	to := sort.Search(len(probes), func(i int) bool { return probes[i].Sent > s.to })
	if from < 0 || to == len(probes) || slices.ContainsFunc(probes[from:to+1], func(op *record.Op) bool { return !op.Answered() }) {
		return nil
	}
	return probes[from : to+1]
}

// slowest is how long the network and the node's machine were seen to hold up a trivial request.
func slowest(probes []*record.Op) (delay time.Duration) {
	for _, op := range probes {
		delay = max(delay, op.Got-op.Sent)
	}
	return delay
}

// minorityRefuses judges every answer, and its time too if the node was there throughout.
func minorityRefuses(h *history, v *Verdict) {
	for _, down := range h.spans(record.Down) {
		for _, c := range h.changes {
			if c.Sent < down.from+doubtFor || c.Sent+refuseWithin > down.to {
				continue
			}
			probes := h.probesAround(c.Node, span{c.Sent, min(c.Got, c.Sent+refuseWithin)})
			refused := c.Refused() && c.Fail.Code == "unavailable"
			if limit := refuseWithin + slowest(probes); probes != nil && c.Sent+limit < down.to && limit < 2*refuseWithin {
				v.observe(refused && c.Got-c.Sent <= limit, c.Op, "the limit was %v and the answer %+v", limit, c.Fail)
			} else if c.Answered() && c.Got < down.to {
				v.observe(refused, c.Op, "the answer was %+v", c.Fail)
			}
		}
	}
}

func readyNodesServe(h *history, v *Verdict) {
	for _, op := range h.ops[record.List] {
		if op.Want != (record.Want{}) {
			continue
		}
		probes := h.probesAround(op.Node, span{op.Sent, op.Got})
		if probes != nil && slowest(probes) < time.Second && !slices.ContainsFunc(probes, func(op *record.Op) bool { return !op.OK() }) {
			v.observe(op.OK(), op, "the node was ready throughout: %+v", op.Fail)
		}
	}
}

// clusterRecovers is all that P6 shows by itself: an early vote or answer breaks P1, P4 or P5.
func clusterRecovers(h *history, v *Verdict) {
	for _, op := range h.ops[record.Stuck] {
		v.observe(false, op, "waited in vain for %s", op.Text)
	}
	for _, table := range h.Catalogs {
		listed := slices.ContainsFunc(h.succeeded(record.List), func(op *record.Op) bool { return op.Final && op.Table == table })
		v.observe(listed && len(h.log[table]) > 0, &record.Op{Table: table}, "it was never changed, or not listed at the end")
	}
}
