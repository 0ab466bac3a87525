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

const (
	// reachPatience is how long a promotion waits for the old bucket's first answer.
	reachPatience = 3 * time.Second
	// restPatience is for how long every round may fail while it copies the rest.
	restPatience = 3 * time.Second
	// firstLead is how far ahead of a busy chain its first stopper is put. The lead doubles each time that the writers have passed it.
	firstLead = 32
)

// Promotion is that of a standby, which has been looked at and not yet changed.
type Promotion struct {
	// Held is what the standby has.
	Held Copy
	// Name is the standby's. It is empty for a copy that the operator owns, whose promotion leaves the original alone.
	Name string
	// Unreached, if set, says why the old bucket cannot be fenced.
	Unreached error

	m *mirror
	// old is how far the old bucket went at the look.
	old past.Extent
}

// ReadMark returns the mark of a standby, which says where its cluster is.
func ReadMark(ctx context.Context, standby Side) (discovery.Standby, error) {
	claim, err := discovery.ReadClaim(ctx, standby)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return claim.Standby, fmt.Errorf("%v holds no standby; check the bucket and its prefix", standby.Place)
	case err == nil && !claim.IsStandby():
		return claim.Standby, fmt.Errorf("%v is no standby, or has been promoted already: it holds cluster %s, at epoch %d", standby.Place, claim.ID, claim.Epoch)
	}
	return claim.Standby, err
}

// Prepare loads the standby's state, and looks at the old bucket meanwhile. It only reads.
func Prepare(ctx context.Context, cfg Config) (*Promotion, error) {
	p := &Promotion{m: newMirror(cfg, promoting)}
	if err := p.m.readClaim(ctx); err != nil {
		return nil, err
	}
	claim := p.m.claim
	p.Name = claim.Standby.Name
	looking := cfg.Runtime.NewGroup()
	if p.Name != "" {
		looking.Go(func() { p.old, p.Unreached = cfg.reach(ctx, claim.Cluster) })
	}
	err := p.m.open(ctx)
	looking.Wait()
	held := p.m.held.Load()
	switch {
	case err != nil:
		return nil, err
	case p.m.end.isBroken:
		return nil, errors.New("the standby's checkpoint or log is damaged. A mirror writes them anew, if it can read the cluster's bucket")
	case held == nil:
		return nil, errors.New("the first copy has not finished, so the standby holds no whole state")
	}
	p.Held = copyOf(held.view)
	return p, nil
}

// reach returns how far the old bucket goes, if it answers and still holds all that the cluster has confirmed.
func (c Config) reach(ctx context.Context, cluster discovery.Cluster) (past.Extent, error) {
	first, cancel := c.Runtime.WithTimeout(ctx, reachPatience)
	defer cancel()
	if _, err := discovery.ReadClaim(first, c.Primary); err != nil {
		return past.Extent{}, err
	}
	old, err := past.FindExtent(ctx, c.ofPrimary())
	switch {
	case err != nil:
		return old, err
	case old.ID != cluster.ID || old.Epoch < cluster.Epoch:
		return old, fmt.Errorf("it holds cluster %v, and the standby %v", old.Cluster, cluster)
	case old.End.Number == 0:
		return old, fmt.Errorf("it has no archive of epoch %d", old.Epoch)
	}
	return old, nil
}

// Outcome is what a promotion has done.
type Outcome struct {
	*restore.Restore
	// Fenced is set if the old cluster can confirm no more writes.
	Fenced bool
	// Shortfall, if set, says why the rest was given up.
	Shortfall error
}

// RestError refuses a promotion that would lose what the standby lacks.
type RestError struct {
	Held  Copy
	Cause error
	// Fenced is set if the old cluster has been stopped all the same.
	Fenced bool
}

func (e *RestError) Error() string { return fmt.Sprintf("the rest cannot be copied: %v", e.Cause) }
func (e *RestError) Unwrap() error { return e.Cause }

