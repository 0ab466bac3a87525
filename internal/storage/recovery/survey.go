package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// Quiet is how long the witnesses must stand still to show that a cluster has stopped. A cluster
// with a majority commits four times a second, and each writer's witness follows once a second.
const Quiet = 3 * time.Second

// The bucket lags behind the log, by a long way if the writers could not reach it. So a restore
// leaps to a round number at least this far above all that the bucket has seen.
const (
	indexLeap = 1_000_000_000
	termLeap  = 10_000
)

// ErrAlive refuses to restore over a cluster that works.
var ErrAlive = errors.New("the cluster is still saving changes; stop every writer before a restore")

// Report says what a restore keeps, and what may have been lost.
type Report struct {
	Cluster string `json:"cluster"`
	// Source is the state that is restored. Every later change of any kind is lost.
	Source Point `json:"source"`
	Files  int   `json:"files"`
	// Reached is the highest index of the old cluster that the bucket knows of.
	Reached uint64 `json:"reached"`
	// Newer is a checkpoint in the bucket that holds more than the source.
	Newer *Point `json:"newerCheckpoint,omitempty"`
	// Missing are the source's files whose objects have been deleted since. They are left out.
	Missing []MissingFile `json:"missing"`
	// Unlisted are the objects that the source does not know. They hold any rows that were written,
	// or moved by compaction, after it.
	Unlisted []Object `json:"unlisted"`
	// Start is where the new epoch begins.
	Start Point `json:"start"`
}

// Point is a place in a cluster's history.
type Point struct {
	Epoch uint64    `json:"epoch"`
	Index uint64    `json:"index"`
	Term  uint64    `json:"term"`
	Time  time.Time `json:"time,omitzero"`
}

// MissingFile is a file whose object is gone.
type MissingFile struct {
	Key     string    `json:"key"`
	Table   string    `json:"table"`
	MinTime time.Time `json:"minTime"`
	MaxTime time.Time `json:"maxTime"`
	Rows    uint64    `json:"rows"`
}

// Object is an object in the bucket.
type Object struct {
	Key      string    `json:"key"`
	Bytes    int64     `json:"bytes"`
	Modified time.Time `json:"modified"`
}

// Restore is a restore that has been worked out, and has changed nothing yet.
type Restore struct {
	Report

	store  bucket.Store
	source *state.State
	lost   []model.File
	found  traces
}

// traces is what the old cluster has left in the bucket. An ETag is empty for an absent object.
type traces struct {
	claim               discovery.Claim
	head                maintenance.Head
	claimETag, headETag string
	writers             []uint64
	ledgers             []discovery.Cluster
	// epoch is the highest anywhere.
	epoch uint64
	// reached holds the highest index and the highest term anywhere.
	reached model.Position
}

func readTraces(ctx context.Context, store bucket.Store) (t traces, err error) {
	if t.claim, t.claimETag, err = discovery.ReadClaimToReplace(ctx, store); err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return t, err
	}
	t.head, t.headETag, err = maintenance.ReadHead(ctx, store)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, maintenance.ErrHeadDamaged) {
		return t, err
	}
	t.note(max(t.claim.Epoch, t.head.Epoch), t.head.Term, t.head.Index)
	// With the claim lost, any writer may be the old cluster's.
	old := func(c discovery.Cluster) bool { return t.claim.ID == "" || c.ID == t.claim.ID }
	witnesses, err := discovery.AllWitnesses(ctx, machine.System(), store)
	if err != nil {
		return t, err
	}
	for _, w := range witnesses {
		if old(w.Cluster) {
			t.writers = append(t.writers, w.Writer)
			t.note(w.Epoch, w.Term, w.Commit.Index)
		}
	}
	ledgers, err := discovery.AllLedgers(ctx, store)
	for _, l := range ledgers {
		if old(l.Cluster) {
			t.ledgers = append(t.ledgers, l.Cluster)
			t.note(l.Epoch, l.Term, l.Saved.Index)
		}
	}
	return t, err
}

