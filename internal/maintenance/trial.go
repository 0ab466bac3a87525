package maintenance

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// trialTime is how long a trial goes on to further work after it has failed at some.
	trialTime = time.Second
	// A lane rests after a rehearsal, for minTrialRest or trialRestRatio times as long as that took.
	// The rest doubles each time that the same job fails again, up to maxTrialRest.
	minTrialRest   = 2 * time.Second
	maxTrialRest   = 16 * time.Second
	trialRestRatio = 2
	// doubtLife is how long after a failed rehearsal one success is not enough.
	doubtLife = 2 * maxTrialRest

	// A term that begins within passLife of a pass may be owed to it.
	passLife = 10 * time.Second
	// firstBar doubles with each pass that is not made good.
	firstBar = 5 * time.Minute
	// recordLife is how long a lane is remembered after its rest and its bar.
	recordLife = time.Hour
)

// theGate stands for all that comes before any job: the probe, the seals and the head.
var theGate = &logpb.Job{}

// Trial reports whether this node could do some work that its leader is failing at. It finds that
// work in the replicated state and rehearses it, which stores no data and leaves the head as it is.
// With nothing new to try it sends no request. It must not be called twice at once.
func (w *Runner) Trial(ctx context.Context) (passed bool, err error) {
	runtime, view := w.deps.Runtime, w.deps.Replica.View()
	if view == nil || !view.Started() || view.Jobs().Halt() != "" {
		return false, nil
	}
	start := runtime.Now()
	undone := undoneWork(view, w.trials.lastHead())
	if w.trials.stillPasses(undone, start) {
		return true, nil
	}
	for _, u := range undone {
		began := runtime.Now()
		if began.Sub(start) > trialTime {
			break
		}
		if !w.trials.worthTrying(u, began) {
			continue
		}
		err := w.rehearse(ctx, view, u.job)
		after := w.deps.Replica.View()
		switch {
		case errors.Is(err, bucket.ErrUnfit):
			return false, err
		case ctx.Err() != nil || after.Position().Term != view.Position().Term:
			return false, nil
		case errors.Is(err, errGateIsOpen):
			continue
		case err == nil && !slices.ContainsFunc(undoneWork(after, w.trials.lastHead()), u.same):
			continue // the leader has got on with it meanwhile
		}
		if w.trials.record(u, err, began, runtime.Now(), after.Position().Index) {
			return true, nil
		}
	}
	return false, nil
}

// undone is work that the leader may be failing at.
type undone struct {
	job *logpb.Job
	// closed is set if the job has failed and ended. Otherwise the leader is still at it.
	closed bool
	// files counts what a delete has got done.
	files uint64
}

func (u undone) same(other undone) bool {
	return jobs.Collide(u.job, other.job) && u.files == other.files
}

func laneOf(job *logpb.Job) laneKey { return laneKey{kind: job.Kind, table: job.Table} }

// undoneWork lists the gate, unless it is known to be open; then failed jobs, the latest first; then
// the deletes that wait for files which the leader cannot read.
func undoneWork(view *state.View, head Head) (found []undone) {
	if !gateIsOpen(head, view) {
		found = append(found, undone{job: theGate})
	}
	setbacks := slices.SortedStableFunc(failures(view), func(a, b *logpb.Setback) int { return cmp.Compare(b.Job.Index, a.Job.Index) })
	for _, setback := range setbacks {
		if !strings.HasPrefix(setback.Failure, errResultRefused.Error()) { // no rehearsal could show that
			found = append(found, undone{job: setback.Job, closed: view.Jobs().Job(setback.Job.Id) == nil})
		}
	}
	for t := range view.Jobs().Tables() {
		for _, d := range t.Deletes {
			job := jobOfDelete(t.Name, &d)
			if waitsForForeign(&d) && !slices.ContainsFunc(view.Jobs().Open(), func(open *logpb.Job) bool { return jobs.Collide(open, job) }) {
				found = append(found, undone{job: job, files: d.Record.Files})
			}
		}
	}
	return found
}

