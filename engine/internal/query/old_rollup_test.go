package query

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// Nothing in its file tells such a sum from that of floats.
func TestARollupFromBelowLevel3DoesNotPassOffARoundedInteger(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "wind energy=9007199254740993i 7")
	n.MustRollUpOld(t, model.RollupTask{Table: "wind", Into: "hourly", Window: time.Hour, Span: model.AllTime(), Inputs: n.FilesOf("wind", model.AllTime())})
	n.Rules.RoundedUntil = int64(time.Hour)
	if rows, err := n.Query(&api.QueryRequest{Table: "hourly", Field: "energy", Exact: true}); err == nil && rows[0].ExactSum != "9007199254740993" {
		t.Errorf("the sum is given as %.0f", rows[0].Sum)
	}
}

func TestOnlyWhatAnOldWindowMayHaveRoundedIsRefused(t *testing.T) {
	const almost = "9007199254740991i"
	for values, refused := range map[string]bool{
		"1i 2i": false, almost: false, "1e300 1": false, "0.5 -1e15": false,
		almost + " 2i": true, almost + " 2i -" + almost: true, "-9007199254740993i 0.5": true, "18446744073709551615u": true,
	} {
		n := newFakeNode()
		for i, value := range strings.Fields(values) {
			n.MustWrite(t, fmt.Sprintf("m f=%s %d\nm f=%[1]s %[3]d", value, i, 100+i))
		}
		n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "old", Window: 10, Span: model.AllTime()})
		n.Rules.RoundedUntil = 50
		n.MustRollUp(t, model.RollupTask{Table: "old", Into: "above", Window: 20, Span: model.AllTime()})
		n.MustRollUp(t, model.RollupTask{Table: "m", Into: "new", Window: 10, Span: model.AllTime()})
		for _, table := range []string{"m", "old", "above", "new"} {
			request := &api.QueryRequest{Table: table, Field: "f", Exact: true, MaxTime: api.TimeOf(99)}
			// No file tells a float that was rolled up since from an old integer.
			want := refused && (table == "old" || table == "above" || table == "new" && strings.Contains(values, "."))
			if _, err := n.Query(request); (err != nil) != want || want && api.RefusalIn(err).Reason != Inexact {
				t.Errorf("%s in %s: %v", values, table, err)
			}
			request.Rounded = true
			if rows, err := n.Query(request); err != nil || want && rows[0].ExactSum+rows[0].ExactMin+rows[0].ExactMax != "" {
				t.Errorf("%s in %s, rounded: %v and %v", values, table, rows, err)
			}
			if _, err := n.Query(&api.QueryRequest{Table: table, Field: "f", Exact: true, MinTime: api.TimeOf(100)}); err != nil {
				t.Errorf("%s in %s, after the finish: %v", values, table, err)
			}
		}
	}
}

func TestAnOldWindowWhoseStringsPullItsMeanOutOfItsBoundsIsRefused(t *testing.T) {
	for values, refused := range map[string]bool{
		`229 231 "error"`: true, `-5 "off"`: true, `7i 7i 7i "off"`: true,
		`229 231`: false, `"on" "off"`: false, `0.1 0.1 0.1`: false, `5e-324 5e-324 1e-323`: false, `1e308 1e308`: false,
	} {
		n := newFakeNode()
		for i, value := range strings.Fields(values) {
			n.MustWrite(t, fmt.Sprintf("m f=%s %d", value, i))
		}
		n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "old", Window: 10, Span: model.AllTime()})
		n.Rules.RoundedUntil = 10
		n.MustRollUp(t, model.RollupTask{Table: "old", Into: "above", Window: 20, Span: model.AllTime()})
		n.MustRollUp(t, model.RollupTask{Table: "m", Into: "new", Window: 10, Span: model.AllTime()})
		for table, want := range map[string]bool{"m": false, "new": false, "old": refused, "above": refused} {
			if _, err := n.Query(&api.QueryRequest{Table: table, Field: "f"}); (err != nil) != want || want && api.RefusalIn(err).Reason != Inexact {
				t.Errorf("%s in %s: %v", values, table, err)
			}
			if rows, err := n.Query(&api.QueryRequest{Table: table, Field: "f", Rounded: true}); err != nil || int(rows[0].Count) != len(strings.Fields(values)) {
				t.Errorf("%s in %s, rounded: %v and %v", values, table, rows, err)
			}
		}
	}
}

// Nothing in its file tells such a string from a zero: see journal/no-fix.md.
func TestARollupFromBelowLevel3SaysThatItsStringsAreUnknown(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=-1,s=\"a\" 1\nm f=1 2\nm f=\"on\" 3\nm f=1 101")
	n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "old", Window: 10, Span: model.AllTime()})
	n.Rules.RoundedUntil = 10
	n.MustRollUp(t, model.RollupTask{Table: "old", Into: "above", Window: 20, Span: model.AllTime()})
	for table, unknown := range map[string]bool{"m": false, "old": true, "above": true} {
		rows, err := n.Query(&api.QueryRequest{Table: table, Field: "f", Every: durationpb.New(100)})
		if err != nil || len(rows) != 2 {
			t.Fatalf("%s: %v and %v", table, rows, err)
		}
		if r := rows[0]; r.StringsUnknown != unknown || !unknown && r.Strings != 1 || r.Count != 3 || r.Sum != 0 || r.Min != -1 || r.Max != 1 {
			t.Errorf("%s: the old window gives %v", table, r)
		}
		if rows[1].StringsUnknown {
			t.Errorf("%s: a later window gives %v", table, rows[1])
		}
		if r := n.Total(t, table, "s"); r.StringsUnknown || r.Strings != 1 {
			t.Errorf("%s: a field of only strings gives %v", table, r)
		}
	}
}

func TestARollupFromBelowLevel3DoesNotPassOffStringsAsZeros(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "wind state=\"on\",kw=0 7\nwind state=\"off\",kw=0 8")
	n.MustRollUpOld(t, model.RollupTask{Table: "wind", Into: "hourly", Window: time.Hour, Span: model.AllTime(), Inputs: n.FilesOf("wind", model.AllTime())})
	for field, strings := range map[string]uint64{"state": 2, "kw": 0} {
		if rows, err := n.Query(&api.QueryRequest{Table: "hourly", Field: field}); err != nil || rows[0].Count != 2 || rows[0].Strings != strings {
			t.Errorf("%s: got %v and %v, want %d strings", field, rows, err, strings)
		}
	}
}
