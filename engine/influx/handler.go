// Package influx serves InfluxDB 1's /query from the built-in engine.
//
// InfluxDB's own packages parse and judge each statement and do its arithmetic, and the engine's planner reads the points.
// This package computes the rows. Only the keelson program imports it, so a database that embeds Keelson links none of InfluxDB.
package influx

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/influxdata/influxql"
	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// Node is the part of a *keelson.Node that /query uses.
type Node interface {
	HandleScoped(pattern string, right model.Right, handler http.Handler)
	Demand(r *http.Request, right model.Right, action string) error
	Resources() model.Resources
}

// On returns the front end that serves /query on a node. Pass it to engine.Attach.
func On(node Node) engine.FrontEnd {
	return func(planner *query.Service) {
		resources := node.Resources()
		h := &handler{
			node: node, planner: planner, names: names.NewIndex(resources),
			cores: resources.Cores(model.QueryWork), memory: resources.Memory(model.QueryMemory),
		}
		// Telegraf sends CREATE DATABASE with a token that cannot read, so the statements decide the right.
		node.HandleScoped("GET /query", model.AnyRight, compressing(h))
		node.HandleScoped("POST /query", model.AnyRight, compressing(h))
	}
}

// compressing uses gzip for a client that accepts it. Parquet's pages are compressed already.
func compressing(h http.Handler) http.Handler {
	wrap, _ := gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false), gzhttp.ExceptContentTypes([]string{api.Parquet})) // Only a wrong option fails.
	return wrap(h)
}

type handler struct {
	node    Node
	planner *query.Service
	names   *names.Index
	cores   model.Cores
	memory  model.Memory
	created createdDatabases
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ingest.SetVersion(w.Header())
	held := h.memory.Empty()
	defer held.Release()
	req, err := parseRequest(w, r, h.allowanceOf(r, held))
	if err != nil {
		writeError(w, err)
		return
	}
	out := newResponse(req.format, w, held)
	defer out.close()
	err = h.answer(r, req, out)
	gone := model.ReasonOf(err) == query.ObjectGone || errors.Is(err, model.ErrNoObject)
	if gone && !out.body.begun { // A newer listing may name the file's successor.
		out.body.measuring, out.body.announced = req.format.needsLength, 0
		out.restart()
		err = h.answer(r, req, out)
	}
	out.end(err)
}

// answer runs the statements on one snapshot. It returns the errors for which the client should try again or ask
// another node, and any that a table has no place for.
func (h *handler) answer(r *http.Request, req request, out *response) error {
	s := &session{
		handler: h, database: req.database, retentionPolicy: req.retentionPolicy, nearest: req.nearest,
		mayWrite: func() bool { return h.node.Demand(r, model.IngestRight, "a database") == nil },
		now:      time.Now(), seed: rand.Uint64(), out: out,
	}
	if req.reads() {
		if err := h.demandRead(r); err != nil {
			return err
		}
		snapshot, err := h.planner.Snapshot(r.Context(), req.freshness)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		s.snapshot, s.now = snapshot, presentOf(s.now, h.planner.Now(), snapshot.State().Read().Staleness)
		out.read = snapshot.Label
	}
	if err := s.executeAll(r.Context(), req.statements); err != nil || !out.announceLength() {
		return err
	}
	return s.executeAll(r.Context(), req.statements)
}

// executeAll reports a statement's own fault in its result, and runs none after that, as InfluxDB does.
func (s *session) executeAll(ctx context.Context, statements influxql.Statements) error {
	var failure error
	for id, statement := range statements {
		s.out.beginStatement(id)
		if failure != nil {
			failure = errNotExecuted
		} else if failure = discreet(ctx, s.execute(ctx, statement)); failure != nil && statusOf(failure) != http.StatusBadRequest {
			return failure
		}
		if err := s.out.endResult(failure); err != nil {
			return err
		}
	}
	return nil
}

var errNotExecuted = errors.New("not executed")

// session runs the statements of one request.
type session struct {
	*handler
	database, retentionPolicy string
	// nearest is as in the request, and mayWrite reports whether its caller has the ingest right.
	nearest  bool
	mayWrite func() bool
	now      time.Time
	// seed lets sample pick the same points in each pass.
	seed     uint64
	snapshot *query.Snapshot
	out      *response
}

func (s *session) execute(ctx context.Context, statement influxql.Statement) (err error) {
	defer refusePanic(&err)
	switch statement := statement.(type) {
	case *influxql.SelectStatement:
		if statement.Target == nil {
			return s.selectRows(ctx, statement.Clone()) // The request may be answered again.
		}
	case *influxql.CreateDatabaseStatement:
		return s.createDatabase(ctx, statement)
	case *influxql.ShowDatabasesStatement:
		return s.showDatabases(ctx)
	case *influxql.ShowRetentionPoliciesStatement:
		return s.showRetentionPolicies(ctx, statement)
	case *influxql.ShowMeasurementsStatement:
		return s.showMeasurements(ctx, statement)
	case *influxql.ShowFieldKeysStatement:
		return s.showFieldKeys(ctx, statement)
	case *influxql.ShowTagKeysStatement:
		return s.showTagKeys(ctx, statement)
	case *influxql.ShowTagValuesStatement:
		return s.showTagValues(ctx, statement)
	case *influxql.ShowSeriesStatement:
		return s.showSeries(ctx, statement)
	}
	return refuseStatement(statement)
}
