package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A promotion is lossless only on three proofs: the cluster's own archive ends in a stopper that names this standby, the standby has
// every entry up to that, and a listing has shown every object. Without one of them it needs the consent to lose the rest.
// It also has every plain commit if the state at that stopper shows its announcement.

const (
	// restPatience is for how long every round may fail while it copies the rest, and every try to fence.
	restPatience = 3 * time.Second
	// firstLead is how far ahead of a busy chain its first stopper is put. The lead doubles each time that the writers have passed it.
	firstLead = 32
)

// Fence says what a promotion has done to the old cluster.
type Fence int

const (
	// Unfenced leaves it as it was.
	Unfenced Fence = iota
	// Fencing may have left a stopper in its way, at which it stops for good.
	Fencing
	// Fenced is a cluster that can confirm no more writes.
	Fenced
)

// Outcome is what a promotion has done. Its Fence holds after an error too.
type Outcome struct {
	*restore.Restore
	Fence Fence
	// Shortfall, if set, says why the rest was given up.
	Shortfall error
	// Absent counts the objects that the old cluster lacked as well.
	Absent Absent
}

// RestError refuses a promotion that would lose what the standby lacks.
type RestError struct {
	Held  Copy
	Cause error
}

func (e *RestError) Error() string { return fmt.Sprintf("the rest cannot be copied: %v", e.Cause) }
func (e *RestError) Unwrap() error { return e.Cause }

// Apply ends the old cluster, copies the rest, and begins a new epoch in the standby. If it cannot do the first two, it goes on only
// with the consent to lose the rest, and otherwise returns a *RestError. It returns ErrPromoted itself if another promotion has
// come first. After any other error it is safe to prepare and apply again.
func (p *Promotion) Apply(ctx context.Context, loseTheRest bool, options restore.Options) (outcome Outcome, _ error) {
	if p.old.End.MovesTo == p.m.Standby.location() && p.Name != "" {
		outcome.Fence, p.m.hasFenced = Fenced, true
	}
	err := p.apply(ctx, &outcome, loseTheRest, options)
	if err != nil {
		if claim, unread := discovery.ReadClaim(ctx, p.m.Standby); unread == nil && !claim.IsStandby() {
			return outcome, ErrPromoted
		}
	}
	return outcome, err
}

func (p *Promotion) apply(ctx context.Context, outcome *Outcome, loseTheRest bool, options restore.Options) error {
	m := p.m
	// That takes a dozen calls in turn, for which the old cluster's writes need not pause.
	var probed error
	probing := m.Runtime.NewGroup()
	probing.Go(func() { probed = bucket.Probe(ctx, m.Runtime, m.Standby.Store, "restore") })
	isFit := func() bool { probing.Wait(); return !errors.Is(probed, bucket.ErrUnfit) }
	if p.Name != "" {
		outcome.Shortfall = p.takeTheRest(ctx, outcome, loseTheRest, isFit)
	}
	switch {
	case !isFit():
		return probed
	case ctx.Err() != nil:
		return ctx.Err()
	case outcome.Shortfall != nil && !loseTheRest:
		return &RestError{copyOf(m.held.Load().view), outcome.Shortfall}
	}
	promotion, err := m.fenceStandby(ctx)
	if err != nil {
		return err
	}
	promotion.Lossless = p.Name != "" && outcome.Shortfall == nil
	if p.Name != "" && (outcome.Fence == Fenced || !m.claim.Standby.Removed && !errors.Is(outcome.Shortfall, ErrRemoved)) {
		promotion.MovedFrom = m.claim.Standby.Primary
	}
	cfg := restore.Config{Runtime: m.Runtime, Store: m.Standby.Store, Watch: restore.Watch{Place: m.Standby.Place}}
	outcome.Restore, err = restore.PlanPromotion(ctx, cfg, promotion)
	if err != nil {
		return err
	}
	return outcome.Apply(ctx, options)
}

// takeTheRest returns no error only on all three proofs.
//
// It catches up and lists before it fences, so that writes pause only for the last moments, and a standby that cannot be made whole
// costs the cluster only slower commits for a while. With the consent to lose the rest it fences all the same, so that the old cluster confirms no more.
func (p *Promotion) takeTheRest(ctx context.Context, outcome *Outcome, loseTheRest bool, isFit func() bool) error {
	m, unread := p.m, p.old.End.Unread
	if p.old.ID == "" || !loseTheRest && (p.Unreached != nil || unread != nil) {
		return errors.Join(p.Unreached, unread)
	}
	if m.source == nil || clusterOf(m.source.view) != p.old.Cluster {
		m.source = nil // So it leaps at once.
		if err := m.abandonPromotion(ctx); err != nil {
			return err
		}
	}
	if p.Unreached == nil {
		_ = p.announce(ctx) // So the log shows it by the end of the listing. It is tried again then.
	}
	behind := m.until(ctx, restPatience, func() bool { return m.covers(p.old) || m.chainCovers(p.old) })
	if p.Unreached != nil {
		return p.Unreached
	}
	var unproven error
	if behind = errors.Join(behind, unread); behind == nil {
		outcome.Absent, unproven = m.proveObjects(ctx, restPatience)
		unproven = errors.Join(unproven, m.finishRevoked(ctx, restPatience))
	}
	shortfall := errors.Join(behind, unproven)
	if m.source != nil && !m.isListed() && !errors.Is(shortfall, ErrRemoved) { // It may have needed no round.
		shortfall = errors.Join(shortfall, ErrRemoved)
	}
	isOthers := errors.Is(shortfall, ErrRemoved) || errors.Is(shortfall, errOtherHistory)
	if !isFit() || shortfall != nil && (!loseTheRest || isOthers || ctx.Err() != nil) {
		return shortfall
	}
	if shortfall == nil {
		if err := p.awaitAnnouncement(ctx); err != nil && (!loseTheRest || ctx.Err() != nil) {
			return err
		}
	}
	return errors.Join(unproven, p.fenceAndCopy(ctx, outcome, behind))
}

