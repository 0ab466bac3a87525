package bench

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// This file writes the bucket of a cluster that has never run: a claim, a checkpoint, and an archive that begins there.

// alike is so many files of one size.
type alike struct {
	count int
	bytes int64
}

// sizeNamedBy returns the size of a file of a filled bucket, which is the last folder in its key.
func sizeNamedBy(key string) (int64, bool) {
	size, err := strconv.ParseInt(path.Base(path.Dir(key)), 10, 64)
	return size, err == nil
}

// fillBucket returns a bucket whose catalog has some files, and the sum of those.
func (r *run) fillBucket(ctx context.Context, catalog []alike) (_ bucket.Store, sum volume, _ error) {
	const commitFiles = 1000
	members := roster.Found("filled", 1, roster.Member{ID: 1, Name: "writer-1", Role: model.Writer, Address: "127.0.0.1:1"}, 1)
	members.Level = level.Newest
	log := &lonelyLog{State: state.New(members), now: r.began}
	log.pass(0)
	for _, files := range catalog {
		for left := files.count; left > 0 && ctx.Err() == nil; left -= commitFiles {
			if err := log.commit(alike{min(left, commitFiles), files.bytes}, r.traffic); err != nil {
				return nil, sum, err
			}
			log.pass(time.Minute)
		}
		sum = volume{sum.objects + int64(files.count), sum.bytes + int64(files.count)*files.bytes}
	}
	log.pass(roster.DefaultHorizon + time.Second)
	store := bucket.NewMemory(time.Now)
	return store, sum, beginBucket(ctx, store, log.View())
}

// lonelyLog plays the leader for a state.
type lonelyLog struct {
	*state.State
	now time.Time
}

func (l *lonelyLog) apply(data []byte) error {
	return l.Apply(state.Entry{Index: l.Position().Index + 1, Term: 2, Data: data}).Err()
}

func (l *lonelyLog) pass(d time.Duration) {
	l.now = l.now.Add(d)
	tick := state.Tick{Wall: l.now, Vouched: l.now, Elapsed: d, ArchivedThrough: new(l.Position().Index)}
	_ = l.apply(tick.Encode(level.Newest)) // No tick is refused.
}

// commit adds files of the last minute to tables as uneven as the traffic's.
func (l *lonelyLog) commit(files alike, tables *traffic) error {
	change := model.Change{ID: l.newID(), Add: make([]model.File, files.count)}
	for i := range change.Add {
		id, table := l.newID(), tables.tables[tables.zipf.Uint64()]
		change.Add[i] = model.File{
			ID: id, Table: table, Key: fmt.Sprintf("%s/%d/%v.parquet", table, files.bytes, id), Shard: strconv.Itoa(i % 16),
			Span: model.Span{Min: l.now.Add(-time.Minute).UnixNano() + int64(i), Max: l.now.UnixNano()}, Rows: uint64(1 + i), Bytes: uint64(files.bytes),
		}
	}
	data, err := state.EncodeCommit(change)
	if err != nil {
		return err
	}
	return l.apply(data)
}

func (l *lonelyLog) newID() model.ID { return ulid.MustNew(ulid.Timestamp(l.now), machine.System()) }

func beginBucket(ctx context.Context, store bucket.Store, view *state.View) error {
	cluster := discovery.Cluster{ID: view.Roster().Cluster, Epoch: view.Roster().Epoch}
	claim := discovery.Claim{Cluster: cluster, Founder: 1, ExpectWriters: 1, Level: view.Level()}
	if _, err := discovery.Stake(ctx, store, claim, func(discovery.Claim) error { return nil }); err != nil {
		return err
	}
	draft := checkpoint.Plan(view, nil, model.NewID)
	for _, pack := range draft.Packs {
		if _, err := store.Create(ctx, pack.Name(), pack.Bytes()); err != nil {
			return err
		}
	}
	manifest, err := draft.Manifest.Encode()
	if err != nil {
		return err
	}
	key := checkpoint.ManifestKey(view, model.NewID())
	if _, err := store.Create(ctx, key, manifest); err != nil {
		return err
	}
	chain := archive.Chain{Runtime: machine.System(), Store: store, Cluster: cluster.ID, Epoch: cluster.Epoch}
	_, err = chain.Extend(ctx, &archive.Segment{Resume: &archive.Checkpoint{Key: key, Position: view.Position()}})
	return err
}
