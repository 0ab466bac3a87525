package ingest

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/internal/lab/known"
)

// heldUp is a node whose reservations wait for something else to happen.
type heldUp struct {
	*fakeNode
	meanwhile func()
}

func (h heldUp) Reserve(ctx context.Context) (uint64, error) {
	h.meanwhile()
	return h.fakeNode.Reserve(ctx)
}

func TestAWriteWhoseHangUpIsHiddenUndoesNoCorrection(t *testing.T) {
	n := newFakeNode()
	n.AtLevel = host.PlaceLevel
	New(heldUp{n, func() { n.MustWrite(t, "m f=5 1") }}, n).queue.flush([]write{parsed(t, "m f=1 1")})
	var wrong error
	if sum := n.Total(t, "m", "f").Sum; sum != 5 {
		wrong = fmt.Errorf("the value is %v", sum)
	}
	known.Bug(t, wrong)
}
