package query

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/model"
)

// loadFarm writes ten minutes of 40 turbines, and rolls them up by the minute.
func loadFarm(t *testing.T) *fakeNode {
	n := newFakeNode()
	n.AtLevel = 6
	for minute := range int64(10) {
		var lines strings.Builder
		for turbine := range 40 {
			fmt.Fprintf(&lines, "wind,site=farm%d,turbine=mill%d power=%d.5 %d\n", turbine/10, turbine, turbine, minute*60*second)
		}
		n.MustLoad(t, lines.String())
	}
	n.MustRollUp(t, model.RollupTask{Table: "wind", Into: "wind_1m", Window: time.Minute, Span: model.AllTime()})
	return n
}

func aggregated(t *testing.T, s *Service, selector Selector, how Aggregation) []Group {
	t.Helper()
	snapshot, err := s.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	groups, err := snapshot.Aggregate(t.Context(), selector, how)
	if err != nil {
		t.Fatal(err)
	}
	return groups
}

func askOfTurbine(t *testing.T, s *Service, table, turbine string) {
	t.Helper()
	selector := Selector{Table: table, Span: model.AllTime(), Fields: []string{"power"}, Tags: map[string][]string{"turbine": {turbine}}}
	aggregated(t, s, selector, Aggregation{Step: Step{Every: time.Minute}, Needs: Totals})
}

func askBySite(t *testing.T, s *Service, table string) {
	t.Helper()
	aggregated(t, s, Selector{Table: table, Span: model.AllTime(), Fields: []string{"power"}}, Aggregation{GroupBy: []string{"site"}, Needs: Sums | Last})
}

func TestAWarmedReaderAnswersItsPeersPanelsWithNoRequest(t *testing.T) {
	n := loadFarm(t)
	for name, panel := range map[string]func(s *Service, turbine string){
		"a turbine's points":  func(s *Service, turbine string) { askOfTurbine(t, s, "wind", turbine) },
		"a turbine's windows": func(s *Service, turbine string) { askOfTurbine(t, s, "wind_1m", turbine) },
		"each site":           func(s *Service, _ string) { askBySite(t, s, "wind") },
	} {
		var reads atomic.Int64
		old, middle, young := New(n, n), New(n, n), New(n, enginetest.Counting(n, &reads))
		panel(old, "mill1")
		panel(old, "mill2")
		middle.Warm(t.Context(), old.Hints()) // It is replaced before it gets a query.
		young.Warm(t.Context(), middle.Hints())
		warming := reads.Load()
		if panel(young, "mill33"); warming == 0 || reads.Load() != warming {
			t.Errorf("%s: warming took %d requests, and the panel %d", name, warming, reads.Load()-warming)
		}
	}
}

func TestHintsHaveNoNameAndOnlyWhatIsAskedAgainAndLately(t *testing.T) {
	n := loadFarm(t)
	askOfTurbine(t, n.Queries, "wind", "mill7")
	if hints := n.Queries.Hints(); hints != nil {
		t.Errorf("a single query left %s", hints)
	}
	for range 2 {
		askOfTurbine(t, n.Queries, "wind", "mill7")
		askBySite(t, n.Queries, "wind")
	}
	hints := n.Queries.Hints()
	for _, name := range []string{"wind", "power", "turbine", "mill7", "site", "farm"} {
		if len(hints) == 0 || strings.Contains(string(hints), name) {
			t.Errorf("looking for %q in the hints %s", name, hints)
		}
	}
	n.Skew.Store(int64(hintLife + time.Second))
	young := New(n, n)
	young.Warm(t.Context(), hints)
	if n.Queries.Hints() != nil || young.Hints() != nil {
		t.Errorf("old hints are still passed on: %s and %s", n.Queries.Hints(), young.Hints())
	}
}

func TestAReaderRemembersOnlyItsDearestShapes(t *testing.T) {
	var all habits
	now := time.Now()
	for i := range 3 * mostHabits {
		all.note(hint{Table: digest(i), Asked: now, Count: 2, Spent: time.Duration(i * 7 % (3 * mostHabits))})
	}
	hints := all.dearest(now)
	if len(all.byShape) != mostHabits || len(hints) != mostHints || hints[mostHints-1].Spent != 3*mostHabits-mostHints {
		t.Errorf("it keeps %d shapes, and tells of %v", len(all.byShape), hints)
	}
}

func TestOddHintsOnlyWasteWork(t *testing.T) {
	n := loadFarm(t)
	asked, _ := n.Now().MarshalJSON()
	for _, odd := range []string{
		`"Every":-1`, `"Every":1,"Offset":-9223372036854775808`, `"Zone":"../../nowhere"`, `"Needs":255`, `"Span":{"Min":5,"Max":1}`,
		`"Fields":[]`, `"Fields":[1,2]`, `"Table":7`, `"GroupBy":[1]`, `"Spent":"x"`,
	} {
		s := New(n, n)
		s.Warm(t.Context(), fmt.Appendf(nil, `[{"Table":%d,"Fields":[%d],"Span":{"Max":%d},"Needs":1,"Asked":%s,%s}]`, digestOf("wind"), digestOf("power"), time.Hour, asked, odd))
		selector := Selector{Table: "wind", Span: model.Span{Max: int64(time.Hour)}, Fields: []string{"power"}}
		if got := aggregated(t, s, selector, Aggregation{Needs: Totals})[0].Fields.Of("power")[0]; got.Count != 400 || got.Total() != 8000 {
			t.Errorf("after %s the answer is %+v", odd, got)
		}
	}
}

func TestWarmingFetchesAFileOnceForAllOfItsFields(t *testing.T) {
	const fields, rows = 40, 4000
	n := newFakeNode()
	n.MustLoad(t, noisyLines(fields, rows))
	n.Files[0].ID = model.NewIDAt(time.Now().Add(-2 * time.Minute)) // A new file is fetched whole.
	for picked, tags := range map[int]map[string][]string{fields: {"meter": {"1"}}, mostHints / 2: nil} {
		var reads atomic.Int64
		old, young := New(n, n), New(n, enginetest.Counting(n, &reads))
		askAll := func(s *Service) {
			for field := range picked {
				aggregated(t, s, Selector{Table: "m", Span: model.AllTime(), Fields: []string{fmt.Sprint("f", field)}, Tags: tags}, Aggregation{Needs: Totals})
			}
		}
		askAll(old)
		askAll(old)
		young.Warm(t.Context(), old.Hints())
		warming := reads.Load()
		if askAll(young); warming > 5 || reads.Load() != warming {
			t.Errorf("with the tags %v, warming took %d requests, and the queries %d", tags, warming, reads.Load()-warming)
		}
	}
}

// noisyLines returns rows of four meters whose values do not compress.
func noisyLines(fields, rows int) string {
	var lines strings.Builder
	random := rand.New(rand.NewPCG(1, 1))
	for row := range rows {
		values := make([]string, fields)
		for field := range values {
			values[field] = fmt.Sprintf("f%d=%v", field, random.Float64())
		}
		fmt.Fprintf(&lines, "m,meter=%d %s %d\n", row%4, strings.Join(values, ","), row)
	}
	return lines.String()
}
