package engine

import (
	"fmt"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// filesPerFlush is shared among a flush's tables, each of which may have minFilesPerTable.
	filesPerFlush    = 2048
	minFilesPerTable = 4
)

type tableObject struct {
	table string
	model.Output
}

// encode returns files that share no point, as files that will have one log index must.
func encode(writes []write, policyOf func(table string) model.Policy) (objects []tableObject, err error) {
	tables := map[string][]*points.Frame{}
	for _, w := range writes {
		for table, frame := range w.tables {
			tables[table] = append(tables[table], frame)
		}
	}
	limit := max(minFilesPerTable, filesPerFlush/len(tables))
	for table, frames := range tables {
		for _, frame := range cut(frames, policyOf(table), limit) {
			object, err := encodeFresh(table, frame, len(frames) > 1)
			if err != nil {
				return nil, fmt.Errorf("table %q: %w", table, err)
			}
			objects = append(objects, tableObject{table, object})
		}
	}
	return objects, nil
}

// encodeFresh holds several writes together to the limits that the parser has held each one to.
func encodeFresh(table string, frame *points.Frame, several bool) (model.Output, error) {
	defer frame.Reset()
	frame.DropOverwritten()
	schema := parquetfile.NewSchema()
	schema.Add(frame)
	if columns := len(schema) - 1; several && (columns > points.MaxColumns || columns*len(frame.Rows) > points.MaxSlots) {
		return model.Output{}, errNotTogether
	}
	return parquetfile.Encode(table, schema, frame)
}
