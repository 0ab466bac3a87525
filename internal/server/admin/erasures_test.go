package admin

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

func TestPagesOfDeletesAreBoundedAndHaveEachOnce(t *testing.T) {
	const total = 5000
	var open, finished []*logpb.Erasure
	for index := uint64(total); index > 0; index-- {
		erasure := &logpb.Erasure{Delete: &logpb.RowDelete{Index: index}, Parts: []*logpb.Erasure_Part{{Table: "wind"}}}
		if index%10 == 0 {
			erasure.Finished = total + index
			finished = append(finished, erasure)
		} else {
			open = append(open, erasure)
		}
	}
	all := slices.Values(slices.Concat(open, finished))

	var listed []uint64
	for before, more := uint64(0), true; more; more = before != 0 {
		var page []*logpb.Erasure
		page, before = pageOfErasures(all, &api.ListDeletesRequest{BeforeIndex: before})
		if len(page) > listedOpenErasures+listedErasures || len(listed) > total {
			t.Fatalf("a page has %d deletes, after %d", len(page), len(listed))
		}
		for _, erasure := range page {
			listed = append(listed, erasure.Delete.Index)
		}
	}
	slices.Sort(listed)
	if count, distinct := len(listed), len(slices.Compact(listed)); count != total || distinct != total {
		t.Errorf("the pages have %d deletes, %d of them distinct; want %d", count, distinct, total)
	}
	if page, next := pageOfErasures(all, &api.ListDeletesRequest{Index: 1}); len(page) != 1 || next != 0 {
		t.Errorf("the oldest delete comes as %v, with the next page before %d", page, next)
	}
}
