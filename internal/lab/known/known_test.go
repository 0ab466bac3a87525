package known

import (
	"errors"
	"testing"
)

type outcome struct {
	testing.TB
	failed bool
}

func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestOnlyTheExpectedBugPasses(t *testing.T) {
	for wrong, fails := range map[error]bool{errors.New("it is late by 3s"): false, errors.New("it has lost a row"): true, nil: true} {
		got := &outcome{TB: t}
		if Bug(got, wrong, "is late"); got.failed != fails {
			t.Errorf("given %v, it failed: %v", wrong, got.failed)
		}
	}
}

func TestOnlyAnAssumptionThatIsNotNeededFails(t *testing.T) {
	for _, harm := range []error{errors.New("shown"), nil} {
		got := &outcome{TB: t}
		if Needs(got, TheStoreKeepsItsWord, harm); got.failed != (harm == nil) {
			t.Errorf("given %v, it failed: %v", harm, got.failed)
		}
	}
}
