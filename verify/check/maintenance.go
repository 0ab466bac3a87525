package check

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

// run is an effect that landed, and the first answer that showed it.
type run struct {
	record.Run
	in *record.Op
}

// runs returns every run that any node showed at any time, by index.
func (h *history) runs() (runs []run) {
	seen := map[record.Run]bool{}
	for _, op := range h.succeeded(record.Runs) {
		for _, r := range op.Runs {
			if !seen[r] {
				seen[r], runs = true, append(runs, run{r, op})
			}
		}
	}
	return sortedBy(runs, func(r run) uint64 { return r.Index })
}

// runsLandOnce requires that a window lands again only for inputs that are newer.
func runsLandOnce(h *history, v *Verdict) {
	type work struct {
		kind, table string
		window      time.Time
		delete      uint64
	}
	last := map[work]uint64{}
	for _, r := range h.runs() {
		key := work{kind: r.Kind, table: r.Table, window: r.WindowStart}
		if r.Kind == "delete" {
			key = work{kind: r.Kind, table: r.Table, delete: r.InputIndex}
		}
		v.observe(r.InputIndex > last[key], r.in, "%+v follows a run for input %d", r.Run, last[key])
		last[key] = r.InputIndex
	}
}

// noWindowIsSkipped looks for a rollup of each saved write that came after the write.
func noWindowIsSkipped(h *history, v *Verdict) {
	for _, last := range h.succeeded(record.Runs) {
		if !last.Final || last.Size > 0 {
			continue
		}
		inputs := map[record.Time]uint64{}
		for _, r := range last.Runs {
			for at := r.WindowStart; r.Kind == "rollup" && at.Before(r.WindowEnd); at = at.Add(record.Window) {
				inputs[at.Sub(h.Origin)] = r.InputIndex
			}
		}
		for _, op := range h.succeeded(record.Write) {
			window := op.Block.From.Truncate(record.Window)
			deleted := slices.ContainsFunc(h.points[slot{op.Table, op.Block.From}], func(op *record.Op) bool { return op.Kind == record.Delete })
			if op.Table == last.Table && !deleted {
				v.observe(inputs[window] > h.frontier.before(op.Sent), op, "the window at %v last landed for input %d", window, inputs[window])
			}
		}
	}
}

func leadersLandRuns(h *history, v *Verdict) {
	for _, r := range h.runs() {
		if leader, known := h.leaders[r.Term]; known {
			v.observe(r.Node == leader, r.in, "%+v, but %s led that term", r.Run, leader)
		}
	}
}

// termsRise would show an old term's work landing among a newer term's entries.
func termsRise(h *history, v *Verdict) {
	entries := h.succeeded(record.Commit)
	for _, r := range h.runs() {
		entries = append(entries, &record.Op{Kind: record.Runs, Table: r.Table, Node: r.Node, Index: r.Index, Term: r.Term})
	}
	last := new(record.Op)
	for _, op := range sortedBy(entries, func(op *record.Op) uint64 { return op.Index }) {
		v.observe(op.Term == last.Term || op.Term > last.Term && op.Index > last.Index, op,
			"index %d has term %d, and index %d term %d", last.Index, last.Term, op.Index, op.Term)
		last = op
	}
}

func headRises(h *history, v *Verdict) {
	var marks []mark
	for _, op := range h.succeeded(record.Head) {
		marks = append(marks, mark{op.Got, op.Term})
	}
	terms := newFrontier(marks)
	for _, op := range h.ops[record.Head] {
		if op.OK() || op.Missing() {
			v.observe(op.Term >= terms.before(op.Sent), op, "the head had term %d and now has %d", terms.before(op.Sent), op.Term)
		}
	}
}

// listedObjectsExist allows an object to go once the grace has passed since its file was last known
// to be live. The writers read their clocks only now and then, and clocks that jump can halve it.
func listedObjectsExist(h *history, v *Verdict) {
	grace := max(h.Grace/2, h.Grace-h.Skew-time.Second)
	for _, op := range h.ops[record.Object] {
		if age := op.Got - freshAsOf(op.Labels[0]); op.OK() || op.Missing() && age < grace {
			v.observe(op.OK() && op.Size == op.Value, op, "%s was live %v ago with %d bytes, and has %d", op.ID, age, op.Value, op.Size)
		}
	}
	for _, op := range h.ops[record.Query] {
		if op.Want.Linearizable && op.Got-op.Sent < grace {
			v.observe(!op.RefusedAs("object_gone"), op, "%+v", op.Fail)
		}
	}
}

func expiredObjectsGo(h *history, v *Verdict) {
	for _, op := range h.ops[record.Expired] {
		if op.OK() || op.Missing() {
			v.observe(op.Missing(), op, "%s is still there", op.ID)
		}
	}
}

func foreignObjectsStay(h *history, v *Verdict) {
	for _, op := range h.ops[record.Foreign] {
		if op.OK() || op.Missing() {
			v.observe(op.Size == op.Value, op, "%s had %d bytes and has %d", op.ID, op.Value, op.Size)
		}
	}
}
