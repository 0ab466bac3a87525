package snapshot

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/statetest"
)

// BenchmarkPlanAfter1000Changes lays out one snapshot of 5 million files after another.
func BenchmarkPlanAfter1000Changes(b *testing.B) {
	l := statetest.New(b)
	l.Fill(5_000_000)
	base, _ := Plan(l.State.View(), nil)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		l.Commit(l.Traffic(1000), nil)
		b.StartTimer()
		base, _ = Plan(l.State.View(), base)
	}
}
