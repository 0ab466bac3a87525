package ingest

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

const telegrafWaits = 5 * time.Second

// narrowLink shares its rate equally among the uploads that are under way.
type narrowLink struct {
	*fakeNode
	perSecond, sharers atomic.Int64
}

func (l *narrowLink) Upload(ctx context.Context, key string, body []byte) error {
	const step = 10 * time.Millisecond
	l.sharers.Add(1)
	defer l.sharers.Add(-1)
	for left := float64(len(body)); left > 0; left -= float64(l.perSecond.Load()) * step.Seconds() / float64(l.sharers.Load()) {
		if !pause(ctx, step) {
			return ctx.Err()
		}
	}
	return l.fakeNode.Upload(ctx, key, body)
}

// batchOf returns 60 kB of text. Its file is as large, and no other batch shares or overwrites its points.
func batchOf(table string) string {
	noise := make([]byte, 45_000)
	_, _ = rand.Read(noise) // It never fails.
	return fmt.Sprintf("%s,id=%x s=%q 1\n", table, noise[:8], base64.StdEncoding.EncodeToString(noise))
}

// behindLink returns a writer whose store takes so many batches a second.
func behindLink(t *testing.T, batches int) (*fakeNode, *narrowLink) {
	n := newFakeNode()
	link := &narrowLink{fakeNode: n}
	link.perSecond.Store(int64(batches * len(batchOf("m"))))
	n.Ingest = New(n, link)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The last pause must end within the bubble.
	return n, link
}

// agents count what comes of their attempts.
type agents struct {
	sync.WaitGroup
	saved, refused, timedOut atomic.Int64
}

// try hangs up as Telegraf does.
func (a *agents) try(t *testing.T, n *fakeNode, text string) (saved bool) {
	waiting, hangUp := context.WithTimeout(context.Background(), telegrafWaits)
	defer hangUp()
	began, answer := time.Now(), make(chan int, 1)
	go func() {
		answer <- n.Serve(httptest.NewRequestWithContext(waiting, http.MethodPost, version2.path, strings.NewReader(text))).Code
	}()
	select {
	case code := <-answer:
		switch {
		case waiting.Err() != nil:
		case code == http.StatusNoContent:
			a.saved.Add(1)
			return true
		case code == http.StatusTooManyRequests && time.Since(began) == 0:
			a.refused.Add(1)
			return false
		default:
			t.Errorf("after %v a write got %d", time.Since(began), code)
		}
	case <-waiting.Done():
	}
	a.timedOut.Add(1)
	return false
}

// offer sends a batch so many times a second, whatever becomes of the others.
func (a *agents) offer(t *testing.T, n *fakeNode, perSecond, seconds int, table string) {
	a.Go(func() {
		for range perSecond * seconds {
			a.Go(func() { a.try(t, n, batchOf(table)) })
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	})
}

func (a *agents) String() string {
	return fmt.Sprintf("%d saved, %d refused and %d timed out", a.saved.Load(), a.refused.Load(), a.timedOut.Load())
}

func TestBacklogsThatArriveTogetherOnANarrowStoreAreAllSaved(t *testing.T) {
	const gateways, perSecond = 30, 3
	for name, table := range map[string]func(int) string{"one sender": func(int) string { return "m" }, "many": func(i int) string { return fmt.Sprint("m", i) }} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := behindLink(t, perSecond)
			var a agents
			end := time.Now().Add(3 * gateways / perSecond * time.Second)
			for gateway := range gateways {
				a.Go(func() {
					for text := batchOf(table(gateway)); time.Now().Before(end) && !a.try(t, n, text); {
						time.Sleep(time.Second + time.Duration(gateway)*7*time.Millisecond)
					}
				})
			}
			if a.Wait(); a.saved.Load() != gateways {
				t.Errorf("%s: %v", name, &a)
			}
		})
	}
}

func TestPastItsCapacityAWriterSavesWhatFitsAndIsSoonNormalAgain(t *testing.T) {
	need.Long(t)
	const fits, seconds = 5, 30
	for _, times := range []int{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := behindLink(t, fits)
			var learning, steady, after agents
			learning.offer(t, n, times*fits, 10, "m")
			time.Sleep(10 * time.Second)
			steady.offer(t, n, times*fits, seconds, "m")
			time.Sleep(seconds*time.Second + 3*time.Second)
			after.offer(t, n, fits/2, 10, "m")
			learning.Wait()
			steady.Wait()
			after.Wait()
			if t.Log(times, &learning, "|", &steady); steady.saved.Load() < fits*seconds*9/10 || steady.timedOut.Load() > 0 || after.saved.Load() != fits/2*10 {
				t.Errorf("at %d times what fits: %v; and afterwards %v", times, &steady, &after)
			}
		})
	}
}

