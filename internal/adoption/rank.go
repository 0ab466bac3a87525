package adoption

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

// reservationsAtOnce leaves most of the node's room for changes to its clients.
const reservationsAtOnce = 256

// ranking gives the objects of a page the versions of their rows. The files of one change share its index, so that would
// leave it open which of two has the last word on a point.
//
// Each object lies one depth above every earlier one with which it may share a point. Those of one depth share an index.
type ranking struct {
	originals []*model.Original
	depths    []int
	// indexes holds the one that is reserved for each depth, in rising order.
	indexes []uint64
}

// extend sets the rank of the page's next objects.
func (r *ranking) extend(ctx context.Context, node Node, batch []*candidate) error {
	first, count := len(r.depths), len(r.indexes)
	for _, c := range batch {
		count = max(count, r.place(&c.original)+1)
	}
	more, err := reserve(ctx, node, count-len(r.indexes))
	if err != nil {
		return err
	}
	r.indexes = append(r.indexes, more...)
	for i, c := range batch {
		c.rank = r.indexes[r.depths[first+i]]
	}
	return nil
}

func (r *ranking) place(original *model.Original) (depth int) {
	for i, earlier := range r.originals {
		if mayShareRows(earlier, original) {
			depth = max(depth, r.depths[i]+1)
		}
	}
	r.originals, r.depths = append(r.originals, original), append(r.depths, depth)
	return depth
}

func mayShareRows(a, b *model.Original) bool {
	for i := range min(len(a.TagValues), len(b.TagValues)) {
		if a.TagValues[i] != b.TagValues[i] && a.TagValues[i] != "" && b.TagValues[i] != "" {
			return false
		}
	}
	return a.Span.Overlaps(b.Span)
}

// reserve returns so many new indexes, in rising order.
func reserve(ctx context.Context, node Node, count int) ([]uint64, error) {
	indexes := make([]uint64, count)
	reserving, ctx := errgroup.WithContext(ctx)
	reserving.SetLimit(reservationsAtOnce)
	for i := range indexes {
		reserving.Go(func() (err error) {
			indexes[i], err = node.Reserve(ctx)
			return err
		})
	}
	err := reserving.Wait()
	slices.Sort(indexes)
	return indexes, err
}
