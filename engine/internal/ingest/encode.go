package ingest

import (
	"context"
	"fmt"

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
	return min(max(minFilesPerTable, files/len(tables)), filesWithin(tables, requestColumns))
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
	model.Output
}

// errTooSparse is also the reason to save several writes apart.
var errTooSparse = sparseError{}

type sparseError struct{}

func (sparseError) Error() string {
	return fmt.Sprintf("the points leave over %d gaps between the windows of their rollups: split the body into several requests", model.MaxChangeGaps)
}

func (sparseError) Unwrap() error { return txn.ErrNotTogether }

// encode returns files that share no point, as files that will have one log index must. Their rows
// carry the version, unless it is zero.
func encode(ctx context.Context, tables map[string][]*points.Pile, version uint64, origins map[string]string, files int, catalog host.Catalog) (objects []tableObject, err error) {
	l, gaps := layout{now: catalog.Now(), files: filesPerTable(tables, files), namesGaps: catalog.Level() >= host.GapLevel}, 0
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
		for _, object := range ofTable {
			gaps += len(object.gaps)
		}
		if objects = append(objects, ofTable...); gaps > model.MaxChangeGaps {
			return nil, errTooSparse
		}
	}
	return objects, nil
}

// encodeTable holds several writes together to the limits that the parser has held each one to.
func encodeTable(ctx context.Context, table string, piles []*points.Pile, flush parquetfile.Flush, level int, l layout) (objects []tableObject, err error) {
	all := points.Join(piles)
	windows := l.occupiedBy(all.Times)
	sorted := all.Sort(points.Order{Within: model.AllTime(), Cuts: l.cuts(windows, len(all.Times)), StripeTag: l.policy.StripeTag})
	for part := range sorted.Stretches(func(model.Stripes) int { return 0 }) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		rows, schema := sorted.Slice(part.Run), parquetfile.NewSchema()
		schema.Add(rows)
		if columns := len(schema) - 1; len(piles) > 1 && (columns > points.MaxColumns || columns*len(rows.Times) > points.MaxSlots) {
			return nil, txn.ErrNotTogether
		}
		output, err := flush.Encode(table, schema, rows, level)
		if err != nil {
			return nil, err
		}
		output.Stripes = part.Stripes
		objects = append(objects, tableObject{table, l.policy.StripeTag, l.gaps(windows, output.Span), output})
	}
	return objects, nil
}
