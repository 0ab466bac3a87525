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

func TestOnlyABugThatDoesNotShowFails(t *testing.T) {
	for _, wrong := range []error{errors.New("shown"), nil} {
		got := &outcome{TB: t}
		if Bug(got, wrong); got.failed != (wrong == nil) {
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
