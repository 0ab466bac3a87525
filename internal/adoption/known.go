package adoption

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// known holds the claims that a state has on the keys under a prefix, in 24 bytes each. The hashes are seeded anew for
// each run, and a collision can only refuse an object.
type known struct {
	prefix, table string
	// owned is set if the run hands its objects over.
	owned bool
	seed  maphash.Seed

	mu     sync.Mutex
	claims []claim // by key
	// through is an index up to which it has every adoption but the run's own.
	through uint64
	// last is the index of the last adoption that it has learnt of.
	last uint64
}

// claim is a reason not to adopt what lies at a key.
type claim struct {
	// content is the hash of the ETag, or of the version id once that version is condemned.
	key, content uint64
	// adopted is in Unix seconds.
	adopted    uint32
	standing   standing
	otherTable bool
}

type standing uint8

const (
	// dropped was handed over, and is about to be deleted with its table.
	dropped standing = iota
	// condemnedKey may be reached by a late DELETE whatever it holds, and condemnedVersion only in that version.
	condemnedKey
	condemnedVersion
	// ordinary is the key of a file that was not adopted, live or waiting to be deleted.
	ordinary
	live
	// liveForGood cannot be replaced by another upload to its key, since it was handed over or is known by its version.
	liveForGood
	// held has left the catalog, and a backup still lists it.
	held
	// kept has left the catalog. Its rows have expired, or live on in other files, corrected and erased.
	kept
	// erased is kept, and a delete waits for its key to be gone.
	erased
	// freed is kept, but its rows were dropped or lost. It may be adopted again.
	freed
)

func newKnown(view *state.View, a *Adoption) *known {
	k := &known{prefix: a.Prefix, table: a.Table, owned: a.Owned, seed: maphash.MakeSeed()}
	dead, _ := view.Jobs().DeadKeys()
	for key := range dead {
		if !model.IsAlias(key) {
			k.add(key, "", ordinary)
		}
	}
	k.learn(view)
	return k
}

// catchUp learns of the adoptions that other runs have saved, and of the old files that an undo has listed again.
func (k *known) catchUp(view *state.View) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(view.Jobs().SwitchedSince(k.through)) > 0 {
		k.through = 0
	}
	if view.Jobs().LastAdoption() > k.through {
		k.learn(view)
	}
}

// saved notes an adoption of the run's own. The log takes that only if it has taken no other since the last catchUp, and a
// run meets each key once.
func (k *known) saved(index uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.through = index
}

func (k *known) lastOfOthers() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.last
}

func (k *known) learn(view *state.View) {
	k.last = view.Jobs().LastAdoption()
	before, own := len(k.claims), ownFolder(view)
	for file := range view.Catalog().Outside(own, k.through) {
		k.add(file.Key, file.Table, live)
	}
	erasures, emptied := finishedDeletes(view)
	for t := range view.Jobs().Released() {
		table, original := t.Burial.GetTable(), t.Burial.GetOriginal()
		switch alias, _ := model.ParseAlias(t.Key); {
		case alias.Owned:
			if k.add(t.Key, k.table, condemnedKey); emptied[table] > alias.Rank {
				k.add(t.Key, table, dropped)
			}
		case original.GetLost() || emptied[table] > original.GetSeen():
			k.add(t.Key, table, freed)
		case strings.HasPrefix(alias.Object, k.prefix) && slices.ContainsFunc(erasures[table], t.MayHoldRowsOf):
			k.add(t.Key, table, erased)
		default:
			k.add(t.Key, table, kept)
		}
	}
	for t := range view.Jobs().Held(jobs.Clock(view.Clock())) {
		if model.IsKept(t.Key) && k.owned {
			k.add(t.Key, k.table, held)
		}
	}
	if k.through = view.Position().Index; len(k.claims) > before {
		slices.SortFunc(k.claims, func(a, b claim) int {
			return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.standing, b.standing), cmp.Compare(a.content, b.content))
		})
		k.claims = slices.Compact(k.claims)
	}
}

