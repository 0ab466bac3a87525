package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/archiving"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// stuckStore answers no listing for an hour. If it is silent, it answers no read either.
type stuckStore struct {
	bucket.Store
	silent bool
	until  time.Time
}

func (s stuckStore) wait(ctx context.Context) error {
	select {
	case <-time.After(time.Until(s.until)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s stuckStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	if s.silent && s.wait(ctx) != nil {
		return nil, "", ctx.Err()
	}
	return s.Store.Get(ctx, key)
}

func (s stuckStore) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if err := s.wait(ctx); err != nil {
		return nil, false, err
	}
	return s.Store.List(ctx, prefix, after)
}

func stuck(undo recovery.Undo, silent bool) recovery.Undo {
	undo.Store = stuckStore{undo.Store, silent, time.Now().Add(time.Hour)}
	return undo
}

func TestAWriterWhoseBucketIsSilentSendsAnUndoOnWithDeletionHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo, began := r.undoOf(t, nil, mistake), time.Now()
		_, rehearsed := stuck(undo, true).Rehearse(t.Context())
		_, made := stuck(undo, true).Run(t.Context())
		for _, err := range []error{rehearsed, made} {
			if model.ReasonOf(err) != model.Unreachable || !strings.Contains(err.Error(), "bucket") || time.Since(began) > 30*time.Second {
				t.Fatalf("got %v after %v", err, time.Since(began))
			}
		}
		if !r.State.View().Jobs().PreparesUndo() {
			t.Error("a collection can open before the next writer is asked")
		}
		must(undo.Run(t.Context()))
		r.shows(t, 1, 2, 3)
	})
}

// rehearseWith runs a dry run on a writer whose listings first pass through a function.
func (r ruin) rehearseWith(t *testing.T, mistake uint64, before func(context.Context) error) error {
	undo := r.undoOf(t, nil, mistake)
	undo.Store = bucket.Methods{Client: hinderedListings{bucket.ClientOf(r.store), before}}
	_, err := undo.Rehearse(t.Context())
	return err
}

func TestADryRunGivesUpListingsThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		began := time.Now()
		err := r.rehearseWith(t, mistake, stuckStore{until: began.Add(time.Hour)}.wait)
		if model.ReasonOf(err) != model.Unreachable || !strings.Contains(err.Error(), "cannot read the bucket") || time.Since(began) > 70*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestADryRunOutwaitsListingsThatAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		check(t, r.rehearseWith(t, mistake, func(ctx context.Context) error { return stuckStore{until: time.Now().Add(50 * time.Second)}.wait(ctx) }))
	})
}

func TestAnUndoThatIsStuckInItsRedoHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo, began, late := r.undoOf(t, nil, mistake), time.Now(), make(chan uint64)
		go func() { late <- must(stuck(undo, false).Run(t.Context())).Index }()
		time.Sleep(time.Minute)
		order := must(undo.Run(t.Context()))
		if took := time.Since(began); took > 2*time.Minute {
			t.Errorf("the second attempt ended after %v", took)
		}
		if index := <-late; index != order.Index {
			t.Errorf("the attempts have the indexes %d and %d", index, order.Index)
		}
		r.shows(t, 1, 2, 3)
	})
}

// outage is a writer whose cluster can archive nothing for some time.
type outage struct {
	recovery.Writer
	until time.Time
}

func (o outage) AwaitArchived(ctx context.Context, index uint64) error {
	if time.Now().Before(o.until) {
		time.Sleep(timers.ArchiveAnswer)
		return archiving.ErrNotArchived
	}
	return o.Writer.AwaitArchived(ctx, index)
}

func TestAnUndoOutwaitsAnOutageOfTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo := r.undoOf(t, nil, mistake)
		undo.Writer = outage{undo.Writer, time.Now().Add(20 * time.Minute)}
		if _, err := undo.Rehearse(t.Context()); model.ReasonOf(err) == "" || !strings.Contains(err.Error(), "needs the bucket") {
			t.Errorf("a dry run got %v", err)
		}
		_, err := undo.Run(t.Context())
		check(t, err)
		r.shows(t, 1, 2, 3)
	})
}

// failingOp fails one kind of request until some time.
type failingOp struct {
	bucket.Client
	op    bucket.Op
	until time.Time
}

func (f failingOp) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	if r.Op == f.op && time.Now().Before(f.until) {
		return bucket.Reply{}, bucket.ErrThrottled
	}
	return f.Client.Do(ctx, r)
}

