package quota

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// filled lists objects of ten bytes, and takes a second for that.
type filled struct {
	mu                sync.Mutex
	objects, listings int
	failure           error
}

func (*filled) Time() time.Time { return time.Now() }

func (f *filled) Do(context.Context, bucket.Request) (reply bucket.Reply, _ error) {
	time.Sleep(time.Second)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listings++
	for i := range f.objects {
		reply.Page = append(reply.Page, bucket.Object{Key: fmt.Sprint(i), Size: 10})
	}
	return reply, f.failure
}

func TestUploadsStopAtNineTenthsAndResumeOnlyOnEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, meter := new(filled), &Meter{Quota: 1000, Committed: func() int64 { return 0 }}
		ctx, stop := context.WithCancel(t.Context())
		go meter.Run(ctx, machine.System(), bucket.Methods{Client: store})
		for _, step := range []struct {
			objects int
			failure error
			full    bool
		}{{89, nil, false}, {90, nil, true}, {0, errors.New("it is down"), true}, {50, nil, false}} {
			store.mu.Lock()
			store.objects, store.failure, store.listings = step.objects, step.failure, 0
			store.mu.Unlock()
			time.Sleep(2 * restFactor * time.Second)
			store.mu.Lock()
			if err := meter.Full(); (err != nil) != step.full || step.failure == nil && store.listings > 3 {
				t.Errorf("with %d objects, after %d listings: %v", step.objects, store.listings, err)
			}
			store.mu.Unlock()
		}
		stop()
		time.Sleep(time.Second)
	})
}

func TestABurstBetweenTwoCountsStopsAtNineTenths(t *testing.T) {
	for name, writers := range map[string]int64{"alone": 1, "among five": 5} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var committed atomic.Int64
				store, meter := &filled{objects: 50}, &Meter{Quota: 1000, Committed: func() int64 { return committed.Swap(0) }}
				ctx, stop := context.WithCancel(t.Context())
				go meter.Run(ctx, machine.System(), bucket.Methods{Client: store})
				time.Sleep(2 * time.Second)
				held := int64(500)
				for ; held < 2000 && meter.Admit(10) == nil; held += 10 * writers {
					if writers > 1 { // Alone, none of its uploads has been committed yet.
						committed.Add(10 * writers)
					}
				}
				if held != 900 {
					t.Errorf("uploads stopped at %d bytes", held)
				}
				time.Sleep(2 * restFactor * time.Second)
				if err := meter.Full(); err != nil {
					t.Errorf("after a count that finds the burst gone: %v", err)
				}
				stop()
				time.Sleep(time.Second)
			})
		})
	}
}
