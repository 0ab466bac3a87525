package query

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Listed values pick some pages of a row group, and a function that matches the same ones does not.
func TestListedValuesPickWhatAMatchDoesInFilesOfManyPages(t *testing.T) {
	t.Parallel()
	const devices, seconds = 90, 300
	n := newFakeNode()
	n.AtLevel = 5
	var lines strings.Builder
	for i := range devices * seconds {
		device, at := i/seconds, int64(i%seconds)*second
		site := strings.Repeat(fmt.Sprint(",site=s", device/10), min(device%4, 1))
		rare := strings.Repeat(fmt.Sprintf(`,g=%di,h="%d"`, i, i), i%7/6)
		fmt.Fprintf(&lines, "raw,device=d%d%s f=%d.5%s %d\n", device, site, i, rare, at)
	}
	n.MustLoad(t, lines.String())
	check := func(table string, needs Needs) {
		snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		defer snapshot.Close()
		for device := range devices {
			tags := map[string][]string{"device": {fmt.Sprint("d", device), fmt.Sprint("d", 3*device)}}
			if device%4 == 1 {
				tags["site"] = []string{fmt.Sprint("s", device/10)}
			}
			listed := Selector{Table: table, Span: model.AllTime(), Fields: []string{"f", "g", "h"}, Tags: tags}
			matched, how := listed, Aggregation{GroupBy: []string{"device"}, Step: Step{Every: time.Minute}, Needs: needs}
			matched.Tags, matched.Match = nil, func(_ context.Context, s points.Series) bool {
				return slices.Contains(tags["device"], s.Tag("device")) && (tags["site"] == nil || tags["site"][0] == s.Tag("site"))
			}
			want, _ := snapshot.Aggregate(t.Context(), matched, how)
			if got, err := snapshot.Aggregate(t.Context(), listed, how); len(want) == 0 || !reflect.DeepEqual(got, want) {
				t.Fatalf("%v of %s: %v\n got %v\nwant %v", tags, table, err, got, want)
			}
		}
	}
	check("raw", Sums|Last)
	n.MustRollUp(t, model.RollupTask{Table: "raw", Into: "sums", Window: 5 * time.Second, Span: model.Span{Max: seconds*second - 1}})
	for table, needs := range map[string]Needs{"raw": Sums | Last, "sums": Sums} {
		n.MustRewrite(t, n.FilesOf(table, model.AllTime()))
		check(table, needs)
	}
}

func TestAQueryThatIsCalledOffInAMatchLeavesNoResultInTheCache(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m,k=a f=1 1\nm,k=b f=1 1")
	abandoned, hangUp := context.WithCancel(t.Context())
	selector := Selector{Table: "m", Span: model.AllTime(), Fields: []string{"f"}, MatchKey: "all"}
	selector.Match = func(ctx context.Context, series points.Series) bool {
		if series.Tag("k") == "b" {
			hangUp()
		}
		return ctx.Err() == nil
	}
	for _, ctx := range []context.Context{abandoned, t.Context()} {
		snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		groups, err := snapshot.Aggregate(ctx, selector, Aggregation{Needs: Totals})
		snapshot.Close()
		if ctx.Err() == nil && (err != nil || len(groups) != 1 || groups[0].Fields.Of("f")[0].Count != 2) {
			t.Errorf("the next query gets %v and %v", groups, err)
		}
	}
}

// Its legs are read whole, and on the spot once the cache has them. A function that matches the same series does neither.
func TestAFewSeriesOfStripedFilesAreCountedAsAMatchCountsThem(t *testing.T) {
	t.Parallel()
	const devices, seconds = 64, 100
	n := newFakeNode()
	n.AtLevel, n.Rules.StripeTag = 6, "device"
	write := func(from, to, shift int) {
		var lines strings.Builder
		for i := devices * from; i < devices*to; i++ {
			fmt.Fprintf(&lines, "raw,device=d%d,%s f=%d.25 %d\n", i%devices, fmt.Sprintf("rare%d=x", i%devices), i+shift, int64(i/devices)*second)
		}
		n.MustLoad(t, lines.String())
	}
	write(0, seconds, 0)
	n.MustMerge(t, model.Merge{Inputs: n.FilesOf("raw", model.AllTime()), Files: 4}, "device")
	write(40, 45, 7) // These overwrite some.
	n.MustRollUp(t, model.RollupTask{Table: "raw", Into: "sums", Window: 5 * time.Second, Span: model.Span{Max: seconds*second - 1}})
	n.MustMerge(t, model.Merge{Inputs: n.FilesOf("sums", model.AllTime()), Files: 4}, "device")
	for i := range n.Files {
		n.Files[i].PendingDeletes = []model.Delete{{Tags: map[string]string{"device": "d3"}, Span: model.Span{Min: 20 * second, Max: 30*second - 1}}}
	}
	whole := model.Coverage{Whole: []model.Span{model.AllTime()}}
	n.Sources["sums"], n.Coverage["raw"], n.Coverage["sums"] = "raw", whole, whole
	for _, span := range []model.Span{{Min: 10 * second, Max: 90*second - 1}, {Min: 12 * second, Max: 87 * second}, {Min: 41 * second, Max: 43 * second}} {
		for device := range devices {
			wanted := []string{fmt.Sprint("d", device), fmt.Sprint("d", 5*device)}
			listed := Selector{Table: "raw", Span: span, Fields: []string{"f"}, Tags: map[string][]string{"device": wanted}}
			matched, how := listed, Aggregation{Step: Step{Every: 20 * time.Second}, Needs: Sums | First}
			matched.Tags, matched.Match = nil, func(_ context.Context, s points.Series) bool { return slices.Contains(wanted, s.Tag("device")) }
			if got, want := aggregated(t, n.Queries, listed, how), aggregated(t, n.Queries, matched, how); len(want) == 0 || !reflect.DeepEqual(got, want) {
				t.Fatalf("%v in %v:\n got %v\nwant %v", wanted, span, got, want)
			}
		}
	}
}

func TestAnAlertListsOnlyTheFlushesThatMayHaveItsSeries(t *testing.T) {
	t.Parallel()
	const flushes = 100
	n := newFakeNode()
	n.Rules.StripeTag = "device"
	for i := range flushes { // The bounds of the tag rule out none.
		n.MustLoad(t, fmt.Sprintf("m,device=a f=1 %d\nm,device=d%[1]d f=1 %[1]d\nm,device=z f=1 %[1]d", i))
	}
	for i := 0; i < flushes; i += 2 { // A writer notes the stripes of a flush that lacks some.
		n.Files[i].Striping = model.Striping{Tag: "device", Stripes: model.StripeOf("a") | model.StripeOf("z") | model.StripeOf("d7") | model.StripeOf(fmt.Sprint("d", i))}
	}
	selector := Selector{Table: "m", Span: model.Span{Max: minute}, Fields: []string{"f"}, Tags: map[string][]string{"device": {"d7"}}}
	for range 3 {
		if groups := aggregated(t, n.Queries, selector, Aggregation{Needs: Sums}); groups[0].Fields.Of("f")[0].Count != 1 {
			t.Fatalf("it counts %v", groups[0].Fields.Of("f")[0])
		}
	}
	snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	e := execution{Snapshot: snapshot, Selector: selector}
	parts, err := e.slicesOf(t.Context(), Leg{Table: "m", Grain: 1, Span: selector.Span})
	if err != nil || len(parts) != 1 || len(parts[0].files) > flushes/5 {
		t.Errorf("it has %d slices, the first of %d files: %v", len(parts), len(parts[0].files), err)
	}
}
