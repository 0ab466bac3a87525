package budget

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// A query takes a core for a millisecond at a time, and each of its turns waits behind the whole backlog.
func TestOnABusyNodeALargeQueryHoldsUpNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const small, large = 2, 200
		cores, took := New(Config{}).Cores(model.QueryWork), map[int][]time.Duration{}
		var all sync.WaitGroup
		var mu sync.Mutex
		ask := func(turns int) {
			began := time.Now()
			all.Go(func() {
				for range turns {
					release, _ := cores.Acquire(t.Context())
					time.Sleep(time.Millisecond)
					release()
				}
				mu.Lock()
				defer mu.Unlock()
				took[turns] = append(took[turns], time.Since(began))
			})
		}
		for range 100 { // They make a backlog of a tenth of a second, which those below keep up.
			ask(small)
		}
		ask(large)
		for range 2000 {
			time.Sleep(time.Millisecond)
			ask(small)
		}
		all.Wait()
		if slowest := slices.Max(took[small]); slowest > 300*time.Millisecond {
			t.Errorf("the slowest small one took %v", slowest)
		}
	})
}
