package bench

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

// BenchmarkJudgingAListing times how long a panel's listing holds the ledger's lock, after five minutes of the design's
// load. Each save takes that lock twice, so this must be far below the 700 µs between two listings of 400 readers.
func BenchmarkJudgingAListing(b *testing.B) {
	const rate, seconds = 10_000, 300
	r := &run{ledger: newLedger(&verdicts{}), traffic: newTraffic("t", 1), began: time.Now()}
	last := r.began
	for index := range uint64(rate * seconds) {
		change, due := r.traffic.next(last, Pace{Rate: rate}, 24*time.Hour)
		r.ledger.saved(r.ledger.sending(change), index+1)
		last = due
	}
	runtime.GC()
	collecting := time.Now()
	runtime.GC()
	collection := time.Since(collecting)
	next := r.panelsOf(rand.New(rand.NewPCG(1, 1)), func(rank int) string { return r.traffic.tables[rank] })
	for b.Loop() {
		r.ledger.listed("reader", next(), 0, 0, nil)
	}
	b.ReportMetric(float64(collection.Milliseconds()), "ms/collection")
}
