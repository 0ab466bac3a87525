package engine

import (
	"fmt"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// minFilesPerTable is what each table of a flush may have, however many share it.
const minFilesPerTable = 4

type tableObject struct {
	table, stripeTag string
	model.Output
}

// encode returns files that share no point, as files that will have one log index must. Their rows
// carry the version, unless it is zero.
func encode(tables map[string][]*points.Pile, version uint64, origins map[string]string, files int, policyOf func(table string) model.Policy) (objects []tableObject, err error) {
	limit := max(minFilesPerTable, files/len(tables))
	for table, piles := range tables {
		policy := policyOf(table)
		var flush parquetfile.Flush
		if version != 0 {
			flush = parquetfile.Flush{Index: version, Origin: origins[table]}
		}
		outputs, err := encodeTable(table, piles, flush, policy, limit)
		if err != nil {
			return nil, fmt.Errorf("table %q: %w", table, err)
		}
		for _, output := range outputs {
			objects = append(objects, tableObject{table, policy.StripeTag, output})
		}
	}
	return objects, nil
}

// encodeTable holds several writes together to the limits that the parser has held each one to.
func encodeTable(table string, piles []*points.Pile, flush parquetfile.Flush, policy model.Policy, limit int) (outputs []model.Output, err error) {
	all := points.Join(piles)
	sorted := all.Sort(points.Order{Within: model.AllTime(), Cuts: cutsFor(all.Times, policy, limit), StripeTag: policy.StripeTag})
	for part := range sorted.Stretches(func(model.Stripes) int { return 0 }) {
		rows, schema := sorted.Slice(part.Run), parquetfile.NewSchema()
		schema.Add(rows)
		if columns := len(schema) - 1; len(piles) > 1 && (columns > points.MaxColumns || columns*len(rows.Times) > points.MaxSlots) {
			return nil, errNotTogether
		}
		output, err := flush.Encode(table, schema, rows)
		if err != nil {
			return nil, err
		}
		output.Stripes = part.Stripes
		outputs = append(outputs, output)
	}
	return outputs, nil
}
