package garbage

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An adopted file gets a tombstone like any other. But its original must be remembered once that has been collected, or
// the next adoption would bring back its rows, or list a key that a late DELETE can still reach. So the tombstone
// then moves to one of two queues: that of the kept originals, until their owner deletes them, or that of the
// condemned ones, for good. A kept one that may have held erased rows joins the latter once it is gone, since its owner
// may upload it again.

const (
	// maxOriginals bounds both queues together, and the adopted files that may yet join them.
	maxOriginals = 32_000_000
	// MaxChecked bounds the kept originals that one check goes through.
	MaxChecked = 4096
)

// LastAdoption returns the index of the last change that adopted files, or of a later undo. It is zero if none has.
func (v *Bin) LastAdoption() uint64 { return v.adoptions.GetLast() }

// MayKnowOriginals reports whether any tombstone may be an adopted file's. A restored state that has adopted nothing
// may have inherited some.
func (v *Bin) MayKnowOriginals() bool { return v.adoptions != nil }

// Kept yields the originals that have left the catalog, and are in the bucket as far as is known.
func (v *Bin) Kept() iter.Seq[Tombstone] { return tombstonesIn(v.kept) }

// Released yields the tombstone of every adopted file that has left the catalog and is remembered, collected or not.
func (v *Bin) Released() iter.Seq[Tombstone] {
	return v.aliasesIn(append(v.deadQueues(), v.kept, v.condemned))
}

// ErasedOriginals yields the originals that held erased rows, and that their owner has deleted.
func (v *Bin) ErasedOriginals() iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		for t := range v.aliasesIn([]cow.Queue{v.condemned}) {
			if model.IsKept(t.Key) && t.Burial.GetOriginal().GetLost() && !yield(t) {
				return
			}
		}
	}
}

func (v *Bin) aliasesIn(queues []cow.Queue) iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		if !v.MayKnowOriginals() {
			return
		}
		for _, q := range queues {
			for record := range q.All() {
				if !bytes.HasPrefix(record[StampBytes:], []byte(model.AliasPrefix)) {
					continue
				}
				if t := tombstoneOf(record); !v.revoked(t) && !yield(t) {
					return
				}
			}
		}
	}
}

// Sweepable reports whether the sweep could take an object outside the cluster's folder for an orphan.
func (v *Bin) Sweepable(key string) bool {
	if v.AwaitsFirstPass() && v.CameWithMove(key) {
		return true
	}
	if !slices.ContainsFunc(v.sweep.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		return false
	}
	_, err := model.KeyID(key)
	return err == nil
}

// Adopt records a change if it adopts files, or refuses it. The catalog has no index by key, so that none of the objects has
// been adopted before is a writer's finding, in the state at the change's AsOf. It stands if no adoption has come since.
func (s *State) Adopt(change *model.Change, env jobs.Env) error {
	switch {
	case !change.Adopts():
		return nil
	case change.AsOf == 0 || change.AsOf < s.LastAdoption():
		return model.Refuse(model.Conflict, "the adoption is as of index %d, and another was saved at index %d", change.AsOf, s.LastAdoption())
	case slices.ContainsFunc(change.Add, func(f model.File) bool { return s.Sweepable(model.ObjectKey(f.Key)) }):
		return model.Refuse(model.Conflict, "the sweep may have condemned an object of the adoption")
	case s.adoptions.GetCount()+uint64(len(change.Add)) > maxOriginals:
		return model.Refuse(model.Precondition, "the cluster remembers %d adopted objects, and the limit is %d", s.adoptions.GetCount(), maxOriginals)
	}
	s.adoptions = &logpb.Adoptions{Last: env.At.Index, Count: s.adoptions.GetCount() + uint64(len(change.Add))}
	for i := range change.Add {
		if alias, _ := model.ParseAlias(change.Add[i].Key); alias.Again {
			s.pushTombstone(&s.readopted, Tombstone{Key: change.Add[i].Key})
		}
	}
	return nil
}

