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

// Listed values narrow a row group to some of its pages, and a function that matches the same ones does not.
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