// gateIsOpen reports whether a head is the leader's, and names each job that has had time to pass.
func gateIsOpen(head Head, view *state.View) bool {
	return head.Epoch == view.Roster().Epoch && head.Term == view.Position().Term &&
		!slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
			return job.Kind != jobs.Compaction && job.Index > head.Index && settled(view, job)
		})
}

// trials is what a writer remembers of its trials. It decides which are worth their cost, and which
// count as passed.
type trials struct {
	mu    sync.Mutex
	lanes map[laneKey]*trialRecord
	// head is the last that showed an open gate.
	head Head
}

// trialRecord is the last rehearsal in one lane.
type trialRecord struct {
	job *logpb.Job
	// index is what had been applied when it ended.
	index     uint64
	rest      time.Duration
	notBefore time.Time
	// failed and passed are when it last did either, and zero if the other came later.
	failed, passed time.Time

	// promised is set in a term that followed a pass.
	promised bool
	// owed counts such terms that fell behind, since the work of one was last done.
	owed        int
	barredUntil time.Time
}

// stillPasses reports whether a recent pass is for work that is still undone.
func (t *trials) stillPasses(work []undone, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.lanes, func(_ laneKey, r *trialRecord) bool {
		return now.Sub(r.notBefore) > recordLife && now.Sub(r.barredUntil) > recordLife
	})
	for _, u := range work {
		if r := t.lanes[laneOf(u.job)]; r != nil && !r.passed.IsZero() && now.Before(r.notBefore) && jobs.Collide(r.job, u.job) {
			r.passed = now
			return true
		}
	}
	return false
}

// worthTrying lets a follower that has not passed try a failed job only after the leader has tried
// it again. So it follows the leader's back-off, and when a shared fault ends, the leader finds
// that out before a follower can pass.
func (t *trials) worthTrying(u undone, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.lanes[laneOf(u.job)]
	switch {
	case r == nil:
		return true
	case now.Before(r.notBefore) || now.Before(r.barredUntil):
		return false
	}
	return !u.closed || u.job.Index > r.index || !r.passed.IsZero()
}

// record reports whether a rehearsal passes. The first success after a failure does not: this node
// shared the fault, so the success may be luck, or the fault may have ended for the leader too.
func (t *trials) record(u undone, err error, began, now time.Time, index uint64) (passed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.lanes[laneOf(u.job)]
	if r == nil {
		r = new(trialRecord)
		t.lanes[laneOf(u.job)] = r
	}
	passed = err == nil && now.Sub(r.failed) > doubtLife
	if r.rest = min(2*r.rest, maxTrialRest); err == nil || u.job == theGate || r.job == nil || r.job.Index != u.job.Index {
		r.rest = minTrialRest
	}
	r.job, r.index, r.notBefore = u.job, index, now.Add(max(r.rest, trialRestRatio*now.Sub(began)))
	r.failed, r.passed = time.Time{}, time.Time{}
	if err != nil {
		r.failed = now
	} else if passed {
		r.passed = now
	}
	return passed
}

// tookLead notes each lane whose pass may have earned this term.
func (t *trials) tookLead(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.lanes {
		r.promised, r.passed = now.Sub(r.passed) < passLife, time.Time{}
	}
}

// fellBehind bars those lanes, until done lifts the bar. A fault that no rehearsal shows would otherwise
// send the lead round the writers for ever. A term that ends for another reason proves nothing.
func (t *trials) fellBehind(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.lanes {
		if r.promised {
			r.promised, r.barredUntil = false, now.Add(firstBar<<min(r.owed, 10))
			r.owed++
		}
	}
}

// done hears of each piece of work that this node has got done as leader.
func (t *trials) done(job *logpb.Job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.lanes[laneOf(job)]; r != nil && jobs.Collide(r.job, job) {
		delete(t.lanes, laneOf(job))
	}
}

func (t *trials) lastHead() Head {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.head
}

// sawOpenGate ends any pass for the gate.
func (t *trials) sawOpenGate(head Head) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.head = head
	if r := t.lanes[laneOf(theGate)]; r != nil {
		r.passed = time.Time{}
	}
}
