package discovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// readWidth is how many witnesses are read at once.
const readWidth = 16

// Witness is what one writer's data directory last told the bucket.
type Witness struct {
	Cluster
	Writer  uint64 `json:"id,string"`
	Name    string `json:"name"`
	Address string `json:"address"`
	// Bucket is the bucket.Place that it wrote to, which a copy of the witness still names. The first
	// release names none.
	Bucket string `json:"bucket,omitempty"`
	// Directory is the machine.Locate of its data directory, which no copy shares.
	Directory string `json:"directory,omitempty"`
	// Boot and Count make each body differ, since an ETag may be a hash of it. Count goes on from one process to the next.
	Boot  uint64 `json:"boot,string"`
	Count uint64 `json:"probe"`
	// CountsOn says so. Release 79c5c2f begins the count anew in each process.
	CountsOn bool `json:"countsOn,omitempty"`
	Progress
}

// Progress is how far a disk has come. All of it is durable there.
type Progress struct {
	Term   uint64         `json:"term"`
	Commit model.Position `json:"commit"`
	// Segment is the number of the newest that the writer has seen in this bucket's archive. By that a restore can
	// tell a chain that has lost its end from one that ends there.
	Segment uint64 `json:"segment,string,omitempty"`
	// Path is that of the data directory on the writer's machine, where a restore looks for its log.
	Path string `json:"path,omitempty"`
	// Left is where the log ends, while the writer has no leader and all of that log is in the archive or at its layout.TailKey.
	Left model.Position `json:"left,omitzero"`
}

// Mark is how far a witness has come. Neither part ever falls, so a store that is behind in either is an older copy.
// Earlier releases recorded only the index.
type Mark struct {
	Index uint64 `json:"witnessed,string,omitempty"`
	Count uint64 `json:"witnessWrites,string,omitempty"`
}

// Max returns the higher of each part.
func (m Mark) Max(other Mark) Mark { return Mark{max(m.Index, other.Index), max(m.Count, other.Count)} }

// Precedes reports whether a witness is shown to be older than one of the same writer that had reached a mark. A lower
// index alone does not show that, since a process that finds no witness first writes one without any.
func (w Witness) Precedes(reached Mark) bool {
	return w.ID != "" && w.Count < reached.Count && (w.CountsOn || w.Commit.Index < reached.Index)
}

func (w Witness) mark() Mark { return Mark{w.Commit.Index, w.Count} }

// Member returns the writer that the witness speaks for.
func (w Witness) Member() roster.Member {
	return roster.Member{ID: w.Writer, Name: w.Name, Role: model.Writer, Address: w.Address}
}

// Witnesses returns the witnesses of a cluster. Those of the writers that are expected are read beside
// the listing, which saves a round trip if there are no others.
func Witnesses(ctx context.Context, runtime machine.Runtime, store bucket.Store, cluster Cluster, expected ...roster.Member) ([]Witness, error) {
	var keys []string
	for _, m := range expected {
		keys = append(keys, layout.WitnessKey(m.ID))
	}
	var early []Witness
	var earlyErr error
	group := runtime.NewGroup()
	group.Go(func() { early, earlyErr = readWitnesses(ctx, runtime, store, keys) })
	listed, listErr := listWitnesses(ctx, store)
	late, lateErr := readWitnesses(ctx, runtime, store, slices.DeleteFunc(listed, func(key string) bool { return slices.Contains(keys, key) }))
	group.Wait()
	return slices.DeleteFunc(append(early, late...), func(w Witness) bool { return w.Cluster != cluster }), cmp.Or(listErr, earlyErr, lateErr)
}

// ReadWitness returns a writer's witness, which is zero if it has none.
func ReadWitness(ctx context.Context, store bucket.Store, writer uint64) (Witness, error) {
	witness, _, err := readOwn[Witness](ctx, store, layout.WitnessKey(writer))
	return witness, err
}

// Witnessed is ReadWitness, and also tells a damaged witness from an absent one.
func Witnessed(ctx context.Context, store bucket.Store, writer uint64) (_ Witness, damaged bool, err error) {
	witness, etag, err := readOwn[Witness](ctx, store, layout.WitnessKey(writer))
	return witness, etag != "" && witness.ID == "", err
}

