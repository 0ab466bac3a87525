package main

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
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

// The leader keeps the totals of one table in the log, so that every node can serve them without the bucket.
const (
	reportKey     = "report"
	reportedTable = "visits"
	reportPeriod  = time.Second
)

// report is a job of tally's own. Its context carries the leader's term, so one that was paused and replaced
// cannot save old totals, even if its successor has yet to save any.
func (db *database) report(ctx context.Context) error {
	latest := model.Freshness{Linearizable: true}
	stored, err := db.node.Get(ctx, reportKey, latest)
	if err != nil {
		return err
	}
	var last answer
	if stored.Version != 0 {
		if err := json.Unmarshal(stored.Bytes, &last); err != nil {
			return err
		}
	}
	present, err := db.totals(ctx, reportedTable, latest)
	if err != nil || maps.Equal(present.Totals, last.Totals) {
		return err
	}
	body, err := json.Marshal(present)
	if err != nil {
		return err
	}
	_, err = db.node.CompareAndSet(ctx, reportKey, stored.Version, body)
	return err
}

func (db *database) serveReport(w http.ResponseWriter, r *http.Request) {
	stored, err := db.node.Get(r.Context(), reportKey, model.Freshness{})
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case stored.Version == 0:
		http.Error(w, "nothing has been counted in "+reportedTable, http.StatusNotFound)
	default:
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(stored.Bytes) // fails only if the client has left
	}
}
