package maintenance

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

const (
	// passingRuns is the successes that pass a request. Each failure asks for two more, up to mostRuns, since
	// no leader can be shown to do worse than a poor pass of few runs.
	passingRuns, mostRuns = 8, 32
	// A follower gives up once its failures lead its successes by more than hopelessLead.
	hopelessLead = 6
	// requestLimit is a follower's wait for one request.
	requestLimit = 2 * stallAfter
	// The leader gives way if two like writers would differ so less than once in a million times. That takes as many
	// failures against a spotless pass.
	beyondLuck = 14
	// It stays if that has not shown in matchRounds. Its runs are runSpacing apart, so that a fault of a moment fails few.
	matchRounds = 4
	runSpacing  = 40 * time.Millisecond
)

// trialLimit keeps trials from leaving behind the stuck calls that would stop this node as leader.
var trialLimit = callLimit{table: workLimit.table / 2, all: workLimit.all / 2}

// checker makes the checks of one trial. It is a worker with no log.
type checker struct {
	worker
	runner *Runner
	// once sends each request once, since a leader's work may have spent the budget for copies that a follower still has.
	// Its writes and deletes change nothing.
	once transfer.Store
	// all counts the runs of all of a follower's requests.
	all sharedTally
	// No task is given up for a stall before patientUntil.
	patientUntil time.Time
}

func (w *Runner) newChecker(progress *progress) *checker {
	c := &checker{worker: newWorker(w.deps, nil, w.calls), runner: w, once: w.deps.Bucket.As(transfer.Trial).Once()}
	c.progress, c.callLimit = progress, trialLimit
	return c
}

// passing returns a follower's checks. Each request must succeed so often, and tells how that went.
func (c *checker) passing(n needs, wanted int, went func(tally)) (checks []task) {
	for _, r := range n.requests {
		checks = append(checks, func(ctx context.Context) error {
			got, err := r.repeat(ctx, c.Runtime, wanted, &c.all)
			went(got)
			return err
		})
	}
	for _, t := range slices.Concat(n.tasks, n.samples) {
		checks = append(checks, func(ctx context.Context) error { return c.unlessStalled(ctx, t) })
	}
	return checks
}

// matching returns the leader's checks. One that fails loses the match.
func (c *checker) matching(n needs, pass lead.Pass) (checks []task) {
	for _, r := range n.requests {
		checks = append(checks, func(ctx context.Context) error { return r.match(ctx, c.Runtime, pass) })
	}
	for _, t := range n.tasks {
		checks = append(checks, func(ctx context.Context) error { return c.match(ctx, t, inARow) })
	}
	for _, t := range n.samples {
		checks = append(checks, func(ctx context.Context) error { return c.match(ctx, t, sideBySide) })
	}
	return checks
}

// A request is a check that may fail by chance, so writers are compared over many runs of it.
type request func(ctx context.Context, run int) error

// repeat makes runs side by side until enough have succeeded. It fails at an error that is no chance, or once most runs fail,
// be it of this request or of all in the trial. So a store that refuses most requests gets few.
func (r request) repeat(ctx context.Context, runtime machine.Runtime, wanted int, all *sharedTally) (got tally, _ error) {
	for width := min(wanted, 2); width > 0; {
		errs := make([]error, width)
		failure := machine.Each(runtime, errs, func(i int, _ error) error {
			errs[i] = r.within(ctx, runtime, requestLimit, got.runs()+i)
			return errs[i]
		})
		for _, err := range errs {
			got.count(err)
		}
		final := errors.Is(failure, bucket.ErrDenied) || ctx.Err() != nil
		hopeless := all.count(errs).hopeless() || got.hopeless() || got.failed > mostRuns
		if failure != nil && (final || hopeless) {
			return got, failure
		}
		goal := wanted
		if wanted > 1 {
			goal = min(wanted+2*got.failed, mostRuns)
		}
		width = min(goal-got.succeeded, 2+3*max(0, got.succeeded-got.failed))
	}
	return got, nil
}

var errOutdone = errors.New("a follower does better")

