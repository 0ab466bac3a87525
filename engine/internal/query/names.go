package query

import (
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// ListFields implements api.QueryServiceHandler.
func (s *Service) ListFields(ctx context.Context, request *connect.Request[api.ListFieldsRequest]) (*connect.Response[api.ListFieldsResponse], error) {
	q, err := parseQuestion(request.Msg)
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	var fields, tags nameSet
	label, err := s.serveNames(ctx, q, parquetfile.Projection{NoTexts: true}, func(ctx context.Context, l listed) error {
		size := namesSize{answerSize: answerSize{held: l.held}}
		fields, tags = nameSet{}, nameSet{}
		return l.inTurn(ctx, func(g *reading.Group) error {
			g.EachField(func(name string, _ points.Kind) { size.adding(fields)(name) })
			g.EachTag(size.adding(tags))
			return size.err
		})
	})
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	return connect.NewResponse(&api.ListFieldsResponse{Fields: fields.sorted(), Tags: tags.sorted(), Read: api.ReadOf(label)}), nil
}

// ListTagValues implements api.QueryServiceHandler.
func (s *Service) ListTagValues(ctx context.Context, request *connect.Request[api.ListTagValuesRequest]) (*connect.Response[api.ListTagValuesResponse], error) {
	q, err := parseQuestion(request.Msg)
	if err == nil && request.Msg.Tag == "" {
		err = model.Refuse(model.Invalid, "tag is empty")
	}
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	var values nameSet
	label, err := s.serveNames(ctx, q, parquetfile.Projection{OnlySeries: true}, func(ctx context.Context, l listed) error {
		size := namesSize{answerSize: answerSize{held: l.held}}
		values = nameSet{}
		return l.inTurn(ctx, func(g *reading.Group) error {
			if tag, present := g.Tag(request.Msg.Tag); present {
				g.EachValue(tag, size.adding(values))
			}
			return size.err
		})
	})
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	return connect.NewResponse(&api.ListTagValuesResponse{Values: values.sorted(), Read: api.ReadOf(label)}), nil
}

func (s *Service) serveNames(ctx context.Context, q question, only parquetfile.Projection, answer answerer) (model.Read, error) {
	selection := q.within(q.Span)
	selection.Projection = only
	return s.serve(ctx, q, func(snapshot *Snapshot) error {
		selection.Span.Min = points.WindowStart(q.Span.Min, snapshot.tier(q.Table).Grain)
		return snapshot.readTable(ctx, q.Table, selection, answer)
	})
}

// inTurn visits row groups one at a time. An overwrite changes no name, so it needs no tally.
func (l listed) inTurn(ctx context.Context, visit func(*reading.Group) error) error {
	return l.reader.Each(ctx, reading.Request{Selection: l.selection, Files: l.files}, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		return visit(g)
	})
}

// namesSize counts the names of an answer, and keeps the error of the first that does not fit.
type namesSize struct {
	answerSize
	count int
	err   error
}

// adding returns a function that adds a name to a set, while they fit.
func (s *namesSize) adding(set nameSet) func(string) {
	const nameBytes, advice = 96, "narrow the time range, or give tags"
	return func(name string) {
		if s.err != nil || set[name] {
			return
		}
		if s.count++; s.count > maxQueryRows {
			s.err = model.Refuse(model.Invalid, "the answer has over %d names: %s", maxQueryRows, advice)
		} else if s.err = s.grow(nameBytes+len(name), len(name), advice); s.err == nil {
			set.add(name)
		}
	}
}

type nameSet map[string]bool

// add copies the name, which would otherwise keep its whole dictionary.
func (n nameSet) add(name string) { n[strings.Clone(name)] = true }

func (n nameSet) sorted() []string { return slices.Sorted(maps.Keys(n)) }
