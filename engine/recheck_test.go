package engine

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// passedOn is a write whose first node answers after a round trip, and has seen a hang-up that the writer has not.
func passedOn(t *testing.T, text string, roundTrip time.Duration, hungUp bool) write {
	w := parsed(t, text)
	w.recheck = func(ctx context.Context) error {
		if !pause(ctx, roundTrip) || hungUp {
			return errors.New("the client has not been seen")
		}
		return nil
	}
	return w
}

func TestAWriteWhoseHangUpIsOnItsWayUndoesNoCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.level = placeLevel
		abandoned := passedOn(t, "m f=1 1", time.Second, true)
		n.mustWrite(t, "m f=5 1")
		err := n.ingest.queue.save(abandoned)
		if sum := n.total(t, "m", "f").Sum; sum != 5 || !errors.Is(err, errAbandoned) {
			t.Errorf("the value is %v, and the write ended with %v", sum, err)
		}
		time.Sleep(time.Minute) // for the queue's pause
	})
}

func TestAFarOrFrozenFirstNodeHoldsUpOnlyItsOwnWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := newFakeNode(), time.Now()
		n.level = placeLevel
		direct, near := parsed(t, "m f=1 1"), passedOn(t, "m f=2 2", time.Millisecond, false)
		far, frozen := passedOn(t, "m f=4 3", time.Second, false), passedOn(t, "m f=8 4", time.Hour, false)
		go n.ingest.queue.flush([]write{frozen, far, near, direct})
		for i, want := range []struct {
			write
			within time.Duration
			err    error
		}{{direct, leastPatience, nil}, {near, leastPatience, nil}, {far, 2*time.Second + leastPatience, nil}, {frozen, flushTimeout, errTooLate}} {
			if err := <-want.done; !errors.Is(err, want.err) || time.Since(began) > want.within {
				t.Errorf("write %d ended after %v with %v", i, time.Since(began), err)
			}
		}
		if sum := n.total(t, "m", "f").Sum; sum != 7 {
			t.Errorf("the sum is %v", sum)
		}
	})
}

func TestARequestIsSavedOnlyIfItsFirstNodeSeesTheClient(t *testing.T) {
	n := newFakeNode()
	n.level, n.recheck = placeLevel, func(context.Context) error { return nil }
	n.mustWrite(t, "m f=5 1")
	n.recheck = func(context.Context) error { return errors.New("the client has not been seen") }
	reply := n.post("m f=1 1")
	if sum := n.total(t, "m", "f").Sum; sum != 5 || reply.Code == http.StatusNoContent {
		t.Errorf("the value is %v, and the answer %d", sum, reply.Code)
	}
}
