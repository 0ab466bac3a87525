package health

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// maxSkew is how far a node's clock may be from the voters' before a person should look.
const maxSkew = time.Minute

// settingsOf returns nil for settings that are not known.
func settingsOf(s roster.Settings) *api.Settings {
	if s.Horizon == 0 {
		return nil
	}
	return &api.Settings{DeleteGrace: durationpb.New(s.Grace), IdHorizon: durationpb.New(s.Horizon), ArchiveCommits: s.ArchiveCommits, UndoWindow: durationpb.New(s.UndoWindow)}
}

// inSettings finds voters that were started with different settings.
func (p *problems) inSettings(status *api.GetStatusResponse) {
	for _, setting := range []struct {
		flag, applies string
		of            func(*api.Settings) any
	}{
		{"--delete-grace", "The longest applies", func(s *api.Settings) any { return s.DeleteGrace.AsDuration() }},
		{"--id-horizon", "The longest applies", func(s *api.Settings) any { return s.IdHorizon.AsDuration() }},
		{"--undo-window", "The longest applies", func(s *api.Settings) any { return s.UndoWindow.AsDuration() }},
		{"--archive-commits", "It applies while any has it", func(s *api.Settings) any { return s.ArchiveCommits }},
	} {
		var asked []string
		distinct := map[any]bool{}
		for _, m := range status.Members {
			if own := m.Report.GetSettings(); m.Voter && own != nil {
				asked, distinct[setting.of(own)] = append(asked, fmt.Sprint(m.Name, " has ", setting.of(own))), true
			}
		}
		if len(distinct) > 1 {
			p.add(settingsDiffer, "The writers differ in %s: %s. %s. Start them all with the same.", setting.flag, strings.Join(asked, ", "), setting.applies)
		}
	}
}

// inClock finds that the answering node's clock is not the voters'. Theirs is as old as the node's state.
func (p *problems) inClock(status *api.GetStatusResponse) {
	if status.ClusterTime == nil || status.Staleness == nil {
		return
	}
	ahead := status.Time.AsTime().Sub(status.ClusterTime.AsTime())
	if ahead < -maxSkew || ahead > maxSkew && ahead-maxSkew > status.Staleness.AsDuration() {
		p.add(clockWrong, "The clock of %s is %v from the cluster's. Set it.",
			status.Name, ahead.Abs().Round(time.Second))
	}
}
