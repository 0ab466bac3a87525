package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A trial asks whether another writer would get done what the leader does not. A follower rehearses the
// work several times. If that goes well, the leader rehearses the same work in the same way, over twice as often,
// and must succeed nearly as often. So nothing moves for a fault that all share, that
// has ended, or that no rehearsal shows, and no limit has to guess how fast the bucket should be.
const (
	// passingRuns is the successes that pass a trial. Two do, if they take trialTime and none has failed.
	// A trial fails when the failures are ahead by two.
	passingRuns = 8
	trialTime   = time.Second
	// allowance is how many fewer successes the leader needs.
	allowance = 2
	// maxDoubt bounds the extra time that the leader gets against a weak pass.
	maxDoubt = 3 * time.Second
	// failedRunPause keeps a fault of a moment from failing all of the leader's runs.
	failedRunPause = 40 * time.Millisecond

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
	term  uint64
	rests map[string]trialRest
	// head is the last that was read.
	head Head
}

type trialRest struct {
	// index is that of the job that was tried.
	index  uint64
	began  time.Time
	length time.Duration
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
		pass, err := w.try(ctx, u)
		t.rests[u.name] = trialRest{index, runtime.Now(), rest.length}
		return pass, onlyUnfit(err)
	}
	return lead.Pass{}, nil
}

// try gives up when a step stalls, as the leader's own would be said to have.
func (w *Runner) try(ctx context.Context, u undone) (lead.Pass, error) {
	r := w.newRehearsal()
	ctx, stop := context.WithCancel(ctx)
	tasks := r.Runtime.NewGroup()
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() {
		defer stop()
		for r.Runtime.Sleep(ctx, watchInterval) == nil && len(r.progress.holdups()) == 0 {
			continue
		}
	})
	if u.job == nil {
		step := r.progress.begin(nil, "the read of the head", 0)
		w.trials.head, _, _ = ReadHead(ctx, r.Bucket) // If that fails, so does the rehearsal.
		if step.end(); gateIsOpen(w.trials.head, r.Replica.View()) {
			return lead.Pass{}, nil
		}
	}
	pass := lead.Pass{Work: u.exactly()}
	for began := r.Runtime.Now(); pass.Succeeded < passingRuns && (pass.Succeeded < 2 || pass.Failed > 0 || pass.Took < trialTime); {
		switch err := r.run(ctx, u.job); {
		case err == nil:
			pass.Succeeded++
		case pass.Failed > pass.Succeeded || ctx.Err() != nil || errors.Is(err, bucket.ErrUnfit):
			return lead.Pass{}, err
		default:
			pass.Failed++
		}
		pass.Took = r.Runtime.Now().Sub(began)
	}
	return pass, nil
}

// Match reports whether this leader can do the work with which a follower has passed a trial. A
// follower of an earlier release does not name the work, and is taken to mean the first.
func (w *Runner) Match(ctx context.Context, pass lead.Pass) (matched bool, err error) {
	work := append(undoneWork(w.deps.Replica.View()), undone{name: theGate})
	i := slices.IndexFunc(work, func(u undone) bool { return u.exactly() == pass.Work || pass.Work == "" })
	if i < 0 {
		return true, nil // It has got on with it.
	}
	// The fewer or the more mixed the follower's runs, the more of its pass may be luck.
	r, runs := w.newRehearsal(), max(passingRuns, pass.Succeeded+2*pass.Failed)
	patience := max(trialTime, min(2*pass.Took*time.Duration(runs)/time.Duration(max(1, pass.Succeeded)), 2*pass.Took+maxDoubt))
	r.gated = pass.Work != "" // The gate has a trial of its own.
	owed, deadline := max(1, pass.Succeeded-2*pass.Failed-allowance), r.Runtime.Now().Add(patience)
	for tries := 5 * runs / 2; owed > 0 && tries >= owed && r.Runtime.Now().Before(deadline); tries-- {
		attempt, cancel := r.Runtime.WithTimeout(ctx, patience/2) // One call that hangs must not decide it.
		err := r.run(attempt, work[i].job)
		if cancel(); err == nil {
			owed, deadline = owed-1, deadline.Add(patience)
		} else if errors.Is(err, bucket.ErrUnfit) {
			return false, err
		} else {
			_ = r.Runtime.Sleep(ctx, failedRunPause) // The next run sees ctx end.
		}
	}
	if leading := w.leading.Load(); leading != nil && owed == 0 { // The same work now goes well, so a call that is still silent is lost.
		leading.abandonStalled(work[i].job)
	}
	return owed == 0, nil
}

// gateIsOpen reports whether a head is the leader's, and names each job that has had time to pass.
func gateIsOpen(head Head, view *state.View) bool {
	return head.Epoch == view.Roster().Epoch && head.Term == view.Position().Term &&
		!slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
			return job.Kind != jobs.Compaction && job.Index > head.Index && settled(view, job)
		})
}
