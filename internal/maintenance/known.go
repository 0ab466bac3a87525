package maintenance

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// knownFiles is the objects that were live, in grace or held in one view, as a hash each. A collision would
// spare an orphan until the next pass, and let a delete be called erased meanwhile, so fewer than 64 bits will not do.
//
// A file that is live or held is known by its id, which spares what lies beside it under that id too. One that
// only waits to be deleted is known by its key, since such an object may hold its rows and must go with it.
type knownFiles struct {
	view   *state.View
	seed   [8]byte
	hashes []uint64
}

func newKnownFiles(view *state.View, seed uint64) *knownFiles {
	k := &knownFiles{view: view}
	binary.LittleEndian.PutUint64(k.seed[:], seed)
	dead, deadCount := view.Jobs().DeadKeys()
	k.hashes = make([]uint64, 0, uint64(view.Catalog().Len())+deadCount)
	for id := range view.Catalog().IDs() {
		k.hashes = append(k.hashes, k.hash(id[:]))
	}
	for key := range dead {
		k.hashes = append(k.hashes, k.hash([]byte(key)))
	}
	for key := range view.Jobs().HeldKeys(clockOf(view)) {
		if id, err := model.KeyID(key); err == nil {
			k.hashes = append(k.hashes, k.hash(id[:]))
		}
	}
	slices.Sort(k.hashes)
	return k
}

func (k *knownFiles) hash(name []byte) uint64 {
	var room [128]byte
	return xxhash.Sum64(append(append(room[:0], k.seed[:]...), name...))
}

// has counts the outputs of open jobs too.
func (k *knownFiles) has(key string, id model.ID) bool {
	holds := func(name []byte) bool { _, found := slices.BinarySearch(k.hashes, k.hash(name)); return found }
	return holds(id[:]) || holds([]byte(key)) || k.view.Jobs().Reserved(key)
}
