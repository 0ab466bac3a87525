package query

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// A snapshot is all that a query can reach, so a caller's scope is kept there and nowhere else. Its state has no
// table outside the scope, and its access to the files gives no row of another series.

// scopedState has only the tables of a scope. A rollup goes with its raw table, whatever its own name: it holds the
// same points, and answers for them once they have expired.
type scopedState struct {
	state model.State
	scope model.Scope
}

func stateWithin(scope model.Scope, state model.State) model.State {
	if len(scope.Tables) == 0 {
		return state
	}
	return scopedState{state, scope}
}

func (s scopedState) has(table string) bool {
	if source := s.state.Lineage(table).Source; source != "" {
		return s.has(source)
	}
	return s.scope.HasTable(table)
}

func (s scopedState) Read() model.Read { return s.state.Read() }

func (s scopedState) Files(ctx context.Context, selection model.Selection) (iter.Seq[model.File], error) {
	if !s.has(selection.Table) {
		return func(func(model.File) bool) {}, nil
	}
	return s.state.Files(ctx, selection)
}

func (s scopedState) Tables(ctx context.Context) ([]string, error) {
	tables, err := s.state.Tables(ctx)
	return slices.DeleteFunc(slices.Clone(tables), func(table string) bool { return !s.has(table) }), err
}

func (s scopedState) Lineage(table string) model.Lineage {
	if !s.has(table) {
		return model.Lineage{}
	}
	return s.state.Lineage(table)
}

func (s scopedState) Coverage(table string, span model.Span) model.Coverage {
	if !s.has(table) {
		return model.Coverage{Whole: []model.Span{span}}
	}
	return s.state.Coverage(table, span)
}

// Scope returns the one to which it is confined. Whoever keeps what it has read must keep that apart by the scope's SeriesKey.
func (s *Snapshot) Scope() model.Scope { return s.scope }
