package discovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Standby marks the claim of a bucket that a mirror fills. No node joins it before a promotion has taken the mark away.
type Standby struct {
	// Name is the last under which the cluster has been seen to list it. It is empty for a copy that no mirror has kept as a standby.
	Name string `json:"name,omitempty"`
	// Removed is set if the cluster has since been seen not to list it. Only the cluster knows whether it does so again.
	Removed bool `json:"removed,omitempty"`
	// Primary is the location of the bucket that it copies, and Endpoint the one by which the mirror reaches that.
	Primary  string `json:"primary"`
	Endpoint string `json:"endpoint,omitempty"`
	// SharesStore is set if the mirror reaches the standby by the same.
	SharesStore bool `json:"sharesStore,omitempty"`
	// Reserved is the highest epoch of which a mirror may have written anything. A promotion begins a higher one.
	Reserved uint64 `json:"reserved"`
	// Promoting is set once a promotion has begun. From then on no mirror changes the claim.
	Promoting bool `json:"promoting,omitempty"`
}

// StandbyClaim returns the first claim of a standby. No build that knows nothing of the mark can read it.
func StandbyClaim(cluster Cluster, mark Standby) Claim {
	return Claim{Cluster: cluster, Founder: longGone, Level: level.Seven, Standby: mark}
}

// IsStandby reports whether the claim has that mark.
func (c Claim) IsStandby() bool { return c.Standby != Standby{} }

// CheckServed returns an error if no node may join the bucket yet.
func (c Claim) CheckServed() error {
	if c.IsStandby() {
		return fmt.Errorf("the bucket holds a mirror's copy of %s, on which no node runs before `keelson promote`", c.Standby.Primary)
	}
	return nil
}

// StandbyReport is what a mirror has last told the cluster, through the cluster's own bucket.
type StandbyReport struct {
	Cluster
	// Added is the index at which the standby was added, which tells it from an earlier one of its name.
	Added uint64 `json:"added,string"`
	// Index is the last that the standby has, or zero. Wall is the cluster's time there, in Unix nanoseconds.
	Index uint64 `json:"index,string"`
	Wall  int64  `json:"wall,string"`
	StandbySweep
	// KeepsVersions is set if its sweep counts only once old versions have expired.
	KeepsVersions bool `json:"keepsVersions,omitempty"`
	// Note says what the mirror is busy with, or what holds it up.
	Note string `json:"note,omitempty"`
	// These are the endpoints by which the mirror reaches the standby, and the cluster's bucket.
	Endpoint        string `json:"endpoint,omitempty"`
	PrimaryEndpoint string `json:"primaryEndpoint,omitempty"`
}

// StandbySweep says of which deletes a standby holds no rows, by the indexes at which those finished.
type StandbySweep struct {
	// Erased is an index such that this holds of all that had finished by then.
	Erased uint64 `json:"erased,string"`
	// Swept is a later one, up to which it holds of all but those in some ranges. Kept has the first and the last index of each.
	Swept uint64      `json:"swept,string,omitempty"`
	Kept  [][2]uint64 `json:"kept,omitempty"`
}

// HasErased reports whether the standby holds no rows of the delete that finished at an index.
func (s StandbySweep) HasErased(finished uint64) bool {
	isKept := func(kept [2]uint64) bool { return kept[0] <= finished && finished <= kept[1] }
	return finished <= s.Erased || finished <= s.Swept && !slices.ContainsFunc(s.Kept, isKept)
}

// ReadStandbyReport returns a report, which is zero if there is none, and the ETag that its Write needs.
func ReadStandbyReport(ctx context.Context, store bucket.Store, name string) (StandbyReport, string, error) {
	return readOwn[StandbyReport](ctx, store, layout.StandbyKey(name))
}

// Write replaces the report that has the ETag, or with none creates it.
func (r StandbyReport) Write(ctx context.Context, store bucket.Store, name, etag string) (string, error) {
	return write(ctx, store, layout.StandbyKey(name), r, etag)
}

// announcementLife bounds the time for which a promotion that is broken off keeps commits waiting for the archive.
const announcementLife = 2 * time.Minute

// announcement says that a promotion is about to fence a cluster's archive.
type announcement struct {
	Cluster
	// At is by the bucket's clock.
	At time.Time `json:"at"`
}

// AnnounceMove asks a cluster to let every commit wait for the archive.
func AnnounceMove(ctx context.Context, store bucket.Store, cluster Cluster) error {
	_, etag, err := readOwn[announcement](ctx, store, layout.MoveKey)
	if err == nil {
		_, err = write(ctx, store, layout.MoveKey, announcement{cluster, store.Time()}, etag)
	}
	if errors.Is(err, bucket.ErrPrecondition) { // Another promotion's does as well.
		return nil
	}
	return err
}

// IsMoveAnnounced reports whether AnnounceMove has lately been called.
func IsMoveAnnounced(ctx context.Context, store bucket.Store, cluster Cluster) (bool, error) {
	last, _, err := readOwn[announcement](ctx, store, layout.MoveKey)
	return last.Cluster == cluster && store.Time().Sub(last.At).Abs() < announcementLife, err
}

// Successor is a standby that has been promoted, and could not fence its cluster.
type Successor struct {
	Cluster  string `json:"cluster"`
	Location string `json:"location"`
	// Index is the last that it had. A standby that was added at its location after that is another.
	Index uint64 `json:"index,string"`
}

// ReadSuccessor returns the zero value if there is none.
func ReadSuccessor(ctx context.Context, store bucket.Store) (Successor, error) {
	successor, _, err := readOwn[Successor](ctx, store, layout.SuccessorKey)
	return successor, err
}

// Write tells the cluster in a bucket of its successor.
func (s Successor) Write(ctx context.Context, store bucket.Store) error {
	stored, etag, err := readOwn[Successor](ctx, store, layout.SuccessorKey)
	if err == nil && stored != s {
		_, err = write(ctx, store, layout.SuccessorKey, s, etag)
	}
	return err
}
