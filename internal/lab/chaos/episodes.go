package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// An episode takes the whole cluster, and may cost it the majority. It begins with every node
// ready and no other fault in force.

// PowerLoss cuts the power of every node at once. What they had not synced is lost. The given
// number of writers stay down until the others have saved a change.
func (s *Stage) PowerLoss(late int) {
	ended := s.Announce("power loss on all", promise.Doubtful)
	s.cutPower(s.core...)
	s.revive(Except(s.core, s.shuffledWriters()[:late]...)...)
	ended()
	s.AwaitSaves()
	s.revive(s.core...)
}

// cutPower first stalls the disks for a moment, so that there are unsynced writes to lose.
func (s *Stage) cutPower(nodes ...*local.Node) {
	for _, n := range nodes {
		s.Rig.Disk(n.Name).Set(fault.DiskState{Stalled: true})
	}
	s.Sleep(between(s.random, 0, 60*time.Millisecond))
	var cutting sync.WaitGroup
	for _, n := range nodes {
		cutting.Go(func() {
			n.Kill()
			s.must(s.Rig.Disk(n.Name).LoseUnsynced())
			s.Rig.Disk(n.Name).Set(fault.DiskState{})
		})
	}
	cutting.Wait()
}

// LoseMajority fails just enough writers for none to be left, by a fault that certainly stops them.
func (s *Stage) LoseMajority(f Fault, length time.Duration) {
	writers := s.shuffledWriters()
	victims := writers[len(writers)/2:]
	defer s.Announce("majority: "+f.Kind, promise.Doubtful, victims...)()
	for _, n := range victims {
		defer f.begin(s, n)()
	}
	s.Sleep(100 * time.Millisecond) // a signal takes a moment
	defer s.Announce("no majority", promise.Lost, victims...)()
	s.Sleep(length)
}

// Shatter cuts links between writers at random, each direction by itself.
func (s *Stage) Shatter(length time.Duration) {
	defer s.Announce("random links cut", promise.Doubtful)()
	writers := names(s.Core(model.Writer))
	for i, from := range writers {
		links := fault.Between(from, writers[:i]...)
		defer s.Rig.Network.Cut(slices.DeleteFunc(links, func(fault.Link) bool { return s.random.IntN(3) > 0 })...)()
	}
	s.Sleep(length)
}

// Amnesia sets the trap for a lost disk. A bare majority saves changes, one of them forgets, and
// the others go down. The one that forgot and those that never knew are now a majority, which
// would lose the changes if it elected a leader.
func (s *Stage) Amnesia(wipe bool, length time.Duration) {
	writers := s.shuffledWriters()
	forgetful, unaware, aware := writers[0], writers[1:(len(writers)+1)/2], writers[(len(writers)+1)/2:]
	defer s.Announce("lost disk in a bare majority", promise.Doubtful, forgetful)()
	restore := s.BackUp(forgetful)
	for _, n := range unaware {
		n.Kill()
	}
	s.AwaitSaves()
	// A copy that is newer than its witness in the bucket is beyond the promise.
	s.Sleep(witnessAge)
	for _, n := range aware {
		n.Kill()
	}
	if restore(); wipe {
		s.must(forgetful.Wipe())
	}
	s.revive(Except(writers, aware...)...)
	s.Sleep(length)
	s.revive(aware...)
	s.AwaitReady(forgetful)
}

// witnessAge is how long a writer may take to record its disk's progress in the bucket.
const witnessAge = 2 * time.Second

// Outrun fails a writer and a reader until the log has been trimmed past them, and cuts their
// power once more as they catch up.
func (s *Stage) Outrun(f Fault) {
	victims := []*local.Node{s.shuffledWriters()[0], s.anyNode(model.Reader)}
	defer s.Announce("left behind by the log", promise.Kept, victims...)()
	ends := []func(){f.begin(s, victims[0]), f.begin(s, victims[1])}
	s.bloat(pick(s.random, Except(s.Core(model.Writer), victims...)))
	for _, end := range ends {
		end()
	}
	s.Sleep(between(s.random, 0, 500*time.Millisecond))
	s.cutPower(victims...)
	s.revive(victims...)
}

// AllAlike inflicts on every writer a fault that leaves them up and connected.
func (s *Stage) AllAlike(f Fault, length time.Duration) {
	defer s.Announce("every writer: "+f.Kind, promise.Kept)()
	for _, n := range s.Core(model.Writer) {
		defer f.begin(s, n)()
	}
	s.Sleep(length)
}

// BucketCrash kills the bucket's server.
func (s *Stage) BucketCrash(length time.Duration) {
	defer s.Announce("bucket down", promise.Kept)()
	s.Bucket.Kill()
	s.Sleep(length)
	s.must(s.StartBucket(s.ctx))
}

// AwaitSaves waits until a change is saved that was sent after the call.
func (s *Stage) AwaitSaves() {
	since := time.Now()
	s.Await("a new change is saved", func(context.Context) error {
		if !s.known().saved.After(since) {
			return errors.New("none is")
		}
		return nil
	})
}

func (s *Stage) shuffledWriters() []*local.Node {
	writers := s.Core(model.Writer)
	s.random.Shuffle(len(writers), func(i, j int) { writers[i], writers[j] = writers[j], writers[i] })
	return writers
}
