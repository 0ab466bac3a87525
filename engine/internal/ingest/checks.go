package ingest

import (
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/txn"
)

// ServePing answers the connection check of InfluxDB's clients, and tells the time by which a write's deadline is judged.
// A node that does not know that tells the later of its clocks, since one that is behind would have every write refused.
func (in *Service) ServePing(w http.ResponseWriter, _ *http.Request) {
	now, known := in.catalog.Wall()
	if cluster := in.catalog.Now(); !known && cluster.After(now) {
		now = cluster
	}
	w.Header().Set(txn.TimeHeader, now.UTC().Format(time.RFC3339Nano))
	SetVersion(w.Header())
	w.WriteHeader(http.StatusNoContent)
}

// SetVersion names the release of InfluxDB whose protocol and language Keelson follows. Its clients fail without one.
func SetVersion(header http.Header) {
	header.Set("X-Influxdb-Version", "1.8.10")
	header.Set("X-Influxdb-Build", "Keelson")
}

// ServeHealth answers the health check of InfluxDB 2's clients.
func ServeHealth(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, map[string]string{"name": "keelson", "status": "pass"})
}
