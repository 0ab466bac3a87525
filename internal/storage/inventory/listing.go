// Package inventory says whether the objects of files exist, by a listing or by asking for each.
package inventory

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"path"
	"slices"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Absent is the size of an object that is not in the bucket.
const Absent = -1

// Listing is what a listing of the whole bucket has found of some keys. It takes 16 bytes a key.
type Listing struct {
	// Objects counts all that was listed.
	Objects uint64

	seed maphash.Seed
	keys []sought // by hash
	// archived holds the hashes of the keys whose objects are.
	archived map[uint64]bool
	// last is the highest key that has been listed.
	last string
}

type sought struct {
	hash uint64
	size int64
}

// List looks for about so many keys in a listing of the whole bucket, and passes each other object on.
func List(ctx context.Context, store bucket.Store, keys iter.Seq[string], count int, other func(bucket.Object) error) (*Listing, error) {
	l := &Listing{seed: maphash.MakeSeed(), keys: make([]sought, 0, count), archived: map[uint64]bool{}}
	for key := range keys {
		l.keys = append(l.keys, sought{l.hash(key), Absent})
	}
	slices.SortFunc(l.keys, func(a, b sought) int { return cmp.Compare(a.hash, b.hash) })
	return l, l.listFrom(ctx, store, "", other)
}

// listFrom goes on from behind a key. A store may call a page the last when it is not, as SeaweedFS does behind
// empty folders, so only an answer with nothing new ends it.
func (l *Listing) listFrom(ctx context.Context, store bucket.Store, after string, other func(bucket.Object) error) error {
	for listed := l.last; ; {
		page, more, err := store.List(ctx, "", after)
		if err != nil {
			return fmt.Errorf("list the bucket: %w", err)
		}
		for _, o := range page {
			after = o.Key
			if o.Key <= listed {
				continue
			}
			if err := l.take(o, other); err != nil {
				return err
			}
		}
		switch {
		case more:
		case l.last == listed:
			return nil
		default:
			after, listed = l.last, l.last
		}
	}
}

func (l *Listing) take(o bucket.Object, other func(bucket.Object) error) error {
	l.Objects++
	l.last = max(l.last, o.Key)
	found := cmp.Or(l.find(o.Key), l.find(contentName(o.Key, o.ETag)))
	if found == nil {
		return other(o)
	}
	found.size = o.Size
	if o.Archived {
		l.archived[found.hash] = true
	}
	return nil
}

// Size returns that of the object of a key that was looked for, or Absent.
func (l *Listing) Size(key string) int64 { return l.find(key).size }

// Sought reports whether a key was looked for.
func (l *Listing) Sought(key string) bool { return l.find(key) != nil }

// IsArchived reports whether a key's object is of a class that cannot be read without being restored.
func (l *Listing) IsArchived(key string) bool { return l.archived[l.hash(key)] }

// Correct takes what has since been found out of a key that was looked for.
func (l *Listing) Correct(key string, size int64) { l.find(key).size = size }

// Confirm takes no file for absent on the word of the listing. Where that has ended early, it goes on from the file's folder.
func (l *Listing) Confirm(ctx context.Context, runtime machine.Runtime, store bucket.Store, absent []model.File, other func(bucket.Object) error) error {
	found, err := Ask(ctx, runtime, store, absent)
	if err = cmp.Or(err, found.Denial); err != nil {
		return err
	}
	slices.SortFunc(found.Present, func(a, b model.File) int { return cmp.Compare(a.Key, b.Key) })
	for _, file := range found.Present {
		if file.Key > l.last {
			if err := l.listFrom(ctx, store, max(l.last, path.Dir(file.Key)+"/"), other); err != nil {
				return err
			}
		}
		if l.Size(file.Key) == Absent {
			l.Correct(file.Key, int64(file.Bytes))
		}
	}
	return nil
}

// hash knows an original by its content too, so one that has been replaced is absent.
func (l *Listing) hash(key string) uint64 {
	if alias, adopted := model.ParseAlias(key); adopted {
		key = contentName(alias.Object, alias.ETag)
	}
	return maphash.String(l.seed, key)
}

func contentName(key, etag string) string { return key + "\x00" + etag }

func (l *Listing) find(key string) *sought {
	i, found := slices.BinarySearchFunc(l.keys, l.hash(key), func(k sought, hash uint64) int { return cmp.Compare(k.hash, hash) })
	if !found {
		return nil
	}
	return &l.keys[i]
}
