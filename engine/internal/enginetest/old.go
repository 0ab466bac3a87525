package enginetest

import (
	"cmp"
	"math"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// MustRollUpOld rolls up a table with no tags as the first two releases did. They stored only a count, and a sum and
// bounds in doubles.
func (n *Node[I, Q, E]) MustRollUpOld(t *testing.T, task model.RollupTask) {
	t.Helper()
	windows := map[int64]map[string]*points.Summary{}
	n.EachGroup(t, task.Table, func(raw *points.Vectors) {
		for _, column := range raw.Columns {
			for cell := range column.Bits {
				at := raw.Times[column.Row(cell)]
				at -= at % int64(task.Window)
				if windows[at] == nil {
					windows[at] = map[string]*points.Summary{}
				}
				sum := cmp.Or(windows[at][column.Field], &points.Summary{})
				windows[at][column.Field] = sum
				sum.Add(column.Kind, column.Bits[cell])
			}
		}
	})
	n.Grains[task.Into] = task.Window
	for at, fields := range windows {
		row, schema := &points.Vectors{}, parquetfile.NewSchema()
		row.AddRow("", at)
		for field, sum := range fields {
			cells := map[points.Kind]uint64{points.Count: sum.Count}
			if sum.Count > sum.Texts {
				cells[points.Sum], cells[points.Min], cells[points.Max] = math.Float64bits(sum.Total()), math.Float64bits(sum.Min), math.Float64bits(sum.Max)
			}
			for kind, bits := range cells {
				schema.AddField(field, kind)
				row.AddColumn(field, kind).Add(0, bits)
			}
		}
		output, err := parquetfile.Encode(task.Into, schema, row)
		if err != nil {
			t.Fatal(err)
		}
		n.Land(task.Into, output, nil)
	}
}
