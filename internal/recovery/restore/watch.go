package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// ErrAlive refuses to restore over a cluster that works.
var ErrAlive = errors.New("the cluster is still saving changes; stop every writer before a restore")

var errOtherRestore = errors.New("another restore of this bucket has run meanwhile")

var errWoke = fmt.Errorf("a writer has started during the restore, so %w", ErrAlive)

var errLateLog = errors.New("a writer has only just left the end of its log in the bucket, so restore again")

// Watch is how a restore makes sure that the cluster has stopped. A bucket that stands still does not show that, since
// writers go on saving when they cannot reach it. So each writer is asked too. Nor does a refused connection show it,
// which may be a proxy's. So the bucket is watched until any writer that has stood still doubts its epoch. From then
// on it confirms nothing before the archive has grown, and the restore's stopper prevents that.
//
// Two looks are enough if the roll of the old writers shows as much.
type Watch struct {
	// Quiet is the time between two looks. A cluster with a majority commits four times a second, and each
	// writer's witness follows once a second.
	Quiet time.Duration
	// Patience is how long nothing may move.
	Patience time.Duration
	// Ask is nil if the writers are not to be asked.
	Ask Ask
	// Place is the bucket's. Writers whose witnesses name another location are not asked, since this is a copy.
	Place bucket.Place
}

// NewWatch returns the Watch for a real cluster.
func NewWatch(place bucket.Place) Watch {
	return Watch{Quiet: 3 * time.Second, Patience: timers.RestoreWatch, Ask: AskOverHTTP, Place: place}
}

// watcher compares the bucket and the writers with what they showed at its first look.
type watcher struct {
	Config
	traces  past.Traces
	answers answers
	began   time.Time
	roll    *roll
	// looks counts those after the first.
	looks int

	addresses []string
	// unheard are the addresses of the writers that only the bucket has spoken for.
	unheard []string
}

func beginWatch(ctx context.Context, cfg Config, from *past.Backup) (w *watcher, err error) {
	w = &watcher{Config: cfg, unheard: []string{}}
	if w.traces, err = past.ReadTraces(ctx, cfg.bucket()); err != nil {
		return nil, err
	}
	if err := w.traces.FindEpoch(ctx, cfg.bucket(), from); err != nil {
		return nil, err
	}
	w.addresses = w.writerAddresses()
	w.answers, w.began = w.askAll(ctx), cfg.Runtime.Now()
	return w, nil
}

// awaitStillness returns ErrAlive unless nothing has moved until the roll is closed, or for the watch's patience. That counts from the first look.
func (w *watcher) awaitStillness(ctx context.Context) error {
	var told time.Time
	for w.looks = 1; ; w.looks++ {
		left := w.Watch.Patience - w.Runtime.Now().Sub(w.began)
		if left > w.Watch.Quiet && w.looks > 1 && w.Runtime.Now().Sub(told) >= past.ProgressInterval {
			told = w.Runtime.Now()
			w.say("Making sure that the cluster has stopped, since %s: %v to go.", w.roll.doubt(), left.Round(time.Second))
		}
		if err := w.Runtime.Sleep(ctx, w.Watch.Quiet); err != nil {
			return err
		}
		silent := slices.DeleteFunc(slices.Clone(w.addresses), w.answers.has)
		if err := w.checkStill(ctx); err != nil || w.isCopy() || w.roll.isClosed() {
			return err
		}
		// One that has just woken may complete a majority, whose leader has yet to show itself.
		if slices.ContainsFunc(silent, w.runs) {
			w.began = w.Runtime.Now()
		}
		if w.Runtime.Now().Sub(w.began) >= w.Watch.Patience {
			return nil
		}
	}
}

// settlingLooks cover the time for which writers go on writing to the bucket after they have lost their majority.
const settlingLooks = 2

// hasSettled follows ErrAlive. It reports whether that came early in the watch, and the cluster has stood still for one look since.
func (w *watcher) hasSettled(ctx context.Context, from *past.Backup) bool {
	if w.looks > settlingLooks {
		return false
	}
	again, err := beginWatch(ctx, w.Config, from)
	if err != nil || w.Runtime.Sleep(ctx, w.Watch.Quiet) != nil {
		return false
	}
	_, _, err = again.look(ctx)
	return err == nil
}

func (w *watcher) runs(address string) bool { return w.answers.runs(address, w.traces.Cluster) }

// checkNoneWoke fails if a writer has started, or gone on, since the watch ended. A writer shows itself before it
// looks at the head, and a restore replaces the head before it calls this, so one of the two sees the other.
func (w *watcher) checkNoneWoke(ctx context.Context) error {
	now, err := past.ReadTraces(ctx, w.bucket())
	if err != nil {
		return err
	}
	answers := w.askAll(ctx)
	started := func(address string) bool { return answers.runs(address, w.traces.Cluster) && !w.runs(address) }
	booted := func(witness discovery.Witness) bool { // It may have another address.
		return !slices.ContainsFunc(w.traces.Witnesses, func(known discovery.Witness) bool { return known.Boot == witness.Boot })
	}
	if slices.ContainsFunc(w.addresses, started) || slices.ContainsFunc(now.Witnesses, booted) || answers.movedSince(w.answers, w.traces.Cluster) {
		return errWoke
	}
	return nil
}

