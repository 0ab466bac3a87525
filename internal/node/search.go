package node

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// doubtPatience is when a node says that its bucket may be a copy. Until then it searches often.
const doubtPatience = 3 * time.Second

var errNotShown = errors.New("this bucket does not show that the writer uses it")

// doubt is held by a node that has yet to see its cluster at work in this bucket. It talks only to
// writers that are shown to use the bucket. Otherwise a node on a copy would join the original
// cluster, and save files there whose objects only the copy holds. A doubt never changes.
type doubt struct {
	since time.Time
	users discovery.Users
	// complaint is set once a writer has long failed to show.
	complaint string
}

func (n *Node) doubtBucket(doubted bool) {
	if n.doubt.Store(nil); doubted {
		n.doubt.Store(&doubt{since: n.cfg.Runtime.Now()})
	}
}

func (n *Node) mayTalkTo(m roster.Member) bool {
	d := n.doubt.Load()
	return d == nil || d.users.Has(m) || n.led()
}

// checkSameStore rejects a writer that reaches its bucket by another endpoint, unless its witness in this
// node's store names that place. So a node on a copy talks to nobody.
// A store that does not answer proves nothing.
func (n *Node) checkSameStore(ctx context.Context, writer roster.Member, place string) error {
	if _, shown := n.sharing.Load(place); shown {
		return nil
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, movedClaimPatience)
	defer cancel()
	switch witness, err := discovery.ReadWitness(ctx, n.records, writer.ID); {
	case err != nil:
	case strconv.QuoteToASCII(witness.Bucket) == place:
		n.sharing.Store(place, true)
		n.apart.Store(nil)
	default:
		reason := fmt.Sprintf("%s uses %s, and has not written to %v from there: one of the two is a copy", writer.Name, place, n.cfg.Place)
		n.apart.Store(&reason)
		return &peer.Rejection{Reason: reason}
	}
	return nil
}

// led reports whether this node has reached a leader and a majority, which ends any doubt.
func (n *Node) led() bool {
	status := n.status.Load()
	return status.Leader != "" && status.Tolerance >= 0
}

// search looks in the bucket for writers while this node has no leader, and checks that the bucket
// is still this cluster's.
func (n *Node) search(ctx context.Context, id identity, introduce func(roster.Member)) error {
	stirrer := n.newStirrer(0)
	defer stirrer.calls.Wait()
	// The first search comes at once. A later one waits a round, which a mere election does not last.
	for wait, lost := timers.MinSearch, true; ; {
		switch {
		case n.led():
			wait, lost = timers.MinSearch, false
			n.endDoubt()
		case lost:
			if err := n.searchOnce(ctx, id, stirrer, introduce); err != nil {
				return err
			}
			if d := n.doubt.Load(); d == nil || n.cfg.Runtime.Now().Sub(d.since) >= doubtPatience {
				wait = min(wait*3/2, timers.MaxSearch)
			}
		default:
			lost = true
		}
		if n.cfg.Runtime.Sleep(ctx, wait) != nil {
			return nil
		}
	}
}

func (n *Node) searchOnce(ctx context.Context, id identity, stirrer *stirrer, introduce func(roster.Member)) error {
	// A bucket that was this cluster's and has been emptied is still its own, and the writers fill it again.
	emptied := func(err error) bool { return errors.Is(err, errNoCluster) && *n.home.Load() == n.cfg.Place.String() }
	if reached, err := n.checkClaim(ctx, id); err != nil && !emptied(err) || !reached {
		return err
	}
	witnesses, err := discovery.Witnesses(ctx, n.cfg.Runtime, n.records, id.Cluster)
	if err != nil {
		n.cfg.Logger.Warn("could not look for writers in the bucket", "error", err)
		return nil
	}
	n.reviewDoubt(witnesses)
	var unshown []discovery.Witness
	for _, witness := range witnesses {
		if n.mayTalkTo(witness.Member()) {
			introduce(witness.Member())
		} else {
			unshown = append(unshown, witness)
		}
	}
	stirrer.stir(ctx, id, unshown)
	return nil
}

func (n *Node) reviewDoubt(witnesses []discovery.Witness) {
	before := n.doubt.Load()
	if before == nil {
		return
	}
	after := &doubt{since: before.since, users: before.users.After(witnesses, n.cfg.Place.String())}
	var still []string
	for _, w := range witnesses {
		if !after.users.Has(w.Member()) {
			still = append(still, w.Name)
		}
	}
	if len(still) > 0 && n.cfg.Runtime.Now().Sub(after.since) >= doubtPatience {
		after.complaint = fmt.Sprintf("%v is not being written by %s: either they are down, or it is a copy of their bucket, "+
			"which `keelson restore` makes a cluster of its own", n.cfg.Place, strings.Join(still, ", "))
	}
	if n.doubt.Store(after); after.complaint != "" && after.complaint != before.complaint {
		n.cfg.Logger.Warn(after.complaint)
	}
}

// endDoubt follows from a leader that was reached through users of the bucket alone. The directory
// records the place, so that its next start needs no bucket.
func (n *Node) endDoubt() {
	if n.doubt.Swap(nil) != nil {
		n.recordPlace()
	}
}

func (n *Node) recordPlace() {
	place := n.cfg.Place.String()
	if err := n.amendIdentity(func(id *identity) { id.Bucket = place }); err != nil {
		n.cfg.Logger.Warn("could not record the bucket's place", "error", err)
		return
	}
	n.home.Store(&place)
}

// checkHome keeps a writer's directory in the one place where its saved files are. Nothing shows a copy to be whole, or keeps
// the writers from going back. Nor does anything tell a copy at another endpoint from the store itself, but the operator's word.
func (n *Node) checkHome() error {
	home, place := *n.home.Load(), n.cfg.Place
	switch {
	case n.cfg.Role != model.Writer || !n.away():
		return nil
	case !place.IsNamedBy(home):
		return fmt.Errorf("this directory belongs to the cluster in %s, and not to one in %v. Correct the bucket. To join a copy that has been promoted or restored, "+
			"start on an empty directory", home, place)
	case !n.cfg.SameStore:
		return fmt.Errorf("this directory belongs to the cluster in %s, and not to one in %v. If that is the same store at another address, start it once with --same-store. "+
			"To join a copy that has been promoted or restored, start on an empty directory", home, place)
	}
	return nil
}

// away reports whether the directory knows its cluster in another place than this node's.
func (n *Node) away() bool {
	home := *n.home.Load()
	return home != "" && home != n.cfg.Place.String()
}
