package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// reachPatience is how long a promotion waits for the old bucket's first answer.
const reachPatience = 3 * time.Second

var errOldIsStandby = errors.New("that address leads to a standby or a mirror's copy, and not to the cluster's own bucket")

// Promotion is that of a standby, which has been looked at and not yet changed.
type Promotion struct {
	// Held is what the standby has.
	Held Copy
	// Name is the standby's. It is empty for a copy that the operator owns, whose promotion leaves the original alone.
	Name string
	// Unreached, if set, says why the old cluster cannot be fenced for this standby.
	Unreached error

	m *mirror
	// old is how far the old bucket went at the look. It is zero unless that holds the cluster.
	old      past.Extent
	lookedAt time.Time
	// announcedAt is zero until the move has been announced.
	announcedAt time.Time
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

// Prepare loads the standby's state, and looks at the old bucket. It only reads.
func Prepare(ctx context.Context, cfg Config) (*Promotion, error) {
	p := &Promotion{m: newMirror(cfg, promoting)}
	m := p.m
	if err := m.readClaim(ctx); err != nil {
		return nil, err
	}
	claim := m.claim
	p.Name = claim.Standby.Name
	looking := cfg.Runtime.NewGroup()
	looking.Go(func() { p.look(ctx, claim.Cluster) })
	if p.Name == "" || claim.Standby.Removed {
		looking.Wait()
		p.askList(ctx) // It comes first, since two catalogs may not fit.
	}
	err := m.open(ctx)
	looking.Wait()
	held := m.held.Load()
	switch {
	case err != nil:
		return nil, err
	case m.end.isBroken:
		return nil, errors.New("the standby's checkpoint or log is damaged. A mirror writes them anew, if it can read the cluster's bucket")
	case held == nil:
		return nil, errors.New("the first copy has not finished, so the standby holds no whole state")
	}
	if p.Name == "" && p.Unreached != nil && !errors.Is(p.Unreached, errOldIsStandby) { // The copy's own list is the last word then.
		p.Name = m.listingIn(held.view).GetName()
	}
	if p.Name != "" && p.isAheadOfOld() { // A mirror may have gone on since the look.
		if p.look(ctx, claim.Cluster); p.isAheadOfOld() {
			p.old, p.Unreached = past.Extent{}, fmt.Errorf("its archive ends at index %d, before the standby's, so it is an older copy or has lost saved changes", p.old.End.Last.Index)
		}
	}
	p.Held = copyOf(held.view)
	return p, nil
}

func (p *Promotion) isAheadOfOld() bool {
	return p.Unreached == nil && p.old.Cluster == p.m.end.Cluster && p.old.End.Unread == nil && p.old.End.Number < p.m.end.Source.Number
}

func (p *Promotion) look(ctx context.Context, cluster discovery.Cluster) {
	p.old, p.Unreached = p.m.reach(ctx, cluster)
	p.lookedAt = p.m.Runtime.Now()
	if p.Unreached == nil && p.old.End.Fenced {
		p.Unreached = p.m.checkStopper(p.old.End.MovesTo)
	}
}

// askList asks the old cluster whether it lists a place whose claim does not say so. No mirror may have run since it was added.
func (p *Promotion) askList(ctx context.Context) {
	if p.old.ID == "" || p.old.End.MovesTo == p.m.Standby.location() && p.Name != "" {
		return
	}
	latest, _, err := past.Latest(ctx, p.m.ofPrimary())
	if err != nil {
		p.old, p.Unreached = past.Extent{}, err
		return
	}
	switch listed := p.m.listingIn(latest.View()); {
	case listed == nil && p.Name != "":
		p.old, p.Unreached = past.Extent{}, ErrRemoved
	case listed == nil:
	case p.Name != "":
		p.Name = listed.Name
	default:
		// A mirror names its standby before it reports. So the place of which one has reported is a namesake on another store.
		report, _, _ := discovery.ReadStandbyReport(ctx, p.m.Primary, listed.Name)
		if report.Added != listed.Index || report.Index == 0 || report.Endpoint == p.m.Standby.Place.Endpoint {
			p.Name = listed.Name
		}
	}
}

// reach returns how far the old bucket goes, if it answers and holds the cluster itself.
func (c Config) reach(ctx context.Context, cluster discovery.Cluster) (none past.Extent, _ error) {
	first, cancel := c.Runtime.WithTimeout(ctx, reachPatience)
	defer cancel()
	claim, err := discovery.ReadClaim(first, c.Primary)
	if err != nil {
		return none, err
	}
	if claim.IsStandby() {
		return none, errOldIsStandby
	}
	old, err := past.FindExtent(ctx, c.ofPrimary())
	switch {
	case err != nil:
		return none, err
	case old.ID != cluster.ID || old.Epoch < cluster.Epoch:
		return none, fmt.Errorf("it holds cluster %v, and the standby %v", old.Cluster, cluster)
	case old.End.Number == 0:
		return none, fmt.Errorf("it has no archive of epoch %d", old.Epoch)
	}
	return old, nil
}

// checkStopper refuses one that does not name this standby. The cluster may go on elsewhere, with writes that this one never gets.
func (c Config) checkStopper(movesTo string) error {
	switch movesTo {
	case c.Standby.location():
		return nil
	case "":
		return errors.New("a restore has begun there. Finish that and start its writers, and the promotion then follows it")
	}
	return fmt.Errorf("the cluster has moved to %s, and may have confirmed more there. A mirror from that bucket brings this standby up to date", movesTo)
}