// look fails if the old cluster has committed anything since the first look.
func (w *watcher) look(ctx context.Context) ([]discovery.Witness, answers, error) {
	now, err := past.ReadTraces(ctx, w.bucket())
	if err != nil {
		return nil, nil, err
	}
	if now.Claim.Epoch > w.traces.Epoch {
		return nil, nil, errOtherRestore
	}
	grown, err := w.traces.Chain(w.bucket(), w.traces.Epoch).HasGrown(ctx, w.traces.End)
	if err != nil {
		return nil, nil, err
	}
	answers := w.askAll(ctx)
	if grown || now.Reached.Index != w.traces.Reached.Index || now.HeadETag != w.traces.HeadETag || answers.movedSince(w.answers, w.traces.Cluster) {
		return nil, nil, ErrAlive
	}
	return now.Witnesses, answers, nil
}

// checkStill looks, and notes what the writers have said.
func (w *watcher) checkStill(ctx context.Context) error {
	witnesses, answers, err := w.look(ctx)
	if err != nil {
		return err
	}
	if err := w.hearRoll(witnesses, answers); err != nil {
		return err
	}
	w.unheard = []string{}
	for _, address := range w.addresses {
		// One answer shows nothing unless it is that nothing runs there.
		if applied, heard := answers[address]; (!heard || applied != "" && applied != w.answers[address]) && !w.roll.accountsFor(address) {
			w.unheard = append(w.unheard, address)
		}
		if applied, heard := answers[address]; heard {
			w.answers[address] = applied
		}
	}
	return nil
}

// hearRoll brings the roll up to date with a later look.
func (w *watcher) hearRoll(witnesses []discovery.Witness, answers answers) error {
	for _, witness := range witnesses {
		if w.roll.hasNews(witness, w.traces.End.Last) {
			return errLateLog
		}
	}
	for address := range answers {
		if answers.serves(address, w.traces.Cluster) {
			if err := w.roll.runsAt(address); err != nil {
				return err
			}
		}
	}
	return w.roll.hear(witnesses)
}

// wroteHere leaves the endpoint out, since two may lead to one store. The first release names no place.
func (w *watcher) wroteHere(witness discovery.Witness) bool {
	return witness.Bucket == "" || w.Watch.Place.IsNamedBy(witness.Bucket)
}

// isCopy reports whether every known writer has used another bucket, and so cannot be running on this one.
func (w *watcher) isCopy() bool {
	return w.traces.Claim.IsStandby() || len(w.traces.Witnesses) > 0 && !slices.ContainsFunc(w.traces.Witnesses, w.wroteHere)
}

func (w *watcher) usedThisPlace() bool { return w.traces.UsedPlace(w.Watch.Place) }

// countsAsCopy is isCopy, and is also true of a bucket with the original's name at another endpoint, whose writers the operator ignores.
// And it is true of one that has an archive and no witness. Those sort last, so a copy that was cut short lacks them.
func (w *watcher) countsAsCopy() bool {
	if len(w.traces.Witnesses) == 0 && !w.isCopy() {
		return w.Watch.Place != (bucket.Place{}) && w.traces.End.Number > 0
	}
	return w.isCopy() || w.Watch.Ask == nil && !w.usedThisPlace()
}

// writerAddresses adds the newest checkpoint's writers to the witnesses', which may be out of date.
func (w *watcher) writerAddresses() (addresses []string) {
	if w.isCopy() {
		return nil
	}
	for _, witness := range w.traces.Witnesses {
		if w.wroteHere(witness) {
			addresses = append(addresses, witness.Address)
		}
	}
	if members, err := roster.FromProto(w.traces.Newest.GetRoster()); err == nil {
		for _, writer := range members.Writers() {
			addresses = append(addresses, writer.Address)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}

func (w *watcher) askAll(ctx context.Context) answers {
	found := answers{}
	if w.Watch.Ask == nil {
		return found
	}
	var mu sync.Mutex
	_ = machine.Each(w.Runtime, w.addresses, func(_ int, address string) error {
		applied, err := w.Watch.Ask(ctx, address)
		if err == nil && (applied != "" || !w.ranElsewhere(address)) {
			mu.Lock()
			defer mu.Unlock()
			found[address] = applied
		}
		return nil
	})
	return found
}

// ranElsewhere reports whether a witness puts the writer at an address on another machine, whose loopback is not this one's.
func (w *watcher) ranElsewhere(address string) bool {
	return slices.ContainsFunc(w.traces.Witnesses, func(witness discovery.Witness) bool {
		return witness.Address == address && witness.Directory != "" && !machine.IsHere(witness.Directory)
	})
}
