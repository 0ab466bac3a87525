package executor

import (
	"context"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A pile of mostPileBytes makes row groups of full size. One under leastPileBytes would cost many passes.
	leastPileBytes, mostPileBytes = 16 << 20, 256 << 20
	// Tiny files get less: tinyPileBytes, and room to grow by spellingGrowth as their series are spelled out.
	tinyPileBytes, spellingGrowth = 256 << 10, 64
	// rowCopies are made: as they decode, in the pile, and sorted.
	rowCopies = 3
	// storedCopies of a rewrite's output are held: in pieces, and joined for the upload.
	storedCopies = 2
)

// extent is what some files decode to, in bytes. It comes from their footers, since neither a file's size nor its rows bound it.
type extent struct{ decoded, largestGroup float64 }

func (x *extent) include(file *parquetfile.Reader) {
	all, largest := file.DecodedBytes()
	if file.Packed() { // The estimate is for a column to each cell. Such a group is sized so that the least node has room for two.
		largest = largest * 2 / rowCopies
	}
	x.decoded, x.largestGroup = x.decoded+all, max(x.largestGroup, largest)
}

// reserve waits for the memory of the whole rewrite, of which so many bytes are stored ones. It first cuts the pile to
// what leaves room for a second rewrite. Series that are spelled out take more than the footers say, and the pile is
// held to its size all the same.
func (r *rewrite) reserve(ctx context.Context, memory model.Memory, x extent, stored uint64) (model.Reservation, error) {
	size := memory.Size()
	fixed := int64(stored) + int64(min(rowCopies*x.largestGroup, reading.MostGroupBytes))
	fits := max(size/2-fixed, size/8) / (rowCopies + 1)
	least := min(spellingGrowth*x.decoded+tinyPileBytes, leastPileBytes, float64(size/rowCopies))
	// More passes are better than none, so beside a large row group the pile gives way. Size leaves a quarter of the part to others.
	least = min(least, float64((size*4/3-fixed)/(rowCopies+1)))
	pile := min(int64(r.memory), int64(max(min(2*x.decoded, float64(fits)), least)))
	r.memory, r.mostMemory, r.reader.Ahead = int(pile), int(max(pile, min(size/rowCopies, mostPileBytes))), pile/2
	var table string
	if len(r.files) > 0 {
		table = r.files[0].Table
	}
	return memory.Reserve(ctx, table, fixed+rowCopies*pile+min(r.reader.Ahead, int64(stored)))
}
