package keelson_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
)

func TestTheLeadersWorkIsCalledAgainAfterItPanics(t *testing.T) {
	node, err := keelson.Open(t.Context(), loneWriter())
	check(err)
	calls, again := 0, make(chan struct{})
	node.WhileLeading(time.Millisecond, func(context.Context) error {
		calls++
		switch calls {
		case 1:
			panic("a bug")
		case 2:
			close(again)
		}
		return nil
	})
	defer run(node)()
	select {
	case <-again:
	case <-time.After(time.Minute):
		t.Error("the work was not called again")
	}
}
