package discovery

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Standby marks the claim of a bucket that a mirror fills. No node joins it before a promotion has taken the mark away.
type Standby struct {
	// Name is the one under which the cluster lists it. It is empty for a copy that the operator owns.
	Name string `json:"name,omitempty"`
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
	// Erased is an index such that the standby holds no rows of a delete that had finished by then.
	Erased uint64 `json:"erased,string"`
	// Note says what the mirror is busy with, or what holds it up.
	Note string `json:"note,omitempty"`
	// These are the endpoints by which the mirror reaches the standby, and the cluster's bucket.
	Endpoint        string `json:"endpoint,omitempty"`
	PrimaryEndpoint string `json:"primaryEndpoint,omitempty"`
}

// ReadStandbyReport returns a report, which is zero if there is none, and the ETag that its Write needs.
func ReadStandbyReport(ctx context.Context, store bucket.Store, name string) (StandbyReport, string, error) {
	return readOwn[StandbyReport](ctx, store, layout.StandbyKey(name))
}

// Write replaces the report that has the ETag, or with none creates it.
func (r StandbyReport) Write(ctx context.Context, store bucket.Store, name, etag string) (string, error) {
	return write(ctx, store, layout.StandbyKey(name), r, etag)
}
