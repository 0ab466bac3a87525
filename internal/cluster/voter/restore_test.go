package voter_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// restoreNow restores with no watch, and returns the index at which the restored state ends.
func restoreNow(t *testing.T, s *sim.Script) uint64 {
	t.Helper()
	r := s.Restore(0)
	s.Await("the restore ends", promised, func() bool { return r.Done })
	equal(t, "its error", r.Err, nil)
	return r.Index
}

// confirmFor sends a plain commit every 10 ms, and returns when each index was confirmed.
func confirmFor(s *sim.Script, through *sim.Node, d time.Duration) map[uint64]time.Duration {
	confirmed := map[uint64]time.Duration{}
	for range d / (10 * ms) {
		through.Attempt(s.NewChange(), func(at model.Position, err error) {
			if err == nil {
				confirmed[at.Index] = s.Now()
			}
		})
		s.Run(10 * ms)
	}
	return confirmed
}

func TestTheLossOfEveryDiskCostsOnlyThePlainCommitsOfTheLastMoment(t *testing.T) {
	need.Long(t)
	for lasts := time.Second; lasts < 1400*ms; lasts += 50 * ms {
		t.Run(lasts.String(), func(t *testing.T) {
			s, _, f := start(t, writers(3))
			all(s, func(n *sim.Node) { n.BucketLatency = 50 * ms })
			confirmed, disaster := confirmFor(s, f[0], lasts), s.Now()
			all(s, (*sim.Node).Wipe)
			s.Run(time.Second)
			restored := restoreNow(t, s)
			equal(t, "commits were confirmed", len(confirmed) > 90, true)
			for index, at := range confirmed {
				if index > restored {
					atMost(t, "the age of a lost commit", disaster-at, 400*ms)
				}
			}
		})
	}
}

func TestTheLossOfEveryDiskInAnOutageCostsThePlainCommitsOfThatOutage(t *testing.T) {
	s, _, f := start(t, writers(3))
	before := s.Commit(f[0]).Succeeds(promptly)
	s.Run(400 * ms)
	setBucket(false, s.Nodes...)
	during := confirmFor(s, f[0], 3*time.Second)
	all(s, (*sim.Node).Wipe)
	restored := restoreNow(t, s)
	equal(t, "the commit from before is restored", restored >= before.Index, true)
	equal(t, "commits were confirmed", len(during) > 250, true)
	for index := range during {
		equal(t, "one of the outage is restored", index <= restored, false)
	}
}

// This is the stated limit. These writers see just what they would in an outage of the bucket.
func TestAQuorumThatIsWronglyDeclaredDeadStopsAtTheStopperAndNamesItsCommits(t *testing.T) {
	need.Long(t)
	for _, test := range []struct {
		name              string
		frozen, restarted bool
	}{{name: "it ran on"}, {name: "it was frozen with its clocks", frozen: true}, {name: "it restarted before it saw the stopper", restarted: true}} {
		t.Run(test.name, func(t *testing.T) {
			s, leader, f := start(t, writers(5))
			setBucket(false, s.Nodes...)
			if s.Run(time.Second); test.frozen {
				all(s, (*sim.Node).Suspend)
			}
			restoreNow(t, s)
			if test.frozen {
				s.Run(30 * time.Second)
				all(s, func(n *sim.Node) { n.Skew = -30 * time.Second; n.Resume() })
			}
			lost := confirmFor(s, f[0], time.Second)
			equal(t, "it has confirmed commits", len(lost) > 50, true)

			if test.restarted {
				all(s, (*sim.Node).Crash)
			} else {
				setBucket(true, f[1]) // The leader still cannot see the bucket.
				s.Await("the leader has stopped", 3*time.Second, func() bool { return leader.Status().Waiting != "" })
				s.Commit(leader).IsRefused(model.NoMajority)
				s.Confirm(leader).IsRefused(model.NoMajority)
			}
			setBucket(true, s.Nodes...)
			all(s, (*sim.Node).Start)
			s.Await("all have set their directories aside", promised, func() bool {
				return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return len(n.Unarchived()) == 0 })
			})
			for index := range lost {
				named := slices.ContainsFunc(leader.Unarchived(), func(u node.Unarchived) bool { return u.Change == "added" && u.Index == index })
				equal(t, fmt.Sprint("the commit at ", index, " is named"), named, true)
			}
			mustSave(t, s)
		})
	}
}

func TestWritersThatSeeNoStopperAndCannotExtendTheArchiveConfirmNothing(t *testing.T) {
	s, _, _ := start(t, writers(3))
	all(s, (*sim.Node).Crash)
	all(s, func(n *sim.Node) { n.Deny(layout.LogPrefix); n.Start() })
	equal(t, "nothing is confirmed", outage(s, 100*ms, 5*time.Second, s.Nodes...) >= 5*time.Second, true)
	s.Confirm(s.Leader()).IsRefused(model.NoMajority)
	s.Nodes[0].Deny()
	mustSave(t, s)
}

func TestAnEmptySegmentThatTheBucketRefusesProvesNothing(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.Tail{Entries: 8, Bytes: 1 << 20}})
	all(s, func(n *sim.Node) { n.Deny(layout.LogPrefix, "_keelson/checkpoints/") })
	confirmFor(s, leader, time.Second)
	all(s, (*sim.Node).Pause)
	s.Run(timers.RestoreWatch)
	all(s, (*sim.Node).Resume)
	equal(t, "nothing is confirmed", outage(s, 100*ms, 5*time.Second, s.Nodes...) >= 5*time.Second, true)
	all(s, func(n *sim.Node) { n.Deny("_keelson/checkpoints/") })
	mustSave(t, s)
	equal(t, "an empty segment was the proof", s.Reached["an empty segment proves the epoch"] > 0, true)
}

