package mirror

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// The standby's claim names the epoch that it holds whole. Every change of it is conditional, so a mirror that moves on to
// another epoch and a promotion cannot both succeed.

// readClaim fails for good once the bucket is not the mirror's to write.
func (m *mirror) readClaim(ctx context.Context) error {
	claim, etag, err := discovery.ReadClaimToReplace(ctx, m.Standby)
	switch to := m.Standby.Place; {
	case errors.Is(err, bucket.ErrNotFound) && m.claim.IsStandby():
		return m.errNoClaim()
	case errors.Is(err, bucket.ErrNotFound):
		return nil
	case err != nil:
		return fmt.Errorf("read %v: %w", to, err)
	case claim.Standby.Promoting && m.purpose != promoting, !claim.IsStandby() && m.claim.IsStandby():
		return lasting{ErrPromoted}
	case !claim.IsStandby():
		return refuse("%v is no standby: it holds cluster %s, at epoch %d", to, claim.ID, claim.Epoch)
	}
	m.claim, m.claimETag = claim, etag
	return nil
}

func (c Config) errNoClaim() error {
	return refuse("%v has lost its claim, so it cannot be promoted. See that nothing else deletes there, empty it, and start the mirror again", c.Standby.Place)
}

// abandonPromotion takes the mark of a promotion away, if the cluster has been restored since that was broken off. One that is still
// under way then fails, since its last write is a change of the claim.
func (c Config) abandonPromotion(ctx context.Context) error {
	claim, etag, err := discovery.ReadClaimToReplace(ctx, c.Standby)
	if err != nil || !claim.Standby.Promoting || c.checkPrimary(claim.Standby) != nil {
		return nil // Whoever reads the claim next says what is wrong.
	}
	asking, cancel := c.Runtime.WithTimeout(ctx, reachPatience)
	defer cancel()
	if old, _ := discovery.ReadClaim(asking, c.Primary); old.IsStandby() || !old.Ends(discovery.Cluster{ID: claim.ID, Epoch: claim.Standby.Reserved}) {
		return nil
	}
	claim.Standby.Promoting = false
	return discovery.Replace(ctx, c.Standby, claim, etag)
}

// amendClaim stores a change of the claim, which it makes again if another has come first.
func (m *mirror) amendClaim(ctx context.Context, change func(*discovery.Claim)) error {
	for {
		claim := m.claim
		change(&claim)
		if claim == m.claim {
			return nil
		}
		if m.claim.Standby.Promoting {
			return lasting{ErrPromoted}
		}
		err := discovery.Replace(ctx, m.Standby, claim, m.claimETag)
		if err != nil && !errors.Is(err, bucket.ErrPrecondition) && !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("write to %v: %w", m.Standby.Place, err)
		}
		before := m.claimETag
		if err := m.readClaim(ctx); err != nil {
			return err
		}
		if m.claimETag == before {
			return fmt.Errorf("the claim of %v has not changed: %w", m.Standby.Place, err)
		}
	}
}

// reserve comes before anything of an epoch is written to the standby.
func (m *mirror) reserve(ctx context.Context, view *state.View) error {
	cluster := clusterOf(view)
	if !m.claim.IsStandby() {
		if err := m.checkVacant(ctx); err != nil {
			return err
		}
	}
	mark := m.mark(cluster.Epoch)
	err := m.amendClaim(ctx, func(claim *discovery.Claim) {
		switch {
		case !claim.IsStandby():
			*claim = discovery.StandbyClaim(cluster, mark)
		case claim.ID == cluster.ID && claim.Standby.Reserved < cluster.Epoch:
			claim.Standby = mark
		}
		if claim.ID == cluster.ID && claim.Standby.Primary == mark.Primary {
			m.name(&claim.Standby, view)
		}
	})
	if err != nil {
		return err
	}
	if m.claim.ID != cluster.ID {
		return refuse("%v has just become a copy of cluster %s", m.Standby.Place, m.claim.ID)
	}
	return m.checkPrimary(m.claim.Standby)
}

