package maintenance

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Remains asks the bucket what is left of kept originals.
//
// That the adopted version is gone shows little. Its deletion uncovers the version before it, and a move of the bucket gives
// the same rows another id. So an original is gone only once its key is empty, or holds a version that another adoption answers for.
// For the same reason, whatever the key holds under another id may be the copy of a later adoption, and is then never named.
type Remains struct {
	client bucket.Client
	// readopted holds, as model.Alias.Original names them, the versions that were adopted at a key with a past.
	readopted map[string]bool
	// lastRanks holds that of the last adoption at each such key.
	lastRanks map[string]uint64
}

// Remnant is what is left of an original.
type Remnant struct {
	Gone bool
	// Name is that of the object to delete next. It is empty if the key holds one that may be wanted for its own sake.
	Name string
	// Readopted is set if there is no name because a later adoption may need the object.
	Readopted bool
}

// NewRemains does no I/O.
func NewRemains(view *state.View, store bucket.Store) Remains {
	r := Remains{bucket.ClientOf(store), map[string]bool{}, map[string]uint64{}}
	for alias := range view.Jobs().Readopted() {
		r.lastRanks[alias.Object] = alias.Rank
		if alias.VersionID != "" {
			r.readopted[alias.Original()] = true
		}
	}
	return r
}

func (r Remains) hasSuccessor(alias model.Alias) bool { return r.lastRanks[alias.Object] > alias.Rank }

// ForOperator asks only if the answer can be another name than the original's own. If the store does not answer it names the
// adopted version, which it is always safe to delete.
func (r Remains) ForOperator(ctx context.Context, alias model.Alias) Remnant {
	if alias.VersionID == "" && !r.hasSuccessor(alias) {
		return Remnant{Name: alias.Original()}
	}
	remnant, err := r.Of(ctx, alias)
	switch {
	case err == nil:
		return remnant
	case alias.VersionID != "":
		return Remnant{Name: alias.Original()}
	}
	return Remnant{}
}

// Of returns an error unless the store has answered plainly.
func (r Remains) Of(ctx context.Context, alias model.Alias) (Remnant, error) {
	adopted, readable, err := r.firstByte(ctx, alias.Key())
	sharesName := alias.VersionID == "" && r.hasSuccessor(alias)
	if err != nil || readable && adopted.VersionID == alias.VersionID && !sharesName {
		return Remnant{Name: alias.Original()}, err
	}
	found, exists := adopted, readable
	if !readable {
		found, exists, err = r.firstByte(ctx, alias.Object)
	}
	name := model.Alias{Object: alias.Object, VersionID: found.VersionID}.Original()
	switch {
	case !exists:
		return Remnant{Gone: err == nil}, err
	case r.readopted[name] && alias.VersionID == "": // It lies beneath that version, whose key must not be deleted.
		return r.beneath(ctx, alias, readable)
	case r.readopted[name]:
		return Remnant{Gone: !readable, Readopted: readable}, nil
	case r.hasSuccessor(alias):
		return Remnant{Readopted: true}, nil
	case readable, found.VersionID == "", found.Modified.Before(alias.ID.Timestamp()):
		return Remnant{Name: name}, nil
	}
	return Remnant{}, nil
}

// beneath asks for an original from before versioning was turned on. It is not gone while the version above is a copy of it.
func (r Remains) beneath(ctx context.Context, alias model.Alias, copied bool) (Remnant, error) {
	first := model.Alias{Object: alias.Object, ETag: alias.ETag, VersionID: "null"}
	_, exists, err := r.firstByte(ctx, first.Key())
	if exists {
		return Remnant{Name: first.Original()}, nil
	}
	return Remnant{Gone: err == nil && !copied, Readopted: copied}, err
}

// firstByte takes an empty object for none, since it holds no rows.
func (r Remains) firstByte(ctx context.Context, key string) (_ bucket.Reply, exists bool, _ error) {
	reply, err := r.client.Do(ctx, bucket.Request{Op: bucket.GetRange, Key: key, Length: 1})
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) {
		return bucket.Reply{}, false, nil
	}
	return reply, err == nil, err
}
