package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// rollBackMajority restores a majority of the writers, or all, from copies that the witnesses show to
// be old. Nothing may be saved on the shortened log. With the bucket down nobody can tell, and the
// cluster must halt once it is back.
func (s *scenario) rollBackMajority() {
	if s.Err() != nil {
		return
	}
	writers := s.writers()
	s.dice.Shuffle(len(writers), func(i, j int) { writers[i], writers[j] = writers[j], writers[i] })
	old := writers[:pick(s.Cluster, roster.Majority(len(writers)), len(writers))]
	var backups []Directory
	for _, n := range old {
		backups = append(backups, n.Backup())
		s.Run(pick(s.Cluster, 0, clientPause))
	}
	change := s.demandAnswer(nil, leadWithin, s.NewChange)
	if change == nil || !s.Until(leadWithin, clientPause, func() bool { return s.history.recorded().Index >= change.Applied.Index }) {
		s.violate(Disks, "no witness has named a saved change in %v", leadWithin)
		return
	}

	s.note("scenario", "a majority is rolled back")
	blind := s.chance(0.25)
	for _, n := range writers {
		pick(s.Cluster, n.Crash, n.PowerOff)()
		n.BucketDown = blind
	}
	for i, n := range old {
		n.RollBack(backups[i])
		s.After(s.between(time.Millisecond, time.Second), n.Start)
	}
	s.Run(time.Second)
	var answer error
	old[0].Attempt(s.NewChange(), func(_ model.Position, err error) { answer = err })
	s.Run(4 * time.Second)
	if _, refused := errors.AsType[*model.Refusal](answer); !refused && !blind {
		s.violation = cmp.Or(s.violation, &Violation{s.Seed, s.now, Disks, fmt.Sprintf("a writer with a shortened log answered a change with %v", answer)})
		s.history.fork = model.Position{} // The witnesses showed it, so nothing is excused.
	}
}

// demandHalt follows the loss of saved changes that nothing within reach could have shown. Once all is
// healed, any trace of them must halt the cluster.
func (s *scenario) demandHalt() {
	h := &s.history
	if !h.forked() || s.violation.Promise != Saved {
		return
	}
	s.note("scenario", "several old disks lose a change")
	s.violation, s.unchecked = nil, true
	s.stopFaults()
	trace := "the bucket"
	if !h.lost(h.recorded()) {
		trace = ""
	}
	if s.Until(leadWithin, clientPause, func() bool {
		s.reviveAll()
		for _, n := range s.Nodes {
			if view := n.replica.View(); view != nil && view.Jobs().Halt() != "" {
				return true
			} else if view != nil && n.Role == model.Writer && h.lost(view.Position()) {
				trace = n.Name
			}
		}
		return false
	}) {
		s.note("scenario", "the cluster halts")
	} else if trace != "" && s.Leader() != nil {
		s.violation = cmp.Or(s.violation, &Violation{s.Seed, s.now, Disks, fmt.Sprintf("%s shows that saved entry %v is lost, and the cluster goes on", trace, h.fork)})
	}
}
