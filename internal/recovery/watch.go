package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
)

// ErrAlive refuses to restore over a cluster that works.
var ErrAlive = errors.New("the cluster is still saving changes; stop every writer before a restore")

var errWoke = fmt.Errorf("a writer has started during the restore, so %w", ErrAlive)

// Watch is how a restore makes sure that the cluster has stopped. Witnesses that stand still do not show
// that, since writers go on saving when they cannot write them. So each writer is asked too. Nor does a refused
// connection show it, which may be a proxy's. So the bucket is watched for as long as a leader can do without it.
// By then writers that have stood still doubt their epoch, and confirm nothing more without the bucket.
type Watch struct {
	// Quiet is the time between two looks. A cluster with a majority commits four times a second, and each
	// writer's witness follows once a second.
	Quiet time.Duration
	// Patience is longer than a leader goes without a checkpoint, and so without a swap of the head.
	Patience time.Duration
	// Ask is nil if the writers are not to be asked.
	Ask Ask
	// Location is the bucket's. Writers whose witnesses name another are not asked: this is a copy.
	Location bucket.Location
}

// NewWatch returns the Watch for a real cluster.
func NewWatch(location bucket.Location) Watch {
	return Watch{Quiet: 3 * time.Second, Patience: timers.RestoreWatch, Ask: AskOverHTTP, Location: location}
}

// look is what the bucket and the writers showed at one time.
type look struct {
	traces
	answers answers
}

// awaitStillness returns ErrAlive, or sets Unheard to the writers that only the bucket has spoken for.
func (r *Restore) awaitStillness(ctx context.Context) (err error) {
	if r.found.traces, err = readTraces(ctx, r.store); err != nil {
		return err
	}
	r.addresses = r.writerAddresses(ctx)
	r.found.answers = r.askAll(ctx)
	for began := time.Now(); ; {
		if !machine.Sleep(ctx, r.watch.Quiet) {
			return ctx.Err()
		}
		silent := slices.DeleteFunc(slices.Clone(r.addresses), r.found.answers.has)
		if err := r.checkStill(ctx); err != nil || len(r.addresses) == 0 {
			return err
		}
		// One that has just woken may complete a majority, whose leader has yet to show itself.
		if slices.ContainsFunc(silent, r.runs) {
			began = time.Now()
		}
		if time.Since(began) >= r.watch.Patience {
			return nil
		}
	}
}

func (r *Restore) runs(address string) bool { return r.found.answers.runs(address, r.found.cluster) }

// checkNoneWoke fails if a writer has started, or gone on, since the watch ended. A writer shows itself before it
// looks at the head, and a restore replaces the head before it calls this, so one of the two sees the other.
func (r *Restore) checkNoneWoke(ctx context.Context) error {
	now, err := readTraces(ctx, r.store)
	if err != nil {
		return err
	}
	answers := r.askAll(ctx)
	started := func(address string) bool {
		return answers.runs(address, r.found.cluster) && !r.runs(address)
	}
	booted := func(w discovery.Witness) bool { // It may have another address.
		return !slices.ContainsFunc(r.found.witnesses, func(known discovery.Witness) bool { return known.Boot == w.Boot })
	}
	if slices.ContainsFunc(r.addresses, started) || slices.ContainsFunc(now.witnesses, booted) || answers.movedSince(r.found.answers, r.found.cluster) {
		return errWoke
	}
	return nil
}

// checkStill fails if the old cluster has committed anything since the survey began.
func (r *Restore) checkStill(ctx context.Context) error {
	now, err := readTraces(ctx, r.store)
	if err != nil {
		return err
	}
	answers := r.askAll(ctx)
	if now.reached.Index != r.found.reached.Index || now.headETag != r.found.headETag || answers.movedSince(r.found.answers, r.found.cluster) {
		return ErrAlive
	}
	r.Unheard = []string{}
	for _, address := range r.addresses {
		// One answer shows nothing unless it is that nothing runs there.
		if applied, heard := answers[address]; !heard || applied != "" && applied != r.found.answers[address] {
			r.Unheard = append(r.Unheard, address)
		}
		if applied, heard := answers[address]; heard {
			r.found.answers[address] = applied
		}
	}
	return nil
}

// writerAddresses adds the newest checkpoint's writers to the witnesses', which may be out of date.
func (r *Restore) writerAddresses(ctx context.Context) (addresses []string) {
	elsewhere := false
	for _, w := range r.found.witnesses {
		// The endpoint is left out, since two may lead to one store. The first release names no place.
		if place := r.watch.Location.String(); w.Bucket == "" || w.Bucket == place || strings.HasPrefix(w.Bucket, place+" at ") {
			addresses = append(addresses, w.Address)
		} else {
			elsewhere = true
		}
	}
	if elsewhere && len(addresses) == 0 {
		return nil
	}
	if manifest, err := checkpoint.Newest(ctx, r.store, checkpoint.AnyEpoch); err == nil {
		if members, err := roster.FromProto(manifest.Summary().GetRoster()); err == nil {
			for _, writer := range members.Writers() {
				addresses = append(addresses, writer.Address)
			}
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}

func (r *Restore) askAll(ctx context.Context) answers {
	found := answers{}
	if r.watch.Ask == nil {
		return found
	}
	var mu sync.Mutex
	_ = machine.Each(machine.System(), r.addresses, func(_ int, address string) error {
		applied, err := r.watch.Ask(ctx, address)
		if err == nil && (applied != "" || !r.ranElsewhere(address)) {
			mu.Lock()
			defer mu.Unlock()
			found[address] = applied
		}
		return nil
	})
	return found
}

// ranElsewhere reports whether a witness puts the writer at an address on another machine, whose loopback is not this one's.
func (r *Restore) ranElsewhere(address string) bool {
	return slices.ContainsFunc(r.found.witnesses, func(w discovery.Witness) bool {
		return w.Address == address && w.Directory != "" && !machine.IsHere(w.Directory)
	})
}
