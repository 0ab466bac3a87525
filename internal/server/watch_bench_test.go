package server

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// BenchmarkSaveBesideWatches saves one file while other tables are watched.
func BenchmarkSaveBesideWatches(b *testing.B) {
	for _, watches := range []int{0, 1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(watches), func(b *testing.B) {
			r := start(b)
			var started sync.WaitGroup
			for i := range watches {
				started.Add(1)
				go func() {
					_ = r.node.Watch(b.Context(), fmt.Sprint("quiet", i), 0, func(int) bool { return true }, func([]model.Event) error { started.Done(); return nil })
				}()
			}
			started.Wait()
			for b.Loop() {
				r.add("busy", 1)
			}
		})
	}
}
