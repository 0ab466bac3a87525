package voter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTheLeaderLearnsOfALinkBetweenFollowersThatIsDown(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	a, b := followers[0].ID(), followers[1].ID()
	sever(s, followers[0], followers[1])
	s.Run(5 * time.Second)
	if report := leader.Status().Near[a]; !report.Live || !slices.Equal(report.Unheard, []uint64{b}) || report.CutFor < 4*time.Second {
		t.Fatalf("with the link cut: %+v", report)
	}
	s.Heal()
	s.Await("it is mended", 5*time.Second, func() bool { report := leader.Status().Near[a]; return len(report.Unheard) == 0 && report.CutFor == 0 })
}

func TestARemovalDoesNotCountOnAWriterThatIsStopping(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Drain()
	s.Await("the leader knows", time.Second, func() bool { return leader.Status().Near[followers[0].ID()].Leaving })
	s.Ask(leader, &peerpb.Op{Remove: followers[1].ID()}).IsRefused(model.Precondition)
	s.Ask(leader, &peerpb.Op{Remove: followers[0].ID()}).Succeeds(time.Second)
}

func TestATermThatEndsAnOutageSaysThatThereWasNoMajority(t *testing.T) {
	need.Long(t)
	for first := range 5 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			s, _, _ := start(t, writers(5))
			dead := []*sim.Node{s.Nodes[first], s.Nodes[(first+1)%5], s.Nodes[(first+2)%5]}
			before := s.LastTerm().Term
			for _, n := range dead {
				n.Crash()
			}
			s.Run(5 * time.Second)
			for _, n := range dead {
				n.Start()
			}
			s.AwaitReady(s.Nodes...)
			if term := s.LastTerm(); term.Term == before || term.Reason != lead.ReasonNoMajority {
				t.Errorf("the last term is %+v", term)
			}
		})
	}
}

func TestARemovalDoesNotCountOnAWriterThatHasNotCaughtUpSinceItsRestart(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	late := followers[0]
	late.Crash()
	s.Commit(leader).Succeeds(10 * time.Second)
	s.Drop(raftpb.MsgApp, nil, late)
	late.Start()
	s.Await("it is live", 10*time.Second, func() bool { return leader.Status().Near[late.ID()].Uptime < time.Second && late.Status().Leader != "" })
	s.Run(time.Second)
	equal(t, "it is live", leader.Status().Near[late.ID()].Live, true)
	s.Ask(leader, &peerpb.Op{Remove: followers[1].ID()}).IsRefused(model.Precondition)
}
