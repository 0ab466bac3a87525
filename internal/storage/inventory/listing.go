// Package inventory says whether the objects of files exist, by a listing or by asking for each.
package inventory

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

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
