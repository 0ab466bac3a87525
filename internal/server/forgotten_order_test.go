package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
)

func TestAnOrderThatTheHistoryHasForgottenStillHasItsDeadline(t *testing.T) {
	need.Long(t)
	r := start(t)
	_, err := r.solo.Propose(t.Context(), statetest.EncodeTick(level.Newest, state.Tick{Wall: time.Now(), Settings: roster.Settings{UndoWindow: time.Hour}}))
	r.check(err)
	r.maintain("SetRetention", `{"id":"ID","table":"first","keep":"60s"}`, http.StatusOK)
	first := r.solo.Replica.View().Position().Index
	for i := range 10_000 {
		r.maintain("SetRetention", fmt.Sprintf(`{"id":"ID","table":"t%d","keep":"60s"}`, i), http.StatusOK)
	}
	r.maintain("ListOrders", fmt.Sprintf(`{"index":%d}`, first), http.StatusOK, "undoUntil", "has forgotten")
}