// fenceAndCopy copies nothing if the standby could not catch up.
func (p *Promotion) fenceAndCopy(ctx context.Context, outcome *Outcome, shortfall error) error {
	m := p.m
	m.Logger.Info("fencing the old cluster, which stops within moments even if this is interrupted")
	// The writers go on for some seconds until they meet the stopper. What is copied meanwhile need not be copied in the pause.
	var unfenced error
	var hasFailed atomic.Bool
	fencing := m.Runtime.NewGroup()
	m.hasFenced = true
	fencing.Go(func() {
		outcome.Fence, unfenced = m.fenceOld(ctx, p.old.Cluster, outcome.Fence)
		hasFailed.Store(unfenced != nil)
	})
	if shortfall == nil {
		if err := m.until(ctx, restPatience, func() bool { return hasFailed.Load() || m.hasTheRest() }); isLasting(err) {
			shortfall = err
		}
	}
	fencing.Wait()
	if unfenced != nil {
		return errors.Join(shortfall, fmt.Errorf("fence %v: %w", m.Primary.Place, unfenced))
	}
	if shortfall == nil {
		shortfall = m.until(ctx, restPatience, m.hasTheRest)
	}
	if claim, err := discovery.ReadClaim(ctx, m.Primary); err != nil {
		return errors.Join(shortfall, err)
	} else if claim.Cluster != p.old.Cluster {
		outcome.Fence = Unfenced
		return fmt.Errorf("%v has been restored meanwhile", m.Primary.Place)
	}
	return shortfall
}

// hasTheRest reports whether the standby has all that comes before a stopper.
func (m *mirror) hasTheRest() bool {
	held := m.held.Load()
	return m.source != nil && m.source.stopper != nil && held != nil && held.view == m.source.view
}

// chainCovers reports whether the standby's chain has passed an extent, whichever mirror has taken it there. One that keeps
// leaping behind another may go long without a state of its own that the chain has reached.
func (m *mirror) chainCovers(extent past.Extent) bool {
	end := m.end
	return m.source != nil && !end.isBroken && end.Cluster == extent.Cluster && end.Last.Index >= extent.End.Last.Index
}

// fenceOld ends the old cluster's archive, after which it can confirm no write and no order, and delete nothing.
func (c Config) fenceOld(ctx context.Context, cluster discovery.Cluster, fence Fence) (Fence, error) {
	var failingSince time.Time
	for {
		stopper, err := c.putStopper(ctx, cluster)
		switch {
		case err == nil && stopper.MovesTo == c.Standby.location():
			return Fenced, nil
		case err == nil:
			return Unfenced, c.checkStopper(stopper.MovesTo)
		case errors.Is(err, bucket.ErrDenied):
			return fence, err
		case failingSince.IsZero():
			fence, failingSince = max(fence, Fencing), c.Runtime.Now()
		}
		if c.Runtime.Now().Sub(failingSince) >= restPatience || c.Runtime.Sleep(ctx, roundTime) != nil {
			return fence, err
		}
	}
}

// putStopper returns the one that ends the archive, which may be another's.
func (c Config) putStopper(ctx context.Context, cluster discovery.Cluster) (*archive.Segment, error) {
	chain := c.chainIn(c.Primary, cluster)
	switch last, err := chain.Listed(ctx); {
	case err != nil:
		return nil, err
	case last == nil:
		return nil, errors.New("its archive is gone")
	case last.Stopper:
		return last, nil
	default:
		return chain.FenceFrom(ctx, last.Cursor, firstLead, c.Standby.location())
	}
}

// fenceStandby stops every mirror, and returns the state at which they have left the standby.
func (m *mirror) fenceStandby(ctx context.Context) (restore.Promotion, error) {
	err := m.amendClaim(ctx, func(claim *discovery.Claim) { claim.Standby.Promoting = true })
	if err != nil {
		return restore.Promotion{}, err
	}
	for {
		if err := m.findEnd(ctx, m.claim.Cluster); err != nil {
			return restore.Promotion{}, err
		}
		if m.end.isFenced {
			break
		}
		if _, err := m.chainIn(m.Standby, m.end.Cluster).FenceFrom(ctx, m.end.Cursor, 0, ""); err != nil {
			return restore.Promotion{}, fmt.Errorf("fence %v: %w", m.Standby.Place, err)
		}
	}
	if s := m.source; s != nil && clusterOf(s.view) == m.end.Cluster && s.state.Position() == m.end.Last {
		return restore.Promotion{State: s.state, End: m.end.Cursor}, nil
	}
	m.source = nil
	last, err := m.load(ctx, m.end)
	return restore.Promotion{State: last, End: m.end.Cursor}, err
}
