package usage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const listingsAtOnce = 16

// wanted is an object whose size is to be added to a sum.
type wanted struct {
	key string
	sum *uint64
}

func (w wanted) folder() string { return w.key[:strings.LastIndexByte(w.key, '/')+1] }

// lookUp adds the size of each object to its sum, and counts those that it did not get to. One that is gone adds nothing.
func lookUp(ctx context.Context, store bucket.Store, objects []wanted) (unsized uint64, _ error) {
	folders := map[string][]wanted{}
	for _, object := range objects {
		folders[object.folder()] = append(folders[object.folder()], object)
	}
	var mu sync.Mutex // guards the sums, which folders may share
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listingsAtOnce)
	for folder, objects := range folders {
		group.Go(func() error {
			slices.SortFunc(objects, func(a, b wanted) int { return strings.Compare(a.key, b.key) })
			sizes, err := sizesIn(ctx, store, folder, objects)
			mu.Lock()
			defer mu.Unlock()
			for i, size := range sizes {
				*objects[i].sum += size
			}
			unsized += uint64(len(objects) - len(sizes))
			return err
		})
	}
	err := group.Wait()
	return unsized, err
}

// sizesIn returns the sizes of the first of some objects, which are in order and in one folder: all, unless it fails.
// Each page begins just before the next that is wanted, so a table's live files cost no more than one page between two of those.
func sizesIn(ctx context.Context, store bucket.Store, folder string, objects []wanted) (sizes []uint64, _ error) {
	for after := ""; len(sizes) < len(objects); {
		if err := ctx.Err(); err != nil {
			return sizes, err
		}
		next := objects[len(sizes)].key
		page, more, err := store.List(ctx, folder, max(after, strings.ToValidUTF8(next[:len(next)-1], "")))
		if err != nil {
			return sizes, fmt.Errorf("list %q: %w", folder, err)
		}
		listed := make(map[string]uint64, len(page))
		for _, object := range page {
			listed[object.Key], after = uint64(object.Size), object.Key
		}
		for len(sizes) < len(objects) && (!more || objects[len(sizes)].key <= after) {
			sizes = append(sizes, listed[objects[len(sizes)].key])
		}
	}
	return sizes, nil
}
