package main

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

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
