package txn_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/txn"
)

// Nothing tells either write from one whose client still waits: see journal/no-fix.md.

func TestAWriteWhoseHangUpIsHiddenUndoesNoCorrection(t *testing.T) {
	log := &register{before: func(string) {}}
	first := txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now()})
	correct(t, log)
	known.Bug(t, overridden(log, first))
}

func TestAWriteThatWasHeldUpOnItsWayUndoesNoCorrection(t *testing.T) {
	log := &register{before: func(string) {}}
	correct(t, log)
	known.Bug(t, overridden(log, txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now()})))
}

func correct(t *testing.T, log *register) {
	t.Helper()
	if err := txn.Begin(log, txn.Client{Context: t.Context(), Arrived: time.Now()}).Commit(setting("correction")); err != nil {
		t.Fatal(err)
	}
}

func overridden(log *register, givenUp *txn.Write) error {
	if givenUp.Commit(setting("first")) == nil && log.value == "first" {
		return errors.New("the correction is lost")
	}
	return nil
}
