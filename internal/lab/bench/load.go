package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxInFlight bounds the changes that wait for an answer. One that finds no room counts as failed.
	maxInFlight = 30_000
	// probesPerSecond is how many listings the readers get in all, however many readers and
	// changes there are. Each change is equally likely to be probed.
	probesPerSecond = 4000
	// maxProbesInFlight bounds what a dead reader can tie up. Commits that wait for the archive are answered together, a second's worth at worst.
	maxProbesInFlight = probesPerSecond
)

// load offers changes on a schedule that no answer can delay, and times them from that schedule.
type load struct {
	*run
	pace Pace
	stop func()

	inFlight  atomic.Int64
	usualWait atomic.Int64   // a moving average, in nanoseconds
	probing   []atomic.Int64 // by reader
	turn      atomic.Uint64  // spreads probes over the readers
	awaited   atomic.Pointer[awaitedSave]

	mu    sync.Mutex
	tally *tally
}

// tally holds what became of the changes that were scheduled during one stretch of the load.
type tally struct {
	start   time.Time
	length  time.Duration
	pending sync.WaitGroup

	lag     samples   // until the generator got round to sending
	save    samples   // until acknowledged
	visible []samples // until listed, by reader

	retried, failed, unanswered atomic.Int64
}

// save is an acknowledged change.
type save struct {
	model.Position
	file model.File
	// lastOfOldTerm is set by awaitSave: the schedule of the last change that an earlier term saved.
	lastOfOldTerm time.Time
}

// awaitedSave catches the first change that is saved after a term, and was scheduled after both an
// instant and every change that an earlier term saved.
type awaitedSave struct {
	afterTerm uint64
	first     chan save

	mu    sync.Mutex
	after time.Time
}

// startLoad offers changes until the load's stop is called.
func (r *run) startLoad(ctx context.Context, pace Pace) *load {
	l := &load{run: r, pace: pace, probing: make([]atomic.Int64, len(r.readers))}
	l.cut()
	l.awaitSave(0)
	offering, cancel := context.WithCancel(ctx)
	var changes sync.WaitGroup
	changes.Go(func() { l.offer(ctx, offering, &changes) })
	l.stop = func() { cancel(); changes.Wait() }
	return l
}

func (l *load) offer(ctx, offering context.Context, changes *sync.WaitGroup) {
	last := time.Now()
	for turn := 0; ; turn++ {
		change, due := l.traffic.next(last, l.pace, l.reach)
		if last = due; !machine.Sleep(offering, time.Until(due)) {
			return
		}
		l.mu.Lock()
		t := l.tally
		t.pending.Add(1)
		l.mu.Unlock()
		changes.Go(func() {
			defer t.pending.Done()
			l.submit(ctx, change, due, turn, t)
		})
	}
}

// cut begins a new tally and returns the last. That one is complete once its pending changes are.
func (l *load) cut() *tally {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.tally
	l.tally = &tally{start: time.Now(), visible: make([]samples, len(l.readers))}
	if last != nil {
		last.length = l.tally.start.Sub(last.start)
	}
	return last
}

// during returns the complete tally of the changes that were scheduled while a function ran.
func (l *load) during(do func() error) (*tally, error) {
	l.cut()
	err := do()
	t := l.cut()
	t.pending.Wait()
	return t, err
}

func (l *load) submit(ctx context.Context, change model.Change, due time.Time, turn int, t *tally) {
	defer l.inFlight.Add(-1)
	if l.inFlight.Add(1) > maxInFlight {
		t.failed.Add(1)
		return
	}
	t.lag.add(time.Since(due))
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	// A cluster that is slow for everyone is not sent everything twice.
	patience := max(eagerPatience, 2*time.Duration(l.usualWait.Load()))
	if l.GoClient { // It leaves a silent writer by itself, and its users do not withdraw a change in order to send it again.
		patience = giveUpAfter
	}
	at, retries, err := l.commit(ctx, change, turn, patience)
	waited := time.Since(due)
	t.save.add(waited)
	l.usualWait.Add((int64(waited) - l.usualWait.Load()) / 64)
	if err != nil {
		t.failed.Add(1)
		return
	}
	saved := save{Position: at, file: change.Add[0]}
	l.awaited.Load().offer(saved, due)
	if retries == 0 {
		// An abandoned attempt could still arrive, and a system that keeps no ids would then add
		// the file again after a swap had removed it.
		l.traffic.offerForSwap(saved.file)
	} else {
		t.retried.Add(1)
	}
	probes := min(len(l.readers), int(probesPerSecond/l.pace.mean()+rand.Float64()))
	for range probes {
		reader := int(l.turn.Add(1) % uint64(len(l.readers)))
		t.pending.Go(func() { l.probe(context.WithoutCancel(ctx), reader, saved, due, t) })
	}
}

// probe lists a saved file on a reader. A probe that gets no answer counts as the longest wait.
func (l *load) probe(ctx context.Context, reader int, saved save, due time.Time, t *tally) {
	defer l.probing[reader].Add(-1)
	if l.probing[reader].Add(1) > maxProbesInFlight || l.show(ctx, l.readers[reader], saved) != nil {
		t.unanswered.Add(1)
		t.visible[reader].add(giveUpAfter)
		return
	}
	t.visible[reader].add(time.Since(due))
}

// awaitSave returns the first save, in a term after the given one, of a change scheduled from now.
func (l *load) awaitSave(afterTerm uint64) <-chan save {
	a := &awaitedSave{after: time.Now(), afterTerm: afterTerm, first: make(chan save, 1)}
	l.awaited.Store(a)
	return a.first
}

func (a *awaitedSave) offer(saved save, due time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case !due.After(a.after):
	case saved.Term <= a.afterTerm:
		a.after = due
	case len(a.first) == 0:
		saved.lastOfOldTerm = a.after
		a.first <- saved
	}
}

// commit saves a change and enters it in the ledger. Every change that it is given is valid, so a
// refusal is a wrong answer.
func (r *run) commit(ctx context.Context, change model.Change, turn int, patience time.Duration) (at model.Position, retries int, err error) {
	effect := r.ledger.sending(change)
	retries, err = tryInTurn(ctx, r.writers, turn, patience, func(ctx context.Context, writer Node) (err error) {
		at, err = writer.Commit(ctx, change)
		return err
	})
	if err == nil {
		r.ledger.saved(effect, at.Index)
	} else if _, refused := errors.AsType[*model.Refusal](err); refused {
		r.verdicts.reject(fmt.Sprintf("the valid change %s was refused: %v", change.ID, err))
	}
	return at, retries, err
}

// list has a node list files, and has the ledger judge the answer.
func (r *run) list(ctx context.Context, node Node, of model.Selection, minIndex uint64) ([]model.File, error) {
	files, index, err := node.List(ctx, of, minIndex)
	if err == nil {
		r.ledger.listed(node.Name(), of, minIndex, index, files)
	}
	return files, err
}

// show returns once a node has listed the slot of a saved file, as of its index or later.
func (r *run) show(ctx context.Context, node Node, saved save) error {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	_, err := tryInTurn(ctx, []Node{node}, 0, giveUpAfter, func(ctx context.Context, node Node) error {
		_, err := r.list(ctx, node, slotOf(saved.file), saved.Index)
		return err
	})
	return err
}

// visibleP99s returns each probed reader's p99 of the time from schedule to listing.
func (t *tally) visibleP99s() *samples {
	var p99s samples
	for i := range t.visible {
		if t.visible[i].count() > 0 {
			p99s.add(t.visible[i].p99())
		}
	}
	return &p99s
}
