// Package discovery keeps the two things that nodes learn from the bucket before they can talk to
// each other: the claim, which says which cluster owns it, and the witnesses, which say where each
// writer is and how far its disk had come.
package discovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// version is the format of the claim and the witnesses.
	version = 1
	// ClaimKey is written once by the founder, and again only by a restore.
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
	// Level is what the cluster was founded at, as level.Stored gives it. It may have risen since.
	Level uint32 `json:"level,omitempty"`
	// Seed is the key of the state that a restored epoch begins with.
	Seed string `json:"seed,omitempty"`
}

// ReadClaim returns the claim, or bucket.ErrNotFound.
func ReadClaim(ctx context.Context, store bucket.Store) (Claim, error) {
	claim, _, err := read[Claim](ctx, store, ClaimKey)
	return claim, err
}

// Stake claims the bucket unless it is claimed already, and returns the claim that stands. It is
// safe to repeat after any error.
func Stake(ctx context.Context, store bucket.Store, claim Claim) (Claim, error) {
	if _, err := write(ctx, store, ClaimKey, claim, ""); !errors.Is(err, bucket.ErrPrecondition) {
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
	return read[Claim](ctx, store, ClaimKey)
}

// Replace writes the claim if the stored one has the ETag, or with none if it is absent.
func Replace(ctx context.Context, store bucket.Store, claim Claim, etag string) error {
	_, err := write(ctx, store, ClaimKey, claim, etag)
	return err
}

// versioned is the stored form of an object.
type versioned[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func read[T any](ctx context.Context, store bucket.Store, key string) (value T, etag string, err error) {
	body, etag, err := store.Get(ctx, key)
	if err != nil {
		return value, "", fmt.Errorf("read %s: %w", key, err)
	}
	var stored versioned[T]
	if err := json.Unmarshal(body, &stored); err != nil || stored.Version != version {
		return value, "", fmt.Errorf("%s has an %w: this build reads version %d", key, ErrVersion, version)
	}
	return stored.Value, etag, nil
}

// write replaces the object that has the ETag, or with none creates it.
func write[T any](ctx context.Context, store bucket.Store, key string, value T, etag string) (string, error) {
	body, err := json.Marshal(versioned[T]{version, value})
	if err != nil {
		return "", err
	}
	return bucket.Replace(ctx, store, key, body, etag)
}