func ownFolder(view *state.View) string { return garbage.Folder(view.Roster().Cluster) }

// finishedDeletes returns those of each table, and the index of the last that emptied it.
func finishedDeletes(view *state.View) (erasures map[string][]*logpb.Erasure, emptied map[string]uint64) {
	erasures, emptied = map[string][]*logpb.Erasure{}, map[string]uint64{}
	for erasure := range view.Jobs().Erased() {
		erasures[erasure.Table] = append(erasures[erasure.Table], erasure)
		if d := erasure.Delete; garbage.Empties(d) {
			emptied[erasure.Table] = max(emptied[erasure.Table], d.Index)
		}
	}
	return erasures, emptied
}

func (k *known) add(key, table string, s standing) {
	alias, adopted := model.ParseAlias(key)
	content := alias.ETag
	switch {
	case !adopted:
		alias.Object, s = key, ordinary
	case s == condemnedKey && alias.VersionID != "":
		content, s = alias.VersionID, condemnedVersion
	case s == live && (alias.Owned || alias.VersionID != ""):
		s = liveForGood
	}
	if strings.HasPrefix(alias.Object, k.prefix) {
		k.claims = append(k.claims, claim{k.hash(alias.Object), k.hash(content), uint32(alias.ID.Timestamp().Unix()), s, table != k.table})
	}
}

func (k *known) hash(text string) uint64 { return maphash.String(k.seed, text) }

// judge gives a verdict on an object that a claim bars. It has to be asked again once the object's version id is known.
func (k *known) judge(c *candidate) verdict {
	k.mu.Lock()
	defer k.mu.Unlock()
	key := k.hash(c.Key)
	i, _ := slices.BinarySearchFunc(k.claims, key, func(c claim, key uint64) int { return cmp.Compare(c.key, key) })
	for ; i < len(k.claims) && k.claims[i].key == key; i++ {
		c.again = true
		if k.claims[i].standing == condemnedVersion && c.original.Rows == 0 { // It has not been read yet.
			continue
		}
		if v := k.claims[i].judge(k.hash(c.ETag), k.hash(c.versionID), c.Modified); v.outcome != adoptable {
			return v
		}
	}
	return verdict{}
}

func (c claim) judge(etag, versionID uint64, modified time.Time) verdict {
	switch {
	case c.standing == ordinary:
		return refusal("it is, or lately was, a file of this cluster")
	case c.standing == freed, c.content != etag && (c.standing == kept || c.standing == held || c.standing == dropped):
		return verdict{}
	case c.standing == dropped:
		return refusal("it was handed over with --delete-originals and its table has been dropped, so it WILL BE DELETED once the grace ends: `keelson undo` the drop now, or copy it to another key")
	case c.standing == erased && c.content != etag:
		return refusal("it has replaced an original from which rows were deleted, and could bring those back: move it to another key, and adopt it there")
	case c.standing == held:
		return refusal("a backup lists it as kept, so it cannot be handed over until that backup has ended or been released")
	case c.standing == condemnedKey && (c.content != etag || modified.Unix() > int64(c.adopted)+1):
		return refusal("its key was handed over with --delete-originals and has been condemned, so a late delete may still reach it: upload it under another key")
	case c.standing == condemnedVersion && c.content != versionID && modified.Unix() < int64(c.adopted):
		return refusal("it is an older version than one that was adopted and has been deleted")
	case c.standing == condemnedVersion && c.content != versionID:
		return verdict{}
	case c.standing == live && c.content != etag:
		return refusal("it has changed since it was adopted: take the old file out with `keelson drop-file`, and adopt it again")
	case c.standing == liveForGood && c.content != etag:
		return refusal("an earlier upload to its key is still listed, and cannot be replaced: move this one to another key, and adopt it there")
	case c.otherTable:
		return refusal("it has been adopted into another table")
	}
	return verdict{outcome: adoptedBefore}
}
