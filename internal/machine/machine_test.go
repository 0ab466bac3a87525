package machine

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestASignalWakesOnceOrAtEachDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := System().NewSignal(), time.Now()
		s.Raise()
		s.Raise()
		for _, want := range []time.Duration{0, time.Second, time.Second} {
			if err := s.WaitUntil(t.Context(), began.Add(time.Second)); err != nil || time.Since(began) != want {
				t.Fatalf("woke after %v with %v; want %v", time.Since(began), err, want)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := s.Wait(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a signal that was not raised gave %v", err)
		}
	})
}

func TestAFullQueueHoldsBackEveryPutterAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const putters, each, capacity = 8, 200, 3
		type item struct{ putter, number int }
		q := NewQueue[item](System(), capacity)
		for putter := range putters {
			go func() {
				for number := range each {
					if err := q.Put(t.Context(), item{putter, number}); err != nil {
						t.Error(err)
					}
				}
			}()
		}
		if synctest.Wait(); q.Offer(item{}) {
			t.Fatal("a full queue took an item")
		}
		var next [putters]int
		for left := putters * each; left > 0 && q.Wait(t.Context()) == nil; {
			items := q.Take()
			for _, it := range items {
				if it.number != next[it.putter] || len(items) > capacity {
					t.Fatalf("took %v after %v", items, next)
				}
				next[it.putter]++
			}
			left -= len(items)
		}
	})
}
