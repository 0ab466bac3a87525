package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// A trial asks whether another writer would get done what the leader does not. A follower rehearses the
// work several times. If that goes well, the leader rehearses the same work in the same way, and gives way
// only if it does so much worse that luck cannot explain it. So nothing moves for a fault that all share, that
// has ended, or that no rehearsal shows, and no limit has to guess how fast the bucket should be.
const (
	// passingRuns is the successes that pass a trial. Fewer do, if they take slowRound and no call has failed.
	passingRuns = 8
	slowRound   = 500 * time.Millisecond
	// The leader gives way if two like writers would differ so less than once in a million times, and stays
	// if that has not shown in matchTime and a few of the follower's.
	beyondLuck = 14
	matchTime  = 3 * time.Second
	// gateTries is the rounds in which a follower must pass the gate once.
	gateTries = 4
	// silentRun is the failures that a run counts as if it has to be given up. Errors come by luck far more often.
	silentRun = 4
	// slowFailure is the time for which a failure counts once.
	slowFailure = 400 * time.Millisecond
	// A trial's requests are not slowed down. So a node that slows all others for the store rests so long between any two.
	slowedTrialRest = 5 * time.Second
	// runSpacing keeps a fault of a moment from failing all of the leader's runs.
	runSpacing = 40 * time.Millisecond

	// Work rests after its trial. The rest doubles until the leader has failed at it anew.
	minTrialRest = 2 * time.Second
	maxTrialRest = 16 * time.Second
)

// theGate names the work that comes before any job: the probe, the seals and the head.
const theGate = "gate"

// undone is work that the leader may be failing at. The gate has no job.
type undone struct {
	name string
	job  *logpb.Job
}

// exactly names the work of one job, whatever the attempt. A follower whose job has landed meanwhile passes
// with nothing to do, and the leader must not be held to another.
func (u undone) exactly() string {
	if u.job == nil {
		return u.name
	}
	return fmt.Sprint(u.name, " ", u.job.MinTime, " ", u.job.Cause)
}

// undoneWork lists the failures, the latest first; then the
// deletes that wait for files which the leader cannot read.
func undoneWork(view *state.View) (found []undone) {
	add := func(job *logpb.Job) { found = append(found, undone{jobs.KindName(job.Kind) + " " + job.Table, job}) }
	for _, setback := range slices.SortedStableFunc(failures(view), func(a, b *logpb.Setback) int { return cmp.Compare(b.Job.Index, a.Job.Index) }) {
		add(setback.Job)
	}
	for t := range view.Jobs().Tables() {
		for _, d := range t.Deletes {
			if d.Record.Foreign > 0 {
				add(plan.RecordOf(t.Name, &d))
			}
		}
	}
	return found
}

// trials is what a follower remembers, to bound the cost of its trials.
type trials struct {
	// ended is when the last one did.
	ended time.Time
	term  uint64
	rests map[string]trialRest
	// head is the last that was read.
	head layout.Head
}

type trialRest struct {
	// index is that of the job that was tried.
	index  uint64
	began  time.Time
	length time.Duration
	// earlier is how its trials went, each counting less than the next.
	earlier tally
}