// rememberOriginal takes a tombstone that has been collected. The deletion of a version uncovers the one before it, which was
// not handed over. So from level 6 such an original also counts as kept, until the leader has found its key empty.
func (s *State) rememberOriginal(t Tombstone) {
	alias, adopted := model.ParseAlias(t.Key)
	if !adopted {
		return
	}
	if alias.Owned {
		s.pushTombstone(&s.condemned, Tombstone{Key: t.Key})
		if alias.VersionID == "" || t.Burial.GetOriginal() == nil {
			return
		}
		s.adoptions = &logpb.Adoptions{Last: s.LastAdoption(), Count: s.adoptions.GetCount() + 1}
	}
	s.pushTombstone(&s.kept, Tombstone{Key: t.Key, Burial: &logpb.Burial{Table: t.Burial.GetTable(), Original: t.Burial.GetOriginal()}})
}

// MayHoldRowsOf reports whether a kept original may hold rows that a delete has taken.
func (t Tombstone) MayHoldRowsOf(erasure *logpb.Erasure) bool {
	original := t.Burial.GetOriginal()
	if original == nil || original.Seen >= erasure.Delete.Index {
		return false
	}
	erasure = erasures.WithRecord(erasure)
	taken, finding := erasures.TakenFrom(erasure, erasures.Raw(t.Burial.Table))
	reachesAdopted := erasure.Record.GetShard() == "" || finding == erasures.Unsure
	return finding != erasures.Untouched && reachesAdopted && taken.Overlaps(spans.Of(original))
}

// anyTable stands for that of a delete whose record does not show whose points it took.
const anyTable = ""

// rawTableOf returns the table whose originals hold the points of a delete that has a record.
func rawTableOf(erasure *logpb.Erasure) string {
	if erasure.Record.MaybeRollup {
		return anyTable
	}
	return erasure.Record.Raw
}

// Holders are the aliases of kept originals that may hold the rows of a delete.
type Holders struct {
	// Unused has the first few that have left the catalog for good.
	Unused []string
	// Readopted, unless empty, is one that was adopted again after the delete. It may be live, so nobody may be told to delete it.
	Readopted string
	// Uncollected is set if an undo or a backup may need one of Unused, however old the delete is. A delete can finish
	// while an original is live, which then leaves the catalog at any later time.
	Uncollected bool
}

// KeptFor returns the holders of those of some deletes that have any.
func (v *Bin) KeptFor(deletes []*logpb.Erasure, few int) map[*logpb.Erasure]Holders {
	found, open, lastRanks := map[*logpb.Erasure]Holders{}, map[string][]*logpb.Erasure{}, v.lastRanks()
	recorded := map[*logpb.Erasure]*logpb.Erasure{}
	for _, erasure := range deletes {
		recorded[erasure] = erasures.WithRecord(erasure)
		table := rawTableOf(recorded[erasure])
		open[table] = append(open[table], erasure)
	}
	for t, collected := range v.outliving() {
		hasEnough := func(erasure *logpb.Erasure) bool {
			holders := found[erasure]
			if !t.MayHoldRowsOf(recorded[erasure]) || !holders.add(t, collected, recorded[erasure], lastRanks) {
				return false
			}
			found[erasure] = holders
			return len(holders.Unused) == few
		}
		for _, table := range []string{t.Burial.GetTable(), anyTable} {
			if open[table] = slices.DeleteFunc(open[table], hasEnough); len(open[table]) == 0 {
				delete(open, table)
			}
		}
		if len(open) == 0 {
			break
		}
	}
	return found
}

// add reports false if the original has been adopted again, and the delete has met that file.
func (h *Holders) add(t Tombstone, collected bool, erasure *logpb.Erasure, lastRanks map[string]uint64) bool {
	alias, _ := model.ParseAlias(t.Key)
	switch last := lastRanks[alias.Original()]; {
	case alias.VersionID != "" && lastRanks[alias.Object] > alias.Rank: // The bucket has lost its versions since.
		h.Readopted = t.Key
	case last <= alias.Rank:
		h.Unused = append(h.Unused, t.Key)
		h.Uncollected = h.Uncollected || !collected
	case last > erasure.Delete.Index:
		h.Readopted = t.Key
	default:
		return false
	}
	return true
}

