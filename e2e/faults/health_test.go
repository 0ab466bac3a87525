package faults_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/model"
)

// vigil is how long a test watches for a change of leader that must not come.
const vigil = 6 * time.Second

func TestASickLeaderLosesTheLeadOnce(t *testing.T) {
	for _, f := range []chaos.Fault{
		chaos.Starve, chaos.Pauses, chaos.BucketThrottled, chaos.BucketCut,
		chaos.SlowDisk, chaos.StalledDisk, chaos.FailingDisk, chaos.FullDisk,
	} {
		t.Run(f.Kind, func(t *testing.T) {
			if strings.HasSuffix(f.Kind, "disk") {
				needDiskFaults(t)
			}
			playCountingElections(t, 3, func(s *chaos.Stage) {
				sick, began := s.AwaitLeader(), time.Now()
				defer s.Inflict(f, sick)()
				successor := s.AwaitLeader(sick)
				term := s.Term()
				s.AwaitRun(term)
				s.Sleep(vigil)
				leaders := s.LeadersSince(began)
				s.Expect(len(leaders) == 1, "after %s fell sick, the leaders were %v", sick.Name, leaders)
				s.Expect(s.Term() == term, "after %s took over, the term went from %d to %d", successor.Name, term, s.Term())
				awaitStatus(s, successor, "the change of leader has a reason", func(status *api.GetStatusResponse) bool {
					return slices.ContainsFunc(status.Terms, func(t *api.Term) bool {
						return t.Term == term && t.Reason != ""
					})
				})
			})
		})
	}
}

func TestTheLeadStaysPutWhenEveryWriterIsSick(t *testing.T) {
	for _, f := range []chaos.Fault{chaos.BucketDenied, chaos.SlowDisk} {
		t.Run(f.Kind, func(t *testing.T) {
			playCountingElections(t, 3, func(s *chaos.Stage) {
				expectNoElection(s, func() { s.AllAlike(f, record.LeadWithin+2*time.Second) })
			})
		})
	}
}

func TestOneBadLinkCausesNoElection(t *testing.T) {
	playCountingElections(t, 3, func(s *chaos.Stage) {
		leader := s.AwaitLeader()
		follower := chaos.Except(s.Core(model.Writer), leader)[0]
		both := fault.Between(leader.Name, follower.Name)
		for _, links := range [][]fault.Link{both, both[:1], both[1:]} {
			expectNoElection(s, func() {
				defer s.Announce(fmt.Sprint("cut ", links), record.Kept)()
				defer s.Rig.Network.Cut(links...)()
				s.Sleep(vigil / 2)
			})
		}
		for _, f := range []chaos.Fault{chaos.Mute, chaos.Deafen} {
			expectNoElection(s, func() {
				defer s.Inflict(f, follower)()
				s.Sleep(vigil / 2)
			})
		}
	})
}

func TestWithAMajorityCutOffTheRestRefuseAndReadersServe(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) { s.LoseMajority(chaos.Isolate, 3*record.NoticeWithin) })
}

// A write that was given up on may still land. The node must survive that, and raise the alarm.
func TestALongHeldSyncRaisesAnAlarmAndCostsOneTerm(t *testing.T) {
	needDiskFaults(t)
	playCountingElections(t, 3, func(s *chaos.Stage) {
		stalled, term, began := s.AwaitLeader(), s.Term(), time.Now()
		release := s.Inflict(chaos.StalledDisk, stalled)
		awaitStatus(s, s.AwaitLeader(stalled), "the stall is reported", func(status *api.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Problems, func(p *api.Problem) bool { return strings.Contains(p.Message, stalled.Name) })
		})
		s.Sleep(15*time.Second - time.Since(began))
		release()
		s.AwaitReady(stalled)
		s.Expect(s.Term() == term+1, "the stall took the cluster from term %d to %d", term, s.Term())
	})
}

// expectNoElection also watches the time after the episode, when its victims come back.
func expectNoElection(s *chaos.Stage, episode func()) {
	term := s.Term()
	episode()
	s.AwaitReady(s.Core(model.Writer)...)
	s.Sleep(time.Second)
	s.Expect(s.Term() == term, "the term went from %d to %d", term, s.Term())
}

func awaitStatus(s *chaos.Stage, n *local.Node, what string, shows func(*api.GetStatusResponse) bool) {
	s.Await(what, func(ctx context.Context) error {
		status, err := n.Status(ctx)
		if err == nil && !shows(status) {
			err = errors.New(status.String())
		}
		return err
	})
}
