package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// change is all the attempts that carried one id.
type change struct {
	*record.Op // the first
	attempts   []*record.Op
	saved      *record.Op // the first to be answered with success
	index      uint64     // where it was applied; zero if nobody saw it
}

func byID(attempts []*record.Op) (changes []*change) {
	known := map[string]*change{}
	for _, op := range attempts {
		c := known[op.ID]
		if c == nil {
			c = &change{Op: op}
			known[op.ID], changes = c, append(changes, c)
		}
		c.attempts = append(c.attempts, op)
		if op.OK() && c.saved == nil {
			c.saved, c.index = op, op.Index
		}
	}
	return changes
}

// refused reports whether every attempt was refused, so that none can have been applied.
func (c *change) refused() bool {
	return !slices.ContainsFunc(c.attempts, func(op *record.Op) bool { return !op.Refused() })
}

// settled returns the time by which the change had been applied, if it ever was.
func (c *change) settled() record.Time {
	if c.saved == nil {
		return never
	}
	return c.saved.Got
}

// commands returns everything that carried an id.
func (h *history) commands() []*change {
	return slices.Concat(h.changes, h.deletes, h.retentions, h.undos)
}

// traceChanges rebuilds the log. A change that was never answered is placed by whoever saw its
// first file: no client removes a file that it has not seen, and the run ends by listing the rest.
func (h *history) traceChanges() {
	seen := map[string]uint64{}
	for _, op := range h.succeeded(record.List) {
		maps.Copy(seen, op.Files)
	}
	for _, op := range h.ops[record.Watch] {
		for _, c := range op.Changes {
			for _, file := range c.Add {
				seen[file] = c.Index
			}
		}
	}
	h.changes, h.deletes, h.retentions = byID(h.ops[record.Commit]), byID(h.ops[record.Delete]), byID(h.ops[record.Retention])
	for _, c := range h.changes {
		c.index = cmp.Or(c.index, seen[c.Add[0]])
	}
	h.log = map[string][]*change{}
	for _, c := range sortedBy(h.changes, func(c *change) uint64 { return c.index }) {
		if c.index > 0 {
			h.log[c.Table] = append(h.log[c.Table], c)
		}
	}
}

// between returns the changes of a table that are above one index, and at most another.
func (h *history) between(table string, after, upTo uint64) []*change {
	log := h.log[table]
	above := func(index uint64) int { return sort.Search(len(log), func(i int) bool { return log[i].index > index }) }
	return log[above(after):above(max(after, upTo))]
}

// removers maps each removed file to the change that removed it.
func (h *history) removers() map[string]*change {
	removers := map[string]*change{}
	for _, log := range h.log {
		for _, c := range log {
			for _, file := range c.Remove {
				removers[file] = c
			}
		}
	}
	return removers
}

func (c *change) applyTo(files map[string]uint64) {
	for _, file := range c.Remove {
		delete(files, file)
	}
	for _, file := range c.Add {
		files[file] = c.index
	}
}

func savedIsKept(h *history, v *Verdict) {
	removers := h.removers()
	for _, last := range h.succeeded(record.List) {
		if !last.Final {
			continue
		}
		for _, c := range h.log[last.Table] {
			lost := slices.ContainsFunc(c.Add, func(file string) bool { return last.Files[file] == 0 && removers[file] == nil })
			v.observe(!lost, last, "it lacks the files of %s, which was applied at %d", c.ID, c.index)
		}
	}
}

func refusedIsNotApplied(h *history, v *Verdict) {
	for _, c := range h.changes {
		if c.refused() {
			v.observe(c.index == 0, c.Op, "every attempt of %s was refused, and it was applied at %d", c.ID, c.index)
		}
	}
}

func retriesAgree(h *history, v *Verdict) {
	for _, c := range h.commands() {
		conflict := false
		for i, op := range c.attempts {
			switch {
			case op.OK() && i > 0:
				v.observe(op.Index == c.saved.Index && op.Term == c.saved.Term, op, "%s was saved at %d and at %d", c.ID, c.index, op.Index)
			case op.RefusedAs("conflict"):
				conflict = true
				v.observe(c.index == 0, op, "%s got a conflict, and was applied at %d", c.ID, c.index)
			case !op.OK() && (op.Fail.Code == "failed_precondition" || op.Fail.Code == "invalid_argument") && (c.saved != nil || conflict):
				v.observe(op.Got-c.Sent+h.Skew+h.Slack > h.Horizon, op, "%s was forgotten: %s", c.ID, op.Fail.Message)
			}
		}
	}
}

func idsAreUsedOnce(h *history, v *Verdict) {
	for _, op := range h.ops[record.Forbidden] {
		if op.Answered() {
			v.observe(!op.OK(), op, "%s reuses an id, and was saved at %d", op.ID, op.Index)
		}
	}
}

func removalsAreOfLiveFiles(h *history, v *Verdict) {
	for _, log := range h.log {
		live := map[string]uint64{}
		for _, c := range log {
			for _, file := range c.Remove {
				v.observe(live[file] > 0, c.Op, "index %d removes %s, which is not live", c.index, file)
			}
			c.applyTo(live)
		}
	}
}

func conflictsHaveACause(h *history, v *Verdict) {
	removers := h.removers()
	for _, op := range h.ops[record.Commit] {
		if op.RefusedAs("conflict") {
			gone := func(file string) bool { return removers[file] != nil && removers[file].Sent < op.Got }
			v.observe(slices.ContainsFunc(op.Remove, gone), op, "all the files of %s were live: %s", op.ID, op.Fail.Message)
		}
	}
}

func listingsMatchTheirIndex(h *history, v *Verdict) {
	live, applied := map[string]map[string]uint64{}, map[string]uint64{}
	for _, table := range h.Catalogs {
		live[table] = map[string]uint64{}
	}
	for _, op := range sortedBy(h.succeeded(record.List), func(op *record.Op) uint64 { return op.Labels[0].Index }) {
		index, want := op.Labels[0].Index, live[op.Table]
		for _, c := range h.between(op.Table, applied[op.Table], index) {
			c.applyTo(want)
		}
		applied[op.Table] = index
		v.observe(op.Listed == len(want) && maps.Equal(op.Files, want), op,
			"%d files at index %d; missing %v, extra %v", op.Listed, index, absent(want, op.Files), absent(op.Files, want))
	}
}

// absent returns the entries of some that others lacks.
func absent(some, others map[string]uint64) (files []string) {
	for file, index := range some {
		if others[file] != index {
			files = append(files, file)
		}
	}
	return files
}

func watchesHaveNoGap(h *history, v *Verdict) {
	same := func(a, b []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	for _, op := range h.ops[record.Watch] {
		after := op.Index
		for _, got := range op.Changes {
			var add, remove []string
			inOrder := got.Index > after
			for _, c := range h.between(op.Table, after, got.Index) {
				add, remove, inOrder = append(add, c.Add...), append(remove, c.Remove...), inOrder && c.index == got.Index
			}
			v.observe(inOrder && same(add, got.Add) && same(remove, got.Remove), op, "after %d came %+v; the log adds %v and removes %v", after, got, add, remove)
			after = got.Index
		}
	}
}
