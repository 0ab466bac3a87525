// Package checkpoint lays snapshots out in the bucket, and loads them from there. The leader writes
// them as a maintenance job; new learners and restores start from them.
//
//	_keelson/checkpoints/manifests/EPOCH/INDEX/ID   the numbers count down, so the newest has the least key
//	_keelson/checkpoints/seeds/ID                   the manifest of a restored state
//	_keelson/checkpoints/packs/ID
//
// A manifest is written after its packs, so it is whole when it appears, whether or not its job
// lands. An empty object is the seal of one that was never written.
package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

const (
	manifestPrefix = jobs.CheckpointPrefix + "manifests/"

	// AnyEpoch stands for the newest epoch that has a checkpoint.
	AnyEpoch = 0

	// loadWidth is the packs that are fetched at once. One request to S3 carries about 80 MB/s.
	loadWidth = 12
	// loadAttempts bounds the checkpoints that a learner tries before it asks a writer. A restore tries all.
	loadAttempts = 4
)

var keyShape = regexp.MustCompile("^" + jobs.CheckpointPrefix + `(packs|seeds|manifests(/[0-9a-f]{16}){2})/[0-9A-Z]{26}$`)

// IsKey reports whether a key is laid out as a checkpoint's. Any other under the prefix is not Keelson's.
func IsKey(key string) bool { return keyShape.MatchString(key) }

// PackKey returns the key for a pack.
func PackKey(id model.ID) string { return jobs.CheckpointPrefix + "packs/" + id.String() }

// SeedKey returns the key for the manifest of a restored state, which only its founder may load.
func SeedKey(id model.ID) string { return jobs.CheckpointPrefix + "seeds/" + id.String() }

// ManifestKey returns the key for the manifest of a view.
func ManifestKey(view *state.View, id model.ID) string {
	return indexPrefix(view.Roster().Epoch, view.Position().Index) + id.String()
}

func indexPrefix(epoch, index uint64) string {
	return fmt.Sprintf("%s%016x/", epochPrefix(epoch), ^index)
}

func epochPrefix(epoch uint64) string {
	if epoch == AnyEpoch {
		return manifestPrefix
	}
	return fmt.Sprintf("%s%016x/", manifestPrefix, ^epoch)
}

// Load returns the newest checkpoint of an epoch that is whole. The error is snapshot.ErrNone if the
// epoch has none at all.
func Load(ctx context.Context, on machine.Runtime, store bucket.Store, epoch uint64) (*state.State, error) {
	return LoadBeside(ctx, on, store, epoch, nil)
}

// LoadBeside is Load for a node that holds a state. See snapshot.Manifest.Beside.
func LoadBeside(ctx context.Context, on machine.Runtime, store bucket.Store, epoch uint64, held *state.View) (*state.State, error) {
	return LoadAs(ctx, on, store, epoch, held, nil)
}

// LoadAs is LoadBeside for a reader. If a checkpoint has an index, it asks whether the catalog is to be paged.
func LoadAs(ctx context.Context, on machine.Runtime, store bucket.Store, epoch uint64, held *state.View, paged func(*snapshot.Manifest) bool) (*state.State, error) {
	var failures error
	tried := map[string]bool{}
	for len(tried) < loadAttempts || epoch == AnyEpoch {
		// Listing again finds the newer checkpoint whose landing condemned the last one tried.
		key, err := newest(ctx, store, epoch, tried)
		if errors.Is(err, snapshot.ErrNone) && failures != nil {
			break
		}
		if err != nil {
			return nil, err
		}
		s, err := loadKey(ctx, on, store, key, held, paged)
		if !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, snapshot.ErrDamaged) {
			return s, err
		}
		tried[key], failures = true, errors.Join(failures, err)
	}
	return nil, failures
}

// LoadBefore is LoadBeside for the checkpoints before an index. It tries all of them.
func LoadBefore(ctx context.Context, on machine.Runtime, store bucket.Store, epoch, before uint64, held *state.View) (*state.State, error) {
	keys, err := Keys(ctx, store, epoch)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if key < indexPrefix(epoch, before-1) {
			continue
		}
		if s, err := loadKey(ctx, on, store, key, held, nil); !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, snapshot.ErrDamaged) {
			return s, err
		}
	}
	return nil, snapshot.ErrNone
}

