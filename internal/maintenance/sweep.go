package maintenance

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// sweepPages bounds the pages that one job lists.
	sweepPages = 100
	// sweepPace is the rest after a pass for each object and file that it read.
	sweepPace = time.Millisecond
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

// sweep lists the next part of its territory, and condemns the orphans in it.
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
		if view.Level() >= level.Three {
			result.Horizon = view.Clock().Horizon
		}
	}
	store := watchedLister{s.worker, job}
	claims, rest := NewClaims(view, store), territoryOf(view).from(result.Cursor)
	for pages := 0; len(rest) > 0 && pages < sweepPages && len(result.Orphans)+bucket.MaxBatch <= jobs.MaxFiles; pages++ {
		after := result.Cursor
		if !strings.HasPrefix(after, rest[0]) {
			after = ""
		}
		page, more, err := store.List(ctx, rest[0], after)
		if err == nil {
			err = s.judge(ctx, view, claims, page, result)
		}
		if err != nil {
			return effects{failure: err}
		}
		if !more {
			if rest = rest[1:]; len(rest) > 0 {
				result.Cursor = rest[0]
			}
		}
	}
	if len(rest) == 0 {
		clock := view.Clock()
		result.Cursor, result.Next = "", clock.Now+max((clock.Now-clock.Horizon)/2, int64(s.read)*int64(sweepPace))
		s.known, s.read = nil, 0
	}
	return effects{result: result}
}

// judge adds the orphans of a page to the result, and moves its cursor.
func (s *sweeper) judge(ctx context.Context, view *state.View, claims *Claims, page []bucket.Object, result *logpb.JobResult) error {
	s.read += len(page)
	for _, o := range page {
		result.Cursor = o.Key
		postdated := isPostdated(o, view)
		if !postdated && !view.Jobs().Barred(o.Key, clockOf(view)) {
			continue
		}
		if s.known == nil {
			s.known = newKnownFiles(view, random(s.Runtime))
			s.read += len(s.known.hashes)
		}
		if postdated && !s.known.has(o.Key) {
			ours, err := claims.Owns(ctx, o.Key)
			if err != nil {
				return err
			}
			if uploaded := o.Modified.UnixNano(); ours { // The pass vouches only for what came before it.
				result.Horizon = min(cmp.Or(result.Horizon, uploaded), uploaded)
			}
		}
		if !s.known.rulesOut(o.Key) {
			continue
		}
		ours, err := claims.Sweeps(ctx, o)
		if err != nil {
			return err
		}
		if ours {
			result.Orphans = append(result.Orphans, o.Key)
		}
	}
	return nil
}

// isPostdated reports whether an upload is older than the horizon and its id is not, as after the clocks
// were ahead. It could still be committed, so it has to stay.
func isPostdated(o bucket.Object, view *state.View) bool {
	_, err := model.KeyID(o.Key)
	return view.Level() >= level.Three && err == nil && o.Size > 0 && o.Modified.UnixNano() < view.Clock().Horizon && !view.Jobs().Barred(o.Key, clockOf(view))
}

// watchedLister makes each listing a step of a job.
type watchedLister struct {
	*worker
	job *logpb.Job
}

func (l watchedLister) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	defer l.progress.begin(l.job, "a listing", 0).end()
	ctx, cancel := l.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	return l.Bucket.List(ctx, prefix, after)
}

// knownFiles is the files that were live, in grace or held in one view, as a hash each. A collision would
// spare an orphan until the next pass, and let a delete be called erased meanwhile, so fewer than 64 bits will not do.
type knownFiles struct {
	jobs   *jobs.View
	clock  jobs.Clock
	seed   uint64
	hashes []uint64
}

func newKnownFiles(view *state.View, seed uint64) *knownFiles {
	k := &knownFiles{jobs: view.Jobs(), clock: clockOf(view), seed: seed}
	dead, deadCount := k.jobs.DeadKeys()
	k.hashes = make([]uint64, 0, uint64(view.Catalog().Len())+deadCount)
	for id := range view.Catalog().IDs() {
		k.hashes = append(k.hashes, k.hash(id))
	}
	for key := range dead {
		if id, err := model.KeyID(key); err == nil {
			k.hashes = append(k.hashes, k.hash(id))
		}
	}
	slices.Sort(k.hashes)
	return k
}

func (k *knownFiles) hash(id model.ID) uint64 {
	var input [24]byte
	copy(input[:], id[:])
	binary.LittleEndian.PutUint64(input[len(id):], k.seed)
	return xxhash.Sum64(input[:])
}

// rulesOut reports whether a key was both unknown and barred in the same view. Then it can never be
// live. Age alone would prove nothing: a writer may be paused between its upload and its commit.
func (k *knownFiles) rulesOut(key string) bool { return !k.has(key) && k.jobs.Barred(key, k.clock) }

func (k *knownFiles) has(key string) bool {
	id, _ := model.KeyID(key) // the caller has seen that there is one
	_, known := slices.BinarySearch(k.hashes, k.hash(id))
	return known
}
