package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state"
)

// A cluster on a copy has the original's id, and a later epoch. So neither shows whose standby a place is.

var errOtherHistory = errors.New("holds another history")

// checkFollows refuses a state that is no later one of the standby's history. The standby may then have the only copy of what that lacks.
func (m *mirror) checkFollows(view *state.View) error {
	cluster, position, claim := clusterOf(view), view.Position(), m.claim
	history := trust.HistoryOf(position, view.Roster())
	switch from, to := m.Primary.Place, m.Standby.Place; {
	case view.Level().NeedsConversion():
		return refuse("the cluster in %v must first be upgraded", from)
	case !claim.IsStandby():
		return nil
	case cluster.ID != claim.ID:
		return refuse("%v holds cluster %s, and %v is a copy of cluster %s", from, cluster.ID, to, claim.ID)
	case cluster.Epoch < claim.Standby.Reserved:
		return fmt.Errorf("%v is at epoch %d, and %v has reached epoch %d", from, cluster.Epoch, to, claim.Standby.Reserved)
	case cluster.Epoch > claim.Epoch:
		return nil
	case history.Contradicts(m.end.Last):
		return refuse("%v %w than %v, which is left as it is", from, errOtherHistory, to)
	case position.Index < m.end.Last.Index:
		return fmt.Errorf("%v has gone back to index %d, and %v has index %d", from, position.Index, to, m.end.Last.Index)
	}
	return nil
}

// checkHeir lets a later epoch come from another place only if the cluster has moved there, from the one that the standby copies.
// The reports of the epochs between show that.
func (m *mirror) checkHeir(ctx context.Context, cluster discovery.Cluster) error {
	mark := m.claim.Standby
	hasItsName := mark.Primary == m.Primary.location()
	if !m.claim.IsStandby() || cluster.Epoch <= mark.Reserved || hasItsName && mark.Endpoint == m.Primary.Place.Endpoint {
		return nil
	}
	hasMoved := false
	for epoch := mark.Reserved + 1; epoch <= cluster.Epoch; epoch++ {
		switch report, err := m.ofPrimary().ReadReport(ctx, epoch); {
		case err != nil:
			return fmt.Errorf("read %v: %w", m.Primary.Place, err)
		case report == nil || !report.Copy:
		case report.MovedFrom == mark.Primary, report.MovedFrom != "" && hasMoved,
			report.MovedFrom == "" && report.Promoted && report.Lossless: // Release ad291e16 records no more of a move.
			hasMoved = true
		default:
			return m.errOtherPrimary(mark)
		}
	}
	if !hasMoved && !hasItsName {
		return m.errOtherPrimary(mark)
	}
	return nil
}

// checkPrimary refuses a second bucket for one epoch.
func (c Config) checkPrimary(mark discovery.Standby) error {
	if mark.Primary != c.Primary.location() {
		return c.errOtherPrimary(mark)
	}
	return nil
}

func (c Config) errOtherPrimary(mark discovery.Standby) error {
	return refuse("%v %w: %v is a copy of %s, and is left as it is", c.Primary.Place, errOtherHistory, c.Standby.Place, mark.Primary)
}
