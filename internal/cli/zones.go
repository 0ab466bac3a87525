package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/api"
)

// describeZones says where the live voters are, and what the loss of a zone would do. It is empty if none has a zone.
func describeZones(status *api.GetStatusResponse) string {
	live := map[string]int{}
	for _, m := range status.Members {
		if m.Voter && m.Report.GetLive() {
			live[m.Report.Zone]++
		}
	}
	unplaced := live[""]
	if delete(live, ""); len(live) == 0 || status.FailureTolerance == nil {
		return ""
	}
	var places []string
	for _, zone := range slices.Sorted(maps.Keys(live)) {
		places = append(places, fmt.Sprintf("%d up in %s", live[zone], zone))
	}
	text := strings.Join(places, ", ")
	if unplaced > 0 {
		text += fmt.Sprintf(", %d with no --zone", unplaced)
	}
	if len(status.CriticalZones) > 0 {
		text += "; " + describeCritical(status.CriticalZones)
	}
	return text
}

func describeCritical(zones []string) string {
	return fmt.Sprintf("the loss of zone %s would leave no majority that can save", printable(strings.Join(zones, " or ")))
}
