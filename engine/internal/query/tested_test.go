package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// The map of points seldom has a row group in which every row has each field. Here all do, and some overwrite others.
func TestARowGroupThatIsTestedAtOnceGivesWhatItsRunsDo(t *testing.T) {
	t.Parallel()
	random, n := rand.New(rand.NewPCG(1, 1)), newFakeNode()
	var wholeGroups atomic.Int64
	test := func(_ context.Context, one SeriesPoints, _ []int64, pass []bool) {
		if one.Series == "" {
			wholeGroups.Add(1)
		}
		for i := range one.Fields["g"].Len() {
			pass[i] = math.Float64frombits(one.Fields["g"].Bits[i]) > 4
		}
	}
	for flush := range 12 {
		var lines strings.Builder
		start := int64(flush % 8 * 5)
		for i := range int64(20 * 5) {
			if flush >= 8 && i%20 >= 10 { // It overwrites only half of the series.
				continue
			}
			fmt.Fprintf(&lines, "m,site=s%d,device=d%d f=%d,g=%d %d\n", i%4, i%20, random.IntN(100), random.IntN(10), (start+i/20)*second)
		}
		n.MustLoad(t, lines.String())
		if flush == 5 {
			n.Files[2].PendingDeletes = []model.Delete{{Tags: map[string]string{"device": "d3"}, Span: model.Span{Min: 11 * second, Max: 12 * second}}}
		}
		for _, fields := range [][]string{{"f"}, {"f", "g"}} {
			var answers [2][]any
			for i, byValues := range []bool{false, true} {
				selector := Selector{Table: "m", Span: model.Span{Min: 2 * second, Max: 37 * second}, Fields: fields}
				selector.Filter = &Filter{Fields: []string{"g"}, Test: test, ByValues: byValues, Key: fmt.Sprint(byValues)}
				how := Aggregation{GroupBy: []string{"site"}, Step: Step{Every: 3 * time.Second}, Needs: Sums | First | Last}
				answers[i] = []any{aggregated(t, n.Queries, selector, how), spelledPoints(t, n.Queries, selector)}
			}
			if !reflect.DeepEqual(answers[0], answers[1]) {
				t.Fatalf("after flush %d, %v differ:\n got %v\nwant %v", flush, fields, answers[1], answers[0])
			}
		}
	}
	if wholeGroups.Load() == 0 {
		t.Error("no row group was tested at once")
	}
}

func spelledPoints(t *testing.T, service *Service, selector Selector) map[string]string {
	t.Helper()
	snapshot, err := service.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	found, err := snapshot.Points(t.Context(), selector)
	if err != nil || len(found) == 0 {
		t.Fatalf("it found %d series: %v", len(found), err)
	}
	spelled := map[string]string{}
	for _, one := range found {
		for field, list := range one.Fields {
			spelled[string(one.Series)+field] = fmt.Sprint(list.Times, list.Bits)
		}
	}
	return spelled
}
