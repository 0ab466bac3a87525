package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/model"
)

// An episode takes the whole cluster, and may cost it the majority. It begins with every node
// ready and no other fault in force.

// PowerLoss cuts the power of every node at once. What they had not synced is lost. The given
// number of writers stay down until the others have saved a change.
func (s *Stage) PowerLoss(late int) { s.PowerLossWithout(s.shuffledWriters()[:late]...) }

// PowerLossWithout is PowerLoss with a choice of the writers that return late.
func (s *Stage) PowerLossWithout(late ...*local.Node) {
	ended := s.Announce("power loss on all", record.Doubtful)
	s.cutPower(s.core...)
	s.revive(Except(s.core, late...)...)
	ended()
	s.AwaitSaves()
	s.revive(s.core...)
}

// Replace kills a writer for good and follows the runbook: it adds another, and removes the dead
// one. It returns as soon as the removal has been answered.
func (s *Stage) Replace(dead *local.Node) (replacement *local.Node) {
	defer s.Announce("writer replaced", record.Kept, dead)()
	dead.Kill()
	n, err := s.Add(model.Writer)
	if s.must(err); err != nil {
		return dead
	}
	s.Load.Include(n.URL())
	s.core = append(Except(s.core, dead), n)
	s.AwaitReady(n)
	s.Await(dead.Name+" is removed", func(ctx context.Context) error {
		fail := s.Call(ctx, s.AwaitLeader(), "ClusterService/RemoveMember", map[string]string{"name": dead.Name})
		if fail != nil && fail.Reason != "not_found" {
			return errors.New(fail.Message)
		}
		return nil
	})
	return n
}

// Blackout cuts the power of every node and kills the bucket, and leaves them down for a while.
func (s *Stage) Blackout(length time.Duration) {
	defer s.Announce("power loss on all and the bucket", record.Doubtful)()
	s.cutPower(s.core...)
	s.Bucket.Kill()
	s.stayDown(length, s.core...)
	s.must(s.StartBucket(s.ctx))
	s.revive(s.core...)
}

// stayDown records that no majority is left, and that the nodes but the victims serve all the same.
func (s *Stage) stayDown(length time.Duration, victims ...*local.Node) {
	defer s.Announce("no majority", record.Lost, victims...)()
	s.Sleep(length)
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
	defer s.Announce("majority: "+f.Kind, record.Doubtful, victims...)()
	for _, n := range victims {
		defer f.begin(s, n)()
	}
	s.Sleep(100 * time.Millisecond) // a signal takes a moment
	s.stayDown(length, victims...)
}

// BareMajority fails every writer that a majority can spare, and takes the bucket from the rest.
// They may then refuse changes, unless they meet every other majority in two writers.
func (s *Stage) BareMajority(stop, bucket Fault, length time.Duration) {
	writers := s.shuffledWriters()
	able, victims := writers[:len(writers)/2+1], writers[len(writers)/2+1:]
	for _, n := range victims {
		defer s.Inflict(stop, n)()
	}
	s.AwaitSaves()
	defer s.withoutBucket(bucket, able)()
	s.Sleep(length)
}

// withoutBucket takes the bucket from a smallest majority, while the other writers are down.
func (s *Stage) withoutBucket(bucket Fault, able []*local.Node) (end func()) {
	majority := record.Bare
	if s.config.Writers%2 == 0 {
		majority = record.Kept
	}
	ends := []func(){s.Announce("bare majority with "+bucket.Kind, majority, Except(s.Core(model.Writer), able...)...)}
	for _, n := range able {
		ends = append(ends, bucket.begin(s, n))
	}
	return func() {
		for _, end := range slices.Backward(ends) {
			end()
		}
	}
}

// Shatter cuts links between writers at random, each direction by itself.
func (s *Stage) Shatter(length time.Duration) {
	defer s.Announce("random links cut", record.Doubtful)()
	writers := names(s.Core(model.Writer))
	for i, from := range writers {
		links := fault.Between(from, writers[:i]...)
		defer s.Rig.Network.Cut(slices.DeleteFunc(links, func(fault.Link) bool { return s.random.IntN(3) > 0 })...)()
	}
	s.Sleep(length)
}

// Loss is what a writer returns with in place of its disk.
type Loss string

// The losses.
const (
	EmptyDisk  Loss = "empty disk"
	OldCopy    Loss = "old copy"    // from some seconds before the bare majority's last change
	RecentCopy Loss = "recent copy" // from just before it
	// OutageCopy is from just before the bare majority lost the bucket, and may have refused all changes.
	OutageCopy Loss = "copy from before a bucket outage"
)

// Losses holds them all.
var Losses = []Loss{EmptyDisk, OldCopy, RecentCopy, OutageCopy}

// Amnesia sets the trap for a lost disk. A bare majority saves changes, one of them forgets, and
// the others go down. The one that forgot and those that never knew are now a majority, which
// would lose the changes if it elected a leader. The bucket may be down meanwhile.
func (s *Stage) Amnesia(loss Loss, bucketDown bool, length time.Duration) {
	writers := s.shuffledWriters()
	forgetful, unaware, aware := writers[0], writers[1:(len(writers)+1)/2], writers[(len(writers)+1)/2:]
	killed := s.Announce(Kill.Kind, record.Kept, unaware...)
	kill(unaware...)
	s.AwaitSaves()
	restore, bucketReturns := s.BackUp(forgetful), func() {}
	if loss == OutageCopy {
		bucketReturns = s.withoutBucket(BucketThrottled, Except(writers, unaware...))
	} else {
		s.AwaitSaves()
	}
	if loss != RecentCopy {
		s.Sleep(2 * time.Second)
	}
	killed()

	defer s.AwaitReady(forgetful)
	defer s.Announce(string(loss)+" in a bare majority", record.Doubtful, forgetful)()
	kill(append(aware, forgetful)...)
	bucketReturns()
	if restore(); loss == EmptyDisk {
		s.must(forgetful.Wipe())
	}
	defer s.revive(aware...)
	if bucketDown {
		s.Bucket.Kill()
		defer func() { s.must(s.StartBucket(s.ctx)) }()
	}
	s.revive(Except(writers, aware...)...)
	if loss == OutageCopy {
		s.Sleep(length) // they may go on if the copy lacks nothing
	} else {
		s.stayDown(length, writers...)
	}
}

func kill(nodes ...*local.Node) {
	for _, n := range nodes {
		n.Signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.Kill()
	}
}

// Outrun fails a writer and a reader until the log has been trimmed past them, and cuts their
// power once more as they catch up.
func (s *Stage) Outrun(f Fault) {
	victims := []*local.Node{s.shuffledWriters()[0], pick(s.random, s.Core(model.Reader))}
	defer s.Announce("left behind by the log", record.Kept, victims...)()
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
	defer s.Announce("every writer: "+f.Kind, record.Kept)()
	for _, n := range s.Core(model.Writer) {
		defer f.begin(s, n)()
	}
	s.Sleep(length)
}

// BucketDown freezes or kills the bucket's server.
func (s *Stage) BucketDown(freeze bool, length time.Duration) {
	defer s.Announce("bucket down", record.Kept)()
	if freeze {
		s.Bucket.Freeze()
		defer s.Bucket.Thaw()
	} else {
		s.Bucket.Kill()
		defer func() { s.must(s.StartBucket(s.ctx)) }()
	}
	s.Sleep(length)
}

// AwaitSaves waits until a change is saved that was sent after the call.
func (s *Stage) AwaitSaves() {
	since := s.recorder.Now()
	s.Await("a new change is saved", func(context.Context) error {
		if s.known().saved <= since {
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