// Keys returns those of an epoch's manifests, newest first.
func Keys(ctx context.Context, store bucket.Store, epoch uint64) (keys []string, _ error) {
	for o, err := range bucket.Objects(ctx, store, epochPrefix(epoch)) {
		if err != nil {
			return nil, fmt.Errorf("list the checkpoints: %w", err)
		}
		if o.Size > 0 && IsKey(o.Key) {
			keys = append(keys, o.Key)
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// Newest returns the manifest of the newest checkpoint of an epoch, or snapshot.ErrNone.
func Newest(ctx context.Context, store bucket.Store, epoch uint64) (*snapshot.Manifest, error) {
	key, err := newest(ctx, store, epoch, nil)
	if err != nil {
		return nil, err
	}
	return ReadManifest(ctx, store, key)
}

// newest compares the keys itself, since not every store lists in order. A learner, which names its epoch,
// needs only a recent checkpoint and needs it soon, so it reads no more pages once it has one.
func newest(ctx context.Context, store bucket.Store, epoch uint64, except map[string]bool) (best string, err error) {
	for after, more := "", true; more && (best == "" || epoch == AnyEpoch); {
		var page []bucket.Object
		if page, more, err = store.List(ctx, epochPrefix(epoch), after); err != nil {
			return "", fmt.Errorf("list the checkpoints: %w", err)
		}
		for _, o := range page {
			if after = o.Key; o.Size > 0 && IsKey(o.Key) && !except[o.Key] && (best == "" || o.Key < best) {
				best = o.Key
			}
		}
	}
	if best == "" {
		return "", snapshot.ErrNone
	}
	return best, nil
}

// ReadManifest returns the manifest at a key.
func ReadManifest(ctx context.Context, store bucket.Store, key string) (manifest *snapshot.Manifest, err error) {
	data, _, err := store.Get(ctx, key)
	if err == nil {
		if manifest, err = snapshot.ParseManifest(data); err != nil {
			err = cmp.Or(bucket.Confirm(ctx, store, key, data), err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return manifest, nil
}

// LoadKey returns the state whose manifest is at a key.
func LoadKey(ctx context.Context, on machine.Runtime, store bucket.Store, key string) (*state.State, error) {
	return loadKey(ctx, on, store, key, nil, nil)
}

// ReadBase is ReadManifest for one that Plan is to build on.
func ReadBase(ctx context.Context, on machine.Runtime, store bucket.Store, key string) (*snapshot.Manifest, error) {
	manifest, err := ReadManifest(ctx, store, key)
	if err != nil {
		return nil, err
	}
	if err := manifest.Expand(ctx, on, loadWidth, Packs(store)); err != nil {
		return nil, fmt.Errorf("read the index of %s: %w", key, err)
	}
	return manifest, nil
}

// Ranges returns a way to read parts of packs from a bucket, with up to width requests at once.
func Ranges(on machine.Runtime, store bucket.Store, width int) snapshot.Ranges {
	return snapshot.Ranges{Runtime: on, Width: width, Get: store.GetRange}
}

func loadKey(ctx context.Context, on machine.Runtime, store bucket.Store, key string, held *state.View, paged func(*snapshot.Manifest) bool) (s *state.State, err error) {
	manifest, err := ReadManifest(ctx, store, key)
	if err != nil {
		return nil, err
	}
	switch ranges := Ranges(on, store, loadWidth); {
	case paged == nil || !manifest.HasIndex():
		if err = manifest.Expand(ctx, on, loadWidth, Packs(store)); err == nil {
			s, err = manifest.Beside(held).Load(ctx, on, loadWidth, Packs(store))
		}
	case paged(manifest):
		s, err = manifest.LoadPaged(ctx, ranges)
	default:
		s, err = manifest.Beside(held).LoadWhole(ctx, ranges, Packs(store))
	}
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", key, err)
	}
	return s, nil
}

// Packs returns a way to read whole packs from a bucket.
func Packs(store bucket.Store) snapshot.Fetch {
	return func(ctx context.Context, pack *logpb.Pack, _ []byte) ([]byte, error) {
		data, _, err := store.Get(ctx, pack.Name)
		if err == nil && len(data) != int(pack.Bytes) {
			err = bucket.Confirm(ctx, store, pack.Name, data)
		}
		return data, err
	}
}
