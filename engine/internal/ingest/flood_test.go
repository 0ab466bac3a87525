package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// A flood is judged once its onset has passed.
const onset, steady = 12 * time.Second, 15 * time.Second

// withCommits makes each take its usual time.
func withCommits(n *fakeNode) {
	n.OnCommit = func(_ model.Change, apply func()) error {
		time.Sleep(commitTakes)
		apply()
		return nil
	}
}

// quietP99 returns that of a light sender's writes, once a flood has had its time to show.
func quietP99(t *testing.T, n *fakeNode, text func() string) time.Duration {
	time.Sleep(100 * time.Millisecond)
	n.Post(text())
	time.Sleep(onset)
	var quiet waits
	quiet.atRandom(t, n, 4, steady, func(*rand.Rand) string { return text() })
	return quiet.quantile(0.99) + uploadTakes + commitTakes
}

func TestAFloodOnANarrowLinkLeavesItToAnotherSender(t *testing.T) {
	need.Long(t)
	const fits, first, seconds = 50, int(onset / time.Second), int(steady / time.Second)
	run := func(flood int) (p99 time.Duration, loud *agents) {
		synctest.Test(t, func(t *testing.T) {
			n, _ := behindLink(t, fits)
			withCommits(n)
			loud = new(agents)
			var learning agents
			learning.offer(t, n, flood, first, "loud")
			loud.Go(func() {
				time.Sleep(onset)
				loud.offer(t, n, flood, seconds, "loud")
			})
			p99 = quietP99(t, n, func() string { return batchOf("quiet") })
			learning.Wait()
			loud.Wait()
		})
		return p99, loud
	}
	calm, _ := run(fits / 2)
	flooded, loud := run(3 * fits)
	if t.Log(calm, flooded, loud); flooded > 2*calm || loud.saved.Load() < int64((fits-4)*seconds*9/10) {
		t.Errorf("the other sender's p99 has gone from %v to %v, and the flood had %v", calm, flooded, loud)
	}
}

// turnSlow returns an error if a heavy or a light sender has a write unsaved when a store turns slow for all uploads.
func turnSlow(t *testing.T, took [2]time.Duration, seed uint64) (err error) {
	const perSecond, seconds = 30, 12
	synctest.Test(t, func(t *testing.T) {
		n, store := behindFarStore(t, uploadTakes, uploadTakes+1)
		store.random = rand.New(rand.NewPCG(seed, 7))
		var loud, quiet agents
		loud.offer(t, n, perSecond, seconds, "loud")
		quiet.offer(t, n, 1, seconds, "quiet")
		time.Sleep(2 * time.Second)
		store.mu.Lock()
		store.shortest, store.longest = took[0], took[1]
		store.mu.Unlock()
		quiet.Wait()
		if loud.Wait(); loud.saved.Load() != perSecond*seconds || quiet.saved.Load() != seconds {
			err = fmt.Errorf("with uploads of %v: %v; and the other sender had %v", took, &loud, &quiet)
		}
	})
	return err
}

// A narrow lane would not make such a store quicker.
func TestAStoreThatTurnsSlowForAllRefusesNothingOfAHeavySender(t *testing.T) {
	need.Long(t)
	const ms = time.Millisecond
	for _, took := range [][2]time.Duration{{300 * ms, 400 * ms}, {600 * ms, 900 * ms}, slowUploads, evenlySlowUploads} {
		if err := turnSlow(t, took, 0); err != nil {
			t.Error(err)
		}
	}
}

// About one seed in twenty shows it.
func TestAStoreThatTurnsSlowByChanceRefusesNothingOfAHeavySender(t *testing.T) {
	need.Long(t)
	var failure error
	for seed := uint64(0); seed < 300 && failure == nil; seed++ {
		failure = turnSlow(t, unevenUploads, seed)
	}
	known.Bug(t, failure, "refused")
}

// slowStreams gives each upload a rate of its own, however many there are.
type slowStreams struct{ *fakeNode }

func (s slowStreams) Upload(ctx context.Context, key string, body []byte) error {
	const perSecond = 500_000
	if !pause(ctx, uploadTakes+time.Duration(len(body))*time.Second/perSecond) {
		return ctx.Err()
	}
	return s.fakeNode.Upload(ctx, key, body)
}

func TestAStoreThatLimitsEachRequestTakesAllOfAHeavySender(t *testing.T) {
	need.Long(t)
	const perSecond, seconds = 50, 15
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.Ingest = New(n, slowStreams{n})
		defer time.Sleep(time.Minute) // The last pause must end within the bubble.
		var quiet waits
		var loud agents
		quiet.atRandom(t, n, 4, seconds*time.Second, func(*rand.Rand) string { return fullWrite("quiet") })
		time.Sleep(time.Second)
		loud.offer(t, n, perSecond, seconds, "loud")
		quiet.Wait()
		if loud.Wait(); loud.saved.Load() != perSecond*seconds {
			t.Error(&loud)
		}
	})
}

func TestAFloodOfManyTablesTakesOneTurnAtAStoreThatThrottles(t *testing.T) {
	need.Long(t)
	const fits, seconds = 100, int((onset + steady) / time.Second)
	run := func(flood int) (p99 time.Duration, saved int) {
		synctest.Test(t, func(t *testing.T) {
			n, _ := onStore(t, uploadTakes, fits)
			withCommits(n)
			var loud sync.WaitGroup
			loud.Go(func() {
				for i := range flood * seconds {
					r := httptest.NewRequest(http.MethodPost, version2.path, strings.NewReader(fullWrite(fmt.Sprint("loud", i%1000))))
					r.Header.Set("Authorization", "Token loud")
					loud.Go(func() { n.Serve(r) })
					time.Sleep(time.Second / time.Duration(flood))
				}
			})
			p99 = quietP99(t, n, func() string { return fullWrite("quiet") })
			loud.Wait()
			saved = len(n.Files)
		})
		return p99, saved
	}
	calm, _ := run(fits / 2)
	flooded, saved := run(5 * fits)
	if t.Log(calm, flooded, saved); flooded > 2*calm || saved < fits*seconds*9/10 {
		t.Errorf("the other sender's p99 has gone from %v to %v, and %d files were saved", calm, flooded, saved)
	}
}
