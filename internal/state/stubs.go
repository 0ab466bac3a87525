package state

import (
	"bytes"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// Each removed file leaves a tombstone for a grace, for as long as a backup is held, or for good if it was adopted. So
// the tombstones can outweigh the catalog, though a reader needs them only for a backup. A paged reader keeps stubs in the place of most.

// PageableBytes returns about what the files and the tombstones take in memory.
func (v *View) PageableBytes() int64 {
	return v.catalog.Bytes() + tombstoneBytes(v.jobs.TombstoneQueues())
}

// TombstoneBytes returns what the tombstones take in memory.
func (s *State) TombstoneBytes() int64 { return tombstoneBytes(s.jobs.TombstoneQueues()) }

func tombstoneBytes(queues []*cow.Queue) (total int64) {
	for _, q := range queues {
		total += q.Bytes()
	}
	return total
}

// HasStubs reports whether some tombstones cannot be read. The catalog is then paged.
func (v *View) HasStubs() bool {
	return slices.ContainsFunc(v.jobs.TombstoneQueues(), (*cow.Queue).HasStubs)
}

// HasStubs is as for a View.
func (s *State) HasStubs() bool {
	return slices.ContainsFunc(s.jobs.TombstoneQueues(), (*cow.Queue).HasStubs)
}

// Stub returns what stands in for one of JobParts that is among the tables.TombstoneParts.
func Stub(digest packed.Digest) packed.Part { return packed.Part{Digest: digest, Data: digest[:]} }

// StubOf returns what may stand in for a chunk of a patch.
func StubOf(chunk []byte) []byte { return Stub(partOf(cow.FullChunk(chunk)).Digest).Data }

// IsStub reports whether one of JobParts is a Stub.
func IsStub(part packed.Part) bool { return bytes.Equal(part.Data, part.Digest[:]) }

// ExchangeTombstones offers each part that may be a stub, and takes any data that it is given in return. That must be
// the part's own or its stub's, and is ignored otherwise.
func (s *State) ExchangeTombstones(with func(packed.Digest) []byte) {
	s.jobs.Garbage().Unshare()
	for _, q := range s.jobs.TombstoneQueues() {
		q.Exchange(func(old cow.Chunk) cow.Chunk {
			digest := partOf(old).Digest
			if next := cow.FullChunk(with(digest)); partOf(next).Digest == digest {
				return next
			}
			return old
		})
	}
}
