package maintenance

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A DELETE in a bucket with versioning leaves the rows in an old version, until the bucket's own rule expires that. The state
// has forgotten those keys by then. So a delete waits for every version that was old when its last object had gone.

const (
	// dateSlack covers the whole seconds in which a store gives its times, and the differences among its servers.
	dateSlack = 5 * time.Second
	// pagePause spaces the pages of a pass through the versions.
	pagePause = 100 * time.Millisecond
)

// versionPass goes through the old versions of a territory. It stays at a page for as long as that holds up the first of
// its deletes, so the wait costs one request a turn.
type versionPass struct {
	// waiting has, by index, the versionsUntil of the deletes that nothing seen so far holds up.
	waiting map[uint64]int64
	left    territory
	after   string
}

func newVersionPass(view *state.View) versionPass {
	pass := versionPass{waiting: map[uint64]int64{}, left: territoryOf(view)}
	for erasure := range view.Jobs().Erased() {
		if erasure.VersionsUntil != 0 {
			pass.waiting[erasure.Delete.Index] = erasure.VersionsUntil
		}
	}
	if len(pass.waiting) > 0 {
		pass.left = append(pass.left, deletedWithNoVersion(view)...)
	}
	return pass
}

// deletedWithNoVersion returns the keys of the adopted originals that have been deleted by their key alone. One from before
// versioning was turned on is then an old version, outside every prefix of the cluster.
func deletedWithNoVersion(view *state.View) (keys []string) {
	add := func(t garbage.Tombstone) {
		if alias, _ := model.ParseAlias(t.Key); alias.VersionID == "" {
			keys = append(keys, alias.Object)
		}
	}
	for t := range view.Jobs().Released() {
		if !model.IsKept(t.Key) {
			add(t)
		}
	}
	for t := range view.Jobs().ErasedOriginals() {
		add(t)
	}
	return keys
}

// take reports whether the pass has gone on past a page, whose oldest deletion is at a time.
func (p *versionPass) take(oldest time.Time, next string) bool {
	bound, free := int64(math.MaxInt64), map[uint64]int64{}
	if !oldest.IsZero() {
		bound = oldest.UnixNano()
	}
	for index, until := range p.waiting {
		if until < bound {
			free[index] = until
		}
	}
	if len(free) == 0 {
		return false
	}
	if p.waiting, p.after = free, next; next == "" {
		p.left = p.left[1:]
	}
	return true
}

// awaitVersions returns the chore that notices when the old versions for which deletes wait have expired.
func (l *leader) awaitVersions() func(context.Context) time.Duration {
	var pass versionPass
	return func(ctx context.Context) time.Duration {
		view := l.Replica.View()
		rest := max(view.Settings().Horizon/leastRestShare, time.Second)
		if len(pass.waiting) == 0 && l.Versions != nil {
			pass = newVersionPass(view)
		}
		if len(pass.waiting) == 0 {
			return rest
		}
		var oldest time.Time
		var next string
		var err error
		l.persist(ctx, watchingVersions, func() error {
			oldest, next, err = l.Versions.OldestDeletion(ctx, pass.left[0], pass.after)
			return err
		})
		if err != nil || !pass.take(oldest, next) {
			return rest
		}
		if len(pass.left) == 0 {
			present := newVersionPass(view).waiting // A delete that was opened again meanwhile has a later time.
			maps.DeleteFunc(pass.waiting, func(index uint64, until int64) bool { return present[index] != until })
			gone := slices.Sorted(maps.Keys(pass.waiting))
			l.noteSettled(ctx, &logpb.JobsCommand_Settled{Indexes: gone[:min(len(gone), jobs.MaxFiles)]})
			pass = versionPass{}
		}
		return pagePause
	}
}
