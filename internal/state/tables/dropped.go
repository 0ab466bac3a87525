package tables

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/garbage"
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
	if garbage.PartOf(erasure, guard.Table) < 0 { // Otherwise it has reached another rollup of that name.
		erasure.Parts = append(erasure.Parts, &logpb.Erasure_Part{Table: guard.Table})
	}
	part := erasure.Parts[garbage.PartOf(erasure, guard.Table)]
	s.hideOnce(guard.Table, reach.Hidden, env)
	for _, cut := range reach.Remade {
		if part.Remade = true; !slices.Contains(part.Awaits, guard.Index) {
			part.Awaits = append(part.Awaits, guard.Index)
		}
		before := beforeOf(s.amend(guard.Index), guard.Table).Rollup
		record, change := windows.Load(before), changeAt(cut, env)
		change.Owed = env.At.Index
		record.Written(change, func(model.Span) windows.Joining { return windows.Apart })
		record.Store(before)
	}
	s.replaceErasure(erasure)
	if env.Revocable && !slices.Contains(s.recordOf(env.At.Index).Tables, guard.Table) {
		record := s.amend(env.At.Index)
		record.Tables = append(record.Tables, guard.Table)
	}
}

// hideOnce takes a part of the present delete, which may be nil, unless that hides those rows of the table already.
func (s *State) hideOnce(table string, d *logpb.RowDelete, env jobs.Env) {
	earlier := s.Table(table).deletesAt(env.At.Index)
	if d == nil || slices.ContainsFunc(earlier, func(own PendingDelete) bool { return own.Span.Covers(spans.Of(d)) }) {
		return
	}
	if len(earlier) > 0 {
		d.Id = s.Table(table).ownID(d.Id, spans.Of(d), env)
	}
	s.hide(table, d, env)
}

// mayReach reports whether a delete that reaches some tables takes from a dropped rollup just what it would have without the drop,
// and takes from the rollup's name no row that it has not been meant for.
func (v *View) mayReach(drop *logpb.Revocable, was *Tier, named string, reaches []Reach) bool {
	isForeign := func(o *logpb.Revocable_Obstacle) bool {
		switch later := v.Revocable(o.Index); {
		case later == nil:
			return true
		case v.asReleased():
			return !dropsRollup(later) || later.Table != was.Source
		default:
			return later.Into == drop.Table && v.Root(later.Table) != drop.Tables[0]
		}
	}
	if named != drop.Tables[0] {
		hasSpec := func(r *Tier) bool { return r.Spec != "" }
		if v.asReleased() || slices.ContainsFunc(slices.Collect(v.chain(named)), hasSpec) {
			return false
		}
	}
	isBlind := func(reach Reach) bool { return reach.Table == drop.Table && reach.blind }
	return !slices.ContainsFunc(drop.Obstacles, isForeign) && !slices.ContainsFunc(reaches, isBlind)
}

// planOnDropped gives up wherever the caller would have had to choose, and if the rollup's name has been used for other points.
func (v *View) planOnDropped(guard *logpb.Revocable, order *logpb.Order, reaches []Reach, files jobs.Lister) (Reach, bool) {
	d := order.GetDelete()
	if d == nil || !dropsRollup(guard) || len(v.markedBy(d, reaches)) > 0 {
		return Reach{}, false
	}
	var was Table
	was.load(beforeOf(guard, guard.Table))
	source := slices.IndexFunc(reaches, func(reach Reach) bool { return reach.Table == was.Rollup.Source })
	if source < 0 || !v.mayReach(guard, was.Rollup, order.Table, reaches) {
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
