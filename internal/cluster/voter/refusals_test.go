package voter_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// The tests of package node run in real time, and so can only wait for a refusal that names its cause. These demand it of the first.

func TestWritersThatCannotRuleOutARestoreBlameTheBucketAtOnce(t *testing.T) {
	need.Long(t)
	for name, prepare := range map[string]func(*testing.T, *sim.Script){
		"a restore has ended their cluster": func(t *testing.T, s *sim.Script) {
			all(s, (*sim.Node).Crash)
			restoreNow(t, s)
			setBucket(false, s.Nodes...)
		},
		"one runs on through a restore": func(t *testing.T, s *sim.Script) {
			s.Nodes[0].Crash()
			s.Nodes[1].Crash()
			setBucket(false, s.Nodes...)
			restoreNow(t, s)
		},
		"a restore lacks its last step": func(t *testing.T, s *sim.Script) {
			all(s, (*sim.Node).Crash)
			restoreAllButTheClaim(t, s)
			setBucket(false, s.Nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.InSeeds(t, 3, func(t *testing.T, seed uint64) {
				s := startSettled(t, seed)
				prepare(t, s)
				all(s, (*sim.Node).Start)
				for _, n := range s.Nodes {
					s.Await(n.Name+" follows a leader", promised, func() bool { return n.Status().Leader != "" && n.Status().Waiting == "" })
				}
				mustRefuseFor(t, s, "bucket")
			})
		})
	}
}

func TestWritersThatStartInTheMiddleOfARestoreNameItAtOnce(t *testing.T) {
	sim.InSeeds(t, 3, func(t *testing.T, seed uint64) {
		s := startSettled(t, seed)
		all(s, (*sim.Node).Crash)
		restoreAllButTheClaim(t, s)
		all(s, (*sim.Node).Start)
		for _, n := range s.Nodes {
			s.Await(n.Name+" has met the stopper", promised, func() bool { return strings.Contains(n.Status().Waiting, "a restore has ended") })
		}
		mustRefuseFor(t, s, "restore")
	})
}

// startSettled returns three writers that have saved a change, and whose directories know their bucket.
func startSettled(t *testing.T, seed uint64) *sim.Script {
	s := sim.Start(t, sim.Config{Writers: 3, Seed: seed, Place: bucket.Place{Location: bucket.Location{Bucket: "first"}}})
	s.Commit(s.Nodes[0]).Succeeds(time.Second)
	s.Run(2 * time.Second)
	return s
}

func restoreAllButTheClaim(t *testing.T, s *sim.Script) {
	r := s.Restore(0)
	r.Machine.Deny(layout.ClaimKey)
	s.Await("the restore ends", time.Minute, func() bool { return r.Done })
	equal(t, "it has failed", r.Err != nil, true)
	equal(t, "the stoppers", s.Reached["the archive is fenced"], 1)
}

// mustRefuseFor demands that each writer refuse its first change, in words that name the cause, and its first read.
func mustRefuseFor(t *testing.T, s *sim.Script, cause string) {
	t.Helper()
	for _, n := range s.Nodes {
		reply := s.Commit(n)
		reply.IsRefused(model.NoMajority)
		if !strings.Contains(reply.Err.Error(), cause) {
			t.Errorf("%s does not name the %s: %v", n.Name, cause, reply.Err)
		}
		s.Confirm(n).IsRefused(model.NoMajority)
	}
}
