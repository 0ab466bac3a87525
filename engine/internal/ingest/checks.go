package ingest

import "net/http"

// ServePing answers the connection check of InfluxDB's clients.
func ServePing(w http.ResponseWriter, _ *http.Request) {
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
