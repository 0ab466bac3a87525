package faults_test

import (
	"context"
	"net/http"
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

// The lead is held by results: a leader that gives none must go, and a fault that all writers
// share must move nothing.

// siege outlasts the promised time and the slack, so that a fault's end cannot hide a stuck leader.
const siege = record.LeadWithin + 5*time.Second

// longSiege also leaves time for the lead to return to a stuck writer, and for that gap to be judged.
const longSiege = 3 * record.LeadWithin

// One follower's disk hangs, and the leader loses its links to two others. Three writers are healthy and connected.
func TestALeaderThatCannotCommitGivesWay(t *testing.T) {
	needDiskFaults(t)
	playWith(t, chaos.Config{Writers: 5, DetachDisks: true}, func(s *chaos.Stage) {
		leader, f := s.AwaitLeader(), followers(s)
		defer s.Inflict(chaos.StalledDisk, f[0])()
		s.Sleep(3 * time.Second)
		defer s.Announce("two links cut", record.Kept, leader)()
		defer s.Rig.Network.Cut(fault.Between(leader.Name, f[2].Name, f[3].Name)...)()
		s.Sleep(longSiege)
	})
}

func TestAHungLeaderAmongSlowDisksGivesWay(t *testing.T) {
	needDiskFaults(t)
	playOnHealthyDisks(t, func(s *chaos.Stage) {
		defer slowEveryDisk(s, 100*time.Millisecond)()
		s.Sleep(8 * time.Second)
		defer s.Inflict(chaos.StalledDisk, s.AwaitLeader())()
		s.Sleep(longSiege)
	})
}

// The writer may be refused the lead, hand it over, or do the work.
func TestALeaderThatCannotMaintainGivesWay(t *testing.T) {
	// A window falls due within its length and its delay. The leader then has 5 s, and its successor needs a moment.
	const within = 2*record.Window + 5*time.Second + 2*time.Second
	for name, denied := range map[string]func(fault.Request) bool{
		"its probe of the store fails": func(r fault.Request) bool { return strings.HasPrefix(r.Key, "_keelson/probe/") },
		"it cannot read data": func(r fault.Request) bool {
			return r.Method == http.MethodGet && r.Key != "" && !strings.HasPrefix(r.Key, model.OwnPrefix)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOnHealthyDisks(t, func(s *chaos.Stage) {
				leader, unable := s.AwaitLeader(), followers(s)[0]
				restart := s.Inflict(chaos.Terminate, unable)
				defer s.Rig.Bucket.Inject(fault.BucketFault{Node: unable.Name, Status: http.StatusForbidden, Match: denied}).Lift()
				restart()
				s.Sleep(3 * time.Second) // it need not become ready
				t.Log("the transfer:", s.Transfer(leader, unable.Name))
				term := s.Term()
				s.Sleep(within)
				s.Expect(rolledUpSince(s, term), "no rollup has landed in term %d or later", term)
			})
		})
	}
}

func TestABucketThatThrottlesEveryoneMovesNoLead(t *testing.T) {
	playCountingElections(t, 3, func(s *chaos.Stage) {
		expectNoElection(s, func() { s.AllAlike(chaos.BucketFlaky, siege) })
	})
}

func TestSlowDisksOnEveryWriterShedNoIngest(t *testing.T) {
	needDiskFaults(t)
	playOnHealthyDisks(t, func(s *chaos.Stage) {
		defer slowEveryDisk(s, 350*time.Millisecond)()
		s.Sleep(3 * time.Second)
		since := time.Now()
		s.Sleep(outage)
		saved, failed := firstAttempts(s, record.Write, since)
		s.Expect(saved > 0 && saved >= 9*failed, "%d writes of points were saved, and %d were not", saved, failed)
	})
}

// The change takes 5 s to cross a link of 10 Mbit/s. The checks see to the small changes around it.
func TestALargeChangeOnNarrowLinksIsAnswered(t *testing.T) {
	playWith(t, chaos.Config{Writers: 5, DetachDisks: true}, func(s *chaos.Stage) {
		writers := s.Core(model.Writer)
		for i, n := range writers {
			for _, other := range writers[:i] {
				defer s.Rig.Network.Narrow(10e6/8, fault.Between(n.Name, other.Name)...)()
			}
		}
		via, term, large := s.AwaitLeader(), s.Term(), chaos.LargeChange(20_000, 200)
		s.Await("the large change is saved or refused", func(ctx context.Context) error {
			if err := s.Commit(ctx, via, large); err != nil && api.RefusalIn(err) == nil {
				s.Sleep(time.Second)
				via = chaos.Except(writers, via)[0]
				return err
			}
			return nil
		})
		s.AwaitSaves()
		s.Sleep(vigil)
		s.Expect(s.Term() <= term+3, "the term went from %d to %d", term, s.Term())
	})
}

func followers(s *chaos.Stage) []*local.Node {
	return chaos.Except(s.Core(model.Writer), s.AwaitLeader())
}

func slowEveryDisk(s *chaos.Stage, delay time.Duration) (end func()) {
	set := func(state fault.DiskState) {
		for _, n := range s.Core(model.Writer) {
			s.Rig.Disk(n.Name).Set(state)
		}
	}
	set(fault.DiskState{Delay: delay})
	return func() { set(fault.DiskState{}) }
}

// firstAttempts counts the requests of a kind that were sent after a time, but for expired points.
func firstAttempts(s *chaos.Stage, kind record.Kind, since time.Time) (saved, failed int) {
	r := s.Record()
	for _, op := range r.Ops {
		switch {
		case op.Kind != kind || op.Again || op.Sent < r.At(since):
		case op.OK():
			saved++
		case op.Fail.HTTP != http.StatusUnprocessableEntity:
			failed++
		}
	}
	return saved, failed
}

func rolledUpSince(s *chaos.Stage, term uint64) bool {
	for _, op := range s.Record().Ops {
		for _, r := range op.Runs {
			if r.Kind == "rollup" && r.Term >= term {
				return true
			}
		}
	}
	return false
}
