package faults_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/model"
)

// Slow links leave old heartbeat replies in flight, to reach the leader after it has been deposed.
// Nothing newer reaches it, so it wakes in the belief that it leads.
func TestOldHeartbeatRepliesVouchForNoRead(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		for range 3 {
			leader := s.AwaitLeader()
			var inbound []fault.Link
			for _, follower := range chaos.Except(s.Core(model.Writer), leader) {
				inbound = append(inbound, fault.Link{From: follower.Name, To: leader.Name})
			}
			const delay = 50 * time.Millisecond
			quicken := s.Rig.Network.Slow(delay, inbound...)
			s.Sleep(time.Second)
			thaw := s.Inflict(chaos.Freeze, leader)
			s.Sleep(delay)
			heal := s.Inflict(chaos.Deafen, leader)
			s.AwaitSaves()
			s.Sleep(2 * time.Second)
			thaw()
			s.Sleep(time.Second)
			quicken()
			heal()
			s.AwaitReady(leader)
		}
	})
}

func TestAFencedWriteStaysFencedAfterMoreTermsAndCollection(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		status := s.Depose(chaos.IsOutput, func() {}, func() {
			s.Await("the lead moves again", func(context.Context) error { return s.Transfer(s.AwaitLeader(), "") })
			s.AwaitRun(s.Term())
			s.Sleep(vigil) // twice the grace
		})
		s.Expect(status == http.StatusPreconditionFailed, "the bucket answered %d", status)
	})
}

// The successor's seal is slow, and the old upload overtakes it. The checks judge when that was.
func TestNoOldUploadLandsOnceTheNewTermIsInTheHead(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		upload := s.HoldNext(chaos.IsOutput)
		defer upload.Lift()
		request := s.AwaitHit(upload)
		if s.Err() != nil {
			return
		}
		seal := s.Rig.Bucket.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
			return r.Key == request.Key && r.Node != request.Node && r.Method == http.MethodPut
		}})
		defer seal.Lift()
		defer s.Inflict(chaos.Freeze, s.Node(request.Node))()
		s.AwaitHit(seal)
		s.Sleep(time.Second)
		upload.Lift()
		s.Sleep(time.Second)
	})
}

func TestARollupLandsOnceIfTheLeaderDiesAfterItsUpload(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) { dieAfterUpload(s, chaos.IsOutput)() })
}

func TestCountsHoldIfACompactorDiesAfterItsUpload(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		defer dieAfterUpload(s, chaos.IsCompaction)()
		half := false
		defer s.Rig.Bucket.Inject(fault.BucketFault{Status: http.StatusServiceUnavailable, Match: func(r fault.Request) bool {
			half = half != chaos.IsDelete(r)
			return half && chaos.IsDelete(r)
		}}).Lift()
		second, err := s.Add(model.Compactor)
		s.Expect(err == nil, "%v", err)
		// What the dead compactor had sent may still arrive.
		upload := s.HoldNext(func(r fault.Request) bool { return chaos.IsCompaction(r) && r.Node == second.Name })
		s.AwaitHit(upload)
		upload.Lift()
		s.Sleep(vigil)
	})
}

// It starts from a checkpoint that is older than the claim. Waiting out the lease takes too long.
func TestARestartedCompactorSealsTheClaimThatItLeftOpen(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		upload := s.HoldNext(chaos.IsCompaction)
		defer upload.Lift()
		key := s.AwaitHit(upload).Key
		seal := s.HoldNext(func(r fault.Request) bool { return r.Key == key })
		defer seal.Lift()
		s.Inflict(chaos.Kill, s.Core(model.Compactor)[0])()
		s.AwaitHit(seal)
	})
}

// dieAfterUpload kills the node that sends the next matching upload, and lets the upload land.
func dieAfterUpload(s *chaos.Stage, match func(fault.Request) bool) (restart func()) {
	upload := s.HoldNext(match)
	defer upload.Lift()
	if n := s.Node(s.AwaitHit(upload).Node); n != nil {
		return s.Inflict(chaos.Kill, n)
	}
	return func() {}
}

func TestADeleteSurvivesACompactionThatReadBeforeIt(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		upload := s.HoldNext(chaos.IsCompaction)
		s.AwaitHit(upload)
		err := s.Load.Delete(record.Block{Last: record.Series - 1, To: time.Hour})
		s.Expect(err == nil, "%v", err)
		upload.Lift()
		s.Sleep(2 * time.Second)
	})
}

// The reader's files are compacted away and deleted. It may fail a query, but not shorten one.
func TestAReaderThatIsCutOffNeverAnswersInPart(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		s.AwaitRun(s.Term())
		defer s.Inflict(chaos.Isolate, s.Core(model.Reader)[0])()
		s.Sleep(2 * vigil)
	})
}

func TestTheSweepCannotRaceWithALateCommit(t *testing.T) {
	playWith(t, chaos.Config{Writers: 3, IDHorizon: 5 * time.Second}, func(s *chaos.Stage) {
		writer := chaos.Except(s.Core(model.Writer), s.AwaitLeader())[0]
		upload := s.HoldNext(func(r fault.Request) bool {
			return r.Node == writer.Name && r.Method == http.MethodPut && !strings.HasPrefix(r.Key, "_keelson/") && !strings.HasSuffix(r.Key, ".trial")
		})
		key := s.AwaitHit(upload).Key
		defer s.Inflict(chaos.Freeze, writer)()
		upload.Lift()
		sweep := s.HoldNext(func(r fault.Request) bool { return slices.Contains(r.Deletes, key) })
		s.AwaitHit(sweep)
		sweep.Lift()
	})
}
