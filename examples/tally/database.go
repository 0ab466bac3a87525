package main

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

const (
	maxWrites     = 64 // under way at once
	maxEventBytes = 4 << 10
)

type database struct {
	node *keelson.Node
	// writes holds a token for each write under way.
	writes chan struct{}
}

func open(ctx context.Context, config keelson.Config) (db *database, err error) {
	db = &database{writes: make(chan struct{}, maxWrites)}
	// A writer that is full counts as sick, and hands the lead, and so the maintenance, to another.
	config.Load = func() float64 { return float64(len(db.writes)) / maxWrites }
	if db.node, err = keelson.Open(ctx, config); err != nil {
		return nil, err
	}
	db.node.Handle("GET /tally/{table}", model.ReadRight, http.HandlerFunc(db.serveTotals))
	db.node.Handle("GET /report", model.ReadRight, http.HandlerFunc(db.serveReport))
	db.node.WhileLeading(reportPeriod, db.report)
	add := db.node.ToWriter()
	if config.Role == model.Writer {
		add = http.HandlerFunc(db.serveAdd)
	}
	db.node.Handle("POST /tally/{table}", model.IngestRight, add)
	return db, nil
}

func (db *database) serveAdd(w http.ResponseWriter, r *http.Request) {
	select {
	case db.writes <- struct{}{}:
		defer func() { <-db.writes }()
	default:
		http.Error(w, "too many writes", http.StatusTooManyRequests)
		return
	}
	var e event
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxEventBytes))
	if err == nil {
		err = json.Unmarshal(body, &e)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	e.Time = cmp.Or(e.Time, time.Now().UnixNano())
	err = db.node.BeginWrite(r).Commit(func(ctx context.Context, draft txn.Draft) (model.Change, error) {
		return db.upload(ctx, draft, r.PathValue("table"), e)
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// upload returns the change that adds an event. It cleans nothing up: Keelson's sweep removes an object that is
// never committed.
func (db *database) upload(ctx context.Context, draft txn.Draft, table string, e event) (model.Change, error) {
	if draft.HidesWith(table, "", e.row()) {
		return model.Change{}, nil // A delete has overtaken the write.
	}
	output, err := encode([]event{e})
	if err != nil {
		return model.Change{}, err
	}
	id := db.node.NewID()
	file := output.File(id, executor{db.node}.Key(table, "", id), table)
	return model.Change{Add: []model.File{file}}, db.node.Objects().Upload(ctx, file.Key, output.Body)
}

// serveTotals answers from the node's own copy of the catalog, and says how stale that may be.
func (db *database) serveTotals(w http.ResponseWriter, r *http.Request) {
	totals, err := db.totals(r.Context(), r.PathValue("table"), model.Freshness{Linearizable: r.URL.Query().Has("linearizable")})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(totals) // fails only if the client has left
}

func (db *database) totals(ctx context.Context, table string, fresh model.Freshness) (answer, error) {
	listing, err := db.node.List(ctx, model.Selection{Table: table, Span: model.AllTime()}, fresh)
	if err != nil {
		return answer{}, err
	}
	events, err := read(ctx, db.node.Objects(), listing.Files)
	totals := map[string]int64{}
	for _, e := range events {
		totals[e.Name] += e.Count
	}
	return answer{totals, listing.Read}, err
}

type answer struct {
	Totals map[string]int64 `json:"totals"`
	Read   model.Read       `json:"read"`
}