func TestAnOutageOfReadsOrListingsAloneIsNoticed(t *testing.T) {
	for _, op := range []bucket.Op{bucket.Get, bucket.List} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := mistaken(t)
			var unreadable atomic.Bool
			store := bucket.Methods{Client: failingOp{bucket.ClientOf(r.store), op, time.Now().Add(time.Minute)}}
			go recovery.ReadWatch{Runtime: machine.System(), Store: store, Logger: slog.New(slog.DiscardHandler), View: r.State.View, Report: unreadable.Store}.Run(t.Context())
			time.Sleep(5 * time.Second)
			during := unreadable.Load()
			time.Sleep(time.Minute)
			if !during || unreadable.Load() {
				t.Errorf("request %d: it reports %t during the outage, and %t after it", op, during, unreadable.Load())
			}
		})
	}
}

// flipsPacks changes one bit in each read of a checkpoint's pack.
type flipsPacks struct{ bucket.Client }

func (f flipsPacks) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	reply, err := f.Client.Do(ctx, r)
	if strings.Contains(r.Key, "/packs/") && len(reply.Body) > 0 {
		reply.Body[len(reply.Body)/2] ^= 1
	}
	return reply, err
}

func TestADamagedReadDoesNotMakeAnUndoTooLate(t *testing.T) {
	r, mistake := mistaken(t)
	undo := r.undoOf(t, nil, mistake)
	undo.Store = bucket.Methods{Client: flipsPacks{bucket.ClientOf(r.store)}}
	if _, err := undo.Run(t.Context()); model.ReasonOf(err) != model.Unreachable || !strings.Contains(err.Error(), "again") {
		t.Errorf("got %v", err)
	}
	r.undo(t, mistake)
}

// watchListings returns what a ReadWatch reports of a bucket whose listings first pass through a function.
func watchListings(t *testing.T, before func(context.Context) error) (unreadable *atomic.Bool) {
	r, _ := mistaken(t)
	return r.watchListings(t, before)
}

func (r ruin) watchListings(t *testing.T, before func(context.Context) error) (unreadable *atomic.Bool) {
	unreadable = new(atomic.Bool)
	store := bucket.Methods{Client: hinderedListings{bucket.ClientOf(r.store), before}}
	go recovery.ReadWatch{Runtime: machine.System(), Store: store, Logger: slog.New(slog.DiscardHandler), View: r.State.View, Report: unreadable.Store}.Run(t.Context())
	return unreadable
}

type hinderedListings struct {
	bucket.Client
	before func(context.Context) error
}

func (h hinderedListings) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	if r.Op == bucket.List {
		if err := h.before(ctx); err != nil {
			return bucket.Reply{}, err
		}
	}
	return h.Client.Do(ctx, r)
}

func TestListingsThatHangStopTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unreadable := watchListings(t, stuckStore{until: time.Now().Add(time.Hour)}.wait)
		for range 300 {
			time.Sleep(11 * time.Second)
			if !unreadable.Load() {
				t.Fatal("the grace runs on")
			}
		}
		time.Sleep(6 * time.Minute)
		if unreadable.Load() {
			t.Error("the grace stands still after the outage")
		}
	})
}

func TestListingsThatAreAlwaysSlowLetTheGraceRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unreadable := watchListings(t, func(ctx context.Context) error { return stuckStore{until: time.Now().Add(20 * time.Second)}.wait(ctx) })
		time.Sleep(time.Minute)
		for range 300 {
			time.Sleep(time.Second)
			if unreadable.Load() {
				t.Fatal("the grace stands still")
			}
		}
	})
}

func TestListingsThatAreDeniedStopTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unreadable := watchListings(t, func(context.Context) error { return bucket.ErrDenied })
		time.Sleep(5 * time.Minute)
		if !unreadable.Load() {
			t.Error("the grace runs on")
		}
	})
}

func TestAWriterSharesOnlyALastingFailureOfItsReads(t *testing.T) {
	for name, c := range map[string]struct {
		ordered bool
		listing error
		after   time.Duration
		want    bool
	}{
		"it lists":          {true, nil, time.Minute, false},
		"it need not try":   {false, nil, time.Minute, false},
		"a short failure":   {true, bucket.ErrDenied, 10 * time.Second, false},
		"a lasting failure": {true, bucket.ErrDenied, time.Minute, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin(t)
			if r.save(t, at(1)); c.ordered {
				r.erase(t, "wind", firstHour)
			}
			var shared atomic.Value
			store := bucket.Methods{Client: hinderedListings{bucket.ClientOf(r.store), func(context.Context) error { return c.listing }}}
			go recovery.ReadWatch{
				Runtime: machine.System(), Store: store, Logger: slog.New(slog.DiscardHandler), View: r.State.View,
				Report: func(bool) {}, Share: func(lasting bool) { shared.Store(lasting) },
			}.Run(t.Context())
			time.Sleep(c.after)
			if shared.Load() != c.want {
				t.Errorf("%s: it shares %v, want %v", name, shared.Load(), c.want)
			}
		})
	}
}