// outliving yields the originals that no collection is going to delete, and whether each one's tombstone has been collected.
func (v *Bin) outliving() iter.Seq2[Tombstone, bool] {
	return func(yield func(Tombstone, bool) bool) {
		for t := range v.aliasesIn([]cow.Queue{v.kept}) {
			if !yield(t, true) {
				return
			}
		}
		for t := range v.aliasesIn(v.deadQueues()) {
			if model.IsKept(t.Key) && !yield(t, false) {
				return
			}
		}
	}
}

// Readopted yields the alias of each file that was adopted at a key which an earlier one has had.
func (v *Bin) Readopted() iter.Seq[model.Alias] {
	return func(yield func(model.Alias) bool) {
		for t := range tombstonesIn(v.readopted) {
			if alias, _ := model.ParseAlias(t.Key); !yield(alias) {
				return
			}
		}
	}
}

// lastRanks returns that of each original which has been adopted more than once.
func (v *Bin) lastRanks() map[string]uint64 {
	ranks := map[string]uint64{}
	for alias := range v.Readopted() {
		ranks[alias.Original()] = alias.Rank
	}
	return ranks
}

// ForgetOriginals takes the leader's finding that some of the first kept originals have left the bucket. The others go to
// the back. It goes by ids, so it forgets nothing wrongly if the queue has moved since.
func (s *State) ForgetOriginals(check *logpb.OriginalsCheck) {
	gone, erased := setOf(check.GetGone()), setOf(check.GetErased())
	checked, remembered := s.kept, s.kept.Len()+s.condemned.Len()
	below := checked.First() + min(uint64(check.GetChecked()), checked.Len(), MaxChecked)
	for t := range tombstonesIn(checked) {
		if t.Number >= below {
			break
		}
		switch alias, _ := model.ParseAlias(t.Key); {
		case !gone[string(alias.ID[:])]:
			s.pushTombstone(&s.kept, t)
		case !alias.Owned && s.wasLeftBehind(alias): // Nobody need have deleted it, so it may yet be put here.
			s.pushTombstone(&s.condemned, t)
		case erased[string(alias.ID[:])] && t.Burial.GetOriginal() != nil:
			// See ErasedOriginals.
			alias.Owned, t.Burial.Original.Lost = false, true
			s.pushTombstone(&s.condemned, Tombstone{Key: alias.Key(), Burial: t.Burial})
		}
	}
	s.kept.Forget(below)
	if forgotten := remembered - s.kept.Len() - s.condemned.Len(); forgotten > 0 {
		s.adoptions = &logpb.Adoptions{Last: s.adoptions.Last, Count: s.adoptions.Count - min(s.adoptions.Count, forgotten)}
	}
}

func setOf(ids [][]byte) map[string]bool {
	set := map[string]bool{}
	for _, id := range ids {
		set[string(id)] = true
	}
	return set
}

// ErasedAmong returns the ids of those among the first kept originals, with some ids, that may hold the rows of one of some
// deletes. Those have their records. A drop counts too: with its originals gone it is called erased, and its rows must not return.
func (v *Bin) ErasedAmong(ids [][]byte, deletes []*logpb.Erasure) (erased [][]byte) {
	asked, byTable := setOf(ids), map[string][]*logpb.Erasure{}
	for _, erasure := range deletes {
		table := rawTableOf(erasure)
		byTable[table] = append(byTable[table], erasure)
	}
	for t := range v.Kept() {
		if t.Number >= v.kept.First()+MaxChecked {
			break
		}
		if alias, _ := model.ParseAlias(t.Key); asked[string(alias.ID[:])] && t.mayHoldRowsOfAny(byTable) {
			erased = append(erased, alias.ID[:])
		}
	}
	return erased
}

// mayHoldRowsOfAny takes the deletes by rawTableOf.
func (t Tombstone) mayHoldRowsOfAny(byTable map[string][]*logpb.Erasure) bool {
	return slices.ContainsFunc(byTable[t.Burial.GetTable()], t.MayHoldRowsOf) || slices.ContainsFunc(byTable[anyTable], t.MayHoldRowsOf)
}

