// Package audit compares the keys of a state with the objects in its bucket.
package audit

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/model"
)

// Absent is the size of an object that is not in the bucket.
const Absent = inventory.Absent

// Inventory is what a listing of the bucket found of the keys in a view.
type Inventory struct {
	*inventory.Listing
	// Recognized has the keys of the live originals in whose place it has found a copy. Unrecognized has those of the absent
	// ones in whose place is an object of the same size.
	Recognized, Unrecognized []string
	// Locked has the keys of the live originals that the store refuses to read.
	Locked []string

	runtime machine.Runtime
	view    *state.View
}

// Take lists the whole bucket. It passes to unknown each object that looks like a file's,
// but is not live, in grace, held or a seal.
func Take(ctx context.Context, runtime machine.Runtime, store bucket.Store, view *state.View, unknown func(bucket.Object) error) (*Inventory, error) {
	other := func(o bucket.Object) error {
		if _, err := model.KeyID(o.Key); err != nil || o.Size == 0 {
			return nil
		}
		return unknown(o)
	}
	keys, count := keysIn(view)
	listing, err := inventory.List(ctx, store, keys, count, other)
	if err != nil {
		return nil, err
	}
	v := &Inventory{Listing: listing, runtime: runtime, view: view}
	if err := v.recognize(ctx, store); err != nil {
		return nil, err
	}
	var absent []model.File
	for file, size := range v.Mismatches() {
		if size == Absent {
			absent = append(absent, file)
		}
	}
	return v, listing.Confirm(ctx, runtime, store, absent, other)
}

// keysIn yields the keys that are live, dead or kept in a view, and says about how many those are.
func keysIn(view *state.View) (iter.Seq[string], int) {
	dead, deadCount := view.Jobs().DeadKeys()
	return func(yield func(string) bool) {
		for file := range FilesOf(view) {
			if !yield(file.Key) {
				return
			}
		}
		for original := range view.Jobs().Kept() {
			if !yield(original.Key) {
				return
			}
		}
		dead(yield)
	}, view.Catalog().Len() + int(deadCount)
}

// askFor divides files by whether the bucket has their objects.
func askFor(ctx context.Context, runtime machine.Runtime, store bucket.Store, files []model.File) (there, gone []model.File, err error) {
	found, err := inventory.Ask(ctx, runtime, store, files)
	return found.Present, append(found.Absent, found.Changed...), cmp.Or(err, found.Denial)
}

// AskForCopies is askFor in a bucket that may have given adopted originals other ETags, of which there is no note yet.
func AskForCopies(ctx context.Context, runtime machine.Runtime, store bucket.Store, files []model.File) (there, gone []model.File, err error) {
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
	err = machine.EachAtMost(runtime, files, width, func(i int, file model.File) (err error) {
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

// AbsentHeld returns the files that backups need and whose objects are absent or cut short, with only their keys and sizes. It takes a
// later view than the inventory's, since a hold may have ended during the listing.
func (v *Inventory) AbsentHeld(ctx context.Context, store bucket.Store, later *state.View) (files []model.File, _ error) {
	var doubted, unsized []model.File
	for held := range later.Jobs().Needed(jobs.Clock(later.Clock())) {
		if !v.Sought(held.Key) {
			continue
		}
		switch file, size := (model.File{Key: held.Key, Bytes: held.Burial.GetBytes()}), v.Size(held.Key); {
		case size == Absent:
			doubted = append(doubted, file)
		case uint64(size) < file.Bytes:
			files = append(files, file)
		case file.Bytes == 0 && size > 0: // An empty one may be a seal.
			unsized = append(unsized, file)
		}
	}
	_, cut, err := divide(v.runtime, unsized, recognizeWidth, func(file model.File) (bool, error) { return mayBeWhole(ctx, store, file.Key, v.Size(file.Key)) })
	if err != nil {
		return nil, err
	}
	_, gone, err := AskForCopies(ctx, v.runtime, store, doubted)
	return slices.Concat(files, cut, gone), err
}

// parquetMagic begins and ends a Parquet file.
const parquetMagic = "PAR1"

// mayBeWhole is for an object whose right size is not known. It reports false if that begins as a Parquet file, and does not end as one.
func mayBeWhole(ctx context.Context, store bucket.Store, key string, size int64) (bool, error) {
	length := min(size, int64(len(parquetMagic)))
	last, err := store.GetRange(ctx, key, size-length, length)
	if errors.Is(err, bucket.ErrNotFound) { // It has been collected or replaced since the listing.
		return true, nil
	}
	if err != nil || size > length && string(last) == parquetMagic {
		return true, err
	}
	first, err := store.GetRange(ctx, key, 0, length)
	return !strings.HasPrefix(parquetMagic, string(first)), err
}

// SizeFor is the Size of a file's object. A seal in its place shows that it has been deleted.
func (v *Inventory) SizeFor(file model.File) int64 {
	size := v.Size(file.Key)
	if size == 0 && file.Bytes > 0 {
		return Absent
	}
	return size
}

// Mismatches yields the live files that the bucket does not hold at their size, each with the size
// that it has there. A file that states no size may have any.
func (v *Inventory) Mismatches() iter.Seq2[model.File, int64] {
	return func(yield func(model.File, int64) bool) {
		for file := range FilesOf(v.view) {
			if size := v.SizeFor(file); (size == Absent || file.Bytes != 0 && uint64(size) != file.Bytes) && !yield(file, size) {
				return
			}
		}
	}
}

// FilesOf yields every live file of a view.
func FilesOf(view *state.View) iter.Seq[model.File] {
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
