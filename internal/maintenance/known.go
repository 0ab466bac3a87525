package maintenance

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// knownFiles is the objects that were live, in grace or held in one view, as a hash each. A collision would
// spare an orphan until the next pass, and let a delete be called erased meanwhile, so fewer than 64 bits will not do.
//
// A live file is known by its id, which spares what lies beside it under that id too. A dead one is known by its
// key, since such an object may hold its rows and must go with it. So is an original, whose name may read as an id.
type knownFiles struct {
	view   *state.View
	seed   [8]byte
	hashes []uint64
	// held has the ids of the files that backups keep, and heldSince is when the first of those left the catalog.
	held      []uint64
	heldSince int64
}

func newKnownFiles(view *state.View, seed uint64) *knownFiles {
	k := &knownFiles{view: view, heldSince: math.MaxInt64}
	binary.LittleEndian.PutUint64(k.seed[:], seed)
	dead, deadCount := view.Jobs().DeadKeys()
	k.hashes = make([]uint64, 0, uint64(view.Catalog().Len())+deadCount)
	for id := range view.Catalog().IDs() {
		k.hashes = append(k.hashes, k.hash(id[:]))
	}
	for key := range dead {
		k.hashes = append(k.hashes, k.hash([]byte(bucket.CarriedKey(key))))
	}
	for key := range originalsOf(view) {
		k.hashes = append(k.hashes, k.hash([]byte(key)))
	}
	for t := range view.Jobs().Held(clockOf(view)) {
		if id, err := model.KeyID(t.Key); err == nil {
			k.held, k.heldSince = append(k.held, k.hash(id[:])), min(k.heldSince, t.At)
		}
	}
	slices.Sort(k.hashes)
	slices.Sort(k.held)
	return k
}

func (k *knownFiles) hash(name []byte) uint64 {
	var room [128]byte
	return xxhash.Sum64(append(append(room[:0], k.seed[:]...), name...))
}

func (k *knownFiles) in(hashes []uint64, name []byte) bool {
	_, found := slices.BinarySearch(hashes, k.hash(name))
	return found
}

// has counts the outputs of open jobs too.
func (k *knownFiles) has(key string, id model.ID) bool {
	return k.in(k.hashes, id[:]) || k.in(k.hashes, []byte(key)) || k.view.Jobs().Reserved(key)
}
