package catalog

import (
	"bytes"
	"iter"
	"math"

	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// NoTime is the Newest of a table with no file that ends in time.
const NoTime = math.MinInt64

// Size sums up the files of one table.
type Size struct {
	Table        string
	Files, Bytes uint64
	// Newest is the latest end of a file, up to the limit that Sizes was given.
	Newest int64
}

// Sizes yields, in order, the tables of a whole catalog that have a file. It reads every record once, and builds no file.
func (v View) Sizes(limit int64) iter.Seq[Size] {
	return func(yield func(Size) bool) {
		var r Row
		var table []byte
		var size Size
		for record := range v.Records().Records(packed.Range{}) {
			if r.read(&record); r.has(v.hidden) {
				continue
			}
			if name := tableOf(record.Key); !bytes.Equal(name, table) {
				if size.Files > 0 && !yield(size) {
					return
				}
				table, size = append(table[:0], name...), Size{Table: string(name), Newest: NoTime}
			}
			size.Files++
			size.Bytes += r.bytes
			if r.span.Max <= limit {
				size.Newest = max(size.Newest, r.span.Max)
			}
		}
		if size.Files > 0 {
			yield(size)
		}
	}
}
