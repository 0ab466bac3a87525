package budget

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// askers runs queries. Each takes a core so many times, for a millisecond.
type askers struct {
	cores model.Cores
	all   sync.WaitGroup
	mu    sync.Mutex
	took  map[int][]time.Duration // by the number of turns
}

func (a *askers) ask(ctx context.Context, turns int) {
	ctx, began := Asking(ctx), time.Now()
	a.all.Go(func() {
		for range turns {
			release, _ := a.cores.Acquire(ctx)
			time.Sleep(time.Millisecond)
			release()
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		a.took[turns] = append(a.took[turns], time.Since(began))
	})
}

func TestOnABusyNodeALargeQueryEndsAndHoldsUpNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &askers{cores: New(Config{}).Cores(model.QueryWork), took: map[int][]time.Duration{}}
		for range 100 { // They make a backlog of a tenth of a second, which those below keep up.
			a.ask(t.Context(), 2)
		}
		a.ask(t.Context(), 200)
		for range 2000 {
			time.Sleep(time.Millisecond)
			a.ask(t.Context(), 2)
		}
		a.all.Wait()
		if large, small := a.took[200][0], slices.Max(a.took[2]); large > time.Second || small > 300*time.Millisecond {
			t.Errorf("the large one took %v, and the slowest small one %v", large, small)
		}
	})
}
