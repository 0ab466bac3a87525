package state

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Departing returns the name of a writer that has left the roster, and that a loss of power on all writers could still
// bring back. The disks know that a change of voters is saved only once a command follows it. It is empty if there is none.
func (v *View) Departing() string {
	for _, event := range v.roster.Events {
		if event.Index != v.roster.Reconfigured || event.What != roster.Removed {
			continue
		}
		// A term's first entry is no command. Its record is, and so is a reading of the clock.
		terms := v.roster.Terms
		inRecordedTerm := len(terms) > 0 && terms[len(terms)-1].Term == v.position.Term
		if followed := v.position.Index > event.Index && inRecordedTerm || !event.At.Equal(time.Unix(0, v.clock.Wall)); !followed {
			return event.Name
		}
	}
	return ""
}
