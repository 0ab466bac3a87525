package query

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// Inexact says that the answer has an integer that no double holds, and the query did not ask for exact ones,
// or that an old window has made it imprecise, and the query did not allow that.
const Inexact model.Reason = "inexact"

// maxGroupBy is the most tags that a query may group by.
const maxGroupBy = 16

// Query implements api.QueryServiceHandler.
func (s *Service) Query(ctx context.Context, request *connect.Request[api.QueryRequest]) (*connect.Response[api.QueryResponse], error) {
	m := request.Msg
	q, err := parseQuestion(m)
	if err == nil {
		err = checkQuery(m)
	}
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	q.Field = m.Field
	var rows []*api.Row
	label, err := s.serve(ctx, q, func(ctx context.Context, l listed) error {
		result, err := aggregateOf(ctx, l, shape{q.Span, m.Every.AsDuration(), l.grain, slices.Compact(slices.Sorted(slices.Values(m.GroupBy))), s.catalog.Policy(q.table).RoundedUntil})
		if err == nil {
			rows, err = result.answer(m.Exact, m.Rounded)
		}
		return err
	})
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	return connect.NewResponse(&api.QueryResponse{Rows: rows, Read: api.ReadOf(label), WholeUntil: api.OptionalTimeOf(label.WholeUntil)}), nil
}

func checkQuery(m *api.QueryRequest) error {
	if m.Every != nil {
		if _, err := api.ParseDuration("every", m.Every); err != nil {
			return err
		}
	}
	switch {
	case m.Field == "":
		return model.Refuse(model.Invalid, "field is empty")
	case m.Every.AsDuration() < 0:
		return model.Refuse(model.Invalid, "every is negative")
	case len(m.GroupBy) > maxGroupBy:
		return model.Refuse(model.Invalid, "groupBy names %d tags; the limit is %d", len(m.GroupBy), maxGroupBy)
	case slices.ContainsFunc(m.GroupBy, func(name string) bool { return !points.MayNameTag(name) }):
		return model.Refuse(model.Invalid, "groupBy has a name that is empty or holds a zero byte")
	}
	return nil
}

// aggregateOf returns model.ErrTooLarge only if the query can be given more memory.
func aggregateOf(ctx context.Context, l listed, s shape) (*aggregate, error) {
	var result *aggregate
	for shares := []tally.Share{{}}; len(shares) > 0; shares = shares[1:] {
		part, err := aggregateShare(ctx, l, s, shares[0])
		switch large, ok := errors.AsType[*tally.TooLarge](err); {
		case ok && l.large:
			shares, err = append(shares, large.Halves[:]...), nil
		case err != nil:
		case result == nil:
			result = part
		default:
			err = result.include(part)
		}
		if err != nil {
			return nil, err
		}
	}
	return result, nil
}

// aggregateShare reads the files again if a series was overwritten, since its points cannot be taken out of the rows.
func aggregateShare(ctx context.Context, l listed, s shape, share tally.Share) (*aggregate, error) {
	t := tally.New(tally.Config{Selection: l.selection, Share: share, Memory: l.memory, Provisional: !l.large}, nil)
	for spoiled := 0; ; spoiled = len(t.Spoiled()) {
		result, sources := newAggregate(s, l.held), make([]*tally.Source, len(l.files))
		result.seriesOf = t.Series
		for i, file := range l.files {
			sources[i] = &tally.Source{File: *file}
		}
		t.Restart(result)
		if err := t.Add(ctx, l.reader, sources); err != nil {
			return nil, err
		}
		if len(t.Spoiled()) == spoiled {
			return result, t.Repair(ctx, l.reader, sources)
		}
	}
}
