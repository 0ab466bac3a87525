package epoch_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	self, leader = 1, 2
	step         = 50 * time.Millisecond
)

// writer is a follower among five, whose leader's pulses all arrive.
type writer struct {
	*testing.T
	epoch.Machine
	facts epoch.Facts
	// While saving is set the leader saves an entry at each step, and with archiving that is archived at once.
	saving, archiving bool
	// lenders holds how far behind the clock of each peer that vouches is.
	lenders map[uint64]time.Duration
}

func start(t *testing.T) *writer {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	return &writer{T: t, Machine: epoch.New(true), facts: epoch.Facts{
		Now: epoch.Instant{Now: now, Wall: now}, Self: self, Leader: leader, Saved: model.Position{Index: 10, Term: 2},
		Archived: 10, Voters: roster.Voters{New: []uint64{1, 2, 3, 4, 5}},
	}}
}

func trusted(t *testing.T) *writer {
	w := start(t)
	w.saving, w.archiving = true, true
	w.is(epoch.Trusted, time.Second)
	w.saving, w.archiving = false, false
	return w
}

// is lets time pass, and then demands a standing.
func (w *writer) is(want epoch.Standing, after time.Duration) {
	w.Helper()
	for f := &w.facts; after > 0; after -= step {
		echo := f.Now.Awake + 1
		w.pause(step)
		f.Now.Awake += step
		w.Heard(leader, echo, f.Saved)
		if w.saving {
			f.Saved.Index++
		}
		if w.archiving {
			f.Archived = f.Saved.Index
		}
		f.Vouchers = nil
		for id, behind := range w.lenders {
			f.Vouchers = append(f.Vouchers, epoch.Voucher{ID: id, Echo: echo, Wall: f.Now.Wall.Add(-behind)})
		}
		w.Tick(*f)
	}
	if got := w.Standing(); got != want {
		w.Fatalf("its standing is %v, want %v", got, want)
	}
}

func (w *writer) pause(d time.Duration) {
	w.facts.Now.Now, w.facts.Now.Wall = w.facts.Now.Now.Add(d), w.facts.Now.Wall.Add(d)
}

func TestOnlyANewEntryInTheArchiveEndsADoubt(t *testing.T) {
	w := start(t)
	w.Witnessed()
	w.archiving = true
	w.is(epoch.InDoubt, time.Second)
	w.Saw(w.facts.Now)
	w.is(epoch.InDoubt, time.Second)
	w.saving, w.archiving = true, false
	w.is(epoch.InDoubt, time.Minute)
	w.archiving = true
	w.is(epoch.Trusted, step)
}

func TestAnEmptySegmentIsProofOnlyAfterANewEntryAndOnlyFromThen(t *testing.T) {
	w := start(t)
	if w.is(epoch.InDoubt, time.Second); !w.Unproven().IsZero() {
		t.Fatal("a writer that can save nothing would keep a restore from ever ending")
	}
	w.saving = true
	w.is(epoch.InDoubt, time.Second)
	asked := w.Unproven()
	w.is(epoch.InDoubt, timers.Standstill)
	w.Extended(asked)
	w.is(epoch.InDoubt, step)
	w.Extended(w.Unproven())
	w.is(epoch.Trusted, step)
}

func TestAnEntryFromBeforeTheStartIsNoProofHoweverLateItIsApplied(t *testing.T) {
	w := start(t)
	w.Tick(w.facts)
	late := model.Position{Index: 20, Term: 2}
	w.Heard(leader, 1, late)
	w.facts.Saved, w.facts.Archived = late, late.Index
	w.is(epoch.InDoubt, time.Second)
}

func TestWorkKeepsTrustWithNoBucketUntilItStops(t *testing.T) {
	w := trusted(t)
	w.saving = true
	w.is(epoch.Trusted, time.Hour)
	w.saving = false
	w.is(epoch.Trusted, timers.Standstill-time.Second)
	w.is(epoch.InDoubt, time.Second)
	w.saving = true
	w.is(epoch.InDoubt, time.Minute)
}

func TestWorkAmongDoubtersKeepsNoTrust(t *testing.T) {
	w := trusted(t)
	w.saving, w.facts.Outvoted = true, true
	w.is(epoch.InDoubt, timers.Standstill)
}

func TestEitherClockEndsALeaseBeforeTheNextTick(t *testing.T) {
	for _, slept := range []struct{ now, wall time.Duration }{{timers.Standstill, 0}, {0, timers.Standstill}} {
		w := trusted(t)
		w.Expire(epoch.Instant{Now: w.facts.Now.Now.Add(slept.now), Wall: w.facts.Now.Wall.Add(slept.wall)})
		w.is(epoch.InDoubt, 0)
		w.is(epoch.InDoubt, time.Second) // A clock that is set back revives nothing.
	}
}

func TestWhoCanLend(t *testing.T) {
	const late = timers.Loan
	for name, test := range map[string]struct {
		lenders map[uint64]time.Duration
		want    epoch.Standing
	}{
		"one":                         {map[uint64]time.Duration{2: 0}, epoch.InDoubt},
		"two":                         {map[uint64]time.Duration{2: 0, 3: 0}, epoch.Borrowed},
		"two, of which one is behind": {map[uint64]time.Duration{2: 0, 3: late}, epoch.InDoubt},
		"a majority that is behind":   {map[uint64]time.Duration{2: late, 3: late, 4: late}, epoch.Borrowed},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.lenders = test.lenders
			w.is(test.want, time.Minute)
		})
	}
}

func TestALoanLapsesUnlessItIsRenewedOrWorkFollows(t *testing.T) {
	borrow := func() *writer {
		w := start(t)
		w.lenders = map[uint64]time.Duration{2: 0, 3: 0}
		w.is(epoch.Borrowed, time.Second)
		return w
	}
	w := borrow()
	delete(w.lenders, 3)
	w.is(epoch.Borrowed, time.Minute)
	w.lenders[2] = timers.Loan
	w.is(epoch.InDoubt, timers.Loan)

	w = borrow()
	w.lenders, w.saving = nil, true
	w.is(epoch.Trusted, time.Minute)
}

func TestAWordThatWaitedThroughAPauseLendsNothing(t *testing.T) {
	w := start(t)
	w.is(epoch.InDoubt, time.Second)
	w.pause(timers.Loan)
	for id := range uint64(4) {
		w.facts.Vouchers = append(w.facts.Vouchers, epoch.Voucher{ID: 2 + id, Echo: w.facts.Now.Awake, Wall: w.facts.Now.Wall})
	}
	w.Tick(w.facts)
	w.is(epoch.InDoubt, 0)
}

func TestNothingUndoesAStopper(t *testing.T) {
	w := trusted(t)
	w.Fenced()
	w.saving, w.archiving, w.lenders = true, true, map[uint64]time.Duration{2: 0, 3: 0, 4: 0}
	w.is(epoch.Ended, time.Minute)
}

func TestASightFromBeforeAStandstillCountsForNothing(t *testing.T) {
	w := trusted(t)
	look := w.facts.Now
	w.is(epoch.InDoubt, timers.Standstill+time.Second)
	w.saving = true
	w.is(epoch.InDoubt, time.Second)
	if w.Saw(look); w.Status().Sighted {
		t.Fatal("the old sight has counted")
	}
	if w.Saw(w.Status().Look); !w.Status().Sighted {
		t.Fatal("the new sight has not counted")
	}
}
