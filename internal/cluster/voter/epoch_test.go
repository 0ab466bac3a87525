package voter_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// With the bucket down, the writers in these tests see just what they would if a restore had ended their cluster.

// atEachLevel plays a test at each level that is served.
func atEachLevel(t *testing.T, play func(t *testing.T, writers func(int) sim.Config)) {
	t.Parallel()
	for _, at := range []level.Level{level.Served, level.Newest} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) {
			if at == level.Served {
				need.Long(t)
			}
			play(t, func(n int) sim.Config { return sim.Config{Writers: n, Level: at} })
		})
	}
}

// mustWaitForTheBucket demands that no writer confirms a change or a read until only the given one has the bucket again.
func mustWaitForTheBucket(t *testing.T, s *sim.Script, first *sim.Node) {
	t.Helper()
	equal(t, "nothing is confirmed", outage(s, 30*ms, 5*time.Second, s.Nodes...) >= 5*time.Second, true)
	equal(t, "a writer leads", s.Leader() != nil, true)
	for _, n := range s.Nodes {
		_, label := n.Read()
		equal(t, n.Name+" calls itself fresh", label.Staleness < 5*time.Second, false)
		equal(t, n.Name+" confirms a read", s.Confirm(n).Wait().Err == nil, false)
	}
	setBucket(true, first)
	began := s.Now()
	for _, n := range s.Nodes {
		outage(s, 30*ms, time.Minute, n)
	}
	atMost(t, "time until each writer has saved a change", s.Now()-began, 10*time.Second)
}

func TestALeaderThatWakesAmongRestartedWritersConfirmsNoChangeThatItHadTaken(t *testing.T) {
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(3))
		sever(s, leader, followers...)
		setBucket(false, s.Nodes...)
		change := s.NewChange()
		taken := s.Send(leader, change)
		s.Run(5 * ms)
		leader.Pause()
		for _, n := range followers {
			n.Crash()
			n.Start()
		}
		s.Heal()
		leader.Resume()
		equal(t, "it is confirmed", taken.Wait().Err == nil, false)
		s.Run(time.Second)
		equal(t, "its retry is confirmed", s.Send(leader, change).Wait().Err == nil, false)
		mustWaitForTheBucket(t, s, leader)
	})
}

func TestALeaderThatWakesAmongRestartedWritersConfirmsNoReadBeforeTheirPulses(t *testing.T) {
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(3))
		setBucket(false, s.Nodes...)
		leader.Pause()
		for _, n := range followers {
			n.Crash()
			n.Start()
		}
		s.Run(time.Second)
		s.Intercept = func(_, to *sim.Node, m proto.Message) bool {
			pulse, _ := m.(*peerpb.Pulse)
			return to == leader && (pulse.GetTrusted() || pulse.GetLeader() != 0)
		}
		leader.Resume()
		for range time.Second / ms {
			leader.ReadIndex(func(_ model.Position, err error) {
				if err == nil {
					t.Error("it has confirmed a read")
				}
			})
			s.Run(ms)
		}
	})
}

func TestWritersThatStoodStillForAsLongAsARestoreWatchesWaitForTheBucket(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		for name, still := range map[string]func(*sim.Script, *sim.Node){
			"paused":    func(_ *sim.Script, n *sim.Node) { n.Pause() },
			"suspended": func(_ *sim.Script, n *sim.Node) { n.Suspend() },
			"cut off":   func(s *sim.Script, n *sim.Node) { s.Isolate(n) },
		} {
			for _, size := range []struct{ writers, restarted int }{{3, 0}, {3, 1}, {5, 2}} {
				t.Run(name, func(t *testing.T) {
					s, leader, followers := start(t, writers(size.writers))
					setBucket(false, s.Nodes...)
					for _, n := range followers[:size.restarted] {
						n.Crash()
					}
					for _, n := range s.Select((*sim.Node).Up) {
						still(s, n)
					}
					s.Run(timers.RestoreWatch)
					s.Heal()
					all(s, (*sim.Node).Resume)
					for _, n := range followers[:size.restarted] {
						n.Start()
					}
					mustWaitForTheBucket(t, s, leader)
				})
			}
		}
	})
}