func TestAnUndoOutwaitsAnOutageThatBeginsAtItsSwitch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		writer := new(outage)
		undo := r.undoOf(t, func(step *logpb.UndoStep) error {
			if step.GetSwitch() != nil {
				writer.until = time.Now().Add(20 * time.Minute)
			}
			return nil
		}, mistake)
		writer.Writer, undo.Writer = undo.Writer, writer
		_, err := undo.Run(t.Context())
		check(t, err)
		r.shows(t, 1, 2, 3)
	})
}

func TestAnUndoThatTheBucketFailsCanBeMadeForADay(t *testing.T) {
	for fault, passes := range map[error]bool{bucket.ErrDenied: false, bucket.ErrThrottled: true} {
		r, mistake := mistaken(t)
		r.erase(t, "wind", at(9)) // Its deadline passes first.
		r.nearDeadline(5 * time.Second)
		undo := r.undoOf(t, nil, mistake)
		undo.Store = bucket.Methods{Client: hinderedListings{bucket.ClientOf(r.store), func(context.Context) error { return fault }}}
		_, err := undo.Run(t.Context())
		if refusal, _ := errors.AsType[*model.Refusal](err); refusal == nil || recovery.IsOutage(refusal) != passes {
			t.Fatalf("%v gives %v", fault, err)
		}
		r.Pass(time.Minute)
		r.Pass(23 * time.Hour)
		if !r.keepsObjectsOf(t, mistake) {
			t.Errorf("after %v, it is too late within a day", fault)
		}
		r.Pass(2 * time.Hour)
		_, _ = undo.Run(t.Context())
		if r.keepsObjectsOf(t, mistake) {
			t.Errorf("after %v, an attempt that came too late holds up deletion", fault)
		}
	}
}

func TestAnUndoCanBeMadeOnceALostSegmentIsPutBack(t *testing.T) {
	r, mistake := mistaken(t)
	r.archive(t)
	segments, _, err := r.store.List(t.Context(), layout.LogPrefix, "")
	check(t, err)
	body, _, err := r.store.Get(t.Context(), segments[0].Key)
	check(t, err)
	r.save(t, at(5))
	r.archive(t)
	r.lose(t, segments[0].Key)
	if _, err := r.undoOf(t, nil, mistake).Run(t.Context()); model.ReasonOf(err) != model.Precondition {
		t.Fatalf("got %v", err)
	}
	r.Pass(time.Minute)
	r.Pass(time.Minute)
	r.Pass(time.Hour)
	if !r.keepsObjectsOf(t, mistake) {
		t.Fatal("it is too late")
	}
	must(r.store.Create(t.Context(), segments[0].Key, body))
	r.undo(t, mistake)
}

func TestARestoreCanUndoInTheDayThatAFailedUndoHasGained(t *testing.T) {
	r, mistake := mistaken(t)
	undo := r.undoOf(t, nil, mistake)
	undo.Store = bucket.Methods{Client: hinderedListings{bucket.ClientOf(r.store), func(context.Context) error { return bucket.ErrDenied }}}
	if _, err := undo.Run(t.Context()); err == nil {
		t.Fatal("the first undo has worked")
	}
	r.nearDeadline(-time.Minute)
	r.restore(t, undoing(mistake)).shows(t, 1, 2, 3)
}

func TestADryRunTellsAFaultFromWrongOrders(t *testing.T) {
	r, mistake := mistaken(t)
	for index, isFault := range map[uint64]bool{mistake: true, mistake + 1000: false} {
		undo := r.undoOf(t, nil, index)
		undo.Store = bucket.Methods{Client: flipsPacks{bucket.ClientOf(r.store)}}
		_, err := undo.Rehearse(t.Context())
		if refusal, _ := errors.AsType[*model.Refusal](err); refusal == nil || strings.Contains(refusal.Message, "gives you another day") != isFault {
			t.Errorf("index %d gives %v", index, err)
		}
	}
}
