// Package discovery keeps the two things that nodes learn from the bucket before they can talk to
// each other: the claim, which says which cluster owns it, and the witnesses, which say where each
// writer is and how far its disk had come.
package discovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// version is the format of every object but the claim, whose version is the cluster's level.
	version = 1
	// ClaimKey is written by the founder, and again by a restore and when the level rises.
	ClaimKey = "_keelson/cluster"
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
}

// ReadClaim returns the claim, or bucket.ErrNotFound.
func ReadClaim(ctx context.Context, store bucket.Store) (Claim, error) {
	claim, _, err := ReadClaimToReplace(ctx, store)
	return claim, err
}

// Stake claims the bucket unless it is claimed already, and returns the claim that stands. It is
// safe to repeat after any error.
func Stake(ctx context.Context, store bucket.Store, claim Claim) (Claim, error) {
	if err := Replace(ctx, store, claim, ""); !errors.Is(err, bucket.ErrPrecondition) {
		return claim, err
	}
	standing, etag, err := ReadClaimToReplace(ctx, store)
	if err == nil && standing.Founder == 0 {
		standing.Founder = claim.Founder
		err = Replace(ctx, store, standing, etag)
	}
	return standing, err
}

// ReadClaimToReplace is ReadClaim with the ETag that Replace needs.
func ReadClaimToReplace(ctx context.Context, store bucket.Store) (Claim, string, error) {
	stored, etag, err := readUpTo[Claim](ctx, store, ClaimKey, int(level.Newest))
	stored.Value.Level = level.Level(stored.Version)
	return stored.Value, etag, err
}

// Replace writes the claim if the stored one has the ETag, or with none if it is absent.
func Replace(ctx context.Context, store bucket.Store, claim Claim, etag string) error {
	_, err := versioned[Claim]{int(max(claim.Level, level.One)), claim}.write(ctx, store, ClaimKey, etag)
	return err
}

// RaiseClaim records that a cluster has reached a level. It leaves the claim of another cluster or
// epoch alone, since a restore may have gone back to a lower level. It is safe to repeat.
func RaiseClaim(ctx context.Context, store bucket.Store, cluster Cluster, to level.Level) error {
	claim, etag, err := ReadClaimToReplace(ctx, store)
	if err != nil || claim.Cluster != cluster || claim.Level >= to {
		return err
	}
	claim.Level = to
	return Replace(ctx, store, claim, etag)
}

// versioned is the stored form of an object.
type versioned[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

// readUpTo reads an object of any version from 1 to newest. With ErrVersion it still returns the ETag.
func readUpTo[T any](ctx context.Context, store bucket.Store, key string, newest int) (stored versioned[T], etag string, err error) {
	body, etag, err := store.Get(ctx, key)
	if err != nil {
		return stored, "", fmt.Errorf("read %s: %w", key, err)
	}
	if err := json.Unmarshal(body, &stored); err != nil || stored.Version < 1 || stored.Version > newest {
		return versioned[T]{}, etag, fmt.Errorf("%s has an %w: this build reads up to version %d", key, ErrVersion, newest)
	}
	return stored, etag, nil
}

func (v versioned[T]) write(ctx context.Context, store bucket.Store, key, etag string) (string, error) {
	body, err := json.Marshal(v)
	if err != nil {
		return "", err
	}
	return bucket.Replace(ctx, store, key, body, etag)
}

func read[T any](ctx context.Context, store bucket.Store, key string) (value T, etag string, err error) {
	stored, etag, err := readUpTo[T](ctx, store, key, version)
	return stored.Value, etag, err
}

// write replaces the object that has the ETag, or with none creates it.
func write[T any](ctx context.Context, store bucket.Store, key string, value T, etag string) (string, error) {
	return versioned[T]{version, value}.write(ctx, store, key, etag)
}

// readOwn reads an object that the cluster can do without. One that is absent, or that Keelson did
// not write, is the zero value, and the next write replaces it.
func readOwn[T any](ctx context.Context, store bucket.Store, key string) (value T, etag string, err error) {
	if value, etag, err = read[T](ctx, store, key); errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrVersion) {
		err = nil
	}
	return value, etag, err
}
