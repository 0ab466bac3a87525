package maintenance

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// territory is the prefixes under which an object that was never registered is the cluster's own: its
// folder, and those that an operator has declared. They are in order, and none lies within another.
// Elsewhere nothing is swept, since neither a name's shape nor an object's age says who wrote it.
type territory []string

func territoryOf(view *state.View) territory { return territoryWith(view) }

// territoryOfPass also has, for the first pass after a move, wherever a mirror may have left an object.
func territoryOfPass(view *state.View) territory {
	switch {
	case !view.Jobs().AwaitsFirstPass():
		return territoryOf(view)
	case view.Jobs().Move().MirroredUntil == 0:
		return territoryWith(view, model.CarriedPrefix)
	}
	return territory{""}
}

func territoryWith(view *state.View, more ...string) (t territory) {
	prefixes := slices.Concat(view.Jobs().Sweep().Prefixes, more, []string{garbage.Folder(view.Roster().Cluster)})
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if !t.holds(prefix) {
			t = append(t, prefix)
		}
	}
	return t
}

func (t territory) holds(key string) bool {
	return slices.ContainsFunc(t, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// from returns the prefixes that a pass has not finished when it has come to a key.
func (t territory) from(key string) territory {
	for len(t) > 0 && t[0] < key && !strings.HasPrefix(key, t[0]) {
		t = t[1:]
	}
	return t
}

// Lister is the part of a bucket that Claims reads.
type Lister interface {
	List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error)
}

// Claims tells whose an object is, for the sweep and an audit alike. It has one user at a time.
type Claims struct {
	view      *state.View
	store     Lister
	territory territory
	// guests says of each folder seen whether it is within another cluster's prefix.
	guests map[string]bool
}

// NewClaims sends no request.
func NewClaims(view *state.View, store Lister) *Claims {
	return &Claims{view, store, territoryOf(view), map[string]bool{}}
}

// ClaimsToAll is NewClaims for a bucket whose whole prefix was empty when the cluster began to use it, as a standby's was.
func ClaimsToAll(view *state.View, store Lister) *Claims {
	return &Claims{view, store, territory{""}, map[string]bool{}}
}

// Prefixes returns where the sweep deletes.
func (c *Claims) Prefixes() []string { return c.territory }

// Sweeps reports whether the sweep takes an object that is neither live nor dead in the view: it is the
// cluster's own, can no longer be registered, and is not a seal that must stay.
func (c *Claims) Sweeps(ctx context.Context, o bucket.Object) (bool, error) {
	id, _ := model.KeyID(o.Key) // a barred key has one
	if !c.view.Jobs().Barred(o.Key, clockOf(c.view)) || isKeptSeal(o, id, c.view) {
		return false, nil
	}
	return c.Owns(ctx, o.Key)
}

// Owns reports whether an object that the catalog does not list is the cluster's own.
func (c *Claims) Owns(ctx context.Context, key string) (bool, error) {
	switch {
	case !c.territory.holds(key):
		return false, nil
	case strings.HasPrefix(key, garbage.Folder(c.view.Roster().Cluster)):
		return true, nil
	}
	guest, err := c.inOtherCluster(ctx, path.Dir(key))
	return err == nil && !guest, err
}

// ownsObject is Owns for a pass of the sweep, which also takes what a mirror has put here before a move.
func (c *Claims) ownsObject(ctx context.Context, o bucket.Object) (bool, error) {
	work := c.view.Jobs()
	switch {
	case c.territory.holds(o.Key) && work.NamedBy(o.Key) == o.Key:
		return c.Owns(ctx, o.Key)
	case !work.CameWithMove(o.Key):
		return false, nil
	case work.NamedBy(o.Key) != o.Key:
		return true, nil
	case o.Modified.UnixNano() > work.Move().MirroredUntil:
		return false, nil
	}
	guest, err := c.inOtherCluster(ctx, path.Dir(o.Key))
	return err == nil && !guest, err
}

func isKeptSeal(o bucket.Object, id model.ID, view *state.View) bool {
	return fence.IsKeptSeal(o, id, time.Unix(0, view.Clock().Now))
}

// inOtherCluster reports whether a folder lies within the prefix of another cluster, whose live files
// would look like orphans to an operator who declared too much.
func (c *Claims) inOtherCluster(ctx context.Context, dir string) (guest bool, err error) {
	guest, found := c.guests[dir]
	if found || dir == "." {
		return guest, nil
	}
	if guest, err = c.inOtherCluster(ctx, path.Dir(dir)); err == nil && !guest {
		guest, err = c.isClusterPrefix(ctx, dir)
	}
	if err == nil {
		c.guests[dir] = guest
	}
	return guest, err
}

// isClusterPrefix looks for the objects that a cluster keeps all its life. Not just any object under
// model.OwnPrefix will do: a table of that name has its files there, and would stop the sweep of all
// the tables beside it.
func (c *Claims) isClusterPrefix(ctx context.Context, dir string) (bool, error) {
	for _, name := range []string{layout.ClaimKey, layout.HeadKey} {
		key := dir + "/" + name
		found, _, err := c.store.List(ctx, key, "")
		if err != nil || slices.ContainsFunc(found, func(o bucket.Object) bool { return o.Key == key }) {
			return err == nil, err
		}
	}
	return false, nil
}
