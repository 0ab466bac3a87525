package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// A trial asks whether another writer would get done what the leader does not. To run the job would add to the load
// that the leader may be failing under, so a follower makes a few small checks of what the work needs. If those
// pass, the leader makes the same checks, and gives way only if it does so much worse that luck cannot explain it. So
// nothing moves for a fault that all share, or that has ended. One that no check shows is left to the turns: see outcome.go.
const (
	// Work rests after its trial. The rest doubles until the leader has failed at it anew, and that of a rehearsal until it has landed.
	minTrialRest     = 2 * time.Second
	maxTrialRest     = 16 * time.Second
	maxRehearsalRest = 10 * time.Minute
)

const (
	// theGate names the work that comes before any job: the probe, the seals and the head.
	theGate = "gate"
	// longCheck names the check of an upload of over 1 MiB.
	longCheck = "long upload"
	// wholePrefix begins the name of a rehearsal.
	wholePrefix = "whole "
	// A store on which a whole trial takes less than promptTrial is not merely slow to answer a read that has stalled.
	promptTrial = stallAfter / 5
)

// undone is work that the leader may be failing at. Those above have no job.
type undone struct {
	name string
	job  *logpb.Job
	// attempt tells apart the failures that each deserve a prompt trial.
	attempt   string
	rehearsed bool
	// takes is how long a rehearsal may run even if it stalls.
	takes time.Duration
	// turn is set if a pass claims this writer's turn at the work, and seals if it must seal the job for that.
	turn, seals bool
	// canWait is set if it has failed only once, by throttling, and no user waits for it.
	canWait bool
}

func undoneJob(job *logpb.Job) undone {
	return undone{name: jobs.KindName(job.Kind) + " " + job.Table, job: job, attempt: fmt.Sprint(job.Index)}
}

func canRehearse(job *logpb.Job) bool { return job.Kind == jobs.Rollup || job.Kind == jobs.Delete }

// rehearsalOf is the whole of a job's call to the executor, with nothing uploaded. It gets twice the time of the leader's attempt.
func rehearsalOf(s *logpb.Setback) undone {
	takes := min(2*time.Duration(s.At-s.Job.At), maxPatience)
	return undone{name: wholePrefix + undoneJob(s.Job).name, job: s.Job, attempt: string(s.Id), rehearsed: true, takes: takes}
}

// restAfter returns how long the work rests after a trial.
func (u undone) restAfter(last trialRest) time.Duration {
	switch {
	case u.name == theGate || u.attempt != last.attempt:
		return minTrialRest
	case u.rehearsed:
		return min(max(minTrialRest, 2*last.length), maxRehearsalRest)
	}
	return min(max(minTrialRest, 2*last.length), maxTrialRest)
}

// isFurther reports whether it is one of the furtherChecks, which the leader does not make.
func (u undone) isFurther() bool { return u.rehearsed || u.name == longCheck }

// trial names what rests after it.
func (u undone) trial() string {
	if u.turn {
		return "a turn at " + u.name
	}
	return u.name
}

// exactly names the work of one job, whatever the attempt. A follower whose job has landed meanwhile passes
// with nothing to do, and the leader must not be held to another.
func (u undone) exactly() string {
	if u.job == nil {
		return u.trial()
	}
	return fmt.Sprint(u.trial(), " ", u.job.MinTime, " ", u.job.Cause)
}

// latestFailures returns the leader's, the latest first.
func latestFailures(view *state.View) []*logpb.Setback {
	return slices.SortedStableFunc(failures(view), func(a, b *logpb.Setback) int { return cmp.Compare(b.Job.Index, a.Job.Index) })
}

// undoneWork lists the latest failures, and then the deletes that wait for files which the leader cannot read.
func undoneWork(view *state.View) (found []undone) {
	for _, setback := range latestFailures(view) {
		u := undoneJob(setback.Job)
		u.canWait = throttledOnce(setback) && u.job.Kind != jobs.Rollup && u.job.Kind != jobs.Delete
		found = append(found, u)
	}
	for t := range view.Jobs().Tables() {
		for _, d := range t.FinalDeletes() {
			if d.Record.Foreign > 0 {
				found = append(found, undoneJob(plan.RecordOf(t.Name, d)))
			}
		}
	}
	return found
}

