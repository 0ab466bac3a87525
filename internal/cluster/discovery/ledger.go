package discovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// ledgerKey differs for each epoch, so that no writer from before a restore can touch the new one.
func ledgerKey(cluster Cluster) string {
	return fmt.Sprintf("_keelson/ledger/%s/%d", cluster.ID, cluster.Epoch)
}

// ReadLedger returns the ledger, which is empty if there is none.
func ReadLedger(ctx context.Context, store bucket.Store, cluster Cluster) (stored trust.Stored, err error) {
	stored.Ledger, stored.ETag, err = readOwn[trust.Ledger](ctx, store, ledgerKey(cluster))
	return stored, err
}

// WriteLedger replaces the ledger that has next's ETag. It returns the one that stands, which is
// another if the ETag was out of date.
func WriteLedger(ctx context.Context, store bucket.Store, cluster Cluster, next trust.Stored) (_ trust.Stored, err error) {
	next.ETag, err = write(ctx, store, ledgerKey(cluster), next.Ledger, next.ETag)
	if errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrConflict) || errors.Is(err, bucket.ErrNotFound) {
		return ReadLedger(ctx, store, cluster)
	}
	return next, err
}

// ReadRecords reads the ledger and the witnesses, for a writer that has restarted.
func ReadRecords(ctx context.Context, runtime machine.Runtime, store bucket.Store, cluster Cluster) (records trust.Records, err error) {
	var ledger trust.Stored
	var ledgerErr error
	group := runtime.NewGroup()
	group.Go(func() { ledger, ledgerErr = ReadLedger(ctx, store, cluster) })
	witnesses, err := Witnesses(ctx, runtime, store, cluster)
	group.Wait()
	records.Ledger = ledger.Ledger
	for _, w := range witnesses {
		records.Witnessed, records.Term = trust.Newest(records.Witnessed, w.Commit), max(records.Term, w.Term)
	}
	return records, errors.Join(err, ledgerErr)
}