func TestWritersThatRestartWithoutTheBucketBlameItAtOnce(t *testing.T) {
	for _, at := range []level.Level{level.Served, level.Newest} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) {
			sim.InSeeds(t, 3, func(t *testing.T, seed uint64) {
				s := sim.Start(t, sim.Config{Writers: 3, Seed: seed, Level: at})
				s.Commit(s.Nodes[0]).Succeeds(time.Second)
				s.Run(2 * time.Second)
				all(s, (*sim.Node).Crash)
				setBucket(false, s.Nodes...)
				all(s, (*sim.Node).Start)
				for _, n := range s.Nodes {
					s.Await(n.Name+" follows a leader", promised, func() bool { return n.Status().Leader != "" && n.Status().Waiting == "" })
				}
				for _, n := range s.Nodes {
					reply := s.Commit(n)
					reply.IsRefused(model.NoMajority)
					equal(t, "it names the bucket", strings.Contains(reply.Err.Error(), "bucket"), true)
				}
			})
		})
	}
}

func TestALongLackOfAMajorityIsNotBlamedOnTheBucket(t *testing.T) {
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(3))
		followers[0].Crash()
		followers[1].Crash()
		s.Run(timers.RestoreWatch)
		equal[error](t, "the refusal", s.Commit(leader).Wait().Err, requests.ErrNoMajority)
		equal[error](t, "that of an order", s.Send(leader, s.NewPriority(leader, 2)).Wait().Err, requests.ErrNoMajority)
	})
}

func TestAWriterThatAloneStoodStillNeedsNoBucket(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, _, followers := start(t, writers(5))
		setBucket(false, s.Nodes...)
		followers[0].Pause()
		s.Run(timers.RestoreWatch)
		followers[0].Resume()
		s.Run(time.Second)
		equal(t, "a change through it", s.Commit(followers[0]).Wait().Err, nil)
	})
}

func TestAClusterThatStoodStillForLessThanARestoreWatchesNeedsNoBucket(t *testing.T) {
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, _ := start(t, writers(3))
		setBucket(false, s.Nodes...)
		leader.Crash()
		s.Run(30 * time.Second)
		leader.Start()
		mustSave(t, s)
	})
}

func TestAStrongQuorumOfWhichUnderHalfRestartsNeedsNoBucket(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		for size, restarted := range map[int]int{4: 1, 5: 2} {
			t.Run(fmt.Sprint(size), func(t *testing.T) {
				s, _, followers := start(t, writers(size))
				followers[0].Crash()
				setBucket(false, s.Nodes...)
				for _, n := range followers[1:][:restarted] {
					n.Crash()
					n.Start()
				}
				mustSave(t, s)
			})
		}
	})
}

func TestAMinorityThatWasFrozenWithItsClocksVouchesForNoEpoch(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(5))
		setBucket(false, s.Nodes...)
		frozen, restarted := []*sim.Node{leader, followers[0]}, followers[1:]
		for _, n := range frozen {
			n.Suspend()
		}
		for _, n := range restarted {
			n.Crash()
		}
		s.Run(timers.RestoreWatch)
		for _, n := range frozen {
			n.Skew = -timers.RestoreWatch
			n.Resume()
		}
		for _, n := range restarted {
			n.Start()
		}
		mustWaitForTheBucket(t, s, leader)
	})
}

// A restore that cannot reach the two does not see them wake, and apply the entries that waited in their sockets.
func TestWritersThatWakeUnseenDuringARestoreVouchForNoEpoch(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(5))
		paused, restarted := followers[:2], []*sim.Node{leader, followers[2], followers[3]}
		for _, n := range paused {
			n.Pause()
			s.Commit(leader).Succeeds(time.Second)
		}
		setBucket(false, s.Nodes...)
		for _, n := range restarted {
			n.Pause()
		}
		s.Run(25 * time.Second)
		for _, n := range paused {
			n.Resume()
		}
		s.Run(timers.RestoreWatch - 25*time.Second)
		for _, n := range restarted {
			n.Crash()
			n.Start()
		}
		equal(t, "nothing is confirmed", outage(s, 30*ms, 5*time.Second, s.Nodes...) >= 5*time.Second, true)
	})
}