func TestAFloodLeavesRoomForAnotherSender(t *testing.T) {
	const fits, seconds = 20, 15
	synctest.Test(t, func(t *testing.T) {
		n, _ := behindLink(t, fits)
		var flood, other agents
		flood.offer(t, n, 3*fits, 10+seconds, "loud")
		time.Sleep(10 * time.Second)
		other.offer(t, n, 2, seconds, "quiet")
		flood.Wait()
		if other.Wait(); other.saved.Load() != 2*seconds {
			t.Errorf("the other sender had %v, and the flood %v", &other, &flood)
		}
	})
}

func TestSendersOfLargeWritesTakeTurns(t *testing.T) {
	for _, patientReturns := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newFakeNode().Ingest.room
			r.bound = bound{size: leastRoom, until: time.Now().Add(storeMemory), store: narrow}
			const eager, patient, large = 1, 2, 2 * leastRoom
			first, _ := r.admit(eager, large)
			if _, err := r.admit(patient, large); err == nil {
				t.Fatal("two writes were let past the room")
			}
			first.end(false)
			if _, err := r.admit(eager, large); err == nil {
				t.Fatal("the sender that was refused is not next")
			}
			if patientReturns {
				if _, err := r.admit(patient, large); err != nil {
					t.Error("the sender that was refused is refused again")
				}
				return
			}
			time.Sleep(turnMemory + 1)
			if _, err := r.admit(eager, large); err != nil {
				t.Error("the turn is kept for a sender that has not come back")
			}
		})
	}
}

func TestBodiesThatAreArrivingHaveTheirPlacesOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFakeNode().Ingest.room
		r.bound = bound{size: leastRoom, until: time.Now().Add(storeMemory), store: narrow}
		const from, small = 1, leastRoom / 10
		fill := func() (tickets []*ticket) {
			for range 100 {
				if admitted, err := r.admit(from, small); err == nil {
					tickets = append(tickets, admitted)
				}
			}
			return tickets
		}
		slow := fill()
		time.Sleep(arrivalTime)
		prompt := fill()
		if len(slow) > 10 || len(prompt) != len(slow) {
			t.Fatalf("a room for 10 let %d bodies arrive, and then %d", len(slow), len(prompt))
		}
		if prompt[0].arrive(small) != nil || slow[0].arrive(small) == nil {
			t.Error("the place is not that of the prompt one")
		}
		for _, admitted := range append(slow, prompt...) {
			admitted.end(false)
		}
		if r.held != 0 || r.bound.held != 0 || len(r.senders)+len(r.arrivals) > 0 {
			t.Errorf("an empty room holds %d bytes, of %d senders", r.held, len(r.senders))
		}
	})
}

func TestAFloodLeavesMemoryForAnotherSender(t *testing.T) {
	const seconds = 4
	synctest.Test(t, func(t *testing.T) {
		n, _ := onStore(t, 100*time.Millisecond, rate.Inf)
		n.Budget = budget.New(budget.Config{Heap: 6 << 20})
		n.Ingest = New(n, n.Ingest.queue.uploader.objects)
		var flood *offered
		var both sync.WaitGroup
		both.Go(func() { flood = offer(n, 200, seconds, func(int) string { return batchOf("loud") }) })
		other := offer(n, 2, seconds, func(int) string { return batchOf("quiet") })
		if both.Wait(); other.saved.Load() != 2*seconds || flood.saved.Load() > 200*seconds/2 {
			t.Errorf("%d of the other sender's writes were saved, and %d of the flood's", other.saved.Load(), flood.saved.Load())
		}
	})
}

