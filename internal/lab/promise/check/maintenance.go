package check

import (
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// run is an effect that landed, and the first answer that showed it.
type run struct {
	record.Run
	in *record.Op
}

// traceRuns collects every run that any node showed at any time.
func (h *history) traceRuns() {
	seen := map[record.Run]bool{}
	for _, op := range sortedBy(h.succeeded(record.Runs), func(op *record.Op) record.Time { return op.Got }) {
		for _, r := range op.Runs {
			if !seen[r] {
				seen[r], h.runs = true, append(h.runs, run{r, op})
			}
		}
	}
	h.runs = sortedBy(h.runs, func(r run) uint64 { return r.Index })
}

// runsLandOnce requires that a window lands again only for inputs that are newer. A rollup may land
// in parts, each of some stripes of the series.
func runsLandOnce(h *history, v *Verdict) {
	type work struct {
		kind, table string
		window      time.Time
		delete      uint64
	}
	last := map[work][64]uint64{}
	for _, r := range h.runs {
		key := work{kind: r.Kind, table: r.Table, window: r.WindowStart}
		if r.Kind == "delete" {
			key = work{kind: r.Kind, table: r.Table, delete: r.InputIndex}
		}
		inputs, before := last[key], uint64(0)
		for stripe := range inputs {
			if r.Striping.Stripes == 0 || r.Striping.Stripes>>stripe&1 == 1 {
				before, inputs[stripe] = max(before, inputs[stripe]), r.InputIndex
			}
		}
		v.observe(r.InputIndex > before, r.in, "%+v follows a run for input %d", r.Run, before)
		last[key] = inputs
	}
}

// noWindowIsSkipped looks for a rollup of each series of each saved write that came after the write.
func noWindowIsSkipped(h *history, v *Verdict) {
	for _, last := range h.succeeded(record.Runs) {
		if !last.Final || last.Size > 0 || last.Table == h.Archive {
			continue
		}
		runs := map[record.Time][]record.Run{}
		for _, r := range last.Runs {
			for at := r.WindowStart; r.Kind == "rollup" && at.Before(r.WindowEnd); at = at.Add(record.Window) {
				runs[at.Sub(h.Origin)] = append(runs[at.Sub(h.Origin)], r)
			}
		}
		for _, op := range h.succeeded(record.Write) {
			window := op.Block.From.Truncate(record.Window)
			deleted := slices.ContainsFunc(h.points[slot{op.Table, op.Block.From}], func(op *record.Op) bool { return op.Kind == record.Delete })
			if op.Table == last.Table && !deleted {
				input := leastInput(runs[window], op.Block)
				v.observe(input > h.frontier.before(op.Sent), op, "a series of the window at %v last landed for input %d", window, input)
			}
		}
	}
}

// leastInput returns the input up to which a window's runs have made every series of a block.
func leastInput(runs []record.Run, block record.Block) uint64 {
	least := uint64(math.MaxUint64)
	for series := block.First; series <= block.Last; series++ {
		var last uint64
		for _, r := range runs {
			if r.Striping.Holds(series) {
				last = max(last, r.InputIndex)
			}
		}
		least = min(least, last)
	}
	return least
}

func leadersLandRuns(h *history, v *Verdict) {
	for _, r := range h.runs {
		v.observe(r.Node == h.leaders[r.Term], r.in, "%+v, but %s led that term", r.Run, h.leaders[r.Term])
	}
}

// termsRise would show an old term's work landing among a newer term's entries.
func termsRise(h *history, v *Verdict) {
	entries := h.succeeded(record.Commit)
	for _, r := range h.runs {
		entries = append(entries, &record.Op{Kind: record.Runs, Table: r.Table, Node: r.Node, Index: r.Index, Term: r.Term})
	}
	last := new(record.Op)
	for _, op := range sortedBy(entries, func(op *record.Op) uint64 { return op.Index }) {
		v.observe(op.Term == last.Term || op.Term > last.Term && op.Index > last.Index, op,
			"index %d has term %d, and index %d term %d", last.Index, last.Term, op.Index, op.Term)
		last = op
	}
}

// nothingIsOverdue expects, at the end, no file that had expired when the load stopped, and none
// with a delete still to be done.
func nothingIsOverdue(h *history, v *Verdict) {
	for _, last := range h.succeeded(record.Files) {
		if !last.Final || !slices.Contains(h.RawTables(), last.Table) {
			continue
		}
		cutoff := always
		for _, policy := range h.retentions {
			if policy.Table == last.Table && policy.settled() < last.Sent {
				cutoff = h.load().To - policy.Keep - record.Window
			}
		}
		for _, f := range last.Objects {
			v.observe(f.Newest >= cutoff && !f.Deleting, last, "%+v has expired or has a pending delete", f)
		}
	}
}