// Trial tries one piece of work that this node's leader may be failing at, if any has rested enough,
// and reports a pass. It changes nothing in the bucket. It must not be called twice at once.
func (w *Runner) Trial(ctx context.Context) (lead.Pass, error) {
	runtime, view, t := w.deps.Runtime, w.deps.Replica.View(), &w.trials
	if view == nil || !view.Started() || view.Jobs().Halt() != "" {
		return lead.Pass{}, nil
	}
	if term := view.Position().Term; t.term != term {
		*t = trials{term: term, rests: map[string]trialRest{}}
	}
	began, work := runtime.Now(), undoneWork(view)
	if w.deps.Bucket.Slowed() && began.Sub(t.ended) < slowedTrialRest {
		return lead.Pass{}, nil
	}
	maps.DeleteFunc(t.rests, func(_ string, r trialRest) bool { return began.Sub(r.began) > 2*maxTrialRest })
	if !gateIsOpen(t.head, view) {
		work = slices.Insert(work, 0, undone{name: theGate})
	}
	seen := map[string]bool{}
	for _, u := range work {
		if seen[u.name] { // The latest of each kind on each table stands for the others.
			continue
		}
		seen[u.name] = true
		rest, index := t.rests[u.name], u.job.GetIndex()
		if u.job == nil || rest.index != index {
			rest.length = minTrialRest / 2
		}
		if rest.length = min(max(minTrialRest, 2*rest.length), maxTrialRest); began.Sub(rest.began) < rest.length {
			continue
		}
		if u.job == nil && w.findsGateOpen(ctx) { // That was no trial, so the gate may be tried as soon as a job is late to pass it.
			return lead.Pass{}, nil
		}
		got, took := w.try(ctx, u)
		t.ended = runtime.Now()
		// Of many trials on a bucket that throttles all, one is bound to go well.
		all := got.plus(rest.earlier)
		t.rests[u.name] = trialRest{index, runtime.Now(), rest.length, tally{succeeded: 3 * all.succeeded / 4, failed: 3 * all.failed / 4}}
		if got.err != nil {
			w.deps.Logger.Info("this writer could not do its leader's maintenance either", "work", u.name, "error", got.err)
		}
		if got.err != nil || got.succeeded == 0 {
			return lead.Pass{}, onlyUnfit(got.err)
		}
		return lead.Pass{Work: u.exactly(), Succeeded: all.succeeded, Failed: all.failed, Took: took}, nil
	}
	return lead.Pass{}, nil
}

// findsGateOpen reads the head anew. If that fails, so does the rehearsal.
func (w *Runner) findsGateOpen(ctx context.Context) bool {
	ctx, cancel := w.deps.Runtime.WithTimeout(ctx, stallAfter)
	defer cancel()
	w.trials.head, _, _ = layout.ReadHead(ctx, w.deps.Bucket.As(transfer.Control))
	return gateIsOpen(w.trials.head, w.deps.Replica.View())
}

// try fails once a run is silent or denied, most requests are refused, or the runs that fail are ahead by a round. With nothing to try, it counts nothing.
func (w *Runner) try(ctx context.Context, u undone) (got tally, took time.Duration) {
	r := w.newRehearsal()
	for began, rounds := r.Runtime.Now(), 1; !r.gated || got.succeeded < passingRuns && (got.failed > 0 || took < slowRound); rounds++ {
		r.width = min(r.width, max(narrow, passingRuns-got.succeeded))
		r.offers = min(r.offers, max(0, passingRuns-got.succeeded-r.width))
		got, took = got.plus(r.round(ctx, u.job)), r.Runtime.Now().Sub(began)
		if r.mostlyRefused() { // Its runs may get through by their repeats, at a cost of hundreds of requests.
			got.err = cmp.Or(got.err, bucket.ErrThrottled)
			return got, took
		}
		if got.runs >= 2*got.succeeded+narrow || !r.gated && rounds == gateTries || got.denied > 0 || errors.Is(got.err, errStalled) || errors.Is(got.err, bucket.ErrUnfit) {
			return got, took
		}
	}
	got.err = nil
	return got, took
}