func TestABurstThatAWriterHasTheTimeForIsNotRefused(t *testing.T) {
	const burst = 60
	synctest.Test(t, func(t *testing.T) {
		n, link := behindLink(t, 2*burst)
		sendBurst := func(when string) {
			var a agents
			for range burst {
				a.Go(func() { a.try(t, n, batchOf("m")) })
			}
			if a.Wait(); a.saved.Load() != burst {
				t.Errorf("%s: %v", when, &a)
			}
		}
		sendBurst("at the start")
		time.Sleep(time.Hour)
		sendBurst("after an idle hour")
		rate := link.perSecond.Swap(1)
		new(agents).try(t, n, batchOf("m"))
		link.perSecond.Store(rate)
		time.Sleep(storeMemory)
		sendBurst("after an outage")
	})
}

func TestTheRoomIsSoonBackAfterAnOutage(t *testing.T) {
	const burst = 60
	synctest.Test(t, func(t *testing.T) {
		n, link := behindLink(t, 2*burst)
		rate := link.perSecond.Swap(1)
		new(agents).try(t, n, batchOf("m"))
		link.perSecond.Store(rate)
		var a agents
		for range 2 { // Agents that are aligned to the clock try again only at their next flush.
			time.Sleep(10 * time.Second)
			a.refused.Store(0)
			for range burst {
				a.Go(func() { a.try(t, n, batchOf("m")) })
			}
			a.Wait()
		}
		if a.refused.Load() > 0 {
			t.Errorf("in the second round: %v", &a)
		}
	})
}

func TestTheFirstBurstAfterAnOutageIsNotRefused(t *testing.T) {
	const burst = 60
	synctest.Test(t, func(t *testing.T) {
		n, link := behindLink(t, 2*burst)
		sendBurst := func() *agents {
			a := new(agents)
			for range burst {
				a.Go(func() { a.try(t, n, batchOf("m")) })
			}
			a.Wait()
			return a
		}
		rate := link.perSecond.Swap(1)
		sendBurst()
		link.perSecond.Store(rate)
		time.Sleep(10 * time.Second)
		if a := sendBurst(); a.saved.Load() != burst {
			t.Error(a)
		}
	})
}

// Fewer points would not make it quicker.
func TestASlowLogRefusesNoPoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := behindLink(t, 100)
		n.OnCommit = func(_ model.Change, apply func()) error {
			time.Sleep(4 * time.Second)
			apply()
			return nil
		}
		var a agents
		a.offer(t, n, 5, 20, "m")
		if a.Wait(); a.saved.Load() != 100 {
			t.Error(&a)
		}
	})
}

func TestAClientThatLeavesLateCostsNoSecondUpload(t *testing.T) {
	for after, want := range map[time.Duration]int{time.Second / 2: 2, 3 * time.Second / 2: 1} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			n.OnUpload = func(apply func()) error {
				time.Sleep(2 * time.Second)
				apply()
				return nil
			}
			client, leave := context.WithTimeout(t.Context(), after)
			defer leave()
			stayed, left := parsed(t, n, "m f=1 1"), sentBy(t, n, txn.Client{Context: client, Arrived: n.Now()}, "m f=2 2")
			go n.Ingest.queue.flush([]write{left, stayed})
			time.Sleep(after)
			n.MustLoad(t, "m f=4 2")
			if err := stayed.wait(); err != nil || len(n.Objects)-1 != want || n.Total(t, "m", "f").Sum != 5 {
				t.Errorf("leaving after %v: %v, with %d uploads, and the sum %v", after, err, len(n.Objects)-1, n.Total(t, "m", "f").Sum)
			}
		})
	}
}

func TestASenderIsItsCredentialOrElseItsFirstTable(t *testing.T) {
	of := func(token, encoding, body string) sender {
		r := httptest.NewRequest(http.MethodPost, version2.path, strings.NewReader(body))
		r.Header = http.Header{"Authorization": {token}, "Content-Encoding": {encoding}}
		from := senderOf(r)
		if again, err := io.ReadAll(r.Body); err != nil || string(again) != body {
			t.Errorf("the body has become %.40q, %v", again, err)
		}
		return from
	}
	wind, solar := batchOf("wind"), batchOf("solar")
	if of("a", "", wind) != of("a", "", solar) || of("a", "", wind) == of("b", "", wind) {
		t.Error("credentials are not told apart")
	}
	if plain := of("", "", "wind f=1"); plain != of("", "gzip", string(gzipped([]byte(wind)))) || plain == of("", "", solar) {
		t.Error("tables are not told apart")
	}
}
