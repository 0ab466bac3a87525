package state

import (
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A shorter list takes little more than its file does.
	leastRunDeletes = 16
	// A scan that keeps no file must not keep every run either. Each stripe may need one.
	mostRuns, mostRunDeletes = 2 * model.StripeCount, 1 << 16
)

// deleteRuns lets the files of one listing share lists of pending deletes that overlap. Files that were written between
// deletes each have another list, but all of those are pieces of one run. The zero value is ready.
type deleteRuns struct {
	runs []*deleteRun
	held int
}

// deleteRun is room[from:to]. Files hold pieces of it, so only the room around it is ever written.
type deleteRun struct {
	room     []model.Delete
	from, to int
}

// share returns a list that equals the given one, which the caller may then write over.
func (r *deleteRuns) share(list []model.Delete) []model.Delete {
	if len(list) < leastRunDeletes {
		return append([]model.Delete(nil), list...)
	}
	if len(r.runs) > mostRuns || r.held > mostRunDeletes {
		*r = deleteRuns{}
	}
	for _, run := range slices.Backward(r.runs) {
		if start, ok := run.align(list); ok {
			r.held += run.extend(list, start)
			return slices.Clip(run.room[run.from+max(start, 0):][:len(list)])
		}
	}
	list = slices.Clone(list)
	r.runs = append(r.runs, &deleteRun{room: list, to: len(list)})
	r.held += cap(list)
	return slices.Clip(list)
}

// align returns how far into the run a list starts, which may be negative, if the two overlap and agree wherever they do.
func (r *deleteRun) align(list []model.Delete) (start int, ok bool) {
	run := r.room[r.from:r.to]
	if list[0].Index < run[0].Index {
		start, ok = startIn(list, run)
		return -start, ok
	}
	return startIn(run, list)
}

func startIn(earlier, later []model.Delete) (start int, ok bool) {
	start = sort.Search(len(earlier), func(i int) bool { return earlier[i].Index >= later[0].Index })
	common := min(len(earlier)-start, len(later))
	return start, common > 0 && slices.EqualFunc(earlier[start:][:common], later[:common], func(a, b model.Delete) bool {
		return a.Index == b.Index && a.ID == b.ID && a.Span == b.Span && a.Shard == b.Shard && a.Striping == b.Striping
	})
}

// extend adds the ends of an aligned list that the run lacks. It returns the length of any room that it had to make.
func (r *deleteRun) extend(list []model.Delete, start int) (made int) {
	length := r.to - r.from
	before, after := list[:max(-start, 0)], list[min(length-start, len(list)):]
	if len(before) > r.from || len(after) > len(r.room)-r.to {
		spare := max(len(before), len(after), length/2)
		made = length + 2*spare
		room := make([]model.Delete, made)
		copy(room[spare:], r.room[r.from:r.to])
		*r = deleteRun{room, spare, spare + length}
	}
	r.from -= copy(r.room[r.from-len(before):], before)
	r.to += copy(r.room[r.to:], after)
	return made
}
