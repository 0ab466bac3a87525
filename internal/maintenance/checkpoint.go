package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// A checkpoint is due when any of these has passed since the last. They bound what a restore must
// replay, and keep the newest checkpoint well within the log that the writers hold.
const (
	checkpointInterval = 30 * time.Second
	checkpointEntries  = 100_000
	// checkpointFiles counts the catalog's growth, for a bulk load in few entries.
	checkpointFiles = 200_000
)

// checkpointWidth is the packs that are uploaded at once.
const checkpointWidth = 4

func checkpointDue(view *state.View) bool {
	last := view.Jobs().Checkpoint()
	return last == nil || last.Index < view.Roster().Raised ||
		time.Duration(view.Clock().Wall-last.Wall).Abs() >= checkpointInterval ||
		view.Position().Index >= last.Index+checkpointEntries ||
		uint64(view.Catalog().Len()) >= last.Files+checkpointFiles
}

// beginsCheckpoint reports whether one is due, and nothing stands in its way. No write is confirmed while the archive
// waits for one, so then earlier failures hold it back only briefly.
func (l *leader) beginsCheckpoint(view *state.View) bool {
	obstacles := l.obstacles(view, jobs.Checkpoint, "")
	if l.term.ArchiveNeedsCheckpoint() && l.Runtime.Now().Sub(l.checkpointer.begun) >= lastRetry {
		return !slices.ContainsFunc(obstacles, func(job *logpb.Job) bool { return view.Jobs().Job(job.Id) != nil })
	}
	return checkpointDue(view) && len(obstacles) == 0
}

// checkpoint writes what has changed since the last checkpoint.
func (l *leader) checkpoint(ctx context.Context) time.Duration {
	view := l.Replica.View()
	if !l.beginsCheckpoint(view) {
		return idleRest
	}
	l.checkpointer.begun = l.Runtime.Now()
	job := l.newJob(jobs.Checkpoint, "", model.Span{})
	l.searchStrays(ctx)
	base, failure := l.checkpointer.findBase(ctx, view)
	if failure != nil {
		// As a failed job it backs off, and is shown to the operator.
		_ = l.do(ctx, job, func(context.Context, *state.View, *logpb.Job) effects { return effects{failure: failure} })
		return idleRest
	}

	draft, key := checkpoint.Plan(view, base, l.newID), checkpoint.ManifestKey(view, l.newID())
	job.Outputs = []string{key}
	for _, pack := range draft.Packs {
		job.Outputs = append(job.Outputs, pack.Name())
	}
	result := &logpb.JobResult{Orphans: l.checkpointer.takeStrays(view), Checkpoint: &logpb.Checkpoint{
		Index: view.Position().Index, Term: view.Position().Term, Wall: view.Clock().Wall, Files: uint64(view.Catalog().Len()), Orders: ordersOf(view), Tombstones: view.Jobs().NextTombstone(),
		Keys: append([]string{key}, draft.Manifest.Packs()...),
	}}
	if l.do(ctx, job, func(context.Context, *state.View, *logpb.Job) effects {
		return effects{result: result, write: func(ctx context.Context, job *logpb.Job) error { return l.uploadCheckpoint(ctx, job, draft) }}
	}) == nil {
		l.checkpointer.base, l.checkpointer.baseKey = draft.Manifest, key
		l.trimIfDue(ctx, view)
	}
	return idleRest
}

// uploadCheckpoint copies only the packs that are under way, since a first checkpoint is as large as
// the catalog.
func (l *leader) uploadCheckpoint(ctx context.Context, job *logpb.Job, draft checkpoint.Draft) error {
	for packs := range slices.Chunk(draft.Packs, checkpointWidth) {
		var objects []object
		for _, pack := range packs {
			objects = append(objects, object{key: pack.Name(), body: pack.Bytes()})
		}
		if err := l.uploadAll(ctx, job, objects); err != nil {
			return err
		}
	}
	manifest, err := draft.Manifest.Encode()
	if err != nil {
		return err
	}
	return l.uploadAll(ctx, job, []object{{key: job.Outputs[0], body: manifest}})
}

func ordersOf(view *state.View) uint64 {
	all, _ := view.Jobs().OrderCount()
	return all
}
