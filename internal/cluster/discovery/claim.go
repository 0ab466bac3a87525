// Package discovery keeps what nodes learn from the bucket before they can talk to each other: the
// claim, which says which cluster owns it; the witnesses, which say where each writer is and how far
// its disk had come; and the ledger.
//
// An object that is damaged, or that Keelson did not write, counts as absent, and the next write to its key replaces it.
package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

const (
	// version is the format of every object but the claim, whose version is the cluster's level.
	version = 1
	// longGone is the founder in a claim that was put back. No directory has that id, so none founds again.
	longGone = math.MaxUint64
	// maxObjectBytes is more than any witness or ledger takes. A larger object in a listing is not read.
	maxObjectBytes = 64 << 10
)

// ErrVersion says that an object was written by a newer Keelson.
var ErrVersion = errors.New("unknown format")

// Cluster names one history of one cluster.
type Cluster struct {
	ID string `json:"cluster"`
	// Epoch starts at 1 and rises with each restore.
	Epoch uint64 `json:"epoch"`
}

func (c Cluster) String() string { return fmt.Sprintf("%s/%d", c.ID, c.Epoch) }

// Ends reports whether c is a later epoch of the other cluster, which only a restore begins.
func (c Cluster) Ends(other Cluster) bool { return c.ID == other.ID && c.Epoch > other.Epoch }

// Claim says which cluster owns the bucket.
type Claim struct {
	Cluster
	// Founder is the id of the data directory that made the claim. A restore leaves it zero, for
	// the first writer that comes.
	Founder       uint64 `json:"founder,string"`
	ExpectWriters int    `json:"expectWriters"`
	// Level is one that the cluster has reached. It is stored as the object's version, so a build that
	// does not support it is refused as it starts.
	Level level.Level `json:"-"`
	// Seed is the key of the state that a restored epoch begins with.
	Seed string `json:"seed,omitempty"`
	// Standby is zero unless a mirror fills the bucket.
	Standby Standby `json:"standby,omitzero"`
}

// ReadClaim returns the claim, or bucket.ErrNotFound.
func ReadClaim(ctx context.Context, store bucket.Store) (Claim, error) {
	claim, _, err := ReadClaimToReplace(ctx, store)
	return claim, err
}

// Stake claims the bucket unless it is claimed already, and returns the claim that stands. Before it
// makes a claim, or takes up a restore's, it passes that to mayFound, whose error it returns. It is safe to repeat after any error.
func Stake(ctx context.Context, store bucket.Store, claim Claim, mayFound func(Claim) error) (Claim, error) {
	standing, etag, err := ReadClaimToReplace(ctx, store)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		standing, err = claim, mayFound(claim)
	case err == nil && standing.Founder == 0:
		standing.Founder = claim.Founder
		err = mayFound(standing)
	default:
		return standing, err
	}
	if err == nil {
		err = Replace(ctx, store, standing, etag)
	}
	if err != nil { // Another writer may have come first, and left traces since.
		if winner, lost := ReadClaim(ctx, store); lost == nil && winner.Founder != 0 {
			return winner, nil
		}
	}
	return standing, err
}

// ReadClaimToReplace is ReadClaim with the ETag that Replace needs, also after bucket.ErrNotFound.
func ReadClaimToReplace(ctx context.Context, store bucket.Store) (Claim, string, error) {
	stored, etag, err := readUpTo[Claim](ctx, store, layout.ClaimKey, int(level.Newest))
	if err == nil && (stored.Value.ID == "" || stored.Value.Epoch == 0) {
		return Claim{}, etag, errForeign(layout.ClaimKey)
	}
	stored.Value.Level = level.Level(stored.Version)
	return stored.Value, etag, err
}

// Replace writes the claim if the stored one has the ETag, or with none if it is absent.
func Replace(ctx context.Context, store bucket.Store, claim Claim, etag string) error {
	_, err := versioned[Claim]{int(max(claim.Level, level.One)), claim}.write(ctx, store, layout.ClaimKey, etag)
	return err
}

// KeepClaim makes the claim say what a running cluster knows of itself. It raises the level, and puts
// a lost claim back unless vacant returns an error. It leaves the claim of another cluster or epoch
// alone, since a restore may have gone back to a lower level. It returns the claim's cluster, and is safe to repeat.
func KeepClaim(ctx context.Context, store bucket.Store, own Claim, vacant func() error) (Cluster, error) {
	claim, etag, err := ReadClaimToReplace(ctx, store)
	if errors.Is(err, bucket.ErrNotFound) {
		claim, err = Claim{Cluster: own.Cluster, Founder: longGone, ExpectWriters: own.ExpectWriters}, vacant()
	}
	if err != nil || claim.Cluster != own.Cluster || claim.Level >= own.Level {
		return claim.Cluster, err
	}
	claim.Level = own.Level
	return claim.Cluster, Replace(ctx, store, claim, etag)
}

// versioned is the stored form of an object.
type versioned[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func errForeign(key string) error {
	return fmt.Errorf("%s is damaged, or not Keelson's: %w", key, bucket.ErrNotFound)
}

// readUpTo reads an object of any version from 1 to newest. It returns the ETag of any object that is there.
func readUpTo[T any](ctx context.Context, store bucket.Store, key string, newest int) (stored versioned[T], etag string, err error) {
	body, etag, err := store.Get(ctx, key)
	if err != nil {
		return stored, "", fmt.Errorf("read %s: %w", key, err)
	}
	switch err := bucket.UnmarshalRecord(body, &stored); {
	case stored.Version > newest:
		return versioned[T]{}, etag, fmt.Errorf("%s has an %w: this build reads up to version %d", key, ErrVersion, newest)
	case err != nil || stored.Version < 1:
		return versioned[T]{}, etag, cmp.Or(bucket.Confirm(ctx, store, key, body), errForeign(key))
	}
	return stored, etag, nil
}

func (v versioned[T]) write(ctx context.Context, store bucket.Store, key, etag string) (string, error) {
	body, err := bucket.MarshalRecord(v)
	if err != nil {
		return "", err
	}
	return bucket.Replace(ctx, store, key, body, etag)
}

// write replaces the object that has the ETag, or with none creates it.
func write[T any](ctx context.Context, store bucket.Store, key string, value T, etag string) (string, error) {
	return versioned[T]{version, value}.write(ctx, store, key, etag)
}

// readOwn reads an object that the cluster can do without. One that is absent or unreadable is the zero value.
func readOwn[T any](ctx context.Context, store bucket.Store, key string) (T, string, error) {
	stored, etag, err := readUpTo[T](ctx, store, key, version)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrVersion) {
		err = nil
	}
	return stored.Value, etag, err
}

// listOwn returns the keys under a prefix that have the shape and size of Keelson's.
func listOwn(ctx context.Context, store bucket.Store, prefix string, shaped func(key string) bool) (keys []string, err error) {
	for object, err := range bucket.Objects(ctx, store, prefix) {
		if err != nil {
			return nil, err
		}
		if object.Size <= maxObjectBytes && shaped(object.Key) {
			keys = append(keys, object.Key)
		}
	}
	return keys, nil
}
