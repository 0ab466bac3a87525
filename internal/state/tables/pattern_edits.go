package tables

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A table may begin between any two entries, and keeps what its pattern then has. So all edits that belong together are one
// order. Its tables have no rows, so a refusal and an undo have only to put their policies back.

// MaxPatternEdits bounds those of one order.
const MaxPatternEdits = 1024

const kindPatterns = logpb.Revocable_KIND_PATTERNS

// EditsOf returns the edits of an order on patterns, each with its index. Of any other order it returns just that.
func EditsOf(order *logpb.Order) []*logpb.Order {
	if edits := order.GetPatterns().GetEdits(); len(edits) > 0 {
		return edits
	}
	return []*logpb.Order{order}
}

func validatePatternEdits(edits []*logpb.Order) error {
	if len(edits) == 0 || len(edits) > MaxPatternEdits {
		return model.Refuse(model.Invalid, "the order has %d edits; it must have from 1 to %d", len(edits), MaxPatternEdits)
	}
	for _, edit := range edits {
		if edit.GetSet() == nil && edit.GetClear() == 0 || !strings.Contains(edit.Table, Wildcard) {
			return model.Refuse(model.Invalid, "each edit must set or clear a policy of a pattern")
		}
		if err := ValidateOrder(edit); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) editPatterns(order *logpb.Order, env jobs.Env) error {
	edits := order.GetPatterns().Edits
	record, err := s.describeEdits(edits, env.Catalog)
	if err != nil {
		return err
	}
	order.Revocable = order.Revocable && env.UndoWindow > 0
	if err := s.checkRoomToUndo(); err != nil && order.Revocable {
		return err
	}
	obstructed := s.guardsAround(record.Tables...)
	for _, edit := range edits {
		if err := s.editPattern(edit, env); err != nil {
			s.restorePatterns(record)
			s.forgetUnknown(record)
			return err
		}
	}
	if order.Revocable {
		s.open(record, env)
	}
	order.Table = record.Table
	s.obstruct(obstructed, describeOrder(order), env)
	return nil
}

// describeEdits keeps each table that some edits may change, as it is now.
func (v *View) describeEdits(edits []*logpb.Order, files jobs.Lister) (*logpb.Revocable, error) {
	var names []string
	for _, edit := range edits {
		names = slices.Concat(names, v.family(edit.Table), v.family(cmp.Or(edit.GetSet().GetInto(), edit.Table)))
	}
	record := &logpb.Revocable{Kind: kindPatterns, Table: edits[0].Table, Tables: slices.Compact(slices.Sorted(slices.Values(names)))}
	for _, name := range record.Tables {
		if t := v.Table(name); hasFiles(files, name, model.AllTime()) || len(t.Deletes) > 0 {
			return nil, model.Refuse(model.Precondition, "table %q has rows, and so is no pattern", name)
		} else if t != blank {
			record.Before = append(record.Before, t.proto())
		}
	}
	return record, v.checkRoom(record.Tables...)
}

func (s *State) editPattern(edit *logpb.Order, env jobs.Env) (err error) {
	if policy := edit.GetSet(); policy != nil {
		if policy.Pattern, err = s.MeansPattern(edit.Table, policy, env.Catalog); err != nil {
			return err
		}
	}
	plan, err := s.plan(edit, env.Catalog, env.Clock)
	if err == nil && plan.apply != nil {
		plan.apply(s, env)
	}
	edit.Index = env.At.Index
	return err
}

// restorePatterns puts back the tables of some edits, but for what other orders may have changed without standing in the way.
func (s *State) restorePatterns(record *logpb.Revocable) {
	for _, name := range record.Tables {
		t := s.edit(name)
		was := Table{Name: t.Name}
		if before := beforeOf(record, name); before != nil {
			was.load(before)
		}
		if s.Revocable(record.Index) != nil {
			was.guards, was.StripeTag, was.Switched = t.guards, t.StripeTag, t.Switched
		}
		s.setSchema(name, was.Schema)
		*t = was
	}
}

// forgetUnknown follows restorePatterns for edits that are refused, which must leave no record behind.
func (s *State) forgetUnknown(record *logpb.Revocable) {
	for _, name := range record.Tables {
		if beforeOf(record, name) == nil {
			s.tables.Delete(name)
		}
	}
}