// AllWitnesses returns the witnesses of every cluster and epoch.
func AllWitnesses(ctx context.Context, runtime machine.Runtime, store bucket.Store) ([]Witness, error) {
	keys, err := listWitnesses(ctx, store)
	if err != nil {
		return nil, err
	}
	return readWitnesses(ctx, runtime, store, keys)
}

func listWitnesses(ctx context.Context, store bucket.Store) (keys []string, err error) {
	return listOwn(ctx, store, layout.WitnessPrefix, func(key string) bool {
		id, err := strconv.ParseUint(strings.TrimPrefix(key, layout.WitnessPrefix), 16, 64)
		return err == nil && layout.WitnessKey(id) == key
	})
}

func readWitnesses(ctx context.Context, runtime machine.Runtime, store bucket.Store, keys []string) (witnesses []Witness, err error) {
	for keys := range slices.Chunk(keys, readWidth) {
		found := make([]Witness, len(keys))
		if err := machine.Each(runtime, keys, func(i int, key string) (err error) {
			found[i], _, err = readOwn[Witness](ctx, store, key)
			return err
		}); err != nil {
			return nil, err
		}
		for i, w := range found {
			if w.ID != "" && layout.WitnessKey(w.Writer) == keys[i] {
				witnesses = append(witnesses, w)
			}
		}
	}
	return witnesses, nil
}

// Dismiss deletes the witnesses and the tails of writers that have left for good.
func Dismiss(ctx context.Context, store bucket.Store, retired []roster.Retired) error {
	var keys []string
	for _, r := range retired {
		keys = append(keys, layout.WitnessKey(r.ID), layout.TailKey(r.ID))
	}
	return store.Delete(ctx, keys)
}

// Keeper raises one writer's witness. It has one user at a time.
type Keeper struct {
	// Vet, if set, is shown what is stored before that is replaced. Its error keeps the witness as it is.
	Vet func(stored Witness, damaged bool) error

	store bucket.Store
	own   Witness
	// etag is empty when the stored witness must be read first.
	etag string
	// written is set once the stored witness has been this process's.
	written bool
	stored  Mark
}

// Stored returns the mark of the last write that succeeded.
func (k *Keeper) Stored() Mark { return k.stored }

// NewKeeper returns the keeper of a witness.
func NewKeeper(store bucket.Store, own Witness) *Keeper { return &Keeper{store: store, own: own} }

// Raise records the disk's progress. What was witnessed never falls, since it is the evidence against
// a disk that has been rolled back.
func (k *Keeper) Raise(ctx context.Context, now Progress) error {
	return k.raise(ctx, now, func(Witness) (bool, error) { return true, nil })
}

// raise asks before it replaces the witness of another process.
func (k *Keeper) raise(ctx context.Context, now Progress, mayReplace func(Witness) (bool, error)) error {
	key := layout.WitnessKey(k.own.Writer)
	if k.etag == "" {
		stored, etag, err := readOwn[Witness](ctx, k.store, key)
		if err == nil && k.Vet != nil {
			err = k.Vet(stored, etag != "" && stored.ID == "")
		}
		if err != nil {
			return err
		}
		if stored.Cluster == k.own.Cluster {
			if stored.Boot == k.own.Boot {
				k.written = true
			} else if may, err := mayReplace(stored); !may {
				return err
			}
			k.own.raise(stored.Progress)
			k.own.Count = max(k.own.Count, stored.Count)
		}
		k.etag = etag
	}
	k.own.raise(now)
	k.own.Count++
	etag, err := write(ctx, k.store, key, k.own, k.etag)
	if errors.Is(err, bucket.ErrThrottled) {
		return err // The ETag stays. To read it again would give each retry two chances to be throttled.
	}
	if err == nil {
		k.written, k.stored = true, k.own.mark()
	}
	if k.etag = etag; errors.Is(err, bucket.ErrPrecondition) {
		return nil // The bucket works, and took another attempt of this writer's. The next raise reads that.
	}
	return err
}

func (p *Progress) raise(to Progress) {
	p.Term, p.Commit = max(p.Term, to.Term), trust.Newest(p.Commit, to.Commit)
	p.Segment = to.Segment // Writers that restart on a shorter chain write its end again, perhaps in fewer segments.
	p.Path, p.Left = cmp.Or(to.Path, p.Path), to.Left
}