func TestWritersWhoseDisksGoOnDuringARestoreVouchForNoEpoch(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(5))
		stalled, restarted := followers[:2], []*sim.Node{leader, followers[2], followers[3]}
		for _, n := range stalled {
			n.StallDisk(true)
		}
		s.Commit(leader).Succeeds(time.Second)
		s.Run(promptly)
		setBucket(false, s.Nodes...)
		for _, n := range restarted {
			n.Crash()
		}
		s.Run(25 * time.Second)
		for _, n := range stalled {
			n.StallDisk(false)
		}
		s.Run(timers.RestoreWatch - 25*time.Second)
		for _, n := range restarted {
			n.Start()
		}
		mustWaitForTheBucket(t, s, leader)
	})
}

func TestWritersThatRestartInTurnDuringARestoreVouchForNoEpoch(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(5))
		down, restarted := followers[:2], []*sim.Node{leader, followers[2], followers[3]}
		setBucket(false, s.Nodes...)
		for _, n := range down {
			n.Crash()
		}
		s.Run(15 * time.Second)
		for _, n := range restarted {
			n.Crash()
			n.Start()
			s.Run(6 * time.Second)
		}
		s.Run(timers.RestoreWatch - 33*time.Second)
		for _, n := range down {
			n.Start()
		}
		equal(t, "nothing is confirmed", outage(s, 30*ms, 5*time.Second, s.Nodes...) >= 5*time.Second, true)
	})
}

// See journal/bugs/peers-sight-renews-the-trust-in-the-epoch.md.
func TestWritersThatRestartAndSeeTheBucketThroughAPeerVouchForNoEpoch(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		s, leader, followers := start(t, writers(7))
		down, restarted := followers[:4], followers[4:]
		for _, n := range down {
			n.Crash()
		}
		setBucket(false, followers...)
		s.Run(20 * time.Second)
		for _, n := range restarted {
			n.Crash()
			n.Start()
		}
		s.Run(10 * time.Second)
		setBucket(false, leader)
		s.Run(timers.RestoreWatch - 30*time.Second)
		for _, n := range down {
			n.Start()
		}
		equal(t, "nothing is confirmed", outage(s, 30*ms, 5*time.Second, s.Nodes...) >= 5*time.Second, true)
	})
}

func TestWritersThatGoOnSavingNeverDoubtTheirEpoch(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(t *testing.T, writers func(int) sim.Config) {
		for name, hinder := range map[string]func(s *sim.Script, followers []*sim.Node){
			"the followers hear only the leader": func(s *sim.Script, followers []*sim.Node) {
				for i, n := range followers {
					sever(s, n, followers[i+1:]...)
				}
			},
			"the disks and the links are slow": func(s *sim.Script, _ []*sim.Node) {
				all(s, func(n *sim.Node) { n.Sync = 1500 * ms })
				for ; s.Delay < 600*ms; s.Delay += 10 * ms {
					s.Run(100 * ms)
				}
			},
			"the clocks are hours apart": func(s *sim.Script, _ []*sim.Node) {
				for i, n := range s.Nodes {
					n.Skew = -time.Duration(i) * time.Hour
				}
			},
		} {
			t.Run(name, func(t *testing.T) {
				s, _, followers := start(t, writers(5))
				hinder(s, followers)
				setBucket(false, s.Nodes...)
				doubted := false
				s.Intercept = func(_, _ *sim.Node, m proto.Message) bool {
					pulse, _ := m.(*peerpb.Pulse)
					doubted = doubted || pulse.GetEpochInDoubt()
					return false
				}
				s.Run(timers.RestoreWatch)
				equal(t, "a writer has doubted", doubted, false)
				s.Commit(followers[0]).Succeeds(time.Minute)
			})
		}
	})
}
