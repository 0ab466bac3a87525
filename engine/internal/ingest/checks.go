package ingest

import "net/http"

// ServePing answers the connection check of InfluxDB's clients.
func ServePing(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

// ServeHealth answers the health check of InfluxDB 2's clients.
func ServeHealth(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, map[string]string{"name": "keelson", "status": "pass"})
}
