package ingest

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// A writer has two cores, and each write takes parseTakes of one.
const (
	parseTakes    = 10 * time.Millisecond
	fitTheCores   = int(2 * time.Second / parseTakes)
	secondsOfLoad = 10
)

// slowCores makes work take time, which in a bubble it does not.
type slowCores struct{ model.Cores }

func (c slowCores) Acquire(ctx context.Context) (func(), error) {
	release, err := c.Cores.Acquire(ctx)
	if err == nil {
		time.Sleep(parseTakes)
	}
	return release, err
}

func onTwoCores(t *testing.T) *fakeNode {
	n := onUsualStore(t)
	n.Budget = budget.New(budget.Config{Cores: 2})
	n.Ingest = New(n, n.Ingest.queue.uploader.objects)
	n.Ingest.room.cores = slowCores{n.Ingest.room.cores}
	return n
}

func (a *agents) offerFull(t *testing.T, n *fakeNode, perSecond, seconds int, table string) {
	text := fullWrite(table)
	for range perSecond * seconds {
		a.Go(func() { a.try(t, n, text) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
}

func TestPastItsCoresAWriterSavesWhatFitsAndRefusesTheRestAtOnce(t *testing.T) {
	need.Long(t)
	for _, times := range []int{2, 5} {
		synctest.Test(t, func(t *testing.T) {
			n := onTwoCores(t)
			var during, after agents
			during.offerFull(t, n, times*fitTheCores, secondsOfLoad, "m")
			saved := during.saved.Load()
			time.Sleep(time.Second)
			after.offerFull(t, n, fitTheCores*9/10, 3, "m")
			during.Wait()
			after.Wait()
			if t.Log(times, saved, &during); saved < int64(fitTheCores*secondsOfLoad*95/100) || during.timedOut.Load()+after.refused.Load() > 0 {
				t.Errorf("at %d times what fits, %d were saved in time: %v; and afterwards %v", times, saved, &during, &after)
			}
		})
	}
}

func TestAFloodOnTheCoresHardlySlowsAnotherSender(t *testing.T) {
	need.Long(t)
	p99Beside := func(flood int) (p99 time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			n := onTwoCores(t)
			var loud agents
			var quiet waits
			quiet.atRandom(t, n, float64(fitTheCores)/10, secondsOfLoad*time.Second, func(*rand.Rand) string { return fullWrite("quiet") })
			loud.offerFull(t, n, flood, secondsOfLoad, "loud")
			loud.Wait()
			p99 = quiet.quantile(0.99) + uploadTakes + commitTakes
		})
		return p99
	}
	// Its share is half of what fits.
	calm, flooded := p99Beside(fitTheCores/10), p99Beside(10*fitTheCores/2)
	if t.Log(calm, flooded); flooded > calm*12/10 {
		t.Errorf("the other sender's p99 has gone from %v to %v", calm, flooded)
	}
}

// Agents that are aligned to the clock all send at once.
func TestBurstsThatTheCoresHaveTheTimeForAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, text := onTwoCores(t), fullWrite("m")
		var a agents
		var failed atomic.Int64
		for range 3 {
			for range fitTheCores {
				a.Go(func() {
					if n.Post(text).Code != http.StatusNoContent {
						failed.Add(1)
					}
				})
				time.Sleep(time.Millisecond)
			}
			time.Sleep(10 * time.Second)
		}
		if a.Wait(); failed.Load() > 0 {
			t.Errorf("%d were refused", failed.Load())
		}
	})
}

func TestWhileRollupsLagAFloodGivesWayAndALightSenderDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const load = fitTheCores * 8 / 10
		n := onTwoCores(t)
		var before, flood, light, after agents
		before.offerFull(t, n, load, 1, "m")
		n.Lagging.Store(true)
		light.Go(func() { light.offerFull(t, n, load/20, 1, "other") })
		flood.offerFull(t, n, load, 1, "m")
		n.Lagging.Store(false)
		after.offerFull(t, n, load, 1, "m")
		for _, senders := range []*agents{&before, &flood, &light, &after} {
			senders.Wait()
		}
		if saved := flood.saved.Load(); saved == 0 || saved > int64(load*6/10) || light.saved.Load() != int64(load/20) || after.refused.Load() > 0 {
			t.Errorf("the flood: %v; the light sender: %v; afterwards: %v", &flood, &light, &after)
		}
	})
}

func TestAFloodThatStatesNoLengthGivesWayToRollupsLikeAnyOther(t *testing.T) {
	const flood, light, large = 1, 2, 1 << 20
	lags := false
	r := newRoom(budget.New(budget.Config{}).Cores(model.IngestWork), func() bool { return lags })
	chunked := func() error {
		admitted, err := r.admit(flood, requestBytes)
		if err != nil {
			return err
		}
		return admitted.arrive(large)
	}
	if err := chunked(); err != nil {
		t.Fatal(err)
	}
	lags = true
	for range 200 {
		admitted, err := r.admit(light, large/50)
		if err != nil || chunked() == nil {
			t.Fatalf("the light sender gets %v, or the flood is let in", err)
		}
		admitted.end(true)
	}
}
