package parquetfile

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Packed reports whether only the file's rows have its names, and not its footer.
func (r *Reader) Packed() bool { return slices.Contains(r.columns, cellsColumn) }

// Names is that of points.Vectors, for all of a file that is not packed.
func (r *Reader) Names(yield func(string, points.Kind) bool) {
	for _, c := range r.columns {
		if c.optional() && !yield(c.Name, c.kind()) {
			return
		}
	}
}
