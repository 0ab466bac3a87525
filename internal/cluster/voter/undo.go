package voter

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// drain is what a leader knows of an undo's latest request to hold changes back.
type drain struct {
	// end is as in the undo's record, and tells one drain from the next. seen is by the awake clock.
	end  int64
	seen time.Duration
	// held spares a waiting change from being decoded again.
	held map[*requests.Request]bool
}

// holdDrained keeps the changes to an undo's tables waiting while it switches. Each node does so for its own clients,
// but one that lags has yet to hear of the drain.
func (c *Core) holdDrained() func(*requests.Request) bool {
	view, d := c.Replica.View(), &c.leading.drain
	if view == nil || !view.Jobs().PreparesUndo() {
		*d = drain{}
		return func(*requests.Request) bool { return false }
	}
	if end := view.Jobs().Undo().DrainEnd; end != d.end {
		*d = drain{end, c.awake, map[*requests.Request]bool{}}
	}
	return func(r *requests.Request) bool {
		if d.end == 0 || c.awake >= d.seen+tables.UndoDrain {
			return false
		}
		if _, judged := d.held[r]; !judged {
			d.held[r] = view.DrainsCommand(r.Op.GetCommand())
		}
		return d.held[r]
	}
}
