package recovery_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestALongerGraceOffersNoUndoThatIsTooLate(t *testing.T) {
	r, mistake := mistaken(t)
	r.openCollection(t)
	r.Apply(state.Tick{Wall: r.Now, Settings: roster.Settings{Grace: 24 * time.Hour}}.Encode(r.State.Level()))
	r.refusesUndo(t, "too late", mistake)
	for order, standing := range r.State.View().Standings() {
		if order.Index == mistake && standing.Until != 0 {
			t.Errorf("the history offers the undo for another %v", time.Unix(0, standing.Until).Sub(r.Now).Round(time.Hour))
		}
	}
}
