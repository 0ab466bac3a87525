package recovery_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// trySave adds a file to wind, unless that is refused.
func (h *host) trySave(t *testing.T, span model.Span) error {
	return h.Apply(h.Encode(model.Change{Add: []model.File{h.upload(t, "wind", span)}})).Err()
}

func (h *host) reopen(t *testing.T) {
	h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Reopen{Reopen: &logpb.Span{MinTime: firstHour.Min, MaxTime: firstHour.Max}}})
}

// The point could not be counted beside the window's sums, so it must be refused.
func TestARollupsWindowIsTakenBackBesideALaterPoint(t *testing.T) {
	for name, before := range map[string]func(*host){
		"the rollup is set":      func(h *host) { h.setRollup(t, "hours") },
		"it is not set yet":      func(*host) {},
		"take-back has left it":  func(h *host) { h.takeBack(t) },
		"the node has restarted": func(h *host) { h.State = h.backUp(t) },
		"another restore":        func(h *host) { h.checkpoint(t); h.ruin = h.restore(t, nil).ruin },
	} {
		t.Run(name, func(t *testing.T) {
			h := outlivedUnset(t)
			if before(h); h.trySave(t, model.Span{Min: 1, Max: 1}) == nil {
				t.Error("the point was saved")
			}
			h.save(t, model.Span{Min: hour, Max: hour})
			h.setRollup(t, "hours")
			h.tookBack(t, "hours")
		})
	}
}

func TestADeleteThatWouldCostASeriesItsWindowWaitsForTakeBack(t *testing.T) {
	h := outlivedUnset(t)
	if h.tryErase("wind", model.Span{Min: 1, Max: 1}) == nil {
		t.Error("the delete was accepted")
	}
	check(t, h.tryErase("wind", model.Span{Min: hour, Max: hour}))
	h.setRollup(t, "hours")
	h.tookBack(t, "hours")
}

func TestAWindowWaitsForTakeBackNoLongerThanItIsWanted(t *testing.T) {
	for name, end := range map[string]func(*host){
		"it is reopened":        func(h *host) { h.reopen(t) },
		"the sweep is released": func(h *host) { h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}}) },
		"the rollup is dropped": func(h *host) {
			h.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: h.ID().Bytes()}})
		},
		"it has been deleted": func(h *host) { h.erase(t, "wind", firstHour); h.takeBack(t) },
	} {
		h := outlived(t)
		end(h)
		if err := h.trySave(t, model.Span{Min: 1, Max: 1}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoWindowWaitsForARollupThatOnlyAReceiptHasDropped(t *testing.T) {
	r, backup, _ := beforeMistake(t, true)
	r.leaveReceipt(t, r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}}))
	check(t, r.restore(t, backup).trySave(t, firstHour))
}

func TestWindowsOfARollupThatIsNotSetAgainCanBeReopened(t *testing.T) {
	h := outlivedUnset(t)
	h.takeBack(t)
	h.reopen(t)
	h.save(t, firstHour)

	h = deletedBeside(t)
	h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
	h.order(t, &logpb.Order{Table: "beside", Action: &logpb.Order_Drop{Drop: h.ID().Bytes()}})
	h.reopen(t)
	h.save(t, firstHour)
}
