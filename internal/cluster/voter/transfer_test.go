package voter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// The writer that has the request is paused for long enough that its sender turns to another.
func TestATransferToNoWriterIsRefusedThoughItsWayChanges(t *testing.T) {
	for paused := range 3 {
		t.Run(fmt.Sprint(paused), func(t *testing.T) {
			s, _, f := start(t, writers(3))
			reader := s.Add(model.Reader)
			s.AwaitReady(reader)
			s.Run(time.Second)
			s.Nodes[paused].Pause()
			s.After(700*ms, s.Nodes[paused].Resume)
			via := f[0]
			if via == s.Nodes[paused] {
				via = f[1]
			}
			toReader, toNobody := s.MoveLead(reader, reader.Name), s.MoveLead(reader, "nobody")
			viaWriter := s.MoveLead(via, reader.Name)
			toReader.IsRefused(model.Precondition)
			toNobody.IsRefused(model.NotFound)
			viaWriter.IsRefused(model.Precondition)
		})
	}
}

// The election outlasts the time for which a change waits for a leader.
func TestAnOrderThatMovesTheLeadIsConfirmedOnLongLinks(t *testing.T) {
	need.Long(t)
	for _, trip := range []time.Duration{600 * ms, time.Second, 1400 * ms} {
		for _, via := range []string{"leader", "successor", "follower", "reader"} {
			t.Run(fmt.Sprint(trip, " ", via), func(t *testing.T) {
				s, leader, f := start(t, writers(5))
				reader := s.Add(model.Reader)
				s.AwaitReady(reader)
				n := map[string]*sim.Node{"leader": leader, "successor": f[0], "follower": f[1], "reader": reader}[via]
				for ; s.Delay < trip/2; s.Delay += 10 * ms {
					s.Run(50 * ms)
				}
				s.Run(5 * time.Second)
				s.MoveLead(n, f[0].Name).Succeeds(promised)
				equal(t, "the leader", s.AwaitSuccessor(leader, promised).Leader, f[0].Name)
				if n != f[0] && trip <= time.Second { // With its commits, a removal may otherwise outlast any request.
					s.Run(5 * time.Second)
					s.Remove(n, f[0].Name).Succeeds(2 * promised)
				}
			})
		}
	}
}

func TestTheLeadStaysWhereATransferHasPutIt(t *testing.T) {
	s, _, f := start(t, writers(3))
	reader := s.Add(model.Reader)
	s.AwaitReady(reader)
	s.MoveLead(reader, f[0].Name).Succeeds(time.Second)
	s.Commit(reader).Succeeds(time.Second)
	s.HoldTerm(15 * time.Second)
	equal(t, "the leader", s.LastTerm().Leader, f[0].Name)
	equal(t, "its reason", s.LastTerm().Reason, "transfer")
}
