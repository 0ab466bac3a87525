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

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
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
	// Recognized has the keys of the live originals in whose place it has found a copy. Unrecognized has those of the absent
	// ones in whose place is an object of the same size.
	Recognized, Unrecognized []string
	// Locked has the keys of the live originals that the store refuses to read.
	Locked []string

	runtime machine.Runtime
	view    *state.View
	seed    maphash.Seed
	keys    []known // by hash
	// archived holds the hashes of the keys whose objects are.
	archived map[uint64]bool
	// last is the highest key that has been listed.
	last string
}

type known struct {
	hash uint64
	size int64
}

// TakeInventory lists the whole bucket. It passes to unknown each object that looks like a file's,
// but is not live, in grace, held or a seal.
func TakeInventory(ctx context.Context, runtime machine.Runtime, store bucket.Store, view *state.View, unknown func(bucket.Object) error) (*Inventory, error) {
	v := &Inventory{runtime: runtime, view: view, seed: maphash.MakeSeed(), archived: map[uint64]bool{}}
	dead, deadCount := view.Jobs().DeadKeys()
	v.keys = make([]known, 0, uint64(view.Catalog().Len())+deadCount)
	for file := range filesOf(view) {
		v.keys = append(v.keys, known{v.hash(file.Key), Absent})
	}
	for key := range dead {
		v.keys = append(v.keys, known{v.hash(key), Absent})
	}
	for original := range view.Jobs().Kept() {
		v.keys = append(v.keys, known{v.hash(original.Key), Absent})
	}
	slices.SortFunc(v.keys, func(a, b known) int { return cmp.Compare(a.hash, b.hash) })

	if err := v.list(ctx, store, "", unknown); err != nil {
		return nil, err
	}
	if err := v.recognize(ctx, store); err != nil {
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
			if k := cmp.Or(v.find(o.Key), v.find(contentName(o.Key, o.ETag))); k != nil {
				k.size = o.Size
				if o.Archived {
					v.archived[k.hash] = true
				}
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
	there, _, err := askFor(ctx, v.runtime, store, absent)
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
			k.size = int64(file.Bytes)
		}
	}
	return nil
}

// askFor divides files by whether the bucket has their objects.
func askFor(ctx context.Context, runtime machine.Runtime, store bucket.Store, files []model.File) (there, gone []model.File, err error) {
	return divide(runtime, files, askWidth, func(file model.File) (bool, error) {
		_, err := store.GetRange(ctx, file.Key, 0, 1)
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) {
			return false, nil
		}
		return true, err
	})
}

// askForCopies is askFor in a bucket that may have given adopted originals other ETags, of which there is no note yet.
func askForCopies(ctx context.Context, runtime machine.Runtime, store bucket.Store, files []model.File) (there, gone []model.File, err error) {
	there, gone, err = askFor(ctx, runtime, store, files)
	if err != nil {
		return nil, nil, err
	}
	copied, gone, err := divide(runtime, gone, recognizeWidth, func(file model.File) (bool, error) {
		key, err := bucket.FindCopy(ctx, store, file)
		return key != "", err
	})
	return append(there, copied...), gone, err
}

// divide tests so many files at once.
func divide(runtime machine.Runtime, files []model.File, width int, isThere func(model.File) (bool, error)) (there, gone []model.File, err error) {
	found := make([]bool, len(files))
	err = each(runtime, files, width, func(i int, file model.File) (err error) {
		found[i], err = isThere(file)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	for i, file := range files {
		if found[i] {
			there = append(there, file)
		} else {
			gone = append(gone, file)
		}
	}
	return there, gone, nil
}

// AbsentHeld returns the keys that backups need and whose objects are absent or cut short. It takes a later view than the inventory's,
// since a hold may have ended during the listing.
func (v *Inventory) AbsentHeld(ctx context.Context, store bucket.Store, later *state.View) (keys []string, _ error) {
	var doubted []model.File
	for held := range later.Jobs().Needed(jobs.Clock(later.Clock())) {
		switch listed := v.find(held.Key); {
		case listed == nil:
		case listed.size == Absent:
			doubted = append(doubted, model.File{Key: held.Key})
		case uint64(listed.size) < held.Burial.GetBytes():
			keys = append(keys, model.ObjectKey(held.Key))
		}
	}
	_, gone, err := askForCopies(ctx, v.runtime, store, doubted)
	for _, file := range gone {
		keys = append(keys, model.ObjectKey(file.Key))
	}
	return keys, err
}

// sizeOf returns that of the object of a live file, or Absent.
func (v *Inventory) sizeOf(key string) int64 { return v.find(key).size }

// sizeFor is sizeOf a file's object. A seal in its place shows that it has been deleted.
func (v *Inventory) sizeFor(file model.File) int64 {
	size := v.sizeOf(file.Key)
	if size == 0 && file.Bytes > 0 {
		return Absent
	}
	return size
}

// hash knows an original by its content too, so one that has been replaced is absent.
func (v *Inventory) hash(key string) uint64 {
	if alias, adopted := model.ParseAlias(key); adopted {
		key = contentName(alias.Object, alias.ETag)
	}
	return maphash.String(v.seed, key)
}

func contentName(key, etag string) string { return key + "\x00" + etag }

func (v *Inventory) find(key string) *known {
	if i, ok := slices.BinarySearchFunc(v.keys, v.hash(key), func(k known, hash uint64) int { return cmp.Compare(k.hash, hash) }); ok {
		return &v.keys[i]
	}
	return nil
}

// Mismatches yields the live files that the bucket does not hold at their size, each with the size
// that it has there. A file that states no size may have any.
func (v *Inventory) Mismatches() iter.Seq2[model.File, int64] {
	return func(yield func(model.File, int64) bool) {
		for file := range filesOf(v.view) {
			if size := v.sizeFor(file); (size == Absent || file.Bytes != 0 && uint64(size) != file.Bytes) && !yield(file, size) {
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
