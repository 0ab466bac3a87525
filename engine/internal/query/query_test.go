package query

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestQueryFailsWholeOnAFileThatItCannotRead(t *testing.T) {
	for cause, spoil := range map[string]func(n *fakeNode, file *model.File){
		"gone from the bucket": func(n *fakeNode, file *model.File) { delete(n.Objects, file.Key) },
		"did not write":        func(_ *fakeNode, file *model.File) { file.Meta = nil },
		"unexpected EOF":       func(n *fakeNode, file *model.File) { n.Objects[file.Key] = n.Objects[file.Key][:9] },
		"fails its checksum": func(n *fakeNode, file *model.File) {
			n.Objects[file.Key] = bytes.Replace(n.Objects[file.Key], []byte("marker"), []byte("market"), 1)
		},
		"format version is 7": func(n *fakeNode, file *model.File) {
			n.Objects[file.Key] = bytes.Replace(enginetest.Released(t, "fresh"), []byte(`"version":1`), []byte(`"version":7`), 1)
			file.Bytes = uint64(len(n.Objects[file.Key]))
		},
	} {
		n := newFakeNode()
		n.MustWrite(t, "m f=1 1")
		n.MustWrite(t, "m,t=marker f=2 2")
		spoil(n, &n.Files[1])
		rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "f"})
		if err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), n.Files[1].Key) {
			t.Errorf("%s: rows %v, error %v", cause, rows, err)
		}
		if cause == "gone from the bucket" && api.RefusalIn(err).Reason != ObjectGone {
			t.Errorf("the reason is %s", api.RefusalIn(err).Reason)
		}
	}
}

func TestBadQueriesAreRefused(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	var text []byte
	for i := range maxQueryRows + 1 {
		text = fmt.Appendf(text, "m f=1 %d\n", i)
	}
	n.MustWrite(t, string(text))
	for cause, request := range map[string]*api.QueryRequest{
		"table is empty":    {Field: "f"},
		"field is empty":    {Table: "m"},
		"292 years":         {Table: "m", Field: "f", Every: &durationpb.Duration{Seconds: 1e10}},
		"every is negative": {Table: "m", Field: "f", Every: durationpb.New(-1)},
		"raise every":       {Table: "m", Field: "f", Every: durationpb.New(1)},
		"minTime":           {Table: "m", Field: "f", MinTime: api.TimeOf(2), MaxTime: api.TimeOf(1)},
	} {
		if _, err := n.Query(request); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", cause, err)
		}
	}
}

func TestAQueryThatCutsARollupsWindowIsRefused(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1 100\nm f=1 109\nm f=1 110\nm f=1 125")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 10, Span: model.AllTime()})
	for _, c := range []struct {
		from, to, every int64
		want            string
	}{
		{100, 129, 10, "[2 1 1]"}, {100, 129, 20, "[3 1]"}, {110, 119, 0, "[1]"},
		{95, 135, 0, "[4]"}, // the windows that it cuts are empty
		{101, 129, 0, "cuts this rollup's window"}, {100, 120, 0, "cuts this rollup's window"}, {111, 112, 0, "cuts this rollup's window"},
		{100, 129, 15, "every is 15ns"}, {100, 129, 5, "every is 5ns"},
	} {
		rows, err := n.Query(&api.QueryRequest{Table: "r", Field: "f", MinTime: api.TimeOf(c.from), MaxTime: api.TimeOf(c.to), Every: durationpb.New(time.Duration(c.every))})
		var counts []uint64
		for _, row := range rows {
			counts = append(counts, row.Count)
		}
		if got := fmt.Sprint(counts, err); !strings.Contains(got, c.want) {
			t.Errorf("%v: %s", c, got)
		}
	}
}

func TestIntegersAreExactOrRefusedInEveryTier(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n, text := newFakeNode(), "m f=\"N/A\" 0\n"
		var values []*big.Int
		sum := new(big.Int)
		for i := range rapid.IntRange(1, 8).Draw(t, "points") {
			value, suffix := big.NewInt(rapid.Int64().Draw(t, "integer")), "i"
			if rapid.Bool().Draw(t, "unsigned") {
				value, suffix = new(big.Int).SetUint64(rapid.Uint64().Draw(t, "value")), "u"
			}
			values, text = append(values, value), text+fmt.Sprintf("m,t=%d f=%v%s %d\n", i%2, value, suffix, i+1)
			sum.Add(sum, value)
		}
		n.MustWrite(t, text)
		n.MustRollUp(t, model.RollupTask{Table: "m", Into: "fine", Window: 4, Span: model.AllTime()})
		n.MustRewrite(t, n.FilesOf("fine", model.AllTime()))
		n.MustRollUp(t, model.RollupTask{Table: "fine", Into: "coarse", Window: 8, Span: model.AllTime()})
		want := fmt.Sprint(sum, slices.MinFunc(values, (*big.Int).Cmp), slices.MaxFunc(values, (*big.Int).Cmp))
		for _, table := range []string{"m", "fine", "coarse"} {
			rows, err := n.Query(&api.QueryRequest{Table: table, Field: "f"})
			if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == Inexact {
				if rows, err = n.Query(&api.QueryRequest{Table: table, Field: "f", Exact: true}); err == nil && rows[0].ExactSum+rows[0].ExactMin+rows[0].ExactMax == "" {
					t.Fatalf("%s: %v was refused", table, rows)
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			full := func(exact string, near float64) string { return cmp.Or(exact, strconv.FormatFloat(near, 'f', 0, 64)) }
			r := rows[0]
			if got := full(r.ExactSum, r.Sum) + " " + full(r.ExactMin, r.Min) + " " + full(r.ExactMax, r.Max); got != want || r.Strings != 1 || r.Count != uint64(len(values)+1) {
				t.Fatalf("%s: %v, want %s", table, r, want)
			}
		}
	})
}

