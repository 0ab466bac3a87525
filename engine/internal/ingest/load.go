package ingest

import (
	"errors"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Load saves texts of line protocol in one flush, at once, with no door and no buffer. Tests and
// benchmarks use it to choose which points share a file.
func (in *Service) Load(texts ...string) error {
	parser := points.Parser{Precision: time.Nanosecond, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
	var writes []write
	for _, text := range texts {
		batch := parser.Parse([]byte(text))
		if batch.Faulty() {
			return &linesError{Batch: batch}
		}
		w := newWrite(in.catalog.BeginWrite(new(http.Request)), len(text))
		w.tables = batch.Tables
		writes = append(writes, w)
	}
	in.queue.flush(writes)
	var failures []error
	for _, w := range writes {
		failures = append(failures, w.wait())
	}
	return errors.Join(failures...)
}
