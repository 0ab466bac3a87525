package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	// aftermath is how long, on average, a fault stays in force once service is back, to show a relapse.
	aftermath = 200 * time.Millisecond
	// A brief pause lasts between these, and is as likely to fall in any doubling.
	minBrief = 10 * time.Millisecond
	maxBrief = 320 * time.Millisecond
)

// leadIn passes between the start of a tally and a fault, so that the tally holds the changes that
// the fault catches in flight. It varies, so that faults do not keep step with heartbeats.
func leadIn(ctx context.Context) {
	machine.Sleep(ctx, 100*time.Millisecond+rand.N(100*time.Millisecond))
}

// gapTrials collects the trials of one kind of fault.
type gapTrials struct {
	saved       samples // from the fault until a change scheduled after it is acknowledged
	visible     samples // and until every reader has listed that change: the save gap
	deleted     samples // from the fault until a delete sent after it has landed
	longestWait samples // the longest that any one change waited

	changes, retried, failed, unanswered, terms int64
}

// gaps applies a fault to the leader, again and again, under load.
func (r *run) gaps(ctx context.Context, fault Fault) error {
	return r.trials(ctx, string(fault), func(l *load, g *gapTrials, _ int, leader Node, term uint64) (*tally, error) {
		heal := func() error { return nil }
		t, err := l.during(func() error {
			var measuring sync.WaitGroup
			defer measuring.Wait()
			ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
			defer cancel()
			var errs [2]error
			leadIn(ctx)
			since := time.Now()
			measure := func(afterTerm uint64) {
				first := l.awaitSave(afterTerm)
				measuring.Go(func() { errs[0] = r.saveGap(ctx, g, since, first) })
			}
			// A later term proves that the change was saved after the fault had acted, however
			// long the call takes that injects it.
			if fault.endsTerm() {
				measure(term)
			}
			undo, err := r.cluster.Inject(ctx, fault, leader)
			if err != nil {
				return err
			}
			if heal = undo; !fault.endsTerm() {
				measure(0)
			}
			errs[1] = r.deleteGap(ctx, g, since)
			measuring.Wait()
			machine.Sleep(ctx, rand.N(2*aftermath))
			if fault == Freeze || fault == Partition { // The writers would soon learn to wait out shorter ones.
				machine.Sleep(ctx, time.Until(since.Add(timers.MaxSilence+aftermath)))
			}
			return errors.Join(errs[:]...)
		})
		return t, errors.Join(err, heal())
	})
}

// pauses freezes the leader for a random moment in each trial, which may or may not end its term. The
// freeze scenario, if it comes next, shows what the cluster has learned from that.
func (r *run) pauses(ctx context.Context) error {
	return r.trials(ctx, "pauses", func(l *load, _ *gapTrials, _ int, leader Node, _ uint64) (*tally, error) {
		return l.during(func() error {
			leadIn(ctx)
			thaw, err := r.cluster.Inject(ctx, Freeze, leader)
			if err != nil {
				return err
			}
			machine.Sleep(ctx, time.Duration(float64(minBrief)*math.Pow(float64(maxBrief/minBrief), rand.Float64())))
			return thaw()
		})
	})
}

// rolling restarts the writers in turn, as an upgrade does. Each trial is one writer.
func (r *run) rolling(ctx context.Context) error {
	return r.trials(ctx, "rolling", func(l *load, _ *gapTrials, trial int, _ Node, _ uint64) (*tally, error) {
		return l.during(func() error {
			leadIn(ctx)
			restart, err := r.cluster.Inject(ctx, Terminate, r.writers[trial%len(r.writers)])
			if err != nil {
				return err
			}
			if err := restart(); err != nil {
				return err
			}
			_, _, err = r.leader(ctx)
			return err
		})
	})
}

