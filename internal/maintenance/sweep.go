package maintenance

import (
	"context"
	"encoding/binary"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// SealLife is how long a seal stays. No state is kept for it: it is an empty object, and its
	// id gives its age. A write that arrives later still, from a process paused that long, makes an
	// orphan, since its job is closed and its id is spent.
	SealLife = 30 * 24 * time.Hour

	// sweepPages bounds the pages that one job lists.
	sweepPages = 100
	// sweepPace is the rest after a pass for each object and file that it read.
	sweepPace = time.Millisecond
	// foundingSlack allows for a bucket whose clock is behind the writers'.
	foundingSlack = time.Minute
	// idSlack allows for an uploader whose clock is behind. A name that reads as an id from longer
	// before the founding is another program's, as a zero-padded number or a hexadecimal hash may be.
	idSlack = 365 * 24 * time.Hour
)

// sweeper is what a leader remembers between the jobs of one pass over the bucket.
type sweeper struct {
	*worker
	known *knownFiles
	read  int
}

func sweepDue(view *state.View) bool {
	sweep := view.Jobs().Sweep()
	return !sweep.Held && sweep.Next <= view.Clock().Now
}

// sweep lists the next part of the bucket, and condemns the orphans in it.
func (l *leader) sweep(ctx context.Context) time.Duration {
	if view := l.Replica.View(); !sweepDue(view) || len(l.obstacles(view, jobs.Sweep, "")) > 0 {
		return idleRest
	}
	_ = l.do(ctx, l.newJob(jobs.Sweep, "", model.Span{}), l.sweeper.prepare) // the next turn tries again
	return time.Second
}

func (s *sweeper) prepare(ctx context.Context, view *state.View, job *logpb.Job) effects {
	result := &logpb.JobResult{Cursor: view.Jobs().Sweep().Cursor}
	if result.Cursor == "" {
		s.known, s.read = nil, 0
	}
	for range sweepPages {
		more, err := s.page(ctx, view, job, result)
		if err != nil {
			return effects{failure: err}
		}
		if !more {
			clock := view.Clock()
			result.Cursor, result.Next = "", clock.Now+max((clock.Now-clock.Horizon)/2, int64(s.read)*int64(sweepPace))
			s.known, s.read = nil, 0
		}
		if !more || len(result.Orphans)+bucket.MaxBatch > jobs.MaxFiles {
			break
		}
	}
	return effects{result: result}
}

func (s *sweeper) page(ctx context.Context, view *state.View, job *logpb.Job, result *logpb.JobResult) (more bool, err error) {
	step := s.progress.begin(job, "a listing", 0)
	page, more, err := s.list(ctx, "", result.Cursor)
	step.end()
	if err != nil {
		return false, err
	}
	s.read += len(page)
	guests := make(map[string]bool)
	for _, o := range page {
		result.Cursor = o.Key
		if !suspect(o, view) {
			continue
		}
		if s.known == nil {
			s.known = newKnownFiles(view, random(s.Runtime))
			s.read += len(s.known.hashes)
		}
		if !s.known.rulesOut(o.Key) {
			continue
		}
		guest, err := s.inOtherCluster(ctx, path.Dir(o.Key), guests)
		if err != nil {
			return false, err
		}
		if !guest {
			result.Orphans = append(result.Orphans, o.Key)
		}
	}
	return more, nil
}

func (s *sweeper) list(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	return s.Bucket.List(ctx, prefix, after)
}

// suspect reports whether an object is this cluster's, can no longer be registered, and is not a
// seal that must stay.
func suspect(o bucket.Object, view *state.View) bool {
	id, err := model.KeyID(o.Key)
	founded := time.Unix(0, view.Jobs().Sweep().Founded)
	return err == nil && view.Jobs().Barred(o.Key, clockOf(view)) &&
		o.Modified.After(founded.Add(-foundingSlack)) && id.Timestamp().After(founded.Add(-idSlack)) &&
		!isKeptSeal(o, id, view)
}

func isKeptSeal(o bucket.Object, id model.ID, view *state.View) bool {
	return o.Size == 0 && !id.Timestamp().Add(SealLife).Before(time.Unix(0, view.Clock().Now))
}

// inOtherCluster reports whether a folder lies within the prefix of another cluster, whose live
// files would look like orphans here.
func (s *sweeper) inOtherCluster(ctx context.Context, dir string, seen map[string]bool) (guest bool, err error) {
	guest, found := seen[dir]
	if found || dir == "." {
		return guest, nil
	}
	if guest, err = s.inOtherCluster(ctx, path.Dir(dir), seen); err == nil && !guest {
		guest, err = s.isClusterPrefix(ctx, dir)
	}
	seen[dir] = guest
	return guest, err
}

// isClusterPrefix looks for the objects that a cluster keeps all its life. Not just any object under
// model.OwnPrefix will do: a table of that name has its files there, and would stop the sweep of all
// the tables beside it.
func (s *sweeper) isClusterPrefix(ctx context.Context, dir string) (bool, error) {
	for _, name := range []string{discovery.ClaimKey, HeadKey} {
		key := dir + "/" + name
		found, _, err := s.list(ctx, key, "")
		if err != nil || slices.ContainsFunc(found, func(o bucket.Object) bool { return o.Key == key }) {
			return err == nil, err
		}
	}
	return false, nil
}

// knownFiles is the files that were live or in grace in one view, as four bytes of a hash each. A
// collision spares an orphan until the next pass, which has another seed.
type knownFiles struct {
	jobs   *jobs.View
	clock  jobs.Clock
	seed   uint64
	hashes []uint32
}

func newKnownFiles(view *state.View, seed uint64) *knownFiles {
	k := &knownFiles{jobs: view.Jobs(), clock: clockOf(view), seed: seed}
	k.hashes = make([]uint32, 0, uint64(view.Catalog().Len())+k.jobs.TombstoneCount())
	for id := range view.Catalog().IDs() {
		k.hashes = append(k.hashes, k.hash(id))
	}
	for tombstone := range k.jobs.Tombstones() {
		if id, err := model.KeyID(tombstone.Key); err == nil {
			k.hashes = append(k.hashes, k.hash(id))
		}
	}
	slices.Sort(k.hashes)
	return k
}

func (k *knownFiles) hash(id model.ID) uint32 {
	var input [24]byte
	copy(input[:], id[:])
	binary.LittleEndian.PutUint64(input[len(id):], k.seed)
	return uint32(xxhash.Sum64(input[:]))
}

// rulesOut reports whether a key was both unknown and barred in the same view. Then it can never be
// live. Age alone would prove nothing: a writer may be paused between its upload and its commit.
func (k *knownFiles) rulesOut(key string) bool {
	id, _ := model.KeyID(key) // a barred key has one
	_, known := slices.BinarySearch(k.hashes, k.hash(id))
	return !known && k.jobs.Barred(key, k.clock)
}
