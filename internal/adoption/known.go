package adoption

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// known holds the claims that a state has on the keys under a prefix, in 40 bytes each. The hashes are seeded anew for
// each run, and a collision can only refuse an object.
type known struct {
	prefix, table string
	// owned is set if the run hands its objects over.
	owned bool
	seed  maphash.Seed
	// Of mappings, only the map changes, under mu.
	mappings mappings

	mu     sync.Mutex
	claims []claim // by key
	// copies holds the noted ones, of the files for which it has asked.
	copies map[model.ID]bucket.Copy
	// erased holds, by the hash of its key, the deletes that have taken rows of each freed original.
	erased map[uint64][]model.Delete
	// spent holds the spans of the released files none of whose rows are meant to be left.
	spent map[model.ID]model.Span
	// through is an index up to which it has every adoption but the run's own.
	through uint64
	// mayRelist is that of the last state that it has learnt from.
	mayRelist bool
	// last is the index of the last adoption that it has learnt of, and highestRank that of any claim.
	last, highestRank uint64
}

func newKnown(view *state.View, a *Adoption) *known {
	k := &known{prefix: a.Prefix, table: a.Table, owned: a.Owned, seed: maphash.MakeSeed(), copies: map[model.ID]bucket.Copy{}}
	k.mappings = newMappings(a)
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
	isUndone := len(view.Jobs().SwitchedSince(k.through)) > 0
	if isUndone && (k.mayRelist || view.MayRelist()) {
		k.through = 0
	}
	if isUndone || view.Jobs().LastAdoption() > k.through {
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

// outranks reports whether another run has given an object of the folder a higher rank.
func (k *known) outranks(rank uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.highestRank > rank
}

func (k *known) learn(view *state.View) {
	k.last, k.erased = view.Jobs().LastAdoption(), map[uint64][]model.Delete{}
	k.spent, k.mayRelist = map[model.ID]model.Span{}, view.MayRelist()
	before := len(k.claims)
	for file := range view.Catalog().Outside(ownFolder(view), k.through) {
		k.add(file.Key, file.Table, live)
		k.mappings.note(file.Key, file.Table, file.Meta)
	}
	past := pastOf(view)
	for t := range view.Jobs().Released() {
		k.addReleased(t, past)
	}
	for t := range view.Jobs().ErasedOriginals() {
		k.add(t.Key, k.table, erased)
	}
	for t := range view.Jobs().Held(jobs.Clock(view.Clock())) {
		if model.IsKept(t.Key) && k.owned {
			k.add(t.Key, k.table, held)
		}
	}
	if k.through = view.Position().Index; len(k.claims) > before {
		slices.SortFunc(k.claims, compareClaims)
		k.claims = slices.Compact(k.claims)
	}
}

func (k *known) addReleased(t garbage.Tombstone, past past) {
	table, original := t.Burial.GetTable(), t.Burial.GetOriginal()
	alias, _ := model.ParseAlias(t.Key)
	if !strings.HasPrefix(alias.Object, k.prefix) {
		return
	}
	isDropped := past.dropAfter(table, alias.Rank) != never
	if original != nil && past.isSpent(table, alias.Rank, spans.Of(original)) {
		k.spent[alias.ID] = spans.Of(original)
	}
	if !isDropped && !original.GetLost() {
		k.mappings.note(t.Key, table, original.GetMeta())
	}
	switch {
	case alias.Owned && original.GetLost(), alias.Owned && original != nil && !isDropped && past.mayHaveLost(table, alias.Rank, spans.Of(original)):
		k.add(t.Key, "", condemnedKey)
	case alias.Owned:
		k.add(t.Key, table, condemnedKey)
		if isDropped {
			k.add(t.Key, table, dropped)
		}
	default:
		standing := past.standingOf(table, alias.Rank, original)
		k.add(t.Key, table, standing)
		if standing == freed {
			key := k.hash(alias.Object)
			k.erased[key] = append(k.erased[key], past.deletesFrom(table, alias.Rank, original)...)
		}
	}
}

func ownFolder(view *state.View) string { return garbage.Folder(view.Roster().Cluster) }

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
		k.claims = append(k.claims, claim{k.hash(alias.Object), k.hash(content), alias.ID, s, k.homeOf(table), alias.Owned})
		k.highestRank = max(k.highestRank, alias.Rank)
	}
}

func (k *known) homeOf(table string) home {
	switch table {
	case "":
		return noTable
	case k.table:
		return thisTable
	}
	return otherTable
}

func (k *known) hash(text string) uint64 { return maphash.String(k.seed, text) }

func (k *known) claimsOn(key string) []claim {
	k.mu.Lock()
	defer k.mu.Unlock()
	hash := k.hash(key)
	from, _ := slices.BinarySearchFunc(k.claims, hash, func(c claim, hash uint64) int { return cmp.Compare(c.key, hash) })
	to := from
	for to < len(k.claims) && k.claims[to].key == hash {
		to++
	}
	return slices.Clone(k.claims[from:to])
}

func (k *known) isCondemned(key string) bool {
	return slices.ContainsFunc(k.claimsOn(key), func(c claim) bool { return c.standing == condemnedKey })
}

// isInTable reports whether rows that were adopted from a key live on in the run's table.
func (k *known) isInTable(key string) bool {
	claims := k.claimsOn(key)
	isDropped := func(c claim) bool { return c.standing == dropped }
	livesOn := func(c claim) bool {
		_, isSpent := k.spent[c.file]
		return c.home == thisTable && !isSpent && slices.Contains([]standing{live, liveForGood, condemnedKey, condemnedVersion, kept}, c.standing)
	}
	return slices.ContainsFunc(claims, livesOn) && !slices.ContainsFunc(claims, isDropped)
}

// learnCopies asks the bucket for the noted copies of the files that have had a key.
func (k *known) learnCopies(ctx context.Context, store bucket.Store, key string) error {
	for _, c := range k.claimsOn(key) {
		noted, err := bucket.NotedCopy(ctx, store, c.file)
		if err != nil {
			return err
		}
		k.mu.Lock()
		k.copies[c.file] = noted
		k.mu.Unlock()
	}
	return nil
}

// erasedFrom returns the deletes whose rows a new adoption of a key must leave out.
func (k *known) erasedFrom(key string) []model.Delete {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.erased[k.hash(key)]
}

// judge gives a verdict on an object that a claim bars. It has to be asked again once the object's version id is known.
func (k *known) judge(c *candidate) verdict {
	for _, claim := range k.claimsOn(c.Key) {
		c.again = true
		if claim.standing == condemnedVersion && c.original.Rows == 0 { // It has not been read yet.
			continue
		}
		v := claim.judge(sighting{k.isSame(claim, c), c.versionID != "", c.Modified, k.owned})
		if v.outcome == adoptedBefore {
			return k.judgeMapping(claim.file, c)
		}
		if v.outcome != adoptable {
			return v
		}
	}
	return verdict{}
}

func (k *known) isSame(claim claim, c *candidate) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	noted := k.copies[claim.file]
	if claim.standing == condemnedVersion {
		return claim.content == k.hash(c.versionID) || noted == bucket.Copy{ETag: c.ETag, VersionID: c.versionID}
	}
	return claim.content == k.hash(c.ETag) || noted.ETag == c.ETag
}
