package faults_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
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

// Each loss is followed by the death of another writer, so the cluster goes on only if the first
// one votes again.
func TestALostDiskIsReplacedUnattended(t *testing.T) {
	for _, f := range []chaos.Fault{chaos.Wipe, chaos.Damage, chaos.RollBack, chaos.Twin} {
		t.Run(f.Kind, func(t *testing.T) {
			play(t, 3, func(s *chaos.Stage) {
				victim := s.AwaitLeader()
				end := s.Inflict(f, victim)
				s.AwaitSaves()
				s.Sleep(2 * time.Second)
				end()
				s.AwaitReady(victim)
				defer s.Inflict(chaos.Kill, chaos.Except(s.Core(model.Writer), victim)[0])()
				s.AwaitSaves()
			})
		})
	}
}

func TestALostDiskNeverCompletesAMajority(t *testing.T) {
	for _, loss := range chaos.Losses {
		t.Run(string(loss), func(t *testing.T) {
			play(t, 3, func(s *chaos.Stage) { s.Amnesia(loss, false, outage) })
		})
	}
	t.Run("recent copy among five, with no bucket", func(t *testing.T) {
		play(t, 5, func(s *chaos.Stage) { s.Amnesia(chaos.RecentCopy, true, outage) })
	})
}

// Saved changes are lost beyond repair, so the record is not checked. The bucket, which can tell, is slow.
func TestNothingIsSavedOnceEveryDiskIsRolledBack(t *testing.T) {
	s := stage(t, chaos.Config{Writers: 3})
	writers := s.Core(model.Writer)
	for _, n := range writers {
		n.Freeze() // so that the copies are of one moment; each thaws its writer
	}
	var restores []func()
	for _, n := range writers {
		restores = append(restores, s.BackUp(n))
	}
	s.AwaitSaves()
	s.Sleep(vigil)
	for _, n := range writers {
		n.Freeze() // so that they die together, and no election leaves a trace
	}
	for _, restore := range restores {
		restore()
	}
	s.Rig.Bucket.SetLatency(fault.Latency{Median: 400 * time.Millisecond})
	returned := time.Now()
	for _, n := range writers {
		s.Expect(n.Start() == nil, "%s did not start", n.Name)
	}
	s.Sleep(record.LeadWithin)
	saved, _ := firstAttempts(s, record.Commit, returned)
	if s.Expect(saved == 0, "%d changes were saved on the shortened log", saved); s.Err() != nil {
		t.Fatal(s.Err())
	}
}

func TestPowerLossOnEveryNodeLosesNothingSaved(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		for i := range 4 {
			s.AwaitSaves()
			s.PowerLoss(i % 2)
			s.AwaitReady(s.Nodes()...)
		}
		s.AwaitRun(s.Term())
	})
}

func TestNodesThatTheLogLeftBehindCatchUp(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		fetches := func() (count int) {
			for _, n := range s.Core(model.Writer) {
				log, _ := os.ReadFile(n.Log) // a log that cannot be read shows none
				count += strings.Count(string(log), "fetching a snapshot")
			}
			return count
		}
		before := fetches()
		s.Outrun(chaos.Kill)
		s.AwaitReady(s.Nodes()...)
		s.Expect(fetches() > before, "no writer needed a snapshot, so the log was not trimmed")
		s.PowerLoss(1)
	})
}

func TestADirectoryServesOnlyItsRoleAndCluster(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		writer, reader := s.Core(model.Writer)[0], s.Core(model.Reader)[0]
		expectRefusedStart(s, writer, "role", "--role", "reader")
		expectRefusedStart(s, reader, "role", "--role", "writer")

		other, err := local.Start(t.Context(), local.Config{Dir: t.TempDir(), Writers: 1})
		if s.Expect(err == nil, "%v", err); err != nil {
			return
		}
		defer other.Close()
		stranger := other.Nodes()[0]
		stranger.Kill()
		// Until its bucket answers, it is a node of the other cluster, whose status does not belong in this record.
		expectRefusedStart(s, writer, "cluster", "--data", stranger.Data, "--listen", "127.0.0.1:0")
		s.Expect(other.Start(t.Context()) == nil, "the other cluster's directory was harmed")
	})
}

// expectRefusedStart restarts a node with other flags, and expects it to end and name the cause.
func expectRefusedStart(s *chaos.Stage, n *local.Node, cause string, flags ...string) {
	restart := s.Inflict(chaos.Kill, n)
	usual := n.Flags
	n.Flags = append(n.Flags, flags...)
	s.Expect(errors.Join(os.Truncate(n.Log, 0), n.Start()) == nil, "%s did not start", n.Name)
	s.Await(n.Name+" ends", func(context.Context) error {
		if n.Running() {
			return errors.New("it runs")
		}
		return nil
	})
	lines := strings.Split(n.LogTail(), "\n")
	s.Expect(n.Wait() != nil && strings.Contains(lines[len(lines)-1], cause), "with %v, %s said:\n%s", flags, n.Name, n.LogTail())
	n.Flags = usual
	restart()
	s.AwaitReady(n)
}

func TestDeadWritersAreKeptAndDeadReadersExpire(t *testing.T) {
	play(t, 5, func(s *chaos.Stage) {
		writers := s.Core(model.Writer)
		s.Visit(0)
		for _, n := range writers[:2] {
			s.Inflict(chaos.Wipe, n)()
			s.AwaitReady(n)
		}
		for _, n := range writers[2:4] {
			defer s.Inflict(chaos.Kill, n)()
		}
		s.AwaitSaves()
		awaitStatus(s, s.AwaitLeader(), "the status is true", func(status *api.GetStatusResponse) bool {
			return status.FailureTolerance != nil && *status.FailureTolerance == 0 && len(local.Voters(status)) == 5 && len(status.Members) == 7
		})
	})
}

// The catalog judges a file by its newest row, so only the writer can refuse an expired one.
func TestAWriterWithNoCatalogYetSavesNoExpiredPoint(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		writer := chaos.Except(s.Core(model.Writer), s.AwaitLeader())[0]
		heal := s.Inflict(chaos.Isolate, writer)
		s.Inflict(chaos.Wipe, writer)()
		awaitStatus(s, writer, "it looks for a leader", func(status *api.GetStatusResponse) bool {
			return strings.Contains(status.Waiting, "admit")
		})
		defer heal()
		time.AfterFunc(300*time.Millisecond, heal)
		now := time.Now()
		lines := fmt.Sprintf("expiring other=1 %d\nexpiring other=1 %d\n", now.Add(-15*time.Second).UnixNano(), now.UnixNano())
		reply, err := http.Post(writer.URL()+"/api/v2/write", "text/plain", strings.NewReader(lines))
		if s.Expect(err == nil, "%v", err); err == nil {
			reply.Body.Close()
			s.Expect(reply.StatusCode != http.StatusNoContent, "an expired point was saved")
		}
	})
}