// The restore cannot see their witnesses, so only the archive decides.
func TestOfARestoreAndWritersThatWakeAsItEndsOnlyOneGoesOn(t *testing.T) {
	need.Long(t)
	t.Parallel()
	begin := func() (*sim.Script, *sim.Restoration) {
		s := sim.Start(t, writers(3))
		all(s, func(n *sim.Node) { n.Pause(); n.Deny(layout.WitnessPrefix) })
		s.Run(time.Second)
		return s, s.Restore(timers.RestoreWatch)
	}
	raceTheStopper(t, begin, func(s *sim.Script) map[uint64]time.Duration { return confirmFor(s, s.Nodes[0], time.Second) })
}

// No checkpoint can land, so these writers can add only empty segments. Those must decide the race, and release no answer that waits.
func TestOfARestoreAndWritersWithOnlyEmptySegmentsOnlyOneGoesOn(t *testing.T) {
	need.Long(t)
	t.Parallel()
	begin := func() (*sim.Script, *sim.Restoration) {
		s := sim.Start(t, sim.Config{Writers: 3, Tail: voter.Tail{Entries: 8, Bytes: 1 << 20}})
		setBucket(false, s.Nodes...)
		confirmFor(s, s.Leader(), time.Second)
		all(s, func(n *sim.Node) { n.Pause(); n.Deny(layout.WitnessPrefix, "_keelson/checkpoints/") })
		s.Run(time.Second)
		setBucket(true, s.Nodes...)
		return s, s.Restore(timers.RestoreWatch)
	}
	raceTheStopper(t, begin, func(s *sim.Script) map[uint64]time.Duration {
		waiting := s.Send(s.Nodes[0], choosing(model.Archived, s.NewChange()))
		confirmed := confirmFor(s, s.Nodes[0], 5*time.Second)
		equal(t, "an answer that waits for the archive is given", waiting.Wait().Err == nil, false)
		return confirmed
	})
}

// raceTheStopper wakes paused writers at several times just before a restore's stopper. Either they confirm commits or it ends their epoch.
func raceTheStopper(t *testing.T, begin func() (*sim.Script, *sim.Restoration), commit func(*sim.Script) map[uint64]time.Duration) {
	s, _ := begin()
	untilStopper := s.Await("the archive is fenced", time.Minute, func() bool { return s.Reached["the archive is fenced"] > 0 })
	won := map[bool]int{}
	for early := time.Duration(0); early <= 600*ms; early += 50 * ms {
		s, r := begin()
		s.Run(untilStopper - early)
		all(s, (*sim.Node).Resume)
		confirmed := commit(s)
		s.Await("the restore ends", promised, func() bool { return r.Done })
		fenced := s.Reached["the archive is fenced"] > 0
		ended := slices.ContainsFunc(slices.Collect(maps.Keys(confirmed)), func(index uint64) bool { return index <= s.View().Position().Index })
		if won[fenced]++; fenced == ended || !fenced && !errors.Is(r.Err, restore.ErrAlive) {
			t.Errorf("with writers that woke %v before the stopper, the restore got %v, and the old cluster confirmed commits: %v", early, r.Err, ended)
		}
	}
	equal(t, "each has won", len(won), 2)
}

// The first changes go into the log with the entry that proves the epoch, and the first write of the ledger has its ETag.
func TestABareMajorityThatRestartsOnASlowBucketSavesInTime(t *testing.T) {
	need.Long(t)
	for seed := range uint64(7) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, f := start(t, sim.Config{Writers: 3, Seed: seed})
			all(s, func(n *sim.Node) { n.BucketLatency = time.Second; n.Crash() })
			leader.Start()
			f[0].Start()
			atMost(t, "time with no change saved", outage(s, 100*ms, time.Minute, leader, f[0]), promised)
		})
	}
}

// The chain must resume from a checkpoint, which the writers have to make while they are in doubt.
func TestWritersThatAllRestartInAnOutageThatTheLogDoesNotOutlastSaveOnceItEnds(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: voter.Tail{Entries: 8, Bytes: 1 << 20}})
	setBucket(false, s.Nodes...)
	confirmFor(s, leader, 5*time.Second)
	all(s, (*sim.Node).Crash)
	setBucket(true, s.Nodes...)
	all(s, (*sim.Node).Start)
	began := s.Now()
	mustSave(t, s)
	s.Await("it resumes", began+promised-s.Now(), func() bool { return s.Reached["the archive resumes from a checkpoint"] > 0 })
	equal(t, "it has resumed", s.Reached["the archive resumes from a checkpoint"], 1)
}

func TestAStrongQuorumConfirmsThroughALongOutageOfTheBucketWhileItIsRolled(t *testing.T) {
	need.Long(t)
	s, _, _ := start(t, writers(5))
	setBucket(false, s.Nodes...)
	for _, n := range slices.Concat(s.Nodes, s.Nodes) {
		s.Run(time.Minute)
		n.Crash()
		n.Start()
		s.AwaitReady(n)
		s.Commit(n).Succeeds(time.Second)
		s.Confirm(n).Succeeds(time.Second)
	}
}
