// Package recovery compares the catalog with the bucket, and restores a cluster that has lost its
// majority or its disks.
package recovery

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Absent is the size of an object that is not in the bucket.
const Absent = -1

// Inventory is what a listing of the bucket found of the keys in a view. It takes 16 bytes a key.
type Inventory struct {
	// Objects counts all that was listed.
	Objects uint64

	view *state.View
	seed maphash.Seed
	keys []known // by hash
}

type known struct {
	hash uint64
	size int64
}

// TakeInventory lists the whole bucket. It passes to unknown each object that looks like a file's,
// but is not live, in grace, held or a seal.
func TakeInventory(ctx context.Context, store bucket.Store, view *state.View, unknown func(bucket.Object) error) (*Inventory, error) {
	v := &Inventory{view: view, seed: maphash.MakeSeed()}
	dead, deadCount := view.Jobs().DeadKeys()
	v.keys = make([]known, 0, uint64(view.Catalog().Len())+deadCount)
	for file := range filesOf(view) {
		v.keys = append(v.keys, known{maphash.String(v.seed, file.Key), Absent})
	}
	for key := range dead {
		v.keys = append(v.keys, known{maphash.String(v.seed, key), Absent})
	}
	slices.SortFunc(v.keys, func(a, b known) int { return cmp.Compare(a.hash, b.hash) })

	for o, err := range bucket.Objects(ctx, store, "") {
		if err != nil {
			return nil, err
		}
		v.Objects++
		if k := v.find(o.Key); k != nil {
			k.size = o.Size
		} else if _, err := model.KeyID(o.Key); err == nil && o.Size > 0 {
			if err := unknown(o); err != nil {
				return nil, err
			}
		}
	}
	return v, nil
}

func (v *Inventory) find(key string) *known {
	if i, ok := slices.BinarySearchFunc(v.keys, maphash.String(v.seed, key), func(k known, hash uint64) int { return cmp.Compare(k.hash, hash) }); ok {
		return &v.keys[i]
	}
	return nil
}

// Mismatches yields the live files that the bucket does not hold at their size, each with the size
// that it has there.
func (v *Inventory) Mismatches() iter.Seq2[model.File, int64] {
	return func(yield func(model.File, int64) bool) {
		for file := range filesOf(v.view) {
			if size := v.find(file.Key).size; (size == Absent || uint64(size) != file.Bytes) && !yield(file, size) {
				return
			}
		}
	}
}

func filesOf(view *state.View) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for table := range view.Tables() {
			for file := range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
				if !yield(file) {
					return
				}
			}
		}
	}
}
