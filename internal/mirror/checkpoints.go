package mirror

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// A mirror writes the standby's checkpoints itself, since the cluster's may be gone before their objects have been copied.
//
// A checkpoint counts once a segment names it, and a segment names a new one only in place of the one that it follows. The time
// in the ids of its objects is a generation: one more than that of the one it follows. It names only its own packs and that
// one's. So an object of an earlier generation which the present checkpoint does not name is never needed again, whatever
// another mirror is doing, and whatever the clocks say.

const (
	checkpointInterval = 30 * time.Second
	// checkpointWidth is the packs that are uploaded at once.
	checkpointWidth = 16
)

// draft is a checkpoint that has been written.
type draft struct {
	key, follows string
	manifest     *snapshot.Manifest
}

// generationOf returns zero for a key that is no checkpoint's.
func generationOf(key string) uint64 {
	id, _ := jobs.CheckpointID(key)
	return id.Time()
}

// writeCheckpoint shares the packs of base, which is nil or the manifest at follows.
func (c Config) writeCheckpoint(ctx context.Context, view *state.View, follows string, base *snapshot.Manifest) (*draft, error) {
	newID := func() model.ID { return ulid.MustNew(generationOf(follows)+1, c.Runtime) }
	planned := checkpoint.Plan(view, base, newID)
	err := machine.EachAtMost(c.Runtime, planned.Packs, checkpointWidth, func(_ int, pack *snapshot.Pack) error {
		_, err := c.Standby.Create(ctx, pack.Name(), pack.Bytes())
		return err
	})
	if err != nil {
		return nil, err
	}
	manifest, err := planned.Manifest.Encode()
	if err != nil {
		return nil, err
	}
	key := checkpoint.ManifestKey(view, newID())
	if _, err := c.Standby.Create(ctx, key, manifest); err != nil {
		return nil, err
	}
	return &draft{key, follows, planned.Manifest}, nil
}

// keepCheckpoints bounds what a promotion must replay, and what the standby keeps for that.
func (m *mirror) keepCheckpoints(ctx context.Context) {
	var last *holding
	for m.Runtime.Sleep(ctx, checkpointInterval) == nil {
		held := m.held.Load()
		if held == nil || !held.own || last != nil && held.view == last.view {
			continue
		}
		last = held
		var trouble string
		if err := m.renewCheckpoint(ctx, held); err != nil {
			trouble = fmt.Sprint("cannot renew the standby's checkpoint: ", err)
		}
		m.renewing.warn(ctx, m.Logger, trouble)
	}
}

// renewCheckpoint first tidies, so that a load of the checkpoint before has had one interval to finish.
func (m *mirror) renewCheckpoint(ctx context.Context, held *holding) error {
	if err := m.checkStillHeld(ctx, held.view); err != nil {
		return err
	}
	base, err := checkpoint.ReadBase(ctx, m.Runtime, m.Standby, held.checkpoint)
	if err == nil {
		base, err = m.tidy(ctx, held, base)
	}
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, snapshot.ErrDamaged) {
		return err
	}
	written, err := m.writeCheckpoint(ctx, held.view, held.checkpoint, base)
	if err == nil {
		m.draft.Store(written)
	}
	return err
}

// checkStillHeld comes before any DELETE. It fails once a promotion has begun, or a mirror copies a later epoch.
func (c Config) checkStillHeld(ctx context.Context, view *state.View) error {
	claim, err := discovery.ReadClaim(ctx, c.Standby)
	if err == nil && (claim.Standby.Promoting || claim.Standby.Reserved != view.Roster().Epoch) {
		return fmt.Errorf("the standby has left epoch %d", view.Roster().Epoch)
	}
	return err
}

// tidy deletes the checkpoints and the segments from before the present checkpoint, and returns that one unless it lacks a pack.
// While the sweep is held it leaves those of earlier epochs, to which a restore may yet go back.
func (c Config) tidy(ctx context.Context, held *holding, present *snapshot.Manifest) (*snapshot.Manifest, error) {
	needed := append(present.Packs(), held.checkpoint)
	keepsEarlier := held.view.Jobs().Sweep().Held
	if keepsEarlier {
		earlier, err := c.earlierCheckpoints(ctx, held)
		if err != nil {
			return nil, err
		}
		needed = append(needed, earlier...)
	}
	var listed, spent []string
	for o, err := range bucket.Objects(ctx, c.Standby, jobs.CheckpointPrefix) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, o.Key)
		if checkpoint.IsKey(o.Key) && generationOf(o.Key) < generationOf(held.checkpoint) && !slices.Contains(needed, o.Key) {
			spent = append(spent, o.Key)
		}
	}
	if slices.ContainsFunc(present.Packs(), func(pack string) bool { return !slices.Contains(listed, pack) }) {
		return nil, fmt.Errorf("a pack of %s: %w", held.checkpoint, bucket.ErrNotFound)
	}
	for batch := range slices.Chunk(spent, bucket.MaxBatch) {
		if err := c.Standby.Delete(ctx, batch); err != nil {
			return nil, err
		}
	}
	return present, c.trim(ctx, held.view, present.Position().Index, keepsEarlier)
}

// earlierCheckpoints returns the keys of the objects of those of earlier epochs.
func (c Config) earlierCheckpoints(ctx context.Context, held *holding) (keys []string, _ error) {
	manifests, err := checkpoint.Keys(ctx, c.Standby, checkpoint.AnyEpoch)
	if err != nil {
		return nil, err
	}
	epochFolder := func(key string) string { return path.Dir(path.Dir(key)) }
	for _, key := range manifests {
		if epochFolder(key) == epochFolder(held.checkpoint) {
			continue
		}
		manifest, err := checkpoint.ReadManifest(ctx, c.Standby, key)
		if err != nil {
			return nil, err
		}
		keys = append(append(keys, key), manifest.Packs()...)
	}
	return keys, nil
}

func (c Config) trim(ctx context.Context, view *state.View, index uint64, keepsEarlier bool) error {
	cluster := clusterOf(view)
	err := c.chainIn(c.Standby, cluster).Trim(ctx, index, func(after, through uint64) ([]*logpb.Order, bool) {
		return archive.OrdersBetween(view, after, through), archive.RemembersAfter(view, after)
	})
	forgotten := func(uint64, uint64) ([]*logpb.Order, bool) { return nil, false }
	for cluster.Epoch--; cluster.Epoch > 0 && !keepsEarlier && err == nil; cluster.Epoch-- {
		err = c.chainIn(c.Standby, cluster).Trim(ctx, math.MaxUint64, forgotten)
	}
	return err
}
