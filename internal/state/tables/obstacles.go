package tables

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An undo puts back what its order has changed of policies and windows. That is exact only if no later entry has built on the
// change. So such an order is a guard of its tables, and each later entry on them is held against it as it is applied.
// A delete that only hides rows needs none of this.

// maxObstacles bounds those that one order names. The last then stands for all the rest, and no undo removes it.
const maxObstacles = 64

// guardsOf returns those of one table, oldest first.
func (v *View) guardsOf(table string) (guards []*logpb.Revocable) {
	for _, index := range v.Table(table).guards {
		guards = append(guards, v.recordOf(index))
	}
	return guards
}

// guardsAround returns those of every table that rollups join to some.
func (v *View) guardsAround(tables ...string) (guards []*logpb.Revocable) {
	for _, table := range tables {
		for _, name := range v.family(table) {
			for _, guard := range v.guardsOf(name) {
				if !slices.Contains(guards, guard) {
					guards = append(guards, guard)
				}
			}
		}
	}
	return guards
}

// obstructedBy returns the guards that could not be undone after a later order, which describe has described.
func (v *View) obstructedBy(later *logpb.Revocable, reaches []Reach) []*logpb.Revocable {
	return slices.DeleteFunc(v.guardsAround(later.Table, later.Into), func(guard *logpb.Revocable) bool {
		return !pair{v, guard, later, reaches}.obstructs()
	})
}

// marks reports whether an order has changed what is known of a span.
func marks(guard *logpb.Revocable, span model.Span) bool {
	return slices.ContainsFunc(guard.Spans, func(marked *logpb.Span) bool { return spans.Of(marked).Overlaps(span) })
}

func dropsRollup(guard *logpb.Revocable) bool {
	return guard.Kind == kindDrop && guard.Table != guard.Tables[0]
}

// obstruct notes that the present entry stands in the way of some orders.
func (s *State) obstruct(guards []*logpb.Revocable, what string, env jobs.Env) {
	for _, guard := range guards {
		if guard.Undone {
			continue
		}
		s.awaitShields(guard, env)
		obstacle := &logpb.Revocable_Obstacle{Index: env.At.Index, What: what}
		switch known := s.Revocable(guard.Index).Obstacles; {
		case s.isBlocked(s.Revocable(guard.Index)):
			continue
		case len(known) == maxObstacles:
			obstacle = &logpb.Revocable_Obstacle{What: "more orders than can be named"}
		}
		record := s.amend(guard.Index)
		record.Obstacles = append(record.Obstacles, obstacle)
	}
}

// isBlocked reports whether an order has an obstacle that stays for good.
func (v *View) isBlocked(guard *logpb.Revocable) bool {
	return slices.ContainsFunc(guard.Obstacles, func(o *logpb.Revocable_Obstacle) bool { return v.Revocable(o.Index) == nil })
}

// awaitShields is for a delete that has just been applied. It has not reached the rows behind the shields of an order that
// it obstructs, so it is not finished until those have gone.
func (s *State) awaitShields(guard *logpb.Revocable, env jobs.Env) {
	erasure := proto.CloneOf(s.openErasure(env.At.Index))
	if erasure == nil || erasure.Record.GetDrop() || guard.Kind != kindReopen && !dropsRollup(guard) {
		return
	}
	for _, name := range guard.Tables {
		if !s.Table(name).isPending(guard.Index) {
			continue
		}
		if garbage.PartOf(erasure, name) < 0 {
			erasure.Parts = append(erasure.Parts, &logpb.Erasure_Part{Table: name})
		}
		part := erasure.Parts[garbage.PartOf(erasure, name)]
		part.Awaits = append(part.Awaits, guard.Index)
	}
	s.replaceErasure(erasure)
}

// obstructMarks is for an event that changes what is known of a table's rows in a span, as an undo would do again.
func (s *State) obstructMarks(table string, span model.Span, what string, env jobs.Env) {
	if len(s.revocables) > 0 {
		s.obstruct(slices.DeleteFunc(s.guardsAround(table), func(guard *logpb.Revocable) bool { return !marks(guard, span) }), what, env)
	}
}

// NoteCopy follows a copy from a backup, which is only allowed into a table with no rows.
func (s *State) NoteCopy(table string, env jobs.Env) {
	s.obstructMarks(table, model.AllTime(), "a copy from a backup", env)
}

// noteWrites takes the files that a client's change adds or removes.
func (s *State) noteWrites(files []model.File, env jobs.Env) {
	if len(s.revocables) == 0 {
		return
	}
	for name, files := range byTable(files) {
		guards := s.guardsOf(name)
		s.noteChange(guards, jobs.HullOf(files).Min)
		obstructed := slices.DeleteFunc(guards, func(guard *logpb.Revocable) bool {
			return !slices.ContainsFunc(files, func(f model.File) bool { return s.wouldRefuse(guard, &f, env) })
		})
		if len(obstructed) > 0 {
			s.obstruct(obstructed, fmt.Sprintf("a change of the files of %q", name), env)
		}
	}
}

// noteChange takes the earliest time at which rows have changed in the tables of some guards.
func (s *State) noteChange(guards []*logpb.Revocable, from int64) {
	for _, guard := range guards {
		if len(guard.Spans) > 0 && (guard.WrittenFrom == nil || from < *guard.WrittenFrom) {
			s.amend(guard.Index).WrittenFrom = &from
		}
	}
}

// wouldRefuse reports whether a file might have been refused, had an order not been given.
func (v *View) wouldRefuse(guard *logpb.Revocable, f *model.File, env jobs.Env) bool {
	hasExpired := func(retention *logpb.Policy) bool {
		return retention != nil && f.Span.Max < Cutoff(retention, env.Clock.Now)
	}
	isFrozen := func(before *logpb.TableRecord) bool {
		return slices.ContainsFunc(before.Rollup.GetFrozen(), func(frozen *logpb.Stretch) bool { return spans.Of(frozen).Overlaps(f.Span) })
	}
	switch {
	case guard.Kind == kindPatterns:
		return true
	case guard.Kind == kindRetention:
		return hasExpired(guard.Policy)
	case guard.Kind == kindRollup:
		return guard.Policy != nil && f.Table == guard.Into
	case !marks(guard, f.Span):
		return false
	case guard.Kind == kindDrop && f.Table == guard.Tables[0] && !v.asReleased():
		_, reason := v.closedBefore(guard, f.Table, f.Span, f.Span.Max, env.Clock.Now)
		return reason != "" || !dropsRollup(guard) && (model.IsAlias(f.Key) || copiedWindow(guard.Before[0].Origin) > 0)
	case f.Table != guard.Tables[0], slices.ContainsFunc(guard.Before, isFrozen), len(guard.Standing) > 0:
		return true
	}
	raw := guard.Before[0]
	return guard.Kind == kindDrop && !dropsRollup(guard) && (hasExpired(raw.Retention) || model.IsAlias(f.Key) || copiedWindow(raw.Origin) > 0)
}

func describeOrder(order *logpb.Order) string {
	message := order.ProtoReflect()
	action := message.WhichOneof(message.Descriptor().Oneofs().ByName("action")).Name()
	return fmt.Sprintf("the order %q on table %q", action, order.Table)
}
