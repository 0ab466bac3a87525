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
// No file from before the index that emptiedAt gives for its table counts as the newest.
func (v View) Sizes(limit int64, emptiedAt func(table string) uint64) iter.Seq[Size] {
	return func(yield func(Size) bool) {
		var r Row
		var table []byte
		var size Size
		var emptied uint64
		for record := range v.Records().Records(packed.Range{}) {
			if r.read(&record); r.has(v.hidden) {
				continue
			}
			if name := tableOf(record.Key); !bytes.Equal(name, table) {
				if size.Files > 0 && !yield(size) {
					return
				}
				table, size = append(table[:0], name...), Size{Table: string(name), Newest: NoTime}
				emptied = emptiedAt(size.Table)
			}
			size.Files++
			size.Bytes += r.bytes
			if r.span.Max <= limit && r.seen() >= emptied {
				size.Newest = max(size.Newest, r.span.Max)
			}
		}
		if size.Files > 0 {
			yield(size)
		}
	}
}
