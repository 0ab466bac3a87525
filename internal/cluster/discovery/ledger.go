package discovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

const (
	// The ledger is tried every trialInterval.
	trialInterval = 4 * time.Second
)

func ledgerKey(cluster Cluster) string { return layout.LedgerKey(cluster.ID, cluster.Epoch) }

// ledgerOwner undoes ledgerKey.
func ledgerOwner(key string) (cluster Cluster, ok bool) {
	id, epoch, _ := strings.Cut(strings.TrimPrefix(key, layout.LedgerPrefix), "/")
	number, err := strconv.ParseUint(epoch, 10, 64)
	cluster = Cluster{id, number}
	return cluster, err == nil && ledgerKey(cluster) == key
}

// EpochLedger is a ledger, with the cluster and epoch whose it is.
type EpochLedger struct {
	Cluster
	trust.Ledger
}

// AllLedgers returns the ledgers of every cluster and epoch.
func AllLedgers(ctx context.Context, store bucket.Store) (ledgers []EpochLedger, err error) {
	keys, err := listOwn(ctx, store, layout.LedgerPrefix, func(key string) bool { _, ok := ledgerOwner(key); return ok })
	for _, key := range keys {
		cluster, _ := ledgerOwner(key)
		stored, err := ReadLedger(ctx, store, cluster)
		if err != nil {
			return nil, err
		}
		if stored.Term != 0 {
			ledgers = append(ledgers, EpochLedger{cluster, stored.Ledger})
		}
	}
	return ledgers, err
}

// DeleteLedger deletes the ledger of an epoch that has ended.
func DeleteLedger(ctx context.Context, store bucket.Store, cluster Cluster) error {
	return store.Delete(ctx, []string{ledgerKey(cluster)})
}

// ReadLedger returns the ledger, which is empty if there is none.
func ReadLedger(ctx context.Context, store bucket.Store, cluster Cluster) (stored trust.Stored, err error) {
	stored.Ledger, stored.ETag, err = readOwn[trust.Ledger](ctx, store, ledgerKey(cluster))
	return stored, err
}

// WriteLedger replaces the ledger that has next's ETag. It returns the one that stands, which is
// another if the ETag was out of date.
//
// A candidate's ETag often is, since its leader wrote the ledger to the last. So the ledger is read
// beside that write, and a lost race costs one round trip and not two.
func WriteLedger(ctx context.Context, runtime machine.Runtime, store bucket.Store, cluster Cluster, next trust.Stored) (_ trust.Stored, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var beside trust.Stored
	reading, old := runtime.NewGroup(), next.ETag
	if next.Saved.Term < next.Term {
		reading.Go(func() { beside, _ = ReadLedger(ctx, store, cluster) }) // After an error it has no ETag.
	}
	next.ETag, err = write(ctx, store, ledgerKey(cluster), next.Ledger, old)
	switch {
	case errors.Is(err, bucket.ErrPrecondition), errors.Is(err, bucket.ErrNotFound):
		if reading.Wait(); beside.ETag != "" && beside.ETag != old {
			return beside, nil
		}
		return ReadLedger(ctx, store, cluster)
	case errors.Is(err, bucket.ErrConflict), errors.Is(err, bucket.ErrThrottled):
		return next, fmt.Errorf("%w: %w", trust.ErrBusy, err)
	}
	return next, err
}

// KeepTryingLedger asks the store, until ctx ends, for a write beside the ledger whose condition cannot hold.
// A strong quorum never writes the ledger, so a store that denies it would show only once a writer is gone.
func KeepTryingLedger(ctx context.Context, runtime machine.Runtime, store bucket.Store, writer string, members func() roster.Roster, rests func() bool) {
	bucket.KeepOffering(ctx, runtime, store, rests, func() (string, time.Duration) {
		if r := members(); len(r.Writers()) > 1 {
			return layout.LedgerPrefix + r.Cluster + "/" + writer, trialInterval
		}
		return "", 0
	})
}

// TryWitness shows whether a writer could raise its witness, and changes nothing. Each number names another key beside
// it, since some stores take only one write of a key in a second.
func TryWitness(ctx context.Context, store bucket.Store, writer, number uint64) error {
	return bucket.Offer(ctx, store, fmt.Sprint(layout.WitnessKey(writer), ".", number, bucket.TrialSuffix), []byte("{}"))
}

// ReadRecords reads the ledger and the witnesses, for a writer that has restarted.
func ReadRecords(ctx context.Context, runtime machine.Runtime, store bucket.Store, cluster Cluster, expected ...roster.Member) (records trust.Records, err error) {
	var ledger trust.Stored
	var ledgerErr error
	group := runtime.NewGroup()
	group.Go(func() { ledger, ledgerErr = ReadLedger(ctx, store, cluster) })
	witnesses, err := Witnesses(ctx, runtime, store, cluster, expected...)
	group.Wait()
	records.Ledger, records.LedgerETag = ledger.Ledger, ledger.ETag
	for _, w := range witnesses {
		records.Witnessed, records.Term = trust.Newest(records.Witnessed, w.Commit), max(records.Term, w.Term)
		if !slices.Contains(records.Each, w.Commit) {
			records.Each = append(records.Each, w.Commit)
		}
	}
	return records, errors.Join(err, ledgerErr)
}