func throttledOnce(s *logpb.Setback) bool {
	return s.Attempts == 1 && strings.HasSuffix(s.Failure, bucket.ErrThrottled.Error())
}

// trials is what a follower remembers, to bound the cost of its trials.
type trials struct {
	term  uint64
	rests map[string]trialRest
	// head is the last that was read.
	head layout.Head
	// streaks goes by the name of the work.
	streaks map[string]streak
	// looked is when Trial last returned.
	looked time.Time
}

type trialRest struct {
	attempt string
	began   time.Time
	length  time.Duration
}

// Trial tries one piece of work that this node's leader may be failing at, if any has rested enough,
// and reports a pass. For a leader that is cut off from the bucket, that includes a gate which it has passed.
// It changes nothing in the bucket, but may seal a job that has failed or is overdue. It must not be called twice at once.
func (w *Runner) Trial(ctx context.Context, chores lead.Chores) (lead.Pass, error) {
	runtime, view, t := w.deps.Runtime, w.deps.Replica.View(), &w.trials
	if view == nil || !view.Started() || view.Jobs().Halt() != "" {
		return lead.Pass{}, nil
	}
	defer func() { t.looked = runtime.Now() }()
	began, seen := runtime.Now(), map[string]bool{}
	for _, u := range w.untried(view, chores) {
		// The latest of each kind on each table stands for the others. A store that turns this writer away too may
		// well let the leader's next attempt through, which is under way in a moment and costs far less than a trial.
		if seen[u.trial()] || u.canWait && chores.Troubled {
			continue
		}
		seen[u.trial()] = true
		last := t.rests[u.trial()]
		rest := u.restAfter(last)
		if began.Sub(last.began) < rest {
			continue
		}
		if u.name == theGate && !chores.CutOff && w.findsGateOpen(ctx) { // That was no trial, so the gate may be tried as soon as a job is late to pass it.
			return lead.Pass{}, nil
		}
		pass, err := w.try(ctx, u)
		t.rests[u.trial()] = trialRest{u.attempt, runtime.Now(), rest}
		if err != nil {
			w.deps.Logger.Info("this writer could not do its leader's maintenance either", "work", u.name, "error", err)
		}
		spotless := err == nil && pass.Failed == 0
		t.noteTrial(u.name, view.Clock().Wall, spotless, last.began.IsZero())
		if u.turn && !spotless {
			pass = lead.Pass{}
		} else if u.isFurther() && spotless {
			pass.Succeeded = furtherRuns
		}
		return pass, onlyUnfit(err)
	}
	return lead.Pass{}, nil
}

// untried returns the work that may be tried, the most urgent first. It forgets what is over.
func (w *Runner) untried(view *state.View, chores lead.Chores) []undone {
	t, now := &w.trials, w.deps.Runtime.Now()
	if term := view.Position().Term; t.term != term {
		*t = trials{term: term, rests: map[string]trialRest{}, streaks: map[string]streak{}}
	}
	maps.DeleteFunc(t.rests, func(_ string, r trialRest) bool { return now.Sub(r.began) > 2*(r.length+maxTrialRest) })
	work, setbacks := undoneWork(view), latestFailures(view)
	if chores.CutOff || !gateIsOpen(t.head, view) {
		work = slices.Insert(work, 0, undone{name: theGate})
	}
	// After a break in the calls, the leader has been doing well, or this writer has not.
	failing := map[string]bool{longCheck: len(setbacks) > 0}
	for _, u := range work {
		failing[u.name], failing[wholePrefix+u.name] = true, true
	}
	maps.DeleteFunc(t.streaks, func(name string, _ streak) bool { return !failing[name] || now.Sub(t.looked) > stallAfter })
	checks, turns := w.towardTurns(view, setbacks)
	return slices.Concat(turns, work, checks)
}

