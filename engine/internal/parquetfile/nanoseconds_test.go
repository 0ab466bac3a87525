package parquetfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// fileOfTimes has a row group for each list, and hands its bytes on after each, as a merge does.
func fileOfTimes(t *testing.T, dense bool, groups [][]int64) (body []byte) {
	schema := NewSchema()
	schema.AddField("_nanoseconds", points.Integer)
	w := must(NewWriter("m", schema))
	if dense {
		w = must(NewDenseWriter("m", schema, nil))
	}
	w.KeepNanoseconds(nanosecondsLevel)
	for _, times := range groups {
		if err := w.Write(&points.Vectors{Times: times, Columns: []points.Column{{Field: "_nanoseconds", Kind: points.Integer, Bits: cast[uint64](times)}}}); err != nil {
			t.Fatal(err)
		}
		body = append(body, w.Take()...)
	}
	return append(body, must(w.Finish()).Body...)
}

func TestEveryRowHasItsNanosecondsIfAnyHasSome(t *testing.T) {
	var whole []int64
	for i := range int64(2*pageRows + 1) {
		whole = append(whole, 1000*(i+10))
	}
	groups := [][]int64{whole, {-1001, 1000, 1999}, {5000}}
	for _, dense := range []bool{false, true} {
		body := fileOfTimes(t, dense, groups)
		rows := make([]parquet.Row, len(slices.Concat(groups...)))
		for library, rest := parquet.NewReader(bytes.NewReader(body)), rows; len(rest) > 0; rest = rest[1:] {
			if count, err := library.ReadRows(rest[:1]); count != 1 || err != nil && !errors.Is(err, io.EOF) {
				t.Fatal(count, err)
			}
		}
		for i, time := range slices.Concat(groups...) {
			if row := rows[i]; len(row) != 3 || row[0].Int64() != time || row[1].Int64() != time || row[2].Int64() != time%1000 {
				t.Fatalf("the row at %d is %v", time, row)
			}
		}
		fetch := func(_ context.Context, offset, length int64) ([]byte, error) { return body[offset:][:length], nil }
		r := must(Open(t.Context(), fetch, int64(len(body))))
		for i, times := range groups {
			var v points.Vectors
			if err := r.Group(i, Projection{}).Read(t.Context(), &v); err != nil || !slices.Equal(v.Times, times) || len(v.Columns) != 1 {
				t.Errorf("group %d has %d rows and %d fields: %v", i, len(v.Times), len(v.Columns), err)
			}
		}
	}
}

func TestAFileOfWholeMicrosecondsSaysSoAndHasNoColumnMore(t *testing.T) {
	body := fileOfTimes(t, true, [][]int64{{1000}, {-2000}})
	l, _, err := parseFooter(body)
	if err != nil || !l.Microseconds || l.unread != 0 || l.Version != level5Version {
		t.Errorf("got %+v and %v", l, err)
	}
}
