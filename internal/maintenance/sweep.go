package maintenance

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// sweepPages bounds the pages that one job lists.
	sweepPages = 100
	// sweepPace is the rest after a pass for each object and file that it read.
	sweepPace = time.Millisecond
	// leastRestShare is the part of the id horizon for which it rests even if an erasure waits.
	leastRestShare = 16
	// longestLead is how far ahead a clock may be for its uploads under a declared prefix to count as the cluster's.
	longestLead = 366 * 24 * time.Hour
)

// sweeper is what a leader remembers between the jobs of one pass over the bucket.
type sweeper struct {
	*worker
	known *knownFiles
	read  int
	// began is the index at which the pass did, or zero if that was under another leader. newest is the latest time
	// in the ids of the uploads that it has left, and that may yet prove orphans.
	began  uint64
	newest int64
	// rested is when a pass may next begin before its time, by Clock.Now.
	rested int64
}

func sweepDue(view *state.View) bool {
	sweep := view.Jobs().Sweep()
	return !sweep.Held && (sweep.Next <= view.Clock().Now || erasureAwaitsPass(view))
}

// erasureAwaitsPass reports whether a pass that began now would get further for some finished delete than the last
// did. That one may have been held back by an upload, which is barred two horizons later.
func erasureAwaitsPass(view *state.View) bool {
	last, settings, horizon := lastVouched(view), view.Settings(), view.Clock().Horizon
	if last+int64(settings.Horizon) >= horizon {
		return false
	}
	for erasure := range view.Jobs().Erased() {
		if finishedAhead(erasure, view) {
			return true
		}
		// The margin is for the uploads that are under way as the pass begins.
		needed := garbage.HorizonNeeded(erasure, settings)
		if needed < horizon-int64(settings.Horizon/leastRestShare) && len(view.Jobs().HoldsOver(erasure, clockOf(view))) == 0 {
			return needed >= last
		}
	}
	return false
}

// lastVouched returns the horizon of the last pass, or zero.
func lastVouched(view *state.View) int64 {
	if passes := view.Jobs().Sweep().Passes; len(passes) > 0 {
		return passes[len(passes)-1].Horizon
	}
	return 0
}

// sweep lists the next part of its territory, and condemns the orphans in it.
func (l *leader) sweep(ctx context.Context) time.Duration {
	view := l.Replica.View()
	if now := view.Clock().Now; now < view.Jobs().Sweep().Next {
		if now < l.sweeper.rested {
			return idleRest
		}
		l.sweeper.rest(view)
	}
	if !sweepDue(view) || len(l.obstacles(view, jobs.Sweep, "")) > 0 || maySpare(view) || mayUploadUnawaited(view) {
		return idleRest
	}
	_ = l.do(ctx, l.newJob(jobs.Sweep, "", model.Span{}), l.sweeper.prepare) // the next turn tries again
	l.sweeper.rest(l.Replica.View())
	return time.Second
}

func (s *sweeper) rest(view *state.View) {
	s.rested = view.Clock().Now + int64(view.Settings().Horizon/leastRestShare)
}

// maySpare reports whether a collection is open that may have been prepared while the sweep was held, or lacked
// a prefix. A pass would take the orphans that it spares for being on their way out.
func maySpare(view *state.View) bool {
	return slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
		return job.Kind == jobs.Collection && view.Jobs().SweepOrderedSince(job.Index)
	})
}

// mayUploadUnawaited reports whether a job may still store windows of a rollup that has since been cleared. No delete waits
// for that job, and a pass would vouch that the delete's rows are in no object.
func mayUploadUnawaited(view *state.View) bool {
	return slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
		return job.Kind == jobs.Rollup && len(job.Outputs) > 0 && view.Jobs().RollupOf(job) == nil
	})
}

func (s *sweeper) prepare(ctx context.Context, view *state.View, job *logpb.Job) effects {
	result := &logpb.JobResult{Cursor: view.Jobs().Sweep().Cursor}
	if result.Cursor == "" {
		s.known, s.read, s.began, s.newest = nil, 0, view.Position().Index, 0
		result.Horizon = view.Clock().Horizon
	}
	store := watchedLister{s.worker, job}
	claims, rest := NewClaims(view, store), territoryOfPass(view).from(result.Cursor)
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
	if s.Replica.View().Jobs().SweepOrderedSince(job.Index) { // The log would refuse the result.
		return effects{}
	}
	if len(rest) == 0 {
		clock := view.Clock()
		if s.mayRedate(job.Id) {
			result.ReadIndex = s.began
		}
		result.Cursor, result.Next = "", clock.Now+max((clock.Now-clock.Horizon)/2, int64(s.read)*int64(sweepPace))
		s.known, s.read = nil, 0
	}
	return effects{result: result}
}

