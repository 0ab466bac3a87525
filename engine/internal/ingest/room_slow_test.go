package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// farStore takes any number of uploads at once, each in a time that does not depend on its size.
type farStore struct {
	*fakeNode
	shortest, longest time.Duration
	down              atomic.Bool

	mu     sync.Mutex
	random *rand.Rand
}

func (s *farStore) Upload(ctx context.Context, key string, body []byte) error {
	s.mu.Lock()
	took := s.shortest + time.Duration(s.random.Int64N(int64(s.longest-s.shortest)))
	s.mu.Unlock()
	if s.down.Load() || strings.Contains(key, "hung") {
		took = time.Hour
	}
	if !pause(ctx, took) {
		return ctx.Err()
	}
	return s.fakeNode.Upload(ctx, key, body)
}

func behindFarStore(t *testing.T, shortest, longest time.Duration) (*fakeNode, *farStore) {
	n := newFakeNode()
	store := &farStore{fakeNode: n, shortest: shortest, longest: longest, random: rand.New(rand.NewPCG(1, 2))}
	n.Ingest = New(n, store)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The last pause must end within the bubble.
	return n, store
}

// These are the shortest and the longest time of an upload.
var (
	slowUploads       = [2]time.Duration{time.Second, 3 * time.Second}
	evenlySlowUploads = [2]time.Duration{2300 * time.Millisecond, 2600 * time.Millisecond}
	unevenUploads     = [2]time.Duration{100 * time.Millisecond, 3 * time.Second}
)

// Fewer points would not make it quicker.
func TestAStoreThatIsSlowWhateverItIsSentRefusesNoPoints(t *testing.T) {
	for _, took := range [][2]time.Duration{slowUploads, evenlySlowUploads, unevenUploads} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := behindFarStore(t, took[0], took[1])
			var a agents
			a.offer(t, n, 5, 20, "m")
			if a.Wait(); a.saved.Load() != 100 {
				t.Errorf("with uploads of %v: %v", took, &a)
			}
		})
	}
}

// afterAnOutage returns an error if a steady load is still refused 20 s after the store is back.
func afterAnOutage(t *testing.T, took [2]time.Duration, seed uint64) (err error) {
	const perSecond = 6
	synctest.Test(t, func(t *testing.T) {
		n, store := behindFarStore(t, took[0], took[1])
		store.random = rand.New(rand.NewPCG(seed, 7))
		var during, after agents
		during.offer(t, n, perSecond, 35, "m")
		time.Sleep(5 * time.Second)
		store.down.Store(true)
		time.Sleep(10 * time.Second)
		store.down.Store(false)
		time.Sleep(20 * time.Second)
		after.offer(t, n, perSecond, 15, "m")
		during.Wait()
		if after.Wait(); after.saved.Load() != perSecond*15 {
			err = fmt.Errorf("with uploads of %v: %v; and afterwards %v", took, &during, &after)
		}
	})
	return err
}

func TestTheBoundFromAnOutageEndsOnAStoreThatIsAlwaysSlow(t *testing.T) {
	need.Long(t)
	for _, took := range [][2]time.Duration{slowUploads, evenlySlowUploads} {
		if err := afterAnOutage(t, took, 0); err != nil {
			t.Error(err)
		}
	}
}

func TestTheBoundFromAnOutageEndsOnAStoreThatIsSlowByChance(t *testing.T) {
	need.Long(t)
	for seed := range uint64(20) {
		if err := afterAnOutage(t, unevenUploads, seed); err != nil {
			t.Error(err)
		}
	}
}

func TestATableThatHangsRefusesNoBurstOfTheOthers(t *testing.T) {
	const rounds, burst = 5, 20
	synctest.Test(t, func(t *testing.T) {
		n, _ := behindFarStore(t, 20*time.Millisecond, 50*time.Millisecond)
		var hung, others agents
		for range rounds { // Agents that are aligned to the clock all send at once.
			hung.Go(func() { hung.try(t, n, batchOf("hung")) })
			for range burst {
				others.Go(func() { others.try(t, n, batchOf("m")) })
			}
			time.Sleep(10 * time.Second)
		}
		hung.Wait()
		if others.Wait(); others.saved.Load() != rounds*burst {
			t.Error(&others)
		}
	})
}

// Each takes 3 s by itself, as on a slow store, but here two at once would both be too late.
func TestLargeWritesOnANarrowStoreAreSavedOneAtATime(t *testing.T) {
	const gateways, batches, seconds = 10, 3, 120
	synctest.Test(t, func(t *testing.T) {
		n, _ := behindLink(t, 1)
		var a agents
		end := time.Now().Add(seconds * time.Second)
		for gateway := range gateways {
			a.Go(func() {
				for text := ""; time.Now().Before(end); time.Sleep(time.Second + time.Duration(gateway)*37*time.Millisecond) {
					for len(text) < batches*60_000 {
						text += batchOf("m")
					}
					a.try(t, n, text)
				}
			})
		}
		a.Wait()
		if t.Log(&a); a.saved.Load() < seconds/batches*4/5 {
			t.Error(&a)
		}
	})
}

func TestBacklogsOfClientsThatWaitOnly3SecondsAreAllSaved(t *testing.T) {
	const gateways = 30
	synctest.Test(t, func(t *testing.T) {
		n, _ := behindLink(t, 3)
		var senders sync.WaitGroup
		end := time.Now().Add(time.Minute)
		for gateway := range gateways {
			senders.Go(func() {
				for text := batchOf(fmt.Sprint("m", gateway)); time.Now().Before(end); time.Sleep(time.Second + time.Duration(gateway)*7*time.Millisecond) {
					waiting, hangUp := context.WithTimeout(t.Context(), 3*time.Second)
					answer := n.Serve(httptest.NewRequestWithContext(waiting, http.MethodPost, version2.path, strings.NewReader(text)))
					inTime := waiting.Err() == nil
					if hangUp(); inTime && answer.Code == http.StatusNoContent {
						return
					}
				}
				t.Errorf("gateway %d has saved nothing", gateway)
			})
		}
		senders.Wait()
	})
}