func TestALargeIntegerThatADoubleHoldsIsSpelledOutToo(t *testing.T) {
	const value = "1799244000123456768" // The shortest form of that double ends in 800.
	n := newFakeNode()
	n.MustWrite(t, "m f="+value+"i 1")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 10, Span: model.AllTime()})
	for _, table := range []string{"m", "r"} {
		rows, err := n.Query(&api.QueryRequest{Table: table, Field: "f", Exact: true})
		if err != nil || rows[0].ExactSum != value || rows[0].ExactMin != value || rows[0].ExactMax != value {
			t.Errorf("%s: got %v, %v", table, rows, err)
		}
	}
}

func TestLargeFloatsAreNotTakenForIntegers(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1e18,g=1e308 1\nm f=1,g=1e308 11")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 10, Span: model.AllTime()})
	if f, g := n.Total(t, "r", "f"), n.Total(t, "r", "g"); f.Sum != 1e18 || !math.IsInf(g.Sum, 1) {
		t.Fatal(f, g)
	}
}

func TestStalenessIncludesTheTimeSpentReading(t *testing.T) {
	limit := 3 * time.Second
	demand := model.Freshness{MaxStaleness: &limit}
	if label, err := aged(model.Read{Staleness: time.Second}, 2*time.Second, demand); err != nil || label.Staleness != limit {
		t.Errorf("%v, %v", label, err)
	}
	if _, err := aged(model.Read{Staleness: time.Second}, limit, demand); err == nil {
		t.Error("an answer staler than the limit was given")
	}
	if _, err := aged(model.Read{Linearizable: true}, 2*limit, demand); err == nil {
		t.Error("an answer that was linearizable as it began was given, though it was staler than the limit")
	}
	if label, _ := aged(model.Read{Staleness: model.UnknownStaleness}, time.Second, model.Freshness{}); label.Staleness != model.UnknownStaleness {
		t.Errorf("an unknown bound became %v", label.Staleness)
	}
}

func TestAnHourOfOneTurbineTakesFewReadsAndThenNone(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	var text []byte
	for minute := range 60 {
		for i := range 640 {
			text = fmt.Appendf(text, "m,turbine=t%d kw=%d.37 %d\n", i, i*minute, time.Duration(minute)*time.Minute)
		}
	}
	n.MustWrite(t, string(text))
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: time.Minute, Span: model.AllTime()})
	minutes := n.FilesOf("r", model.AllTime())
	var sink model.Outputs
	if _, err := n.Executor.StreamRewrite(t.Context(), n, model.RewriteTask{Inputs: minutes, StripeTag: "turbine", Budget: model.Budget{Files: 64}}, &sink); err != nil {
		t.Fatal(err)
	}
	for _, output := range sink.All() {
		n.Land("r", output, minutes)
		n.Files[len(n.Files)-1].Striping = model.Striping{Tag: "turbine", Stripes: output.Stripes}
	}
	var reads atomic.Int64
	n.Queries = New(n, enginetest.Counting(n, &reads))
	for _, want := range []int64{1, 0} {
		rows, err := n.Query(&api.QueryRequest{Table: "r", Field: "kw", Tags: map[string]string{"turbine": "t7"}, Every: durationpb.New(time.Minute)})
		if got := reads.Swap(0); err != nil || len(rows) != 60 || got != want {
			t.Errorf("%d rows in %d reads: %v", len(rows), got, err)
		}
	}
}

func TestBytesThatWereDamagedOnTheWayAreNotKept(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m f=1 1")
	key := n.Files[0].Key
	sound := n.Objects[key]
	n.Objects[key] = slices.Concat([]byte("X"), sound[1:])
	if _, err := n.Query(&api.QueryRequest{Table: "m", Field: "f"}); err == nil {
		t.Fatal("the damage was not seen")
	}
	n.Objects[key] = sound
	n.Total(t, "m", "f")
}

func TestAQueryOfOneSeriesDecodesEveryPageThatHoldsIt(t *testing.T) {
	t.Parallel()
	const series, times = 7, 4096 // A page has 8,192 rows, and the first series is a row longer.
	n := newFakeNode()
	var lines strings.Builder
	lines.WriteString("m,s=0 f=0 5000\n")
	for i := range series * times {
		fmt.Fprintf(&lines, "m,s=%d f=%d %d\n", i/times, 1+i/times, i%times)
	}
	n.MustLoad(t, lines.String())
	for s := range series {
		rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "f", Tags: map[string]string{"s": fmt.Sprint(s)}})
		if err != nil || len(rows) != 1 || rows[0].Sum != float64((1+s)*times) {
			t.Errorf("series %d has %v, %v", s, rows, err)
		}
	}
}
