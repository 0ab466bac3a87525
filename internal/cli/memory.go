package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// garbageBytes is the garbage that a node may hold, or a fifth of its live heap if that is more.
const garbageBytes = 128 << 20

// limitGarbage keeps a large catalog from taking twice its size, as Go's default would let it. The
// catalog has almost no pointers, so collecting more often costs little. GOGC overrides this.
func limitGarbage() {
	if os.Getenv("GOGC") == "" {
		retuneCollector(100)
	}
}

// retuneCollector runs again after each collection.
func retuneCollector(percent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	// Each change stops the world for a moment, so there are few steps.
	if wanted := int(min(100, max(20, 100*garbageBytes/(live[0].Value.Uint64()+1)))) / 5 * 5; wanted != percent {
		percent = wanted
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new([64]byte), retuneCollector, percent)
}
