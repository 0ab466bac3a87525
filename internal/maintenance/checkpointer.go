package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

const (
	// readBackRate is the bytes a second of checkpoint that are read again. The packs of 10 million files
	// take under 5 minutes, and those of a million are all read for each checkpoint.
	readBackRate = 2 << 20
	// readBackPatience bounds how long that delays a checkpoint.
	readBackPatience = 10 * time.Second
	// maxUnread is the failures in a row after which a pack counts as lost, as one that has been archived is.
	maxUnread = 3

	// straySearchInterval is how often a leader lists the checkpoints' objects, and straySearchPatience how long
	// that may take: a bucket with versions lists slowly past all that has been deleted there.
	straySearchInterval = time.Hour
	straySearchPatience = 10 * time.Minute
)

// checkpointer is what a leader remembers from one checkpoint to the next.
type checkpointer struct {
	*worker
	// begun is when the last checkpoint was.
	begun time.Time
	// base is the manifest at baseKey.
	base    *snapshot.Manifest
	baseKey string
	// readings is keyed by the names of the base's packs.
	readings map[string]reading
	readAt   time.Time

	searched time.Time
	strays   atomic.Pointer[[]string]
}

// reading is what became of this leader's attempts to read a pack.
type reading struct {
	// sound is when it was last found so, or zero.
	sound    time.Time
	failures int
}

// findBase returns the manifest to build on, or nil to write everything. A checkpoint shares packs with
// all that follow, so were they never read back, one flipped bit would spoil every later one.
func (c *checkpointer) findBase(ctx context.Context, view *state.View) (*snapshot.Manifest, error) {
	base, err := c.readBase(ctx, view)
	if base == nil {
		return nil, err
	}
	if err := c.readBack(ctx, base); err != nil {
		c.Logger.Error("the last checkpoint is damaged in the bucket; writing a whole one", "error", err)
		c.base = nil
	}
	return c.base, nil
}

// readBase returns the last checkpoint's manifest, or nil if that is gone or damaged.
func (c *checkpointer) readBase(ctx context.Context, view *state.View) (_ *snapshot.Manifest, err error) {
	last := view.Jobs().Checkpoint().GetKeys()
	if len(last) == 0 {
		return nil, nil
	}
	if c.baseKey != last[0] {
		ctx, cancel := c.Runtime.WithTimeout(ctx, maxPatience)
		defer cancel()
		if c.base, err = checkpoint.ReadBase(ctx, c.Runtime, c.Bucket, last[0]); err != nil && !isLoss(err) {
			return nil, err
		}
		c.baseKey = last[0]
	}
	return c.base, nil
}

func isLoss(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, snapshot.ErrDamaged)
}

// readBack checks the packs that have gone longest unread, and returns an error if one is lost.
func (c *checkpointer) readBack(ctx context.Context, base *snapshot.Manifest) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, readBackPatience)
	defer cancel()
	packs, before := slices.Clone(base.PackEntries()), c.readings
	slices.SortStableFunc(packs, func(a, b *logpb.Pack) int { return before[a.Name].sound.Compare(before[b.Name].sound) })
	c.readings = make(map[string]reading, len(packs))
	for _, pack := range packs {
		c.readings[pack.Name] = before[pack.Name]
	}
	now := c.Runtime.Now()
	budget := int64(min(now.Sub(c.readAt), checkpointInterval).Seconds() * readBackRate)
	c.readAt = now
	for i := 0; i < len(packs) && budget > 0 && ctx.Err() == nil; i++ {
		if err := c.readPack(ctx, packs[i]); err != nil {
			return err
		}
		budget -= int64(packs[i].Bytes)
	}
	return nil
}

func (c *checkpointer) readPack(ctx context.Context, pack *logpb.Pack) error {
	data, _, err := c.Bucket.Get(ctx, pack.Name)
	if err == nil {
		err = snapshot.CheckPack(pack, data)
	}
	r := c.readings[pack.Name]
	switch {
	case err == nil:
		r = reading{sound: c.Runtime.Now()}
	case isLoss(err) || r.failures+1 == maxUnread:
		return err
	case ctx.Err() == nil && !errors.Is(err, bucket.ErrThrottled): // a whole checkpoint is no cure for a slow bucket
		r.failures++
	}
	c.readings[pack.Name] = r
	return nil
}

// searchStrays starts to look for the objects that jobs which never landed, or an earlier epoch, have left
// behind. No checkpoint waits for that.
func (l *leader) searchStrays(ctx context.Context) {
	c, now := &l.checkpointer, l.Runtime.Now()
	if c.searched.IsZero() || now.Sub(c.searched) >= straySearchInterval {
		c.searched = now
		l.startChore(ctx, findingStrays, func() error { return c.listStrays(ctx) })
	}
}

func (c *checkpointer) listStrays(ctx context.Context) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, straySearchPatience)
	defer cancel()
	view := c.Replica.View()
	var strays []string
	for o, err := range bucket.Objects(ctx, c.Bucket, jobs.CheckpointPrefix) {
		if err != nil {
			return err
		}
		id, _ := jobs.CheckpointID(o.Key) // a stray has one
		if len(strays) < jobs.MaxFiles && checkpoint.IsKey(o.Key) && view.Jobs().StrayCheckpointKey(o.Key, &view.Jobs().Board, clockOf(view)) && !isKeptSeal(o, id, view) {
			strays = append(strays, o.Key)
		}
	}
	c.strays.Store(&strays)
	return nil
}

// takeStrays returns what the last search found, once. A key that is a stray stays one.
func (c *checkpointer) takeStrays(view *state.View) []string {
	if view.Jobs().Sweep().Held {
		return nil
	}
	return *cmp.Or(c.strays.Swap(nil), new([]string))
}