// findsGateOpen reads the head anew. If that fails, so does the trial.
func (w *Runner) findsGateOpen(ctx context.Context) bool {
	ctx, cancel := w.deps.Runtime.WithTimeout(ctx, stallAfter)
	defer cancel()
	w.trials.head, _, _ = layout.ReadHead(ctx, w.deps.Bucket.As(transfer.Control))
	return gateIsOpen(w.trials.head, w.deps.Replica.View())
}

// try passes if this follower has all that the work needs, and could get through the gate before it.
func (w *Runner) try(ctx context.Context, u undone) (lead.Pass, error) {
	runtime, view := w.deps.Runtime, w.deps.Replica.View()
	c := w.newChecker(newProgress(runtime))
	c.patientUntil = runtime.Now().Add(u.takes)
	work, err := c.needsOf(view, u)
	if err != nil {
		return lead.Pass{}, err
	}
	began, worst := runtime.Now(), tally{succeeded: passingRuns}
	var mu sync.Mutex
	// The leader is held only to the request that went worst, since that one may be as hard for every writer.
	checks := c.passing(work, passingRuns, func(got tally) {
		mu.Lock()
		defer mu.Unlock()
		if got.share() < worst.share() {
			worst = got
		}
	})
	gate := c.passing(c.gateNeeds(view), 1, func(tally) {})
	if u.name != theGate {
		checks = append(gate, checks...)
	} else if err := machine.All(ctx, runtime, gate); err != nil { // Its trials follow each other closely, so one that fails must cost little.
		return lead.Pass{}, err
	}
	if err = machine.All(ctx, runtime, checks); err == nil && u.seals && worst.failed == 0 {
		err = c.sealFor(ctx, view.Jobs().Job(u.job.Id).GetOutputs())
	}
	if err != nil {
		return lead.Pass{}, err
	}
	return lead.Pass{Work: u.exactly(), Succeeded: worst.succeeded, Failed: worst.failed, Took: runtime.Now().Sub(began)}, nil
}

// Match reports whether this leader has what a follower has shown by its pass. If that claims a turn, only the work itself shows it.
func (w *Runner) Match(ctx context.Context, pass lead.Pass) (matched bool, err error) {
	view, leading := w.deps.Replica.View(), w.leading.Load()
	all := append(undoneWork(view), undone{name: theGate})
	i := slices.IndexFunc(all, func(u undone) bool { return u.exactly() == pass.Work || turnAt(u).exactly() == pass.Work })
	switch claimed := claimedBefore(view, pass); {
	case leading == nil, i < 0 && claimed == nil:
		return true, nil // It has got on with it.
	case i < 0:
		return !w.givesTurn(view, leading, undoneJob(claimed)), nil
	case all[i].exactly() != pass.Work:
		return !w.givesTurn(view, leading, all[i]), nil
	}
	c := w.newChecker(leading.behind()) // A successor would have the same backlog, so a task that waits behind it has not stalled.
	work, err := c.needsOf(view, all[i])
	if err != nil {
		return false, nil //nolint:nilerr // It cannot read files that the follower can.
	}
	if err := machine.All(ctx, w.deps.Runtime, c.matching(work, pass)); err != nil {
		return ctx.Err() != nil, onlyUnfit(err)
	}
	if job := all[i].job; job != nil && stalledFirst(view, job) { // The executor answers, so a call that is still silent is lost.
		prompt := pass.Took < promptTrial // So does the store, so a read that is still silent is lost too.
		leading.abandonCalls(0, func(s *step) bool {
			return bytes.Equal(s.job.Id, job.Id) && (s.requests.Load() == 0 || prompt && s.requests.Load() == s.reads.Load())
		})
	}
	return true, nil
}

// stalledFirst reports whether a job is the first at its work to have a setback. A later one is left to run, so that an
// executor which is merely slow and silent gets it done.
func stalledFirst(view *state.View, job *logpb.Job) bool {
	setback := setbackOf(view, job)
	return setback != nil && setback.Attempts == 1
}

// gateIsOpen reports whether a head is the leader's, and names each job that has had time to pass.
func gateIsOpen(head layout.Head, view *state.View) bool {
	return head.Epoch == view.Roster().Epoch && head.Term == view.Position().Term &&
		!slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
			return job.Kind != jobs.Compaction && job.Index > head.Index && settled(view, job)
		})
}
