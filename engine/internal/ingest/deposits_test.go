package ingest

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestACrowdOfLargeWritesSavesAboutAsMuchAsOneClient(t *testing.T) {
	savedBy := func(clients int) int64 {
		var saved atomic.Int64
		synctest.Test(t, func(*testing.T) {
			const pieces = 20
			memory, sizes := budget.New(budget.Config{Heap: 320 << 20}).Memory(model.IngestMemory), new(deposits)
			write := func() {
				held := openAccount(&http.Request{ContentLength: 5 << 20}, memory, sizes)
				defer held.close()
				for range pieces {
					time.Sleep(time.Millisecond)
					if held.charge(memory.Size()*9/10/pieces) != nil {
						return
					}
				}
				saved.Add(1)
			}
			var all sync.WaitGroup
			for range clients {
				all.Go(func() {
					for began := time.Now(); time.Since(began) < 20*time.Second; {
						write()
					}
				})
			}
			all.Wait()
		})
		return saved.Load()
	}
	if alone, crowd := savedBy(1), savedBy(100); crowd < alone*8/10 {
		t.Errorf("one client has %d writes saved, and a hundred have %d", alone, crowd)
	}
}
