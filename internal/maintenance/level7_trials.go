package maintenance

import (
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// The release of level 7 knows no turns. Its followers report the passes of furtherChecks, and its leader makes those checks too.
// So that the lead also moves during a roll, this build reports them as well, and takes that release's for claims of a turn.

// furtherRuns is what this build's pass of such a check counts. That release's has more.
const furtherRuns = 1

// claimedBefore returns the job of which a pass of that release is, or nil.
func claimedBefore(view *state.View, pass lead.Pass) *logpb.Job {
	setbacks := latestFailures(view)
	i := slices.IndexFunc(setbacks, func(s *logpb.Setback) bool {
		ofUpload := pass.Work == longCheck || pass.Work == "silent upload"
		return s.Attempts > 1 && (pass.Work == rehearsalOf(s).exactly() || ofUpload && strings.Contains(s.Failure, aLongUpload))
	})
	if i < 0 || pass.Succeeded == furtherRuns {
		return nil
	}
	return setbacks[i].Job
}

// mayBeLongBefore reports whether a leader of that release, which does not say how long an upload was, keeps failing at one.
func mayBeLongBefore(s *logpb.Setback) bool {
	return strings.HasPrefix(s.Failure, "upload ") && s.Job.Copies > 0
}
