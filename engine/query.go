package engine

import (
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// The limits of queries.
const (
	maxQueries    = 256 // running or waiting on one node
	queryPatience = 5 * time.Second
	maxQueryFiles = 200_000
	maxQueryRows  = 200_000
)

// The reasons for which a query fails whole rather than give part of an answer.
const (
	// ObjectGone says that a listed file is not in the bucket, as on a reader that is staler than
	// the delete grace.
	ObjectGone model.Reason = "object_gone"
	// ForeignFile says that the range holds a file that the engine did not write and cannot read.
	ForeignFile model.Reason = "foreign_file"
	// Inexact says that the answer has an integer that no double holds, and the query did not ask for exact ones.
	Inexact model.Reason = "inexact"
)

// queries is the QueryService.
type queries struct {
	catalog  catalog
	open     opener
	admitted *semaphore.Weighted
	cores    cores
	memory   scanMemory
}

func newQueries(c catalog, objects model.Objects) *queries {
	return &queries{c, openerOf(objects), semaphore.NewWeighted(maxQueries), quarterOfCores(), readMemory}
}

type query struct {
	selection model.Selection
	freshness model.Freshness
	field     string
	tags      map[string]string
	// every is zero for one row in all.
	every time.Duration
	exact bool
}

// Query implements api.QueryServiceHandler.
func (s *queries) Query(ctx context.Context, request *connect.Request[api.QueryRequest]) (*connect.Response[api.QueryResponse], error) {
	response, err := s.serve(ctx, request.Msg)
	if errors.Is(err, model.ErrNoObject) {
		err = model.Refuse(ObjectGone, "an object is gone from the bucket, so the query has no whole answer: %v", err)
	}
	if err != nil {
		return nil, api.ErrorOf(err)
	}
	return connect.NewResponse(response), nil
}

func (s *queries) serve(ctx context.Context, request *api.QueryRequest) (*api.QueryResponse, error) {
	q, err := parseQuery(request)
	if err != nil {
		return nil, err
	}
	if !s.admitted.TryAcquire(1) {
		return nil, model.Refuse(model.Overloaded, "this node already has %d queries", maxQueries)
	}
	defer s.admitted.Release(1)
	response, err := s.answer(ctx, q)
	if errors.Is(err, model.ErrNoObject) {
		return s.answer(ctx, q) // a newer listing may name the file's successor
	}
	return response, err
}

func parseQuery(request *api.QueryRequest) (q query, err error) {
	q = query{field: request.Field, tags: request.Tags, every: request.Every.AsDuration(), exact: request.Exact}
	q.selection.Table = request.Table
	if err := model.ValidateTable(request.Table); err != nil {
		return q, err
	}
	if q.field == "" {
		return q, model.Refuse(model.Invalid, "field is empty")
	}
	if q.every < 0 {
		return q, model.Refuse(model.Invalid, "every is negative")
	}
	if q.selection.Span, err = api.ParseSpan(request.MinTime, request.MaxTime); err != nil {
		return q, err
	}
	q.freshness, err = api.ParseFreshness(request)
	return q, err
}

func (s *queries) answer(ctx context.Context, q query) (*api.QueryResponse, error) {
	// The wait for minIndex must not hold a core.
	if q.freshness.MinIndex > 0 {
		if _, _, err := s.catalog.Scan(ctx, q.selection, model.Freshness{MinIndex: q.freshness.MinIndex}); err != nil {
			return nil, err
		}
	}
	waiting, cancel := patience(ctx, queryPatience)
	defer cancel()
	return onCore(waiting, s.cores, func() (*api.QueryResponse, error) { return s.read(ctx, q) })
}

func (s *queries) read(ctx context.Context, q query) (*api.QueryResponse, error) {
	grain := s.catalog.Policy(q.selection.Table).Grain
	result := newAggregate(q.selection.Span, q.every, grain)
	selection := model.Selection{Table: q.selection.Table, Span: result.reach()}
	listing, label, err := s.catalog.Scan(ctx, selection, q.freshness)
	if err != nil {
		return nil, err
	}
	if s.catalog.Policy(q.selection.Table).Grain != grain { // the node has caught up with a new rollup
		return s.read(ctx, q)
	}
	listed := time.Now()
	files, err := collectReadable(listing)
	if err != nil {
		return nil, err
	}
	reading := scan{open: s.open, files: files, span: selection.Span, field: q.field, memory: s.memory, visit: result.add}
	reading.want = func(row points.Row) bool { return model.Carries(q.tags, row.Series.Tag) }
	if err := reading.run(ctx); err != nil {
		return nil, err
	}
	rows, err := result.rows(q.exact)
	if err != nil {
		return nil, err
	}
	label, err = aged(label, time.Since(listed), q.freshness)
	return &api.QueryResponse{Rows: rows, Read: api.ReadOf(label), WholeUntil: api.OptionalTimeOf(label.WholeUntil)}, err
}

func collectReadable(listed iter.Seq[model.File]) (files []model.File, err error) {
	for file := range listed {
		if !owns(file) {
			return nil, model.Refuse(ForeignFile, "the query's range holds %s, which the built-in engine did not write and cannot read", file.Key)
		}
		if len(files) == maxQueryFiles {
			return nil, model.Refuse(model.Invalid, "the query reads over %d files: narrow its time range or query a rollup", maxQueryFiles)
		}
		files = append(files, file)
	}
	return files, nil
}

// aged adds the time spent reading to a listing's staleness, so that the label is true of the answer.
func aged(label model.Read, reading time.Duration, demand model.Freshness) (model.Read, error) {
	if label.Linearizable || label.Staleness == model.UnknownStaleness {
		return label, nil
	}
	label.Staleness += reading
	if demand.MaxStaleness != nil && label.Staleness > *demand.MaxStaleness {
		return label, model.Refuse(model.Stale, "after %v of reading the answer is up to %v stale, and maxStaleness is %v", reading, label.Staleness, *demand.MaxStaleness)
	}
	return label, nil
}
