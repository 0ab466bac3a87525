package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// reportInterval is the time between two reports. The lag that the cluster shows is longer by up to this.
const reportInterval = time.Second

// reporter keeps the report in the cluster's bucket, which is all that a mirror writes there.
type reporter struct {
	// stored is the report as it was last read or written. It is unknown while etag is empty.
	stored discovery.StandbyReport
	etag   string
}

func (m *mirror) keepReporting(ctx context.Context) {
	var r reporter
	for failed := false; m.Runtime.Sleep(ctx, reportInterval) == nil; {
		name, report := m.report()
		if name == "" {
			continue
		}
		err := r.store(ctx, m.Primary, name, report)
		if err != nil && !failed && ctx.Err() == nil {
			m.Logger.Warn("cannot report to the cluster, which therefore shows the standby as behind", "error", err)
		}
		failed = err != nil
	}
}

// report returns no name if there is nothing to report, as before the cluster is known to list the standby.
func (m *mirror) report() (name string, report discovery.StandbyReport) {
	seen := m.seen.Load()
	if seen == nil {
		return "", report
	}
	listed := seen.Jobs().StandbyAt(m.Standby.Place.Location.String())
	report = discovery.StandbyReport{Cluster: clusterOf(seen), Added: listed.GetIndex(), Note: m.copier.progress()}
	report.Endpoint, report.PrimaryEndpoint = m.Standby.Place.Endpoint, m.Primary.Place.Endpoint
	if held := m.held.Load(); held != nil {
		report.Index, report.Wall = held.view.Position().Index, held.view.Clock().Wall
	}
	if erased := m.erased.Load(); erased != nil && erased.epoch == report.Epoch {
		report.Erased = erased.through
	}
	if failure := m.failure.Load(); failure != nil && *failure != nil {
		report.Note = (*failure).Error()
	}
	if held := m.held.Load(); held != nil && !held.own && report.Note == "" { // The other mirror reports.
		return "", report
	}
	return listed.GetName(), report
}

// store leaves the report of a mirror that has come further as it is.
func (r *reporter) store(ctx context.Context, store bucket.Store, name string, report discovery.StandbyReport) (err error) {
	if r.etag == "" {
		r.stored, r.etag, err = discovery.ReadStandbyReport(ctx, store, name)
		if err != nil {
			return err
		}
	}
	if r.stored.Cluster == report.Cluster && r.stored.Added == report.Added {
		report.Erased = max(report.Erased, r.stored.Erased)
		if report == r.stored || report.Index < r.stored.Index {
			return nil
		}
	}
	r.stored = report
	r.etag, err = report.Write(ctx, store, name, r.etag)
	if errors.Is(err, bucket.ErrPrecondition) { // The next turn reads the other mirror's.
		return nil
	}
	return err
}
