package budget

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// A query takes a core for a millisecond at a time, and each of a small one's turns waits behind the whole backlog. A large one is a scan.
func TestOnABusyNodeALargeQueryEndsAndHoldsUpNoSmallOne(t *testing.T) {
	for _, role := range []model.Role{model.Writer, model.Reader} {
		testALargeQueryAmongSmallOnes(t, role)
	}
}

func testALargeQueryAmongSmallOnes(t *testing.T, role model.Role) {
	synctest.Test(t, func(t *testing.T) {
		const small, large = 2, 200
		b, took := New(Config{Role: role}), map[int][]time.Duration{}
		cores := map[int]model.Cores{small: b.Cores(model.QueryWork), large: b.Cores(model.ScanWork)}
		var all sync.WaitGroup
		var mu sync.Mutex
		ask := func(turns int) {
			began := time.Now()
			all.Go(func() {
				for range turns {
					release, _ := cores[turns].Acquire(t.Context())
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
		if slowest := slices.Max(took[small]); slowest > 300*time.Millisecond || took[large][0] > time.Second {
			t.Errorf("on a %v the large one took %v, and the slowest small one %v", role, took[large][0], slowest)
		}
	})
}
