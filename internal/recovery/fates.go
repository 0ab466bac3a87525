package recovery

import (
	"cmp"
	"math"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Fate is what became of an unlisted object in the history that a restore ends. A merge keeps the index at which
// each of its rows was saved, and may be all that is left of a correction. So no object may rank above its own index,
// unless all that came after it does too.
type Fate string

// The fates.
const (
	// Listed was live in the latest state, which gives its index and the deletes that it has heeded.
	Listed Fate = "listed"
	// Replaced had left the catalog. Its rows are in other objects, or were deleted, or had expired.
	Replaced Fate = "replaced"
	// Remade is a rollup's, and its raw rows were still there.
	Remade Fate = "remade"
	// Joined is a rollup's, and is taken back with another object that has some of the same windows.
	Joined Fate = "joined"
	// Late was made after the latest state. It ranks last, and none of that state's deletes follows it.
	Late Fate = "late"
	// Unsure was made just before the latest state, which does not know it. It was on its way, or was never saved.
	Unsure Fate = "unsure"
	// NeverSaved was refused, or made long before the latest state, which does not know it.
	NeverSaved Fate = "never saved"
	// Released was left by an earlier restore, and the operator has let it go since.
	Released Fate = "released"
	// Spared was let go likewise before it was taken back, and the sweep has been held again. It is only named.
	Spared Fate = "spared"
)

// unranked is below every row that was ever saved. An earlier release takes back an object whatever its fate.
const unranked = 1

// judge gives each unlisted object its fate.
type judge struct {
	*Report
	past *past
	// deletes are all that the past shows.
	deletes []Delete
	// thinned is set if objects may have been deleted since the latest state.
	thinned bool
	// refused holds the keys that their writers have marked.
	refused map[string]bool

	byKey map[string]*Object
	// recent holds, by folder, the files that were saved just before the latest state, in the order of their ids.
	recent map[string][]saved
}

// saved is a file's id, and an index that is not above its own.
type saved struct {
	id    model.ID
	index uint64
}

// decide leaves the objects in the order of their ids.
func (j judge) decide() {
	slices.SortFunc(j.Unlisted, byID)
	j.byKey, j.recent = make(map[string]*Object, len(j.Unlisted)), map[string][]saved{}
	for i := range j.Unlisted {
		j.byKey[j.Unlisted[i].Key] = &j.Unlisted[i]
	}
	j.findExpired()
	j.findListed()
	j.findWindows()
	j.findEpoch()
	j.findReplaced()
	j.carryOver()
	for _, files := range j.recent {
		slices.SortFunc(files, func(a, b saved) int { return a.id.Compare(b.id) })
	}
	reserved := map[string]bool{}
	for _, job := range j.past.latest.Jobs().Open() {
		for _, key := range job.Outputs {
			reserved[key] = true
		}
	}
	for i := range j.Unlisted {
		if o := &j.Unlisted[i]; o.Fate == "" {
			o.Reserved = reserved[o.Key]
			j.judgeUnknown(o, j.lastRank(i))
		}
	}
}

// findExpired notes the raw rows that retention has taken since the source, or may have.
func (j judge) findExpired() {
	latest := j.past.latest.Jobs()
	j.Returning = append(j.Returning, j.past.forgottenExpiries()...)
	for _, table := range latest.SortedTables() {
		if table.Rollup == nil {
			// The restored retention has yet to take those rows, and their rollups to count them.
			for span := range table.ExpiredAfter(j.Source.Index) {
				j.Returning = append(j.Returning, rangeOf(table.Name, span))
			}
		} else if j.past.endsRollup(table.Name) {
			j.Outliving = append(j.Outliving, rangeOf(table.Name, model.AllTime()))
		} else if retention := latest.Table(latest.Root(table.Name)).Retention; j.thinned && retention != nil {
			j.Outliving = append(j.Outliving, rangeOf(table.Name, spans.Through(tables.Cutoff(retention, j.past.ended.UnixNano()))))
		} else {
			j.Outliving = append(j.Outliving, rangesOf(table.Name, j.vanishedBelow(table.Name))...)
		}
	}
}

// ended is the time from which the latest state knows no id. Ids count milliseconds.
func (j judge) ended() time.Time { return j.past.whole.Time.Truncate(time.Millisecond) }

func (j judge) noteSaved(key string, id model.ID, index uint64) {
	if !id.Timestamp().Before(j.ended().Add(-commitWithin)) {
		j.recent[path.Dir(key)] = append(j.recent[path.Dir(key)], saved{id, index})
	}
}

// list gives an object what a state knows of its file.
func (p *past) list(o *Object, file model.File) {
	o.Fate, o.Index, o.Seen, o.Holds = Listed, file.Index, file.Seen(), new(rangeOf(file.Table, file.Span))
	o.Shard = file.Shard
	for span := range p.source.Jobs().Table(file.Table).ExpiredAfter(o.Seen) {
		if span.Overlaps(file.Span) {
			o.Expired = append(o.Expired, rangeOf(file.Table, span))
		}
	}
}

func (j judge) findListed() {
	j.Sharded = map[string]bool{}
	for file := range filesOf(j.past.latest) {
		j.noteSaved(file.Key, file.ID, file.Index)
		if file.Shard != "" && file.Shard != model.RollupShard {
			j.Sharded[file.Table] = true
		}
		o := j.byKey[file.Key]
		if o == nil {
			continue
		}
		j.past.list(o, file)
		if file.Shard == model.RollupShard && !j.mayOutlive(file) {
			o.Fate = Remade
		}
	}
}

// mayOutlive reports whether a rollup's file may count raw rows that have gone since the source. That the source
// has its windows frozen proves nothing: they may have been loaded again, or their restored files may be gone.
func (j judge) mayOutlive(file model.File) bool {
	latest := j.past.latest.Jobs()
	for span := range latest.Table(latest.Root(file.Table)).ExpiredAfter(0) {
		if span.Overlaps(file.Span) {
			return true
		}
	}
	return meets(j.Outliving, file) || latest.Table(file.Table).Rollup.HasFrozen(file.Span)
}

// findEpoch notes where the last epoch's own deletes begin. A copy that was taken back in it may rank below an
// earlier epoch's delete that it came after.
func (j judge) findEpoch() {
	p, since := j.past, j.Source.Index+1
	switch epoch := p.latest.Roster().Epoch; {
	case j.Start.Epoch > epoch+1: // One has left no checkpoint.
		return
	case epoch == j.Source.Epoch:
	case len(p.reports) == 0:
		return
	default:
		since = p.reports[0].Start.Index
	}
	for i := range j.Unlisted {
		if o := &j.Unlisted[i]; o.Fate == "" {
			o.Since = since
		}
	}
}

// findReplaced counts out ranks by folder, since a tombstone has no index. Those matter only for an object whose rows carry none.
func (j judge) findReplaced() {
	latest := j.past.latest.Jobs()
	orphans, left := orphansOf(j.past.latest), map[string]bool{}
	for _, o := range j.past.left() {
		left[o.Key] = true
	}
	dead, _ := latest.DeadKeys()
	for key := range dead {
		id, err := model.KeyID(key)
		if err != nil || orphans[key] {
			continue
		}
		if o := j.byKey[key]; o != nil && o.Fate == "" && !left[key] {
			o.Fate = Replaced
			j.noteSaved(key, id, j.Source.Index+1)
		} else {
			j.noteSaved(key, id, 0)
		}
	}
	counted := map[string]uint64{}
	for i := range j.Unlisted {
		if o := &j.Unlisted[i]; o.Fate == Replaced && o.Index == 0 {
			counted[path.Dir(o.Key)]++
			o.Index = min(j.Source.Index+counted[path.Dir(o.Key)], j.past.latest.Position().Index)
		}
	}
}

// orphansOf returns the keys that a state's sweep has found, and has yet to delete.
func orphansOf(view *state.View) map[string]bool {
	orphans := map[string]bool{}
	for t := range view.Jobs().Tombstones() {
		if t.Burial.GetOrphan() {
			orphans[t.Key] = true
		}
	}
	return orphans
}

// carryOver keeps what earlier restores decided about the objects that the latest state has never had.
func (j judge) carryOver() {
	for _, spared := range j.past.spared {
		if o := j.byKey[spared.Key]; o != nil && o.Fate == "" {
			o.Fate, o.Index, o.Holds = Spared, unranked, spared.Holds
		}
	}
	lastSaved := sync.OnceValue(j.past.lastOfSource)
	for i, report := range j.past.reports {
		held := i == 0 && !j.past.released
		for _, earlier := range report.Unlisted {
			switch o := j.byKey[earlier.Key]; {
			case o == nil || o.Fate != "":
			case held:
				*o = j.carry(earlier, lastSaved)
				o.Windows = j.carryWindows(earlier)
			default:
				o.Fate, o.Index, o.Was = Released, unranked, earlier.Was
			}
		}
		if held {
			j.Returning, j.Outliving = append(j.Returning, report.Returning...), append(j.Outliving, report.Outliving...)
			for _, o := range report.Earlier {
				if o.Windows = j.carryWindows(o); o.Windows != nil {
					j.Earlier = append(j.Earlier, o)
				}
			}
			for table, basis := range report.Rollups {
				j.Rollups[table] = cmp.Or(j.Rollups[table], basis)
			}
		}
	}
}

// carry ranks an object of an earlier report. The source may be newer than all that this knew, and hold a correction.
func (r *Report) carry(o Object, lastSaved func() map[string]model.ID) Object {
	if o.Fate == Late && o.Index > r.Source.Index && lastSaved()[path.Dir(o.Key)].Compare(o.id()) > 0 {
		o.Fate, o.Index = Unsure, max(o.Seen, unranked)
	}
	return o
}

// lastOfSource returns, by folder, the latest id among the source's files.
func (p *past) lastOfSource() map[string]model.ID {
	last := map[string]model.ID{}
	for file := range filesOf(p.source) {
		if folder := path.Dir(file.Key); file.ID.Compare(last[folder]) > 0 {
			last[folder] = file.ID
		}
	}
	return last
}

func (j judge) judgeUnknown(o *Object, last uint64) {
	switch made := o.id().Timestamp(); {
	case j.refused[o.Key], !o.Reserved && j.pastHorizon(made):
		o.Fate, o.Index = NeverSaved, unranked
	case !o.Reserved && made.Before(j.ended().Add(-commitWithin)):
		o.Fate, o.Index, o.Overdue, o.UnknownAt = NeverSaved, unranked, true, j.past.latest.Position().Index
	case o.Reserved || !made.Before(j.ended()) && !j.overtaken(*o):
		o.Fate, o.Index, o.Sole = Late, last, j.thinned
		if j.past.fork == nil {
			o.Seen = j.past.latest.Position().Index
		}
	default:
		o.Fate, o.Index, o.Sole = Unsure, j.rankUnsure(*o), j.thinned
	}
}

// pastHorizon reports whether the true history would refuse an id of some time, as it does all from before its epoch.
func (j judge) pastHorizon(made time.Time) bool {
	return made.Before(j.ended()) && made.Before(instant(j.past.horizon).Truncate(time.Millisecond))
}

// overtaken reports whether the latest state has a file of the same folder that was made after an object. That
// state is up to a tick newer than its time, and a fork may be far newer than its last checkpoint.
func (j judge) overtaken(o Object) bool {
	recent := j.recent[path.Dir(o.Key)]
	return len(recent) > 0 && recent[len(recent)-1].id.Compare(o.id()) > 0
}

// rankUnsure puts an object just below every file of its folder that has a later id. If it was saved, it then overrides
// all that had been answered when it was made. If it was not, it undoes nothing that was written after it.
func (j judge) rankUnsure(o Object) uint64 {
	above := uint64(math.MaxUint64)
	// Such a file may be forgotten. Any rows that are left of it are then in a later one still.
	if made := o.id().Timestamp(); j.ended().Sub(made) >= j.past.latest.Settings().Grace && j.overtaken(o) {
		if above = 0; made.After(j.Source.Time) {
			above = j.Source.Index + 1
		}
	}
	for _, file := range j.recent[path.Dir(o.Key)] {
		if file.id.Compare(o.id()) > 0 {
			above = min(above, file.index)
		}
	}
	return min(max(above, unranked+1)-1, j.past.latest.Position().Index+1)
}