// Match reports whether this leader can do the work with which a follower has passed a trial.
func (w *Runner) Match(ctx context.Context, pass lead.Pass) (matched bool, err error) {
	work := append(undoneWork(w.deps.Replica.View()), undone{name: theGate})
	i := slices.IndexFunc(work, func(u undone) bool { return u.exactly() == pass.Work })
	if i < 0 {
		return true, nil // It has got on with it.
	}
	r := w.newRehearsal()
	r.gated = true // The gate has a trial of its own.
	r.gateTime = min(r.gateTime, pass.Took)
	if pass.Took >= slowRound && len(work[i].job.GetOutputs()) > 0 { // A denial then shows beyond luck in the first round.
		r.offers = wide
	}
	leading := w.leading.Load()
	if leading != nil { // A successor would have the same backlog, so a run that waits behind it has not stalled.
		r.progress = leading.behind()
	}
	own, theirs := tally{}, tally{succeeded: max(passingRuns, pass.Succeeded), failed: pass.Failed}
	// A pass has no denials, so those are weighed by themselves too. Among failures by chance they would take long to show.
	rights, byChance := tally{}, false
	for end := r.Runtime.Now().Add(matchTime + 4*pass.Took); r.Runtime.Now().Before(end); {
		var got tally
		if byChance || r.width > narrow {
			got = r.gatedRound(ctx, work[i].job)
			got.failed = min(got.failed, got.runs)
		} else {
			got = r.weightedRound(ctx, work[i].job, pass)
		}
		rights = rights.plus(tally{succeeded: got.succeeded, failed: got.denied})
		// A store that throttles fails and delays runs by chance, so from here on each has its time and counts once.
		if !byChance && r.refusals.Load() > 0 {
			byChance, own, got, end = true, tally{}, tally{err: got.err}, end.Add(2*matchTime)
		}
		switch own = own.plus(got); {
		case errors.Is(got.err, bucket.ErrUnfit):
			return false, got.err
		case own.succeeded >= narrow && 2*own.share() >= theirs.share():
			if leading != nil { // The same work now goes well, so a call that is still silent is lost.
				leading.abandonStalled(work[i].job)
			}
			return true, nil
		case own.worseThan(theirs), rights.worseThan(tally{succeeded: theirs.succeeded}):
			return false, nil
		case r.Runtime.Sleep(ctx, runSpacing) != nil:
			return true, nil
		}
	}
	return true, nil
}

// gatedRound is a round whose runs all fail if it does not pass the gate.
func (r *rehearsal) gatedRound(ctx context.Context, job *logpb.Job) tally {
	got := r.round(ctx, job)
	if !r.gated {
		return tally{runs: got.runs, failed: got.runs, err: got.err}
	}
	return got
}

// weightedRound is a narrow round in which a slow failure counts as several: there is no time for many.
func (r *rehearsal) weightedRound(ctx context.Context, job *logpb.Job, pass lead.Pass) tally {
	began := r.Runtime.Now()
	if job == nil && pass.Failed == 0 { // The gate waits behind no backlog, so its signs of life earn it no more time.
		var cancel context.CancelFunc
		ctx, cancel = r.Runtime.WithTimeout(ctx, stallAfter+4*pass.Took)
		defer cancel()
	}
	got := r.gatedRound(ctx, job)
	if got.runs == narrow && (pass.Failed == 0 || errors.Is(got.err, errStalled)) {
		got.failed = max(got.failed, int(time.Duration(got.failed)*min(r.Runtime.Now().Sub(began), stallAfter)/slowFailure))
	}
	return got
}

// tally is how some runs went. One that needed second attempts counts as a failure too.
type tally struct {
	runs, succeeded, failed int
	// denied counts the failures for lack of a right.
	denied int
	// err is the last.
	err error
}

func (t tally) plus(u tally) tally {
	return tally{t.runs + u.runs, t.succeeded + u.succeeded, t.failed + u.failed, t.denied + u.denied, cmp.Or(u.err, t.err)}
}

func (t tally) share() float64 { return float64(t.succeeded) / float64(max(1, t.succeeded+t.failed)) }

// worseThan reports whether t is so much worse than u that luck cannot explain it.
func (t tally) worseThan(u tally) bool {
	return t.share() < u.share() && t.fit()+u.fit()-t.plus(u).fit() >= beyondLuck
}

// fit is the logarithm of how likely the runs are, had each the chance that explains them best. What two
// tallies lose by sharing one chance is the evidence that their writers differ.
func (t tally) fit() float64 {
	if t.succeeded == 0 || t.failed == 0 {
		return 0
	}
	return float64(t.succeeded)*math.Log(t.share()) + float64(t.failed)*math.Log(1-t.share())
}

// gateIsOpen reports whether a head is the leader's, and names each job that has had time to pass.
func gateIsOpen(head layout.Head, view *state.View) bool {
	return head.Epoch == view.Roster().Epoch && head.Term == view.Position().Term &&
		!slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
			return job.Kind != jobs.Compaction && job.Index > head.Index && settled(view, job)
		})
}