// mark returns the one that this mirror gives the standby.
func (m *mirror) mark(reserved uint64) discovery.Standby {
	mark := discovery.Standby{Name: m.claim.Standby.Name, Removed: m.claim.Standby.Removed, Primary: m.Primary.location(), Reserved: reserved}
	mark.Endpoint, mark.SharesStore = m.Primary.Place.Endpoint, m.Primary.Place.Endpoint == m.Standby.Place.Endpoint
	return mark
}

// checkVacant makes sure that all in the standby is the mirror's own, which is what lets it sweep there.
func (m *mirror) checkVacant(ctx context.Context) error {
	for o, err := range bucket.Objects(ctx, m.Standby, "") {
		if err != nil {
			return fmt.Errorf("read %v: %w", m.Standby.Place, err)
		}
		if strings.HasPrefix(o.Key, layout.ProbePrefix) {
			continue
		}
		if err := m.readClaim(ctx); err != nil || m.claim.IsStandby() { // Another mirror may have just begun.
			return err
		}
		return refuse("%v holds other objects, such as %q. A standby needs an empty prefix", m.Standby.Place, o.Key)
	}
	err := bucket.Probe(ctx, m.Runtime, m.Standby, "mirror")
	if errors.Is(err, bucket.ErrUnfit) {
		return refuse("%v: %w", m.Standby.Place, err)
	}
	return err
}

// settleClaim makes the claim say what the standby holds, once its chain has begun.
func (m *mirror) settleClaim(ctx context.Context) error {
	if m.end.Number == 0 {
		return nil
	}
	return m.amendClaim(ctx, func(claim *discovery.Claim) {
		claim.Epoch = max(claim.Epoch, m.end.Epoch)
		m.name(&claim.Standby, m.source.view)
	})
}

// name records that a state lists the standby. No name is ever taken away, so a promotion never takes a standby for a copy.
func (m *mirror) name(mark *discovery.Standby, view *state.View) {
	if listed := m.listingIn(view); listed != nil && m.purpose != copying && !mark.Promoting {
		mark.Name, mark.Removed = listed.Name, false
	}
}

// listingIn returns a state's record of the standby, or nil.
func (c Config) listingIn(view *state.View) *logpb.Standby {
	return view.Jobs().StandbyAt(c.Standby.location())
}

// needsListing reports whether the mirror may write only to a standby that the cluster lists. No other would hold up an erasure.
// Once the cluster has been stopped for the standby, a removal of the last moment must not keep the rest from it.
func (m *mirror) needsListing() bool { return m.purpose != copying && !m.hasFenced }

func (m *mirror) isListed() bool {
	return !m.needsListing() || m.listingIn(m.source.view) != nil
}

// checkListed reports whether the mirror may write the source's state. An old state may be from before the standby was added.
func (m *mirror) checkListed(ctx context.Context) (bool, error) {
	s := m.source
	if m.isListed() {
		return true, nil
	}
	if !s.isNews && !s.isQuiet || s.isBehind {
		return false, nil
	}
	if m.scout != nil { // Its reads do not show where the archive ends, and a later entry may add the standby again.
		if later, err := m.chainIn(m.Primary, clusterOf(s.view)).Next(ctx, s.cursor, 1); err != nil || len(later) > 0 {
			return false, err
		}
	}
	return false, m.leaveList(ctx)
}

// leaveList ends the mirror of a standby that the cluster does not list. What it holds is the operator's from then on.
func (m *mirror) leaveList(ctx context.Context) error {
	to, name := m.Standby.location(), m.claim.Standby.Name
	if name == "" && m.purpose == standing {
		return refuse("the cluster has no standby at %s. Add it with `%s`, or make a single copy with --once", to, hint.Command("standby", "add", "NAME", to))
	}
	if err := m.checkPrimary(m.claim.Standby); err != nil { // Another cluster's list says nothing of it.
		return err
	}
	if err := m.amendClaim(ctx, func(claim *discovery.Claim) { claim.Standby.Removed = true }); err != nil {
		return err
	}
	return refuse("%w: the cluster no longer lists %s as %s, and no delete reaches it", ErrRemoved, to, name)
}
