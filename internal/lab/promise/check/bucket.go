package check

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// gates returns the swaps of the head that took effect, or may have. An empty write is a follower's trial,
// which the bucket must refuse: one that it accepts counts as a head of term 0.
func (h *history) gates() []*record.Op {
	return slices.DeleteFunc(slices.Clone(h.ops[record.Call]), func(op *record.Op) bool {
		return op.Call.Key != record.HeadKey || !op.Call.Succeeded() && (op.Call.Status != 0 || op.Call.Size == 0)
	})
}

// headRises judges the clients' reads of the head, and the nodes' writes of it.
func headRises(h *history, v *Verdict) {
	seen := slices.Clone(h.ops[record.Head])
	for _, gate := range h.gates() {
		if gate.Call.Succeeded() {
			seen = append(seen, &record.Op{Kind: record.Call, Node: gate.Node, Sent: gate.Sent, Got: gate.Got, Term: gate.Call.Term})
		}
	}
	var marks []mark
	for _, op := range seen {
		marks = append(marks, mark{op.Got, op.Term})
	}
	terms := newFrontier(marks)
	for _, op := range seen {
		if op.OK() || op.Missing() {
			v.observe(op.Term >= terms.before(op.Sent), op, "the head had term %d and now has %d", terms.before(op.Sent), op.Term)
		}
	}
}

func writesAreConditional(h *history, v *Verdict) {
	for _, op := range h.ops[record.Call] {
		v.observe(op.Call.Key == "" || op.Call.Conditional, op, "it wrote %s with no condition", op.Call.Key)
		v.observe(!slices.Contains(op.Call.Deletes, record.HeadKey), op, "it deleted the head")
	}
}

// oldTermsAreFenced expects no output to enter the bucket once a later term is in the head or has
// landed work. An output's term is that of its node's latest gate.
func oldTermsAreFenced(h *history, v *Verdict) {
	var marks []mark
	for _, r := range h.runs {
		marks = append(marks, mark{r.in.Got, r.Term})
	}
	gates := h.gates()
	for _, gate := range gates {
		if gate.Call.Succeeded() {
			marks = append(marks, mark{gate.Got, gate.Call.Term})
		}
	}
	terms := newFrontier(marks)
	for _, op := range h.ops[record.Call] {
		if !op.Call.Output || op.Call.Size == 0 || !op.Call.Succeeded() {
			continue
		}
		var term uint64
		for _, gate := range gates {
			if gate.Node == op.Node && gate.Got < op.Call.Left {
				term = gate.Call.Term
			}
		}
		v.observe(term >= terms.before(op.Sent), op, "it wrote %s for term %d, after term %d had taken over", op.Call.Key, term, terms.before(op.Sent))
	}
}

func runsPassTheGate(h *history, v *Verdict) {
	if len(h.ops[record.Call]) == 0 {
		return // the nodes' writes were not recorded
	}
	gated := map[uint64]string{}
	for _, gate := range h.gates() {
		gated[gate.Call.Term] = gate.Node
	}
	for _, r := range h.runs {
		v.observe(gated[r.Term] == r.Node, r.in, "%+v landed, and its node never passed the gate in that term", r.Run)
	}
}

// lastLive returns for each listed key the latest time before which its file was certainly not removed.
func (h *history) lastLive() map[string]record.Time {
	last := map[string]record.Time{}
	for _, op := range h.succeeded(record.Files) {
		for _, f := range op.Objects {
			if seen, listed := last[f.Key]; !listed || currentAsOf(op) > seen {
				last[f.Key] = currentAsOf(op)
			}
		}
	}
	return last
}

// listedObjectsExist allows an object to go once the grace has passed since its file was last known
// to be live. The writers read their clocks only now and then, and clocks that jump can halve it.
func listedObjectsExist(h *history, v *Verdict) {
	grace, lastLive := max(h.Grace/2, h.Grace-h.Skew-time.Second), h.lastLive()
	for _, op := range h.ops[record.Object] {
		age := op.Got - max(freshAsOf(op.Labels[0]), lastLive[op.ID])
		if op.OK() || op.Missing() && age < grace {
			whole := op.OK() && (op.Size == op.Value || op.Size == 0 && age >= grace && h.mayBeSealed(op.ID))
			v.observe(whole, op, "%s was live %v ago with %d bytes, and has %d", op.ID, age, op.Value, op.Size)
		}
	}
	for _, op := range h.ops[record.Call] {
		for _, key := range op.Call.Deletes {
			if live, listed := lastLive[key]; listed {
				v.observe(op.Got > live, op, "it deleted %s, which was live %v later", key, live-op.Got)
			}
		}
	}
	for _, op := range h.ops[record.Query] {
		if op.Want.Linearizable && op.Got-op.Sent < grace {
			v.observe(!op.RefusedAs("object_gone"), op, "%+v", op.Fail)
		}
	}
}

// copiesExist judges only the files that were live afterwards, since a mirror also copies deletions.
func copiesExist(h *history, v *Verdict) {
	lastLive := h.lastLive()
	for _, op := range h.ops[record.Copy] {
		if (op.OK() || op.Missing()) && lastLive[op.ID] > op.Got {
			v.observe(op.Size == op.Value, op, "%s has %d bytes, and %d in the standby", op.ID, op.Value, op.Size)
		}
	}
}

func garbageGoes(h *history, v *Verdict) {
	for _, op := range h.ops[record.Garbage] {
		if op.OK() || op.Missing() {
			v.observe(op.Missing() || op.Size == 0 && h.mayBeSealed(op.ID), op, "%s has left the catalog and is still there", op.ID)
		}
	}
}

// mayBeSealed reports whether the record shows a seal that was sent before the key's deletion, and stored after it.
func (h *history) mayBeSealed(key string) bool {
	calls := h.ops[record.Call]
	deletion := slices.IndexFunc(calls, func(op *record.Op) bool { return slices.Contains(op.Call.Deletes, key) })
	if deletion < 0 {
		return false
	}
	return slices.ContainsFunc(calls[deletion:], func(op *record.Op) bool {
		return op.Call.Key == key && op.Call.Size == 0 && op.Call.Succeeded() && op.Call.Left < calls[deletion].Got
	})
}

func foreignObjectsStay(h *history, v *Verdict) {
	for _, op := range h.ops[record.Foreign] {
		if op.OK() || op.Missing() {
			v.observe(op.Size == op.Value, op, "%s had %d bytes and has %d", op.ID, op.Value, op.Size)
		}
	}
}