// InheritCondemned bars, in a restored state, the originals that the history which it ends may have sent a DELETE for.
func (s *State) InheritCondemned(later *Bin) {
	known := map[string]bool{}
	for t := range tombstonesIn(s.condemned) {
		known[t.Key] = true
	}
	for t := range later.Released() {
		if !model.IsKept(t.Key) && !known[t.Key] {
			known[t.Key] = true
			s.rememberOriginal(Tombstone{Key: t.Key})
		}
	}
	if s.adoptions == nil && s.condemned.Len() > 0 {
		s.adoptions = &logpb.Adoptions{Count: s.condemned.Len()}
	}
}

// InheritErased remembers, in a restored state, the originals that the history which it ends has adopted and then deleted
// rows from. The restore repeats those deletes, which must wait for them. Their other rows are lost, so they may be adopted
// again unless they are condemned. The files are each state's adopted ones, and the deletes are the later one's.
// isHidden reports whether a file of this state has no row left to show.
func (s *State) InheritErased(files iter.Seq[model.File], isHidden func(*model.File) bool, later *Bin, laterFiles iter.Seq[model.File], deletes iter.Seq[*logpb.Erasure]) {
	type use struct{ table, original string }
	known, live, byTable := map[model.ID]bool{}, map[use]bool{}, map[string][]*logpb.Erasure{}
	for alias := range s.originalsAmong(files) {
		known[alias.ID] = true
	}
	for file := range files { // A repeated delete meets these themselves, under whichever alias, unless a drop has come first.
		if alias, _ := model.ParseAlias(file.Key); !isHidden(&file) {
			live[use{file.Table, alias.Original()}] = true
		}
	}
	for erasure := range deletes {
		erasure = erasures.WithRecord(erasure)
		table := rawTableOf(erasure)
		byTable[table] = append(byTable[table], erasure)
	}
	for alias, burial := range later.originalsAmong(laterFiles) {
		t := Tombstone{Key: alias.Key(), Burial: burial}
		if known[alias.ID] || live[use{burial.Table, alias.Original()}] {
			continue
		}
		if t.mayHoldRowsOfAny(byTable) {
			known[alias.ID], burial.Original.Lost = true, true
			s.pushTombstone(&s.kept, t)
			s.adoptions = &logpb.Adoptions{Last: max(s.LastAdoption(), 1), Count: s.adoptions.GetCount() + 1}
		}
	}
}

// originalsAmong yields those that may still be in the bucket, or be put back, with their tables and spans. That of a live file counts as
// kept, since no DELETE of it can have been sent.
func (v *Bin) originalsAmong(files iter.Seq[model.File]) iter.Seq2[model.Alias, *logpb.Burial] {
	return func(yield func(model.Alias, *logpb.Burial) bool) {
		for t := range v.aliasesIn(append(v.deadQueues(), v.kept)) {
			alias, _ := model.ParseAlias(t.Key)
			original := t.Burial.GetOriginal()
			if original == nil { // Level 5 keeps no span of one that was handed over.
				original = &logpb.KeptOriginal{MinTime: math.MinInt64, MaxTime: math.MaxInt64, Seen: alias.Rank}
			}
			if !yield(alias, &logpb.Burial{Table: t.Burial.GetTable(), Original: original}) {
				return
			}
		}
		for t := range tombstonesIn(v.condemned) {
			if alias, _ := model.ParseAlias(t.Key); !alias.Owned && !yield(alias, t.Burial) {
				return
			}
		}
		for file := range files {
			alias, adopted := model.ParseAlias(file.Key)
			alias.Owned = false
			if adopted && !yield(alias, &logpb.Burial{Table: file.Table, Original: keptOriginal(&file, false)}) {
				return
			}
		}
	}
}

func keptOriginal(file *model.File, lost bool) *logpb.KeptOriginal {
	return &logpb.KeptOriginal{MinTime: file.Span.Min, MaxTime: file.Span.Max, Seen: file.Seen(), Lost: lost}
}
