package executor

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestARowGroupOfTooMuchTextIsDecodedInPieces(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const rows, deleted, corrected = 20_000, 100, 12_000
	noteAt := func(at int64) string { return fmt.Sprint(at, strings.Repeat("x", 6000)) }
	for _, packed := range []bool{false, true} {
		n, group, schema := newFakeNode(), new(points.Vectors), parquetfile.NewSchema()
		group.Columns = []points.Column{{Field: "kw", Kind: points.Integer}, {Field: "note", Kind: points.Text}}
		for row := range uint32(rows) {
			group.Times = append(group.Times, int64(row))
			if group.Columns[0].Add(row, 1); row%3 == 0 || row > rows/2 {
				group.Columns[1].AddText(row, noteAt(int64(row)))
			}
		}
		if schema.Add(group); packed {
			schema = schema.Fit(1<<40, 0)
			group.AddTag("")
			for range rows {
				group.Tags[0].Add("")
			}
		}
		output, err := parquetfile.Encode("m", schema, group)
		if err != nil {
			t.Fatal(err)
		}
		n.Land("m", output, nil)
		n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Span: model.Span{Max: deleted - 1}}}
		check := func(when string) {
			notes, request := new(atomic.Int64), reading.Request{Selection: reading.Selection{Span: model.AllTime()}, Files: []*model.File{&n.Files[0]}}
			err := reading.NewReader(n.Budget, model.QueryWork, n, 0).Each(t.Context(), request, func(g *reading.Group) error {
				for _, c := range g.Columns {
					if held := len(strings.Join(c.Texts, "")); held > 32<<20 {
						return fmt.Errorf("%d MiB are held", held>>20)
					}
					for i, text := range c.Texts {
						if at := g.Times[c.Row(i)]; text != noteAt(at) {
							return fmt.Errorf("the note at %d is %.9q", at, text)
						} else if at >= deleted {
							notes.Add(1) // Visits run side by side.
						}
					}
				}
				return nil
			})
			if want := int64(3300 + rows/2 - 1); err != nil || notes.Load() != want {
				t.Errorf("packed %v, %s: %d of %d notes: %v", packed, when, notes.Load(), want, err)
			}
		}
		check("as it was merged")
		n.MustWrite(t, fmt.Sprint("m kw=5i ", corrected))
		n.Executor.pileBytes = 16 << 20
		n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
		check("merged again")
		if total := n.Total(t, "m", "kw"); total.Count != rows-deleted || total.Sum != rows-deleted+4 {
			t.Errorf("packed %v: %v", packed, total)
		}
	}
}
