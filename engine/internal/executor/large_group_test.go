package executor

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// deleteFromOriginal has the least writer rewrite an original, whose row groups have so many rows, without its first row.
func deleteFromOriginal[Row any](t *testing.T, rows []Row, perGroup, outputs int) error {
	n := newFakeNode()
	adopt(t, n, rows, parquet.MaxRowsPerRowGroup(int64(perGroup)))
	n.Index++
	n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Index: n.Index}}
	withHeap(n, leastRoom)
	var sink model.Outputs
	task := model.RewriteTask{Inputs: n.Files, Consecutive: true, Budget: model.Budget{Files: outputs}}
	account, err := n.Executor.StreamRewrite(t.Context(), n, task, &sink)
	if err == nil && len(account.Deleted) == 0 {
		t.Fatal("no row was deleted")
	}
	if len(sink.All()) > outputs {
		t.Fatalf("it made %d outputs", len(sink.All()))
	}
	for _, output := range sink.All() {
		if storedCopies*len(output.Body) > leastRoom {
			t.Fatalf("it held an output of %d MiB", len(output.Body)>>20)
		}
	}
	return err
}

// The same rows in small row groups show that only the size of the group is at fault.
func TestASmallWriterDeletesFromAVeryLargeRowGroup(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rows, kw := make([]foreignRow, 1_000_000), 1.0
	for i := range rows {
		rows[i] = foreignRow{Time: int64(i), Turbine: "t1", KW: &kw}
	}
	if err := deleteFromOriginal(t, rows, len(rows)/20, 16); err != nil {
		t.Fatal(err)
	}
	if err := deleteFromOriginal(t, rows, len(rows), 16); err != nil {
		t.Fatal(err)
	}
}

// textPiles is a destination that notes the size of the piles that it is given.
type textPiles struct{ bytes, rows, text int }

func (l *textPiles) orderOf(pile *points.Pile, within model.Span) points.Order {
	l.bytes = max(l.bytes, pile.Size())
	return points.Order{Within: within}
}

func (l *textPiles) write(_ context.Context, sorted *points.Sorted) error {
	for part := range sorted.Stretches(func(model.Stripes) int { return 0 }) {
		rows := sorted.Slice(part.Run)
		l.rows += len(rows.Times)
		for _, c := range rows.Columns {
			l.text += len(strings.Join(c.Texts, ""))
		}
	}
	return nil
}

type configRow struct {
	Time    int64  `parquet:"at,timestamp(nanosecond)"`
	Turbine string `parquet:"turbine"`
	Config  string `parquet:"config,dict"`
}

const configBytes = 40 * 26

// configs returns rows that take turns with some texts, each of which a file stores once.
func configs(count, texts int) []configRow {
	rows := make([]configRow, count)
	for i := range rows {
		rows[i] = configRow{int64(i), fmt.Sprint(i % 3), rows[i%texts].Config}
		for len(rows[i].Config) < configBytes {
			rows[i].Config += rand.Text()
		}
	}
	return rows
}

func TestTheTextsOfADictionaryArePiledInSteps(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const rows, memory = 20_000, 1 << 20
	n := newFakeNode()
	for files := 1; files <= 2; files++ { // The second overwrites the first.
		adopt(t, n, configs(rows, 7))
		var got textPiles
		if err := n.Executor.newRewrite(n, n.Files, model.Budget{Memory: memory}).copyWithin(t.Context(), model.AllTime(), &got); err != nil {
			t.Fatal(err)
		}
		if got.bytes > 2*memory || got.rows != rows || got.text != rows*configBytes {
			t.Errorf("%d files: %+v", files, got)
		}
	}
}

func TestTimestampFieldsAreCountedAsTheStringsThatTheyBecome(t *testing.T) {
	t.Parallel()
	type row struct {
		Time    int64  `parquet:"at,timestamp(nanosecond)"`
		Turbine string `parquet:"turbine"`
		Seen    int64  `parquet:"seen,timestamp(nanosecond)"`
	}
	n, rows := newFakeNode(), make([]row, 10_000)
	for i := range rows {
		rows[i] = row{int64(i), "t1", int64(i)}
	}
	adopt(t, n, rows)
	file, err := reading.Open(t.Context(), n, &n.Files[0])
	if err != nil {
		t.Fatal(err)
	}
	var v points.Vectors
	if err := file.Group(0, parquetfile.Projection{}).Read(t.Context(), &v); err != nil {
		t.Fatal(err)
	}
	const besidesText = 8 + 8 + 4 + 8 + 16 // The time, version, tag, cell and string of a row.
	if estimate, _ := file.DecodedBytes(); int(estimate) < v.TextBytes()+besidesText*len(rows) {
		t.Errorf("%d bytes of text are taken for %v in all", v.TextBytes(), estimate)
	}
}

// The engine's files have no dictionary for a field, and these texts repeat too far apart to compress.
func TestASmallWriterDeletesFromAFileWithALargeDictionary(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rows := configs(100_000, 10_000)
	// The file is small, so its first job has one key. That error gets the next job the most.
	if err := deleteFromOriginal(t, rows, len(rows), 1); !errors.Is(err, model.ErrCopyTooLarge) {
		t.Errorf("the first job ends with %v", err)
	}
	if err := deleteFromOriginal(t, rows, len(rows), 128); err != nil {
		t.Error(err)
	}
}

// If the outputs shared the rows out evenly, all the texts would fall to the first of them.
func TestASmallWriterDeletesFromAFileWhoseLongTextsFillOneOfTheMostOutputs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const outputs, perOutput, texts = 128, 2000, 500
	rows := make([]configRow, outputs*perOutput)
	for i := range rows {
		rows[i] = configRow{Time: int64(i), Turbine: "t1"}
	}
	for i := range texts {
		var text strings.Builder
		for text.Len() < 40<<10 {
			text.WriteString(rand.Text())
		}
		for row := i; row < perOutput; row += texts {
			rows[row].Config = text.String()
		}
	}
	if err := deleteFromOriginal(t, rows, len(rows), outputs); err != nil {
		t.Fatal(err)
	}
}

func TestTheLeastWriterCopiesAnEarlierReleasesGroupOfText(t *testing.T) {
	t.Parallel()
	n, group, schema := newFakeNode(), new(points.Vectors), parquetfile.NewSchema()
	notes, note := group.AddColumn("note", points.Text), strings.Repeat("x", 4096)
	for row := range uint32(32 << 20 / len(note)) {
		group.Times = append(group.Times, int64(row))
		notes.AddText(row, note)
	}
	schema.Add(group)
	output, err := parquetfile.Encode("m", schema, group)
	if err != nil {
		t.Fatal(err)
	}
	n.Land("m", output, nil)
	withHeap(n, 93<<20) // A real node of 256 MiB was seen to have no more for work.
	_, err = n.Executor.Rewrite(t.Context(), n, n.Files)
	if err != nil && !strings.Contains(err.Error(), "MiB for work") {
		t.Fatal(err)
	}
	known.Bug(t, err, "MiB of memory")
}
