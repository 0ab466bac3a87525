package faults_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/model"
)

// outage is long enough for the refusals in it to be judged.
const outage = 3 * record.NoticeWithin

func TestABareMajorityWithNoBucketSavesOrRefuses(t *testing.T) {
	for _, f := range []chaos.Fault{chaos.BucketThrottled, chaos.BucketCut} {
		t.Run(f.Kind, func(t *testing.T) {
			play(t, 3, func(s *chaos.Stage) {
				s.BareMajority(chaos.Kill, f, outage)
				s.AwaitSaves()
			})
		})
	}
}

// Two of the three that are left must not wait for the removed writer, or for its replacement.
func TestAnAnsweredRemovalSurvivesAPowerLoss(t *testing.T) {
	play(t, 3, func(s *chaos.Stage) {
		for range 3 {
			s.PowerLossWithout(s.Replace(followers(s)[0]))
			s.AwaitReady(s.Core(model.Writer)...)
		}
	})
}

// A bucket that takes a second to answer is allowed 10 s on top of the promised time.
func TestARestartedWriterCompletesAMajorityOnASlowBucket(t *testing.T) {
	playWith(t, chaos.Config{Writers: 5, DetachDisks: true}, func(s *chaos.Stage) {
		f := followers(s)
		defer s.Inflict(chaos.Kill, f[0])()
		defer s.Inflict(chaos.Kill, f[1])()
		s.Rig.Bucket.SetLatency(fault.Latency{Median: time.Second})
		defer s.Rig.Bucket.SetLatency(fault.Latency{})
		s.Sleep(3 * time.Second)
		s.AwaitSaves()
		allowance := sync.OnceFunc(s.Announce("restart in a bare majority", record.Doubtful, f[2]))
		defer allowance()
		s.Inflict(chaos.Kill, f[2])()
		defer time.AfterFunc(10*time.Second, allowance).Stop()
		s.AwaitSaves()
	})
}

func TestARestartedWriterCompletesAMajorityThroughItsPeersBucket(t *testing.T) {
	playOnHealthyDisks(t, func(s *chaos.Stage) {
		f := followers(s)
		defer s.Inflict(chaos.Kill, f[0])()
		defer s.Rig.Bucket.Inject(fault.BucketFault{Node: f[1].Name, Status: http.StatusForbidden}).Lift()
		allowance := s.Announce("restart in a bare majority", record.Doubtful, f[1])
		s.Inflict(chaos.Kill, f[1])()
		allowance()
		s.Sleep(siege)
		s.AwaitSaves()
	})
}

func TestRestartingAFollowerCostsNoTerm(t *testing.T) {
	for _, c := range []struct{ writers, down int }{{3, 0}, {5, 1}} {
		t.Run(fmt.Sprintf("%d of %d down", c.down, c.writers), func(t *testing.T) {
			playCountingElections(t, c.writers, func(s *chaos.Stage) {
				f, term := followers(s), s.Term()
				for _, n := range f[:c.down] {
					defer s.Inflict(chaos.Kill, n)()
				}
				for _, stop := range []chaos.Fault{chaos.Kill, chaos.Terminate, chaos.PowerCut} {
					for _, n := range f[c.down:] {
						s.Inflict(stop, n)()
						s.AwaitReady(n)
						s.AwaitSaves()
					}
				}
				s.Sleep(time.Second)
				s.Expect(s.Term() == term, "the term went from %d to %d", term, s.Term())
			})
		})
	}
}
