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

func TestOnlyASteadyBugThatDoesNotShowFails(t *testing.T) {
	shown := errors.New("shown")
	for i, c := range []struct {
		mark  func(testing.TB, error)
		wrong error
		fails bool
	}{{Bug, shown, false}, {Bug, nil, true}, {Race, shown, false}, {Race, nil, false}} {
		got := &outcome{TB: t}
		if c.mark(got, c.wrong); got.failed != c.fails {
			t.Errorf("case %d failed: %v", i, got.failed)
		}
	}
}
