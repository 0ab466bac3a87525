package ingest

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// minFilesPerTable is what each table of a flush may have, however many share it.
const minFilesPerTable = 4

// A column takes about 125 bytes in a file. With memoryPerFileColumn, those of a flush take an eighth of the memory for writes.
const memoryPerFileColumn = 1000

// filesPerTable shares out a flush's files. Each column of each file takes time to encode, however few cells it has. So all
// files together get no more than the widest request has, or it could never be saved in time.
func filesPerTable(tables map[string][]*points.Pile, files int) int {
	share := max(minFilesPerTable, files/len(tables))
	return min(share, max(1, points.MaxTables/len(tables)), filesWithin(tables, requestColumns))
}

// filesWithin returns how many files each table may have, if all together are to have so many columns. It is at least one.
func filesWithin(tables map[string][]*points.Pile, most int) int {
	columns := 0
	for _, piles := range tables {
		widest := 1
		for _, pile := range piles {
			widest = max(widest, len(pile.Tags)+len(pile.Columns))
		}
		columns += widest
	}
	return max(1, most/columns)
}

type tableObject struct {
	table, stripeTag string
	gaps             []model.Span
	// unsynced is set if its key is to be marked as model.Unsynced.
	unsynced bool
	weight   weight
	model.Output
}

// encode returns files that share no point, as files that will have one log index must. Their rows
// carry the version, unless it is zero.
func encode(ctx context.Context, tables map[string][]*points.Pile, version uint64, origins map[string]string, files int, catalog host.Catalog) (objects []tableObject, err error) {
	l := layout{now: catalog.Now(), files: filesPerTable(tables, files)}
	// A write is charged once for each column, however many files come to have it.
	l.files = min(l.files, filesWithin(tables, int(catalog.Resources().Memory(model.IngestMemory).Size()/memoryPerFileColumn)))
	for table, piles := range tables {
		var flush parquetfile.Flush
		if version != 0 {
			flush = parquetfile.Flush{Index: version, Origin: origins[table]}
		}
		l.policy = catalog.Policy(table)
		ofTable, err := encodeTable(ctx, table, piles, flush, catalog.Level(), l)
		if err != nil {
			return nil, fmt.Errorf("table %q: %w", table, err)
		}
		objects = append(objects, ofTable...)
	}
	keepLongestGaps(objects, model.MaxChangeGaps)
	return objects, nil
}

// keepLongestGaps leaves no more gaps than a change may name. One that is not named only has its windows rolled up again.
func keepLongestGaps(objects []tableObject, most int) {
	var lengths []uint64
	for _, object := range objects {
		for _, gap := range object.gaps {
			lengths = append(lengths, uint64(gap.Max-gap.Min))
		}
	}
	if len(lengths) <= most {
		return
	}
	slices.Sort(lengths)
	shortest := lengths[len(lengths)-most]
	longer, _ := slices.BinarySearch(lengths, shortest+1)
	ties := most - (len(lengths) - longer)
	for i := range objects {
		objects[i].gaps = slices.DeleteFunc(objects[i].gaps, func(gap model.Span) bool {
			length := uint64(gap.Max - gap.Min)
			if length == shortest {
				ties--
				return ties < 0
			}
			return length < shortest
		})
	}
}

func encodeTable(ctx context.Context, table string, piles []*points.Pile, flush parquetfile.Flush, level int, l layout) (objects []tableObject, err error) {
	all := points.Join(piles)
	windows := l.occupiedBy(all.Times)
	sorted := all.Sort(points.Order{Within: model.AllTime(), Cuts: l.cuts(windows, len(all.Times)), StripeTag: l.policy.StripeTag})
	for part := range sorted.Stretches(func(model.Stripes) int { return 0 }) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		rows := sorted.Slice(part.Run)
		schema, err := schemaOf(rows, len(piles))
		if err != nil {
			return nil, err
		}
		output, err := flush.Encode(table, schema, rows, level)
		if err != nil {
			return nil, err
		}
		output.Stripes = part.Stripes
		objects = append(objects, tableObject{table: table, stripeTag: l.policy.StripeTag, gaps: l.gaps(windows, output.Span), Output: output})
	}
	return objects, nil
}

// schemaOf packs a file that is too wide or too sparse for columns, as a merge would. Other tools cannot read such
// a file, so several writes are first tried apart.
func schemaOf(rows *points.Vectors, writes int) (parquetfile.Schema, error) {
	schema, cells := parquetfile.NewSchema(), 0
	schema.Add(rows)
	for _, column := range rows.Columns {
		cells += len(column.Bits)
	}
	schema = schema.Fit(uint64(len(rows.Times)), uint64(cells))
	if schema.Packed() && writes > 1 {
		return nil, txn.ErrNotTogether
	}
	return schema, nil
}
