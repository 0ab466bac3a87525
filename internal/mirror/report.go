package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// reportInterval is the time between two reports. The lag that the cluster shows is longer by up to this.
	reportInterval = time.Second
	// lastReportPatience bounds the report of a mirror that ends.
	lastReportPatience = 5 * time.Second
)

// notice is what a task beside the loop has last found amiss, or "".
type notice struct{ text atomic.Pointer[string] }

// warn logs a text that is new.
func (n *notice) warn(ctx context.Context, logger *slog.Logger, text string) {
	if text != "" && text != n.String() && ctx.Err() == nil {
		logger.Warn(text)
	}
	n.text.Store(&text)
}

func (n *notice) String() string { return *cmp.Or(n.text.Load(), new(string)) }

// reporter keeps the report in the cluster's bucket, which is all that a mirror writes there.
type reporter struct {
	*mirror
	// stored is the report as it was last read or written. It is unknown while etag is empty.
	stored discovery.StandbyReport
	etag   string
	// vouched is the last state that the standby has been found to give, or nil.
	vouched *holding
}

// keepReporting ends with its context, or once the standby is no longer the mirror's.
func (m *mirror) keepReporting(ctx context.Context) error {
	r := reporter{mirror: m}
	for failed := false; m.Runtime.Sleep(ctx, reportInterval) == nil; {
		trouble := r.vouch(ctx)
		if isLasting(trouble) {
			return trouble
		}
		if failure := m.failure.Load(); failure != nil {
			trouble = cmp.Or(*failure, trouble)
		}
		err := r.send(ctx, trouble)
		if err != nil && !failed && ctx.Err() == nil {
			m.Logger.Warn("cannot report to the cluster, which therefore shows the standby as behind", "error", err)
		}
		failed = err != nil
	}
	return ctx.Err()
}

// reportEnd tells the cluster why its mirror has ended.
func (m *mirror) reportEnd(ctx context.Context, why error) {
	ctx, cancel := m.Runtime.WithTimeout(ctx, lastReportPatience)
	defer cancel()
	_ = (&reporter{mirror: m}).send(ctx, fmt.Errorf("the mirror has ended: %w", why)) // The lag grows either way.
}

// vouch looks at the standby before each report. A mirror that is in step only creates objects, and that succeeds in a place
// that has been emptied or has gone to another cluster.
func (r *reporter) vouch(ctx context.Context) error {
	held := r.held.Load()
	if held == nil {
		return nil
	}
	claim, err := discovery.ReadClaim(ctx, r.Standby)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return r.errNoClaim()
	case err != nil:
		return fmt.Errorf("read %v: %w", r.Standby.Place, err)
	case claim.Standby.Promoting || !claim.IsStandby():
		return lasting{ErrPromoted}
	case claim.Standby.Primary != r.Primary.location() && held.own:
		return r.errOtherPrimary(claim.Standby)
	case claim.Standby.Primary != r.Primary.location(), claim.Standby.Name == "", claim.Cluster != clusterOf(held.view): // The loop has yet to settle that.
		return nil
	}
	if err := r.findCheckpoint(ctx, held.checkpoint); err != nil {
		if errors.Is(err, bucket.ErrNotFound) && held.own {
			r.vouched = nil
		}
		return err
	}
	r.vouched = held
	return nil
}

func (c Config) findCheckpoint(ctx context.Context, key string) error {
	if _, err := c.Standby.GetRange(ctx, key, 0, 1); err != nil {
		return fmt.Errorf("read the checkpoint of %v: %w", c.Standby.Place, err)
	}
	return nil
}

// send stores a report, unless the cluster is not known to list the standby, or there is nothing to add to another mirror's.
func (r *reporter) send(ctx context.Context, trouble error) error {
	seen := r.seen.Load()
	if seen == nil || r.listingIn(seen) == nil {
		return nil
	}
	listed := r.listingIn(seen)
	report := discovery.StandbyReport{Cluster: clusterOf(seen), Added: listed.Index, Note: r.copier.progress()}
	report.Endpoint, report.PrimaryEndpoint = r.Standby.Place.Endpoint, r.Primary.Place.Endpoint
	report.KeepsVersions = r.Standby.keepsVersions()
	if r.vouched != nil {
		report.Index, report.Wall = r.vouched.view.Position().Index, r.vouched.view.Clock().Wall
	}
	if erased := r.erased.Load(); erased != nil && erased.epoch == report.Epoch {
		report.StandbySweep = erased.StandbySweep
	}
	if trouble != nil {
		report.Note = trouble.Error()
	}
	if held := r.held.Load(); held != nil && !held.own && report.Note == "" {
		return nil
	}
	report.Note = cmp.Or(report.Note, r.renewing.String(), r.sweeping.String())
	return r.store(ctx, listed.Name, report)
}

// store leaves the report of a mirror that has come further as it is, for as long as the standby bears it out.
func (r *reporter) store(ctx context.Context, name string, report discovery.StandbyReport) (err error) {
	if r.etag == "" {
		r.stored, r.etag, err = discovery.ReadStandbyReport(ctx, r.Primary, name)
		if err != nil {
			return err
		}
	}
	if r.stored.Cluster == report.Cluster && r.stored.Added == report.Added {
		erased := max(report.Erased, r.stored.Erased)
		if r.stored.Swept > report.Swept {
			report.StandbySweep = r.stored.StandbySweep
		}
		report.Erased = erased
		if report.Index < r.stored.Index && !r.hasLost(ctx, r.stored) {
			if report.Index != 0 {
				return nil
			}
			report.Index, report.Wall = r.stored.Index, r.stored.Wall
		}
		if reflect.DeepEqual(report, r.stored) {
			return nil
		}
	}
	r.stored = report
	r.etag, err = report.Write(ctx, r.Primary, name, r.etag)
	if errors.Is(err, bucket.ErrPrecondition) { // The next turn reads the other mirror's.
		return nil
	}
	return err
}

// hasLost reports whether the standby shows that no promotion would reach a report's index.
func (c Config) hasLost(ctx context.Context, report discovery.StandbyReport) bool {
	claim, err := discovery.ReadClaim(ctx, c.Standby)
	if err != nil {
		return errors.Is(err, bucket.ErrNotFound)
	}
	if claim.ID != report.ID || claim.Standby.Primary != c.Primary.location() {
		return claim.IsStandby()
	}
	last, err := c.chainIn(c.Standby, claim.Cluster).Reaching(ctx, report.Index)
	if err != nil || last != nil && last.Stopper {
		return false
	}
	return last == nil || last.Cursor.Last.Index < report.Index || errors.Is(c.findCheckpoint(ctx, last.Mirrored.Checkpoint), bucket.ErrNotFound)
}
