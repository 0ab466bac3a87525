package admin

import (
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// floor is how many rows a table has at least, going by the catalog alone. Files that overlap may hold the same rows,
// so it adds up a choice of files that do not. It must be shown them by the start of their spans.
type floor struct {
	rows uint64
	// open holds the chosen files that a later one may overlap.
	open []model.File
}

func (f *floor) add(file *model.File) {
	if len(file.Expired)+len(file.PendingDeletes) > 0 {
		return // All of its rows may be hidden.
	}
	f.open = slices.DeleteFunc(f.open, func(chosen model.File) bool { return chosen.Span.Max < file.Span.Min })
	overlaps := func(chosen model.File) bool { return chosen.Striping.Overlaps(file.Striping) }
	var rivals uint64
	for _, chosen := range f.open {
		if overlaps(chosen) {
			rivals += chosen.Rows
		}
	}
	if file.Rows > rivals {
		f.rows, f.open = f.rows+file.Rows-rivals, append(slices.DeleteFunc(f.open, overlaps), *file)
	}
}
