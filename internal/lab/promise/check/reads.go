package check

import (
	"math"
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

const always, never record.Time = math.MinInt64 / 2, math.MaxInt64 / 2

// mark says that a counter, such as the log's index, had a value at a time.
type mark struct {
	at    record.Time
	value uint64
}

// frontier is the highest value of a counter over time. Both fields rise along it.
type frontier []mark

func newFrontier(marks []mark) (f frontier) {
	for _, m := range sortedBy(marks, func(m mark) record.Time { return m.at }) {
		if len(f) == 0 || m.value > f[len(f)-1].value {
			f = append(f, m)
		}
	}
	return f
}

// before returns the highest value that was known before a time.
func (f frontier) before(t record.Time) uint64 {
	if i := sort.Search(len(f), func(i int) bool { return f[i].at >= t }); i > 0 {
		return f[i-1].value
	}
	return 0
}

// reached returns when a value was first known.
func (f frontier) reached(value uint64) record.Time {
	if i := sort.Search(len(f), func(i int) bool { return f[i].value >= value }); i < len(f) {
		return f[i].at
	}
	return never
}

// traceFrontier notes which index was certainly saved when: no answer may show an unsaved one.
func (h *history) traceFrontier() {
	var marks []mark
	for _, op := range h.succeeded(record.Commit, record.Delete, record.Retention, record.Undo) {
		marks = append(marks, mark{op.Got, op.Index})
	}
	for _, op := range h.reads() {
		marks = append(marks, mark{op.Got, op.Labels[0].Index})
	}
	h.frontier = newFrontier(marks)
}

func (h *history) reads() []*record.Op { return h.succeeded(record.List, record.Files, record.Query) }

// freshAsOf returns a time before which every saved change must be in the answer, by its label.
// The answer was given after it was asked for, which errs on the side of the node.
func freshAsOf(label record.Label) record.Time {
	if !label.Bounded {
		return always
	}
	return label.Sent - label.Staleness
}

// currentAsOf is freshAsOf for a whole answer, which is as new as its request if it was confirmed.
func currentAsOf(read *record.Op) record.Time {
	if read.Labels[0].Linearizable {
		return read.Labels[0].Sent
	}
	return freshAsOf(read.Labels[0])
}

// linearizable needs no search, because the indexes name the order. Other checks show that each
// answer is right for its index; this one, that the order agrees with real time.
func linearizable(h *history, v *Verdict) {
	for _, c := range h.changes {
		if known := h.frontier.before(c.Sent); c.index > 0 {
			v.observe(c.index > known, c.Op, "applied at %d, though %d was saved before it was sent", c.index, known)
		}
	}
	for _, op := range h.reads() {
		if label, known := op.Labels[0], h.frontier.before(op.Sent); label.Linearizable {
			v.observe(label.Index >= known, op, "read at %d, though %d was saved before it was sent", label.Index, known)
		}
	}
}

// leaderConfirms looks at reads on a node that led before and after them.
func leaderConfirms(h *history, v *Verdict) {
	ledUntil := map[uint64]record.Time{}
	for _, c := range h.changes {
		if c.saved != nil {
			ledUntil[c.saved.Term] = c.Sent
		}
	}
	namesakes := map[string]int{} // a second process on a copy of the leader's disk does not lead
	for _, name := range h.names {
		namesakes[name]++
	}
	for _, op := range h.reads() {
		label := op.Labels[0]
		if name := h.names[op.Node]; namesakes[name] == 1 && name == h.leaders[label.Term] && op.Got < ledUntil[label.Term] {
			v.observe(label.Linearizable, op, "the leader of term %d did not confirm it", label.Term)
		}
	}
}

func pagesAgree(h *history, v *Verdict) {
	for _, op := range h.succeeded(record.List) {
		if len(op.Labels) > 1 {
			differs := func(label record.Label) bool { return label.Index != op.Labels[0].Index }
			v.observe(!slices.ContainsFunc(op.Labels, differs), op, "the pages say %+v", op.Labels)
		}
	}
}

func stalenessIsHonest(h *history, v *Verdict) {
	for _, op := range h.reads() {
		for _, label := range op.Labels {
			known := h.frontier.before(freshAsOf(label))
			v.observe(label.Bounded != label.Unknown && label.Index >= known, op, "labeled %+v, though %d was saved by then", label, known)
		}
	}
}

func optionsAreMet(h *history, v *Verdict) {
	for _, op := range h.reads() {
		if want, label := op.Want, op.Labels[0]; want != (record.Want{}) {
			fresh := want.MaxStaleness == 0 || label.Bounded && label.Staleness <= want.MaxStaleness
			v.observe(fresh && label.Index >= want.MinIndex && (label.Linearizable || !want.Linearizable), op, "asked for %+v and got %+v", want, label)
		}
	}
}