func (t *traces) note(epoch, term, index uint64) {
	t.epoch, t.reached = max(t.epoch, epoch), model.Position{Index: max(t.reached.Index, index), Term: max(t.reached.Term, term)}
}

// Survey works out a restore from source, which it takes over, or from the bucket's newest
// checkpoint if that is nil. It only reads, and takes at least as long as quiet.
func Survey(ctx context.Context, store bucket.Store, source *state.State, quiet time.Duration) (*Restore, error) {
	r := &Restore{store: store, source: source}
	var err error
	if r.found, err = readTraces(ctx, store); err != nil {
		return nil, err
	}
	if !machine.Sleep(ctx, quiet) {
		return nil, ctx.Err()
	}
	if err := r.checkStill(ctx); err != nil {
		return nil, err
	}
	if err := r.chooseSource(ctx); err != nil {
		return nil, err
	}
	view := r.source.View()
	r.Cluster, r.Source = view.Roster().Cluster, pointOf(view.Summary())
	for _, owner := range []string{r.found.claim.ID, r.found.head.Cluster} {
		if owner != "" && owner != r.Cluster {
			return nil, fmt.Errorf("the state is of cluster %s, but the bucket belongs to cluster %s", r.Cluster, owner)
		}
	}
	r.Reached = max(r.Source.Index, r.found.reached.Index)
	r.Start = Point{
		Epoch: max(r.Source.Epoch, r.found.epoch) + 1,
		Index: (r.Reached/indexLeap + 2) * indexLeap,
		Term:  (max(r.Source.Term, r.found.reached.Term)/termLeap + 2) * termLeap,
	}
	return r, r.compare(ctx, view)
}

// checkStill fails if the old cluster has committed anything since the survey began.
func (r *Restore) checkStill(ctx context.Context) error {
	now, err := readTraces(ctx, r.store)
	if err == nil && (now.reached.Index != r.found.reached.Index || now.headETag != r.found.headETag) {
		return ErrAlive
	}
	return err
}

func (r *Restore) chooseSource(ctx context.Context) (err error) {
	if r.source == nil {
		r.source, err = checkpoint.Load(ctx, machine.System(), r.store, checkpoint.AnyEpoch)
		if errors.Is(err, snapshot.ErrNone) {
			err = errors.New("the bucket holds no checkpoint; check the bucket and its prefix, or restore from a backup file")
		}
		return err
	}
	// A backup must be usable whatever has become of the checkpoints.
	if manifest, err := checkpoint.Newest(ctx, r.store, checkpoint.AnyEpoch); err == nil && manifest.Position().Index > r.source.Position().Index {
		r.Newer = new(pointOf(manifest.Summary()))
	}
	return nil
}

func (r *Restore) compare(ctx context.Context, view *state.View) error {
	r.Missing, r.Unlisted = []MissingFile{}, []Object{}
	inventory, err := TakeInventory(ctx, r.store, view, func(o bucket.Object) {
		r.Unlisted = append(r.Unlisted, Object{o.Key, o.Size, o.Modified.UTC()})
	})
	if err != nil {
		return err
	}
	for file, size := range inventory.Mismatches() {
		if size == Absent {
			r.lost = append(r.lost, file)
			r.Missing = append(r.Missing, MissingFile{file.Key, file.Table, instant(file.Span.Min), instant(file.Span.Max), file.Rows})
		}
	}
	slices.SortStableFunc(r.Unlisted, func(a, b Object) int { return a.Modified.Compare(b.Modified) })
	r.Files = view.Catalog().Len() - len(r.lost)
	return nil
}

func pointOf(s *logpb.Summary) Point {
	return Point{s.GetRoster().GetEpoch(), s.GetIndex(), s.GetTerm(), instant(s.GetWall())}
}

func instant(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }
