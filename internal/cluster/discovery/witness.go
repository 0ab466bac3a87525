package discovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const witnessPrefix = "_keelson/writers/"

// ErrBehind says that a disk has made fewer writes than its witness saw: it is an old copy.
var ErrBehind = errors.New("the disk is behind its witness in the bucket")

// Witness is what one writer's data directory last told the bucket.
type Witness struct {
	Cluster
	Writer  uint64 `json:"id,string"`
	Name    string `json:"name"`
	Address string `json:"address"`
	// Boot and Probe make each body differ, since an ETag may be a hash of it.
	Boot  uint64 `json:"boot,string"`
	Probe uint64 `json:"probe"`
	Progress
}

// Progress is how far a disk has come. All of it is durable there.
type Progress struct {
	Writes uint64         `json:"writes"`
	Term   uint64         `json:"term"`
	Commit model.Position `json:"commit"`
}

// Member returns the writer that the witness speaks for.
func (w Witness) Member() roster.Member {
	return roster.Member{ID: w.Writer, Name: w.Name, Role: model.Writer, Address: w.Address}
}

func witnessKey(id uint64) string { return fmt.Sprintf("%s%016x", witnessPrefix, id) }

// Witnesses returns the witnesses of a cluster.
func Witnesses(ctx context.Context, store bucket.Store, cluster Cluster) ([]Witness, error) {
	var witnesses []Witness
	for object, err := range bucket.Objects(ctx, store, witnessPrefix) {
		if err != nil {
			return nil, err
		}
		w, _, err := read[Witness](ctx, store, object.Key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
		if w.Cluster == cluster {
			witnesses = append(witnesses, w)
		}
	}
	return witnesses, nil
}

// Dismiss deletes the witnesses of writers that have left for good.
func Dismiss(ctx context.Context, store bucket.Store, retired []roster.Retired) error {
	keys := make([]string, len(retired))
	for i, r := range retired {
		keys[i] = witnessKey(r.ID)
	}
	return store.Delete(ctx, keys)
}

// Keeper raises one writer's witness. Each raise is a real conditional write, so it is also the
// writer's probe of the bucket. It has one user at a time.
type Keeper struct {
	store bucket.Store
	own   Witness
	// etag is empty when the stored witness must be read first.
	etag string
	// checked is set once the disk has been compared with the witness of its earlier runs.
	checked bool
}

// NewKeeper returns the keeper for a process that found its disk at own.Progress.
func NewKeeper(store bucket.Store, own Witness) *Keeper { return &Keeper{store: store, own: own} }

// Raise records the disk's progress. It returns ErrBehind if another process with this id got further.
func (k *Keeper) Raise(ctx context.Context, now Progress) error {
	key, etag := witnessKey(k.own.Writer), k.etag
	if etag == "" {
		stored, found, err := read[Witness](ctx, k.store, key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if k.checked {
			k.own.Writes = now.Writes
		}
		if stored.Writes > k.own.Writes {
			return fmt.Errorf("%w: it has made %d writes, not %d", ErrBehind, k.own.Writes, stored.Writes)
		}
		etag, k.checked = found, true
		if stored.Commit.Index > k.own.Commit.Index {
			k.own.Commit = stored.Commit
		}
	}
	// A restart applies its log again, and the commit that was witnessed must not fall meanwhile.
	if now.Commit.Index < k.own.Commit.Index {
		now.Commit = k.own.Commit
	}
	k.own.Progress = now
	k.own.Probe++
	var err error
	k.etag, err = write(ctx, k.store, key, k.own, etag)
	return err
}

// Testify returns the highest term and the newest commit in any witness, for a disk that has passed
// its own. A disk whose witness is gone has been removed from the cluster, and never passes.
func Testify(ctx context.Context, store bucket.Store, own Witness) (newest Progress, err error) {
	witnesses, err := Witnesses(ctx, store, own.Cluster)
	if err != nil {
		return newest, err
	}
	i := slices.IndexFunc(witnesses, func(w Witness) bool { return w.Writer == own.Writer })
	if i < 0 {
		return newest, errors.New("this directory has no witness in the bucket")
	}
	if stored := witnesses[i]; stored.Boot != own.Boot && stored.Writes > own.Writes {
		return newest, ErrBehind
	}
	for _, w := range witnesses {
		newest.Term = max(newest.Term, w.Term)
		if w.Commit.Index > newest.Commit.Index {
			newest.Commit = w.Commit
		}
	}
	return newest, nil
}
