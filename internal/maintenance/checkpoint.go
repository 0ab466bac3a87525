package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// A checkpoint is due when any of these has passed since the last. They bound what a restore can
// lose, and keep the newest checkpoint well within the log that the writers hold.
const (
	checkpointInterval = 30 * time.Second
	checkpointEntries  = 100_000
	// checkpointFiles counts the catalog's growth, for a bulk load in few entries.
	checkpointFiles = 200_000
)

const (
	// checkpointWidth is the packs that are uploaded at once.
	checkpointWidth = 4
	// inspectionInterval is how often a leader compares the checkpoints' objects with the state.
	inspectionInterval = time.Hour
)

// checkpointer is what a leader remembers from one checkpoint to the next.
type checkpointer struct {
	*worker
	// base is the manifest at baseKey.
	base      *snapshot.Manifest
	baseKey   string
	inspected time.Time
}

func checkpointDue(view *state.View) bool {
	last := view.Jobs().Checkpoint()
	return last == nil || last.Index < view.Roster().Raised ||
		time.Duration(view.Clock().Wall-last.Wall).Abs() >= checkpointInterval ||
		view.Position().Index >= last.Index+checkpointEntries ||
		uint64(view.Catalog().Len()) >= last.Files+checkpointFiles
}

// checkpoint writes what has changed since the last checkpoint.
func (l *leader) checkpoint(ctx context.Context) time.Duration {
	view := l.Replica.View()
	if !checkpointDue(view) || len(l.obstacles(view, jobs.Checkpoint, "")) > 0 {
		return idleRest
	}
	job := l.newJob(jobs.Checkpoint, "", model.Span{})
	base, strays, failure := l.checkpointer.findBase(ctx, view)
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
	result := &logpb.JobResult{Orphans: strays, Checkpoint: &logpb.Checkpoint{
		Index: view.Position().Index, Wall: view.Clock().Wall, Files: uint64(view.Catalog().Len()),
		Keys: append([]string{key}, draft.Manifest.Packs()...),
	}}
	if l.do(ctx, job, func(context.Context, *state.View, *logpb.Job) effects {
		return effects{result: result, write: func(ctx context.Context, job *logpb.Job) error { return l.uploadCheckpoint(ctx, job, draft) }}
	}) == nil {
		l.checkpointer.base, l.checkpointer.baseKey = draft.Manifest, key
	}
	return idleRest
}

// uploadCheckpoint copies only the packs that are under way, since a first checkpoint is as large as
// the catalog.
func (l *leader) uploadCheckpoint(ctx context.Context, job *logpb.Job, draft checkpoint.Draft) error {
	for packs := range slices.Chunk(draft.Packs, checkpointWidth) {
		var objects []object
		for _, pack := range packs {
			objects = append(objects, object{pack.Name(), pack.Bytes()})
		}
		if err := l.uploadAll(ctx, job, objects); err != nil {
			return err
		}
	}
	manifest, err := draft.Manifest.Encode()
	if err != nil {
		return err
	}
	return l.uploadAll(ctx, job, []object{{job.Outputs[0], manifest}})
}

// findBase returns the manifest to build on, or nil to write everything, and the objects to
// condemn. Were it never to look, one lost pack would spoil every checkpoint that followed.
func (c *checkpointer) findBase(ctx context.Context, view *state.View) (base *snapshot.Manifest, strays []string, err error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	last := view.Jobs().Checkpoint().GetKeys()
	if len(last) == 0 {
		return nil, nil, nil
	}
	if c.baseKey != last[0] {
		c.base, err = checkpoint.ReadManifest(ctx, c.Bucket, last[0])
		if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, snapshot.ErrDamaged) {
			return nil, nil, err
		}
		c.baseKey = last[0]
	}
	if now := c.Runtime.Now(); c.inspected.IsZero() || now.Sub(c.inspected) >= inspectionInterval {
		var found int
		if found, strays, err = c.inspect(ctx, view); err != nil {
			return nil, nil, err
		}
		if c.inspected = now; found < len(last) {
			c.Logger.Error("objects of the last checkpoint are gone from the bucket; writing a whole one", "missing", len(last)-found)
			c.base = nil
		}
	}
	return c.base, strays, nil
}

// inspect counts the objects of the last checkpoint, and finds those that jobs which
// never landed, or an earlier epoch, have left behind.
func (c *checkpointer) inspect(ctx context.Context, view *state.View) (found int, strays []string, err error) {
	work := view.Jobs()
	for o, err := range bucket.Objects(ctx, c.Bucket, jobs.CheckpointPrefix) {
		if err != nil {
			return 0, nil, err
		}
		if !checkpoint.IsKey(o.Key) {
			continue
		}
		if slices.Contains(work.Checkpoint().Keys, o.Key) {
			found++
		}
		id, _ := jobs.CheckpointID(o.Key) // a stray has one
		if !work.Sweep().Held && len(strays) < jobs.MaxFiles && work.StrayCheckpointKey(o.Key, clockOf(view)) && !isKeptSeal(o, id, view) {
			strays = append(strays, o.Key)
		}
	}
	return found, strays, nil
}
