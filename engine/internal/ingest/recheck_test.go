package ingest

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/txn"
)

// passedOn is a write whose first node answers after a round trip, and has seen a hang-up that the writer has not.
func passedOn(t *testing.T, n *fakeNode, text string, roundTrip time.Duration, hungUp bool) write {
	return sentBy(t, n, txn.Client{Context: t.Context(), Arrived: n.Now(), Recheck: func(ctx context.Context) error {
		if !pause(ctx, roundTrip) || hungUp {
			return errors.New("the client has not been seen")
		}
		return nil
	}}, text)
}

func TestAWriteWhoseHangUpIsOnItsWayUndoesNoCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		abandoned := passedOn(t, n, "m f=1 1", time.Second, true)
		n.MustWrite(t, "m f=5 1")
		if err := n.Ingest.queue.add(abandoned); err != nil {
			t.Fatal(err)
		}
		err := abandoned.wait()
		if sum := n.Total(t, "m", "f").Sum; sum != 5 || !errors.Is(err, txn.ErrAbandoned) {
			t.Errorf("the value is %v, and the write ended with %v", sum, err)
		}
		time.Sleep(time.Minute) // for the queue's pause
	})
}

func TestAFarOrFrozenFirstNodeHoldsUpOnlyItsOwnWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := newFakeNode(), time.Now()
		direct, near := parsed(t, n, "m f=1 1"), passedOn(t, n, "m f=2 2", time.Millisecond, false)
		far, frozen := passedOn(t, n, "m f=4 3", time.Second, false), passedOn(t, n, "m f=8 4", time.Hour, false)
		const leastPatience = 20 * time.Millisecond
		var handlers sync.WaitGroup
		go n.Ingest.queue.flush([]write{frozen, far, near, direct})
		for i, want := range []struct {
			write
			within time.Duration
			err    error
		}{{direct, leastPatience, nil}, {near, leastPatience, nil}, {far, 2*time.Second + leastPatience, nil}, {frozen, txn.Timeout, txn.ErrTooLate}} {
			handlers.Go(func() {
				if err := want.wait(); !errors.Is(err, want.err) || time.Since(began) > want.within {
					t.Errorf("write %d ended after %v with %v", i, time.Since(began), err)
				}
			})
		}
		handlers.Wait()
		if sum := n.Total(t, "m", "f").Sum; sum != 7 {
			t.Errorf("the sum is %v", sum)
		}
	})
}

func TestARequestIsSavedOnlyIfItsFirstNodeSeesTheClient(t *testing.T) {
	n := newFakeNode()
	n.OnRecheck = func(context.Context) error { return nil }
	n.MustWrite(t, "m f=5 1")
	n.OnRecheck = func(context.Context) error { return errors.New("the client has not been seen") }
	reply := n.Post("m f=1 1")
	if sum := n.Total(t, "m", "f").Sum; sum != 5 || reply.Code == http.StatusNoContent {
		t.Errorf("the value is %v, and the answer %d", sum, reply.Code)
	}
}