// Apply ends the old cluster, copies the rest, and begins a new epoch in the standby. If it cannot do the first two, it goes on only
// with the consent to lose the rest, and otherwise returns a *RestError. It is safe to prepare and apply again after any error.
func (p *Promotion) Apply(ctx context.Context, loseTheRest bool, options restore.Options) (outcome Outcome, _ error) {
	m := p.m
	// That takes a dozen calls in turn, for which the old cluster's writes need not pause.
	if err := bucket.Probe(ctx, m.Runtime, m.Standby.Store, "restore"); errors.Is(err, bucket.ErrUnfit) {
		return outcome, err
	}
	if p.Name != "" {
		outcome.Fenced, outcome.Shortfall = p.takeTheRest(ctx, loseTheRest)
	}
	switch {
	case ctx.Err() != nil:
		return outcome, ctx.Err()
	case p.Name != m.claim.Standby.Name:
		return outcome, outcome.Shortfall
	case outcome.Shortfall != nil && !loseTheRest:
		return outcome, &RestError{copyOf(m.held.Load().view), outcome.Shortfall, outcome.Fenced}
	}
	promotion, err := m.fenceStandby(ctx)
	if err != nil {
		return outcome, err
	}
	promotion.Lossless = p.Name != "" && outcome.Shortfall == nil
	cfg := restore.Config{Runtime: m.Runtime, Store: m.Standby.Store, Watch: restore.Watch{Place: m.Standby.Place}}
	outcome.Restore, err = restore.PlanPromotion(ctx, cfg, promotion)
	if err != nil {
		return outcome, err
	}
	return outcome, outcome.Apply(ctx, options)
}

// takeTheRest returns no error only if the old archive is fenced, and the standby has all of it.
//
// It catches up before it fences, so that writes pause only for the last moments, and a standby that cannot catch up costs the
// cluster nothing. With the consent to lose the rest it fences all the same, so that the old cluster confirms no more.
func (p *Promotion) takeTheRest(ctx context.Context, loseTheRest bool) (fenced bool, _ error) {
	m := p.m
	if p.Unreached != nil {
		return false, p.Unreached
	}
	shortfall := p.old.End.Unread
	if shortfall == nil {
		shortfall = m.until(ctx, restPatience, func() bool { return m.covers(p.old) || m.chainCovers(p.old) })
	}
	if shortfall == nil {
		shortfall = m.finishRevoked(ctx, restPatience)
	}
	if shortfall != nil && (!loseTheRest || p.Name != m.claim.Standby.Name) {
		return false, shortfall
	}
	// The writers go on for some seconds until they meet the stopper. What is copied meanwhile need not be copied in the pause.
	var unfenced error
	var hasFailed atomic.Bool
	fencing := m.Runtime.NewGroup()
	fencing.Go(func() {
		unfenced = m.fenceOld(ctx, p.old.Cluster)
		hasFailed.Store(unfenced != nil)
	})
	if shortfall == nil {
		if err := m.until(ctx, restPatience, func() bool { return hasFailed.Load() || m.hasTheRest() }); isLasting(err) {
			shortfall = err
		}
	}
	fencing.Wait()
	if unfenced != nil {
		return false, errors.Join(shortfall, fmt.Errorf("fence %v: %w", m.Primary.Place, unfenced))
	}
	if shortfall == nil {
		shortfall = m.until(ctx, restPatience, m.hasTheRest)
	}
	if shortfall != nil {
		return true, shortfall
	}
	claim, err := discovery.ReadClaim(ctx, m.Primary)
	if err == nil && claim.Cluster != p.old.Cluster { // The stopper was then a restore's.
		return false, fmt.Errorf("%v has been restored meanwhile", m.Primary.Place)
	}
	return true, err
}

// hasTheRest reports whether the standby has all that comes before a stopper.
func (m *mirror) hasTheRest() bool {
	held := m.held.Load()
	return m.source != nil && m.source.isFenced && held != nil && held.view == m.source.view
}

// chainCovers reports whether the standby's chain has passed an extent, whichever mirror has taken it there. One that keeps
// leaping behind another may go long without a state of its own that the chain has reached.
func (m *mirror) chainCovers(extent past.Extent) bool {
	end := m.end
	return m.source != nil && !end.isBroken && end.Cluster == extent.Cluster && end.Last.Index >= extent.End.Last.Index
}

// fenceOld ends the old cluster's archive, after which it can confirm no write and no order, and delete nothing.
func (c Config) fenceOld(ctx context.Context, cluster discovery.Cluster) error {
	chain := c.chainIn(c.Primary, cluster)
	last, err := chain.Listed(ctx)
	if err != nil {
		return err
	}
	if last == nil {
		return errors.New("its archive is gone")
	}
	if last.Stopper { // It may lie ahead, if an earlier promotion was broken off.
		end, err := chain.End(ctx)
		if err != nil {
			return err
		}
		last = &archive.Segment{Cursor: end.Cursor}
	}
	return chain.FenceFrom(ctx, last.Cursor, firstLead, c.Standby.Place.Location.String())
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
		if err := m.chainIn(m.Standby, m.end.Cluster).FenceFrom(ctx, m.end.Cursor, 0, ""); err != nil {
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
