package query

import (
	"cmp"
	"context"
	"iter"

	"github.com/tidewell-grid/keelson/model"
)

// literalState takes a query's tables and spans as they are. A model.State takes the zero span for all time, and refuses
// a name that no table can have. In a query the first is the first instant of 1970, and the second has no rows.
type literalState struct{ model.State }

func (s literalState) Files(ctx context.Context, selection model.Selection) (iter.Seq[model.File], error) {
	if selection.Validate() == nil {
		selection.Span = literal(selection.Span)
		return s.State.Files(ctx, selection)
	}
	return func(func(model.File) bool) {}, nil
}

func (s literalState) Coverage(table string, span model.Span) model.Coverage {
	return s.State.Coverage(table, literal(span))
}

// literal widens the zero span by a nanosecond. That adds no row, since files and windows reach beyond any span, and
// are cut to it as they are read.
func literal(span model.Span) model.Span { return cmp.Or(span, model.Span{Max: 1}) }

// Unveiled returns a state whose listings also show the rows that are past their retention and kept only for an undo.
func Unveiled(state model.State) model.State { return unveiledState{state} }

type unveiledState struct{ model.State }

func (s unveiledState) Files(ctx context.Context, selection model.Selection) (iter.Seq[model.File], error) {
	selection.Unveiled = true
	return s.State.Files(ctx, selection)
}
