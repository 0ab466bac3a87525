package lead

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// LacksDisk reports whether a writer was heard within so long, and had then long been at one write.
func LacksDisk(r roster.Report, within time.Duration) bool {
	return !r.Live && r.Silence < within && DiskWait(r.Health) >= timers.DeadDisk
}

// DisksNote returns an ending for an error's message, which names the writers that can store nothing. It is empty if there is none.
func DisksNote(status roster.Status, members roster.Roster) string {
	var names []string
	for id, report := range status.Near {
		if writer, found := members.Member(id); found && LacksDisk(report, timers.Answer) {
			names = append(names, writer.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return " (writers with a full or stalled disk: " + strings.Join(names, ", ") + ")"
}
