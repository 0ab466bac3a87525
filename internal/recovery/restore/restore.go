// Package restore restores a cluster that has lost its majority or its disks.
//
// A restore loads a checkpoint, and replays the archive and any survivor's log that follow it. It never infers anything from
// data objects, and never merges two histories. Plan works a restore out and only reads. Apply then ends the old epoch and begins the next.
package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// The bucket lags behind the log, by a long way if the writers could not reach it. So a restore
// leaps to a round number at least this far above all that the bucket has seen.
const (
	indexLeap = 1_000_000_000
	termLeap  = 10_000
)

// Config is what a restore runs on.
type Config struct {
	Runtime machine.Runtime
	Store   bucket.Store
	Watch   Watch
	// ReadDirectory is nil if no writer's directory is within reach.
	ReadDirectory ReadDirectory
	// Locate, if set, is machine.Locate.
	Locate func(path string) string
	// Progress, if set, is told what the restore is doing, in sentences.
	Progress func(string)
}

func (c Config) bucket() past.Bucket {
	return past.Bucket{Runtime: c.Runtime, Store: c.Store, Place: c.Watch.Place, Progress: c.Progress}
}

func (c Config) say(format string, args ...any) { c.bucket().Say(format, args...) }

// Request says which state to restore. The zero Request asks for the last one that the bucket can give.
type Request struct {
	// From is a backup to go back to, or the state of a survivor. The restore takes it over.
	From *past.Backup
	// To is the last index to keep, and ToTime the last instant. At most one is set.
	To     uint64
	ToTime time.Time
	// Undo holds the indexes of deletes and drops after the source that are not to be repeated.
	Undo []uint64
	// GiveUp holds the indexes of the orders of a FinalError that may become final.
	GiveUp []uint64
	// Widen lets a repeated delete take its series from all of a window that it cuts, if that cannot be made again, and a
	// repeated drop take rows that a rollup has yet to count.
	Widen bool
	// KeepLevel refuses a source that would have to be converted.
	KeepLevel bool
	// Dirs are the directories of writers that have stopped, and Lost the names of those whose directories are gone.
	Dirs, Lost []string
	// RemoveStandbys names those that the new epoch is not to list.
	RemoveStandbys []string
}

// Restore is a restore that has been worked out, and has changed nothing yet.
type Restore struct {
	past.Report

	cfg     Config
	watcher *watcher
	history *past.History
	// source is the state that is restored. Apply changes it into the first of the new epoch.
	source *state.State
	past   aftermath
	// ofBackup is set if the source is a backup to go back to.
	ofBackup bool
	// passedOverLog is set if a survivor's log may have entries that the latest state lacks.
	passedOverLog bool
	// uncopied holds the dead keys of the source whose objects a copy lacks.
	uncopied map[string]bool
	// notes are those of the inventory, which Apply writes.
	notes *deferred
	// standbys are those of the new epoch.
	standbys []*logpb.Standby
	// final holds the orders that become final only through this restore.
	final FinalError
}

func newRestore(cfg Config, watcher *watcher) *Restore {
	found := watcher.traces
	return &Restore{
		cfg: cfg, watcher: watcher, history: past.NewHistory(cfg.bucket(), found), notes: &deferred{Client: bucket.ClientOf(cfg.Store)},
		Report: past.Report{Format: past.ReportFormat, Cluster: found.Cluster, Deletes: []past.Delete{}, Missing: []past.MissingFile{}, Unlisted: []past.Object{}},
	}
}

// Plan works out a restore, and then waits until the cluster is known to have stopped. So a request
// that cannot be met fails before the wait. It only reads, and so harms no cluster that is still running.
//
// Writers that have just lost their majority still tell the bucket what they had saved before. The plan is then out of date, and is made again.
func Plan(ctx context.Context, cfg Config, request Request) (*Restore, error) {
	for attempt := 1; ; attempt++ {
		r, err := planOnce(ctx, cfg, request)
		outdated := errors.Is(err, errLateLog) || err == nil && r.Alive && r.watcher.hasSettled(ctx, request.From)
		if !outdated || attempt == mostPlans {
			return r, err
		}
		cfg.say("The old writers have only just told the bucket how far they came, so the restore is worked out again.")
	}
}

const mostPlans = 3

