package maintenance

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// originalsAtOnce is how many are asked for together.
const originalsAtOnce = 64

// checkOriginals notices that their owner has deleted kept originals, so that the deletes which waited for those count as
// erased. One original is enough to hold a delete up. So it asks for one of each, and for more only once that is gone.
func (l *leader) checkOriginals(ctx context.Context) time.Duration {
	view := l.Replica.View()
	rest := max(view.Settings().Horizon/leastRestShare, time.Second)
	if len(l.goneAmong(ctx, view, sentinels(view))) == 0 {
		return rest
	}
	first := firstKept(view, garbage.MaxChecked)
	check := &logpb.OriginalsCheck{Checked: uint32(len(first)), Gone: l.goneAmong(ctx, view, first)}
	if view.Level() >= level.Seven {
		check.Erased = view.Jobs().ErasedAmong(check.Gone, view.Deletes())
	}
	if _, err := l.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: &logpb.JobsCommand_Note{Originals: check}}}); err != nil {
		return rest
	}
	return time.Second
}

// sentinels returns the oldest kept original, and the first of each delete whose tombstones have been collected.
func sentinels(view *state.View) []string {
	aliases := firstKept(view, 1)
	if len(aliases) == 0 {
		return nil
	}
	collected := slices.DeleteFunc(slices.Collect(view.Jobs().Erased()), func(erasure *logpb.Erasure) bool {
		return !view.Jobs().Deleted(erasure) || len(view.Jobs().HoldsBefore(erasure.Finished, clockOf(view))) > 0
	})
	for _, holders := range view.Jobs().KeptFor(collected, 1) {
		aliases = append(aliases, append(holders.Unused, holders.Readopted)[0])
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}

func firstKept(view *state.View, count int) (aliases []string) {
	for t := range view.Jobs().Kept() {
		if aliases = append(aliases, t.Key); len(aliases) == count {
			break
		}
	}
	return aliases
}

// originalsOf yields the keys of the adopted objects that the sweep would otherwise take for orphans.
func originalsOf(view *state.View) iter.Seq[string] {
	return func(yield func(string) bool) {
		work := view.Jobs()
		if work.LastAdoption() == 0 || len(work.Sweep().Prefixes) == 0 && !work.AwaitsFirstPass() {
			return
		}
		offer := func(alias string) bool {
			key := model.ObjectKey(alias)
			return key == alias || !work.Sweepable(key) || yield(key)
		}
		for file := range view.Catalog().Outside(garbage.Folder(view.Roster().Cluster), 0) {
			if !offer(file.Key) {
				return
			}
		}
		for t := range work.Released() {
			if !offer(t.Key) {
				return
			}
		}
	}
}

// goneAmong returns the ids of the originals that the bucket says it lacks. Any other failure proves nothing.
func (l *leader) goneAmong(ctx context.Context, view *state.View, aliases []string) (ids [][]byte) {
	remains := NewRemains(view, l.Bucket)
	for some := range slices.Chunk(aliases, originalsAtOnce) {
		gone := make([]bool, len(some))
		_ = machine.Each(l.Runtime, some, func(i int, key string) error {
			alias, _ := model.ParseAlias(key)
			remnant, _ := remains.Of(ctx, alias)
			gone[i] = remnant.Gone
			return nil
		})
		for i, key := range some {
			if alias, _ := model.ParseAlias(key); gone[i] {
				ids = append(ids, alias.ID[:])
			}
		}
	}
	return ids
}
