package txn_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/txn"
)

// telegrafWaits is the shortest time after which a stock client gives up.
const telegrafWaits = 5 * time.Second

func TestAWriteWhoseHangUpIsHiddenUndoesNoCorrection(t *testing.T) {
	for _, heldAt := range []string{"reserve", "commit"} {
		for _, held := range []time.Duration{telegrafWaits, 14 * time.Second, txn.Timeout + 1, time.Hour} {
			t.Run(fmt.Sprint(heldAt, " for ", held), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					log := &register{}
					log.before = once(heldAt, func() {
						time.Sleep(held)
						correct(t, log)
					})
					err := arriving(t, log).Commit(setting("first"))
					saved := heldAt == "commit" && held <= txn.Timeout
					if log.value != "correction" || (err == nil) != saved || errors.Is(err, txn.ErrInDoubt) {
						t.Errorf("the value is the %s, and the first write ended with %v", log.value, err)
					}
				})
			})
		}
	}
}

// stopped is a log whose clock stands still, as a cluster's does without a leader.
type stopped struct {
	*register
	at time.Time
}

func (s stopped) Now() time.Time { return s.at }

func TestAWriteMustHaveItsPlaceByItsDeadlineOnEitherClock(t *testing.T) {
	for _, c := range []struct {
		name                    string
		stated, waited, skipped time.Duration
		want                    error
	}{
		{name: "just in time", waited: txn.Patience, skipped: txn.Patience},
		{name: "the cluster's clock stands still", waited: txn.Patience + 1, want: txn.ErrNoPlace},
		{name: "the machine was suspended", skipped: txn.Patience + 1, want: txn.ErrNoPlace},
		{name: "a hasty client", stated: time.Second, waited: 2 * time.Second, want: txn.ErrNoPlace},
		{name: "a patient client", stated: time.Minute, waited: 10 * time.Second, skipped: 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			log := &stopped{&register{}, time.Now()}
			log.before = once("reserve", func() {
				time.Sleep(c.waited)
				log.at = log.at.Add(c.skipped)
			})
			client := txn.Client{Context: t.Context(), Arrived: log.at}
			if c.stated != 0 {
				client.Deadline = log.at.Add(c.stated)
			}
			if err := txn.Begin(log, client).Commit(setting("first")); !errors.Is(err, c.want) || (log.value == "") != (err != nil) {
				t.Errorf("%s: %v, with the value %q", c.name, err, log.value)
			}
		})
	}
}

func TestAWriteThatWasHeldUpOnItsWayUndoesNoCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, givesUp := &register{before: func(string) {}}, time.Now().Add(time.Second)
		time.Sleep(2 * time.Second)
		correct(t, log)
		if err := overridden(log, txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now(), Deadline: givesUp})); err != nil {
			t.Error(err)
		}
	})
}

func TestAWriteThatWasHeldUpAndTellsNoTimeCountsAsNew(t *testing.T) {
	log := &register{before: func(string) {}}
	correct(t, log)
	known.Needs(t, known.RequestsMayLandLate, overridden(log, arriving(t, log)))
}

// once returns a hook that acts before the first call of one kind.
func once(kind string, act func()) func(string) {
	var done atomic.Bool
	return func(call string) {
		if call == kind && !done.Swap(true) {
			act()
		}
	}
}

func arriving(t *testing.T, log *register) *txn.Write {
	return txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now()})
}

func correct(t *testing.T, log *register) {
	t.Helper()
	if err := arriving(t, log).Commit(setting("correction")); err != nil {
		t.Error(err)
	}
}

func overridden(log *register, givenUp *txn.Write) error {
	if givenUp.Commit(setting("first")) == nil && log.value == "first" {
		return errors.New("the correction is lost")
	}
	return nil
}