// match returns errOutdone if the request fails so much more often than it did in a pass that luck cannot explain it.
func (r request) match(ctx context.Context, runtime machine.Runtime, pass lead.Pass) error {
	var mu sync.Mutex
	own, theirs := tally{}, tally{succeeded: max(passingRuns, pass.Succeeded), failed: pass.Failed}
	denied := 0 // A pass has no denial, so these are weighed by themselves too. Among failures by chance they would take long to show.
	asGood := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return own.succeeded >= 2 && 2*own.share() >= theirs.share()
	}
	// Only whole rounds can be lost, since a store may answer with errors sooner than with results.
	width := beyondLuck + 2*min(pass.Failed, mostRuns/2)
	for round := range matchRounds {
		runs := runtime.NewGroup()
		for i := 0; i < width && !asGood() && ctx.Err() == nil; i++ {
			runs.Go(func() {
				err := r.within(ctx, runtime, stallAfter+pass.Took, round*width+i)
				mu.Lock()
				defer mu.Unlock()
				if own.count(err); errors.Is(err, bucket.ErrDenied) {
					denied++
				}
			})
			_ = runtime.Sleep(ctx, runSpacing*beyondLuck/time.Duration(width)) // A wider round takes no longer. The loop sees ctx end.
		}
		if runs.Wait(); asGood() {
			break
		} else if own.worseThan(theirs) || (tally{own.succeeded, denied}).worseThan(tally{succeeded: theirs.succeeded}) {
			return errOutdone
		}
	}
	return nil
}

func (r request) within(ctx context.Context, runtime machine.Runtime, limit time.Duration, run int) error {
	ctx, cancel := runtime.WithTimeout(ctx, limit)
	defer cancel()
	return r(ctx, run)
}

// tally is how some runs went.
type tally struct{ succeeded, failed int }

func (t *tally) count(err error) {
	if err == nil {
		t.succeeded++
	} else {
		t.failed++
	}
}

func (t tally) hopeless() bool { return t.failed > t.succeeded+hopelessLead }
func (t tally) runs() int      { return t.succeeded + t.failed }
func (t tally) share() float64 { return float64(t.succeeded) / float64(max(1, t.runs())) }

// worseThan reports whether t is so much worse than u that luck cannot explain it.
func (t tally) worseThan(u tally) bool {
	both := tally{t.succeeded + u.succeeded, t.failed + u.failed}
	return t.share() < u.share() && t.fit()+u.fit()-both.fit() >= beyondLuck
}

// fit is the logarithm of how likely the runs are, had each the chance that explains them best. What two
// tallies lose by sharing one chance is the evidence that their writers differ.
func (t tally) fit() float64 {
	if t.succeeded == 0 || t.failed == 0 {
		return 0
	}
	return float64(t.succeeded)*math.Log(t.share()) + float64(t.failed)*math.Log(1-t.share())
}

// sharedTally is a tally that several tasks add to.
type sharedTally struct {
	mu  sync.Mutex
	sum tally
}

// count returns the sum.
func (s *sharedTally) count(errs []error) tally {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, err := range errs {
		s.sum.count(err)
	}
	return s.sum
}

// A task is a check of several steps, which one success passes.
type task = func(context.Context) error

// errNoEvidence marks the failure of a task that has not got as far as what it is to show.
var errNoEvidence = errors.New("the check could not be made")

// unlessStalled gives a task up when a step stalls, as the leader's own would be said to have.
func (c *checker) unlessStalled(ctx context.Context, t task) error {
	ctx, stop := context.WithCancelCause(ctx)
	watching := c.Runtime.NewGroup()
	defer watching.Wait()
	defer stop(nil)
	watching.Go(func() {
		for c.Runtime.Sleep(ctx, watchInterval) == nil {
			if len(c.progress.holdups()) > 0 && c.Runtime.Now().After(c.patientUntil) {
				stop(errStalled)
			}
		}
	})
	if err := t(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// A leader makes the runs of a task inARow, so that they do not compete for the link. It makes those of a sample
// sideBySide, which takes the time of three runs, however slowly they fail.
const inARow, sideBySide = 1, beyondLuck / 2

// match fails if a run of a task stalls, or if every run fails. The first is alone, since it may stick for good.
func (c *checker) match(ctx context.Context, t task, width int) error {
	for failed, runs := 0, 1; ; {
		err := c.anyOf(ctx, runs, func(ctx context.Context) error { return c.unlessStalled(ctx, t) })
		failed += runs
		runs = min(width, beyondLuck-failed)
		if err == nil || runs == 0 || errors.Is(err, errStalled) || errors.Is(err, bucket.ErrUnfit) || ctx.Err() != nil {
			return err
		}
	}
}

// anyOf begins runs of a task runSpacing apart, until one has not failed. It returns the errors of all, or none.
func (c *checker) anyOf(ctx context.Context, runs int, t task) error {
	var excused atomic.Bool
	group, errs := c.Runtime.NewGroup(), make([]error, runs)
	for i := 0; i < runs && !excused.Load() && ctx.Err() == nil; i++ {
		group.Go(func() {
			if errs[i] = t(ctx); errs[i] == nil || errors.Is(errs[i], errNoEvidence) {
				excused.Store(true)
			}
		})
		_ = c.Runtime.Sleep(ctx, runSpacing) // The loop sees ctx end.
	}
	if group.Wait(); excused.Load() {
		return nil
	}
	return errors.Join(append(errs, ctx.Err())...)
}