// trials runs each trial on a whole and calm cluster, and publishes them as one row.
func (r *run) trials(ctx context.Context, name string, try func(l *load, g *gapTrials, trial int, leader Node, term uint64) (*tally, error)) error {
	l := r.startLoad(ctx, r.Pace)
	defer l.stop()
	var g gapTrials
	// If a trial fails, those before it still count.
	defer func() {
		if g.longestWait.count() > 0 {
			r.publish(g.row(name))
		}
	}()
	_, firstTerm, err := r.leader(ctx)
	if err != nil {
		return err
	}
	for trial := range r.Trials {
		machine.Sleep(ctx, r.Pause)
		leader, term, err := r.leader(ctx)
		if err != nil {
			return err
		}
		t, err := try(l, &g, trial, leader, term)
		if err != nil {
			return fmt.Errorf("trial %d: %w", trial+1, err)
		}
		g.add(t)
		if _, term, err = r.leader(ctx); err != nil {
			return err
		}
		g.terms = int64(term - firstTerm)
		r.tell("%s %d/%d: longest wait %v, now in term %d", name, trial+1, r.Trials, t.save.worst().Round(100*time.Microsecond), term)
	}
	return nil
}

func (r *run) saveGap(ctx context.Context, g *gapTrials, since time.Time, first <-chan save) error {
	select {
	case saved := <-first:
		g.saved.add(time.Since(since))
		r.showEverywhere(ctx, g, since, saved)
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting for a save after the fault: %w", ctx.Err())
	}
}

// showEverywhere adds the time until the last reader has listed a change. Readers that never do are
// counted apart, since a fault from outside may have taken them too.
func (r *run) showEverywhere(ctx context.Context, g *gapTrials, since time.Time, saved save) {
	var shown samples
	var showing sync.WaitGroup
	for _, reader := range r.readers {
		showing.Go(func() {
			if r.show(ctx, reader, saved) == nil {
				shown.add(time.Since(since))
			}
		})
	}
	showing.Wait()
	atomic.AddInt64(&g.unanswered, int64(len(r.readers)-shown.count()))
	if shown.count() > 0 {
		g.visible.add(shown.worst())
	}
}

func (r *run) deleteGap(ctx context.Context, g *gapTrials, since time.Time) error {
	if r.canaries == nil {
		return nil
	}
	if err := r.canaries.erase(ctx); err != nil {
		return err
	}
	g.deleted.add(time.Since(since))
	return nil
}

// watchGaps measures each change of term that something else causes, until watching ends. The
// fault's time is not known, so a gap runs from the schedule of the last change that the old term
// saved, which is earlier.
func (l *load) watchGaps(ctx, watching context.Context, term uint64) *gapTrials {
	var g gapTrials
	var measuring sync.WaitGroup
	defer measuring.Wait()
	for {
		select {
		case <-watching.Done():
			return &g
		case saved := <-l.awaitSave(term):
			gap := time.Since(saved.lastOfOldTerm)
			l.tell("term %d saved a change at %s, after a gap of %v", saved.Term, time.Now().UTC().Format("15:04:05.000"), gap.Round(time.Millisecond))
			g.saved.add(gap)
			term = saved.Term
			measuring.Go(func() { l.showEverywhere(ctx, &g, saved.lastOfOldTerm, saved) })
			// A delete that never lands shows in the stream's figures too.
			measuring.Go(func() { _ = l.deleteGap(ctx, &g, saved.lastOfOldTerm) })
		}
	}
}

func (g *gapTrials) add(t *tally) {
	g.longestWait.add(t.save.worst())
	g.changes += int64(t.save.count())
	g.retried += t.retried.Load()
	g.failed += t.failed.Load()
}

func (g *gapTrials) addGapsTo(row *Row) {
	row.spread("saved", &g.saved)
	row.spread("save_gap", &g.visible)
	row.spread("delete_gap", &g.deleted)
	row.trouble("readers_silent", g.unanswered)
}

func (g *gapTrials) row(name string) Row {
	row := Row{Scenario: name}
	row.count("trials", int64(g.longestWait.count()))
	g.addGapsTo(&row)
	row.spread("longest_wait", &g.longestWait)
	row.count("terms", g.terms)
	row.count("changes", g.changes)
	row.count("retried", g.retried)
	row.count("failed", g.failed)
	return row
}
