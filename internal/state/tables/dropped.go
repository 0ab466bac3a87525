package tables

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// A rollup that is dropped leaves its family at once, while its rows stay for the undo window. A delete on the raw table must
// still reach those, or it could not be called removed, and an undo of the drop would bring its points back.

// reachDropped follows an order that has been applied. If that is such a delete, it takes along the rollups that some guards
// have dropped, as if they were still there. It returns the guards for which that cannot be done exactly.
func (s *State) reachDropped(guards []*logpb.Revocable, order *logpb.Order, reaches []Reach, env jobs.Env) (unreached []*logpb.Revocable) {
	reached := map[uint64]bool{}
	// A chain is dropped from its top, so the newest drop is that of the lowest link.
	for _, guard := range slices.SortedFunc(slices.Values(guards), func(a, b *logpb.Revocable) int { return cmp.Compare(b.Index, a.Index) }) {
		reach, ok := s.planOnDropped(guard, order, reaches, env.Catalog)
		if ok && s.openErasure(env.At.Index) != nil {
			s.eraseFromDropped(guard, reach, env)
			reaches, reached[guard.Index] = append(slices.Clip(reaches), reach), true
		}
	}
	return slices.DeleteFunc(guards, func(guard *logpb.Revocable) bool { return reached[guard.Index] })
}

func (s *State) eraseFromDropped(guard *logpb.Revocable, reach Reach, env jobs.Env) {
	erasure := proto.CloneOf(s.openErasure(env.At.Index))
	part := &logpb.Erasure_Part{Table: guard.Table, Remade: len(reach.Remade) > 0}
	if reach.Hidden != nil {
		s.hide(guard.Table, reach.Hidden, env)
	}
	for _, cut := range reach.Remade {
		part.Awaits = []uint64{guard.Index}
		before := beforeOf(s.amend(guard.Index), guard.Table).Rollup
		record, change := windows.Load(before), changeAt(cut, env)
		change.Owed = env.At.Index
		record.Written(change, func(model.Span) windows.Joining { return windows.Apart })
		record.Store(before)
	}
	erasure.Parts = append(erasure.Parts, part)
	s.replaceErasure(erasure)
	if env.Revocable {
		record := s.amend(env.At.Index)
		record.Tables = append(record.Tables, guard.Table)
	}
}

// planOnDropped gives up wherever the caller would have had to choose, and if the rollup's name has been used again.
func (v *View) planOnDropped(guard *logpb.Revocable, order *logpb.Order, reaches []Reach, files jobs.Lister) (Reach, bool) {
	d := order.GetDelete()
	if d == nil || !dropsRollup(guard) || order.Table != guard.Tables[0] || len(v.markedBy(d, reaches)) > 0 {
		return Reach{}, false
	}
	var was Table
	was.load(beforeOf(guard, guard.Table))
	source := slices.IndexFunc(reaches, func(reach Reach) bool { return reach.Table == was.Rollup.Source })
	isOther := func(o *logpb.Revocable_Obstacle) bool {
		later := v.Revocable(o.Index)
		return later == nil || !dropsRollup(later) || later.Table != was.Rollup.Source
	}
	if source < 0 || slices.ContainsFunc(guard.Obstacles, isOther) {
		return Reach{}, false
	}
	p := deletePlan{View: v, files: files, delete: d, reaches: []Reach{reaches[source]}}
	direct := d.Shard == nil && !reaches[source].blind && p.tellsSeries(was.Rollup)
	if p.reach(was.Rollup, spans.Of(d), direct) != nil {
		return Reach{}, false
	}
	reach := p.reaches[1]
	return reach, len(reach.Kept)+len(reach.widened) == 0 && (len(reach.Remade) == 0 || !was.Rollup.Cleared)
}