// mayRedate reports whether a delete has finished by clocks that were ahead, and the pass has found no upload of theirs.
func (s *sweeper) mayRedate(id []byte) bool {
	view := s.Replica.View()
	job := view.Jobs().Job(id)
	if job == nil || s.newest > garbage.DatedBy(job) {
		return false
	}
	for erasure := range view.Jobs().Erased() {
		if erasure.Finished <= s.began && finishedAhead(erasure, view) {
			return true
		}
	}
	return false
}

// finishedAhead reports whether a finished delete waits for a time that is far from having come.
func finishedAhead(erasure *logpb.Erasure, view *state.View) bool {
	return garbage.Dated(erasure) > farAhead(view).UnixNano()
}

// farAhead returns the latest time in an id that can be committed.
func farAhead(view *state.View) time.Time { return view.Clock().Present().Add(state.MaxAhead) }

// judge goes through a page, and moves the result's cursor.
func (s *sweeper) judge(ctx context.Context, view *state.View, claims *Claims, page []bucket.Object, result *logpb.JobResult) error {
	s.read += len(page)
	for _, o := range page {
		result.Cursor = o.Key
		id, err := model.KeyID(view.Jobs().NamedBy(o.Key))
		if err != nil || isKeptSeal(o, id, view) || isForeign(o.Key, id, view) {
			continue
		}
		if s.known == nil {
			s.known = newKnownFiles(view, random(s.Runtime))
			s.read += len(s.known.hashes)
		}
		if s.known.has(o.Key, id) {
			continue
		}
		ours, err := claims.ownsObject(ctx, o)
		if err != nil {
			return err
		}
		condemned := len(result.Orphans)
		switch {
		case !ours:
			continue
		case s.known.in(s.known.held, id[:]):
			// It stays for as long as a backup keeps the file beside it. Every later delete waits for that backup anyway.
			vouchUpTo(result, s.known.heldSince)
		default:
			judgeUpload(s.known.view, farAhead(s.Replica.View()), o, id, result)
		}
		if len(result.Orphans) == condemned {
			s.newest = max(s.newest, int64(min(id.Time(), math.MaxInt64/uint64(time.Millisecond)))*int64(time.Millisecond))
		}
	}
	return nil
}

// judgeUpload takes an object of the cluster's that a view did not know. It is an orphan if it was also barred in
// that view, since it can then never be live. Age alone would prove nothing: a writer may be paused between its
// upload and its commit. Any other may yet prove one, so the pass vouches only for what came before it.
// No right clock has put a time after limit on it.
func judgeUpload(view *state.View, limit time.Time, o bucket.Object, id model.ID, result *logpb.JobResult) {
	clock, uploaded := view.Clock(), id.Timestamp()
	// One from a fast clock would not pass the horizon for long. No commit can name it now, so its id is spent at no cost.
	postdated := uploaded.After(limit) && (o.Modified.UnixNano() < clock.Horizon || o.Modified.After(limit))
	switch {
	case view.Jobs().Barred(view.Jobs().NamedBy(o.Key), clockOf(view)), postdated && view.Spent(id):
		result.Orphans = append(result.Orphans, o.Key)
		return
	case postdated && len(result.Spent) < jobs.MaxFiles:
		result.Spent = append(result.Spent, id[:])
	}
	if stored := o.Modified.Add(time.Second); stored.Before(uploaded) { // Stores round down.
		uploaded = stored
	}
	switch {
	case uploaded.After(limit): // Both of its dates are wrong, so it may be as old as the last pass.
		vouchUpTo(result, lastVouched(view))
	case uploaded.Before(time.Unix(0, clock.Now)):
		vouchUpTo(result, uploaded.UnixNano()-(clock.Now-clock.Horizon))
	}
}

// vouchUpTo lowers the horizon of a pass. Zero would leave it as it is.
func vouchUpTo(result *logpb.JobResult, horizon int64) {
	result.Horizon = max(1, min(cmp.Or(result.Horizon, horizon), horizon))
}

// isForeign tells a name under a declared prefix that merely reads as an id, such as a hash, from that of a fast clock.
func isForeign(key string, id model.ID, view *state.View) bool {
	return id.Timestamp().After(view.Clock().Present().Add(longestLead)) && !strings.HasPrefix(key, garbage.Folder(view.Roster().Cluster))
}

// watchedLister makes each listing a step of a job.
type watchedLister struct {
	*worker
	job *logpb.Job
}

func (l watchedLister) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	step := l.progress.begin(l.job, "a listing", 0)
	defer step.end()
	// Patience grows only once the sweep is parked, so listings that hang are soon reported.
	most, view := maxPatience, l.Replica.View()
	for setback := range view.Jobs().Setbacks(clockOf(view)) {
		if setback.Job.Kind == jobs.Sweep && jobs.Parked(setback) {
			most = timers.SlowestListing
		}
	}
	return l.Bucket.Within(most).Watch(func(err error) {
		if err == nil { // It may have passed an empty page, and go on.
			step.advance(0)
		}
	}).List(ctx, prefix, after)
}
