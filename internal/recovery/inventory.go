// Package recovery compares the catalog with the bucket, and restores a cluster that has lost its
// majority or its disks.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Absent is the size of an object that is not in the bucket.
	Absent = -1
	// askWidth is the keys that are asked for at once.
	askWidth = 64
)

// Inventory is what a listing of the bucket found of the keys in a view. It takes 16 bytes a key.
type Inventory struct {
	// Objects counts all that was listed.
	Objects uint64
	// Omitted counts the live files that the listing left out, and that are there.
	Omitted int
	// Refused holds the keys whose writers have marked them as never to be committed.
	Refused map[string]bool
	// After holds, by key, a delete that its writer has marked as earlier.
	After map[string]tables.Stamp

	view *state.View
	seed maphash.Seed
	keys []known // by hash
	// last is the highest key that has been listed.
	last string
}

type known struct {
	hash uint64
	size int64
}

// TakeInventory lists the whole bucket. It passes to unknown each object that looks like a file's,
// but is not live, in grace, held or a seal.
func TakeInventory(ctx context.Context, store bucket.Store, view *state.View, unknown func(bucket.Object) error) (*Inventory, error) {
	v := &Inventory{Refused: map[string]bool{}, After: map[string]tables.Stamp{}, view: view, seed: maphash.MakeSeed()}
	dead, deadCount := view.Jobs().DeadKeys()
	v.keys = make([]known, 0, uint64(view.Catalog().Len())+deadCount)
	for file := range filesOf(view) {
		v.keys = append(v.keys, known{maphash.String(v.seed, file.Key), Absent})
	}
	for key := range dead {
		v.keys = append(v.keys, known{maphash.String(v.seed, key), Absent})
	}
	slices.SortFunc(v.keys, func(a, b known) int { return cmp.Compare(a.hash, b.hash) })

	if err := v.list(ctx, store, "", unknown); err != nil {
		return nil, err
	}
	var absent []model.File
	for file, size := range v.Mismatches() {
		if size == Absent {
			absent = append(absent, file)
		}
	}
	return v, v.confirm(ctx, store, absent, unknown)
}

// list goes on from behind a key. A store may call a page the last when it is not, as SeaweedFS does behind
// empty folders, so only an answer with nothing new ends it.
func (v *Inventory) list(ctx context.Context, store bucket.Store, after string, unknown func(bucket.Object) error) error {
	for listed := v.last; ; {
		page, more, err := store.List(ctx, "", after)
		if err != nil {
			return fmt.Errorf("list the bucket: %w", err)
		}
		for _, o := range page {
			if after = o.Key; o.Key <= listed {
				continue
			}
			v.Objects, v.last = v.Objects+1, max(v.last, o.Key)
			if k := v.find(o.Key); k != nil {
				k.size = o.Size
			} else if key, marks := strings.CutSuffix(o.Key, model.RefusedSuffix); marks && o.Size == 0 {
				v.Refused[key] = true
			} else if key, earlier, marks := tables.CutMark(o.Key); marks && o.Size == 0 {
				v.After[key] = earlier
			} else if _, err := model.KeyID(o.Key); err == nil && o.Size > 0 {
				if err := unknown(o); err != nil {
					return err
				}
			}
		}
		switch {
		case more:
		case v.last == listed:
			return nil
		default:
			after, listed = v.last, v.last
		}
	}
}

// confirm takes no file for absent on the word of a listing. Where that has ended early, it goes on from the file's folder.
func (v *Inventory) confirm(ctx context.Context, store bucket.Store, absent []model.File, unknown func(bucket.Object) error) error {
	there, _, err := askFor(ctx, store, absent, func(f model.File) string { return f.Key })
	if err != nil {
		return err
	}
	slices.SortFunc(there, func(a, b model.File) int { return cmp.Compare(a.Key, b.Key) })
	for _, file := range there {
		if file.Key > v.last {
			if err := v.list(ctx, store, max(v.last, path.Dir(file.Key)+"/"), unknown); err != nil {
				return err
			}
		}
		if k := v.find(file.Key); k.size == Absent {
			k.size, v.Omitted = int64(file.Bytes), v.Omitted+1
		}
	}
	return nil
}

// askFor divides things by whether the bucket has their keys.
func askFor[T any](ctx context.Context, store bucket.Store, things []T, key func(T) string) (there, gone []T, err error) {
	found := make([]bool, len(things))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askWidth)
	for i, thing := range things {
		group.Go(func() error {
			_, err := store.GetRange(ctx, key(thing), 0, 1)
			if found[i] = err == nil; errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for i, thing := range things {
		if found[i] {
			there = append(there, thing)
		} else {
			gone = append(gone, thing)
		}
	}
	return there, gone, nil
}

func (v *Inventory) find(key string) *known {
	if i, ok := slices.BinarySearchFunc(v.keys, maphash.String(v.seed, key), func(k known, hash uint64) int { return cmp.Compare(k.hash, hash) }); ok {
		return &v.keys[i]
	}
	return nil
}

// Mismatches yields the live files that the bucket does not hold at their size, each with the size
// that it has there. A file that states no size may have any.
func (v *Inventory) Mismatches() iter.Seq2[model.File, int64] {
	return func(yield func(model.File, int64) bool) {
		for file := range filesOf(v.view) {
			if size := v.find(file.Key).size; (size == Absent || file.Bytes != 0 && uint64(size) != file.Bytes) && !yield(file, size) {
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
