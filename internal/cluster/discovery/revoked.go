package discovery

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Revoked is the bucket's record of the revoked names. The writers' files and disks do not outlast a move or a restore,
// and a new node may reach no writer. The leader keeps it, and a mirror copies it.
type Revoked struct {
	// Cluster is that of the leader which wrote it.
	Cluster
	// Version rises with each change. It is zero if there is no record.
	Version int64 `json:"version,string"`
	// Listed holds the names in the writers' files. Inherited holds those of earlier epochs that no file has listed since.
	// Both are sorted.
	Listed    []string `json:"listed"`
	Inherited []string `json:"inherited"`
}

// Names returns all that are revoked, in order.
func (r Revoked) Names() []string {
	return slices.Sorted(slices.Values(slices.Concat(r.Listed, r.Inherited)))
}

// Following returns the record for the names that a cluster's writers now list, and whether it differs. Only a name
// that these writers have listed can be taken back by their files, since a file that has never had it says nothing of it.
func (r Revoked) Following(cluster Cluster, listed []string) (next Revoked, differs bool) {
	inherited := slices.Clone(r.Inherited)
	if r.Cluster != cluster {
		inherited = r.Names()
	}
	next = Revoked{Cluster: cluster, Version: r.Version, Listed: listed}
	next.Inherited = slices.DeleteFunc(inherited, func(name string) bool {
		_, isListed := slices.BinarySearch(listed, name)
		return isListed
	})
	isSame := slices.Equal(next.Listed, r.Listed) && slices.Equal(next.Inherited, r.Inherited) && (r.Cluster == cluster || len(listed) == 0)
	return next, !isSame
}

// ReadRevoked returns the record, which is zero if there is none, and the ETag that its Write needs.
func ReadRevoked(ctx context.Context, store bucket.Store) (Revoked, string, error) {
	return readOwn[Revoked](ctx, store, layout.RevokedKey)
}

// Write replaces the record that has the ETag, or with none creates it.
func (r Revoked) Write(ctx context.Context, store bucket.Store, etag string) (string, error) {
	return write(ctx, store, layout.RevokedKey, r, etag)
}