func planOnce(ctx context.Context, cfg Config, request Request) (*Restore, error) {
	if request.From != nil && (!request.ToTime.IsZero() || request.To != 0 && request.To != request.From.State.Position().Index) {
		return nil, fmt.Errorf("the backup is of index %d, and cannot be restored to another", request.From.State.Position().Index)
	}
	watcher, err := beginWatch(ctx, cfg, request.From)
	if err != nil {
		return nil, err
	}
	r := newRestore(cfg, watcher)
	if err := r.history.CheckLineage(ctx); err != nil {
		return nil, err
	}
	request, err = r.chooseSource(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := r.chooseLevel(request.KeepLevel); err != nil {
		return nil, err
	}
	if err := r.settleStandbys(request.RemoveStandbys); err != nil {
		return nil, err
	}
	if err := r.checkObjects(ctx, request); err != nil {
		return nil, err
	}
	r.checkTables()
	if err := r.checkConsent(request); err != nil {
		return nil, err
	}
	if err := r.carryOver(ctx, request.Undo); err != nil {
		return nil, err
	}
	if err := r.checkFinal(request.GiveUp); err != nil {
		return nil, err
	}
	r.recallIDs()
	if err := r.planRepeats(request); err != nil {
		return nil, err
	}
	err = watcher.awaitStillness(ctx)
	if r.Alive, r.Unheard = errors.Is(err, ErrAlive), slices.Clone(watcher.unheard); err != nil && !r.Alive {
		return nil, err
	}
	r.Writers = watcher.roll.report()
	r.EveryCommit = r.Lossless && !r.Alive && !r.passedOverLog && r.Reached <= r.Ended.Index && watcher.roll.coversEveryQuorum()
	r.doubtUnsynced()
	return r, nil
}

// chooseLevel converts a source that is too old to serve. Any other keeps its level, even if the cluster had gone
// further: only the finish of an upgrade checks that a state's files are ready for the next.
func (r *Restore) chooseLevel(keep bool) error {
	stored := r.past.source.Level()
	if keep && stored.NeedsConversion() {
		return fmt.Errorf("this build cannot keep level %d, at which it does not serve: leave out --keep-level, or restore with the program of that level", stored)
	}
	r.Level = max(stored, level.Served)
	return nil
}

// checkTables names a contradiction in the source. It refuses nothing, since the old cluster had the same, and may have no other state.
func (r *Restore) checkTables() {
	source := r.past.source
	if source.Level().NeedsConversion() { // Its records follow other rules.
		return
	}
	err := source.CheckAllTables()
	if err != nil {
		r.AddCaveat("THE STATE CONTRADICTS ITSELF, as it did in the old cluster: %v.", err)
	}
}

// recallIDs keeps a reader's state, from a cluster whose clocks have been ahead, from putting the id horizon ahead too.
func (r *Restore) recallIDs() {
	now := r.now()
	if lacking := r.source.RecallIDs(now, r.past.latest); lacking.Sub(now) > state.MaxAhead {
		r.AddCaveat("The state is a reader's, and the cluster's clocks have been ahead. Ids made before %s will be refused. A restore from the bucket alone avoids that.",
			lacking.UTC().Format(time.RFC3339))
	}
}

// planStart places the new epoch above all that is known of the old ones.
func (r *Restore) planStart() {
	found := r.watcher.traces
	found.Note(found.Epoch, found.End.Last.Term, found.End.Last.Index)
	found.Note(found.Epoch, found.Newest.GetTerm(), found.Newest.GetIndex()) // It may be a fork's.
	for _, view := range []*state.View{r.past.source, r.past.latest, r.past.fork} {
		if view != nil {
			found.Note(view.Roster().Epoch, view.Position().Term, view.Position().Index)
		}
	}
	r.Reached = found.Reached.Index
	r.Start = past.Point{
		Epoch: found.HighestEpoch + 1,
		Index: (found.Reached.Index/indexLeap + 2) * indexLeap,
		Term:  (found.Reached.Term/termLeap + 2) * termLeap,
	}
}

// boundKnownDeletes notes up to where every confirmed delete is known.
func (r *Restore) boundKnownDeletes() {
	if r.DeletesKnown = r.Ended.Index; !r.Archived {
		r.DeleteGaps = append(r.DeleteGaps, past.Gap{After: r.Ended.Index, Before: r.Start.Index})
	}
	for _, gap := range r.DeleteGaps {
		r.DeletesKnown = min(r.DeletesKnown, gap.After)
	}
}
