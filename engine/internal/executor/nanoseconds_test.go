package executor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func nodeAtLevel6() *fakeNode {
	n := newFakeNode()
	n.AtLevel, n.Unversioned = 6, false
	return n
}

func TestTheDocumentedScriptTellsThemApartInFilesThatOverlap(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, "m power=1 1001\nm power=1 5000")
	n.MustWrite(t, "m power=1 1002")
	if got := askDuckDB(t, n, "m", "select count(*) from points('power')"); got != "3\n" {
		t.Errorf("it counts %s", got)
	}
}

func TestTheDocumentedScriptGivesKeelsonsAnswerToTheNanosecond(t *testing.T) {
	need.Program(t, "duckdb")
	n, random := nodeAtLevel6(), rand.New(rand.NewPCG(1, 2))
	for write := range 12 {
		var text strings.Builder
		for range []int{40, 3000}[write%2] { // The larger flush is dense.
			at := 1000 * (random.IntN(2000) - 1000)
			if write%3 != 0 { // Some files have only whole microseconds.
				at += random.IntN(5) - 2
			}
			fmt.Fprintf(&text, "m,turbine=t%d power=%d,_nanoseconds=1 %d\n", random.IntN(2), random.IntN(1000), at)
		}
		n.MustWrite(t, text.String())
		if write == 4 {
			n.MustRewrite(t, []model.File{n.Files[1], n.Files[3]})
		}
	}
	for i := range n.Files {
		for at := int64(-200_000); at < 200_000; at += 20_000 {
			n.Files[i].PendingDeletes = append(n.Files[i].PendingDeletes, model.Delete{ID: model.NewID(), Span: model.Span{Min: at + 1, Max: at + 1998}})
		}
	}
	total := n.Total(t, "m", "power")
	want := fmt.Sprintf("%d,%d\n", total.Count, int(total.Sum))
	if got := askDuckDB(t, n, "m", "select count(*), sum(power)::bigint from points('power')"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestTheDocumentedScriptCountsAPointOnceAcrossAnUpgrade(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.AtLevel = 5
	n.MustWrite(t, "m power=1 1000\nm power=1 2001\nm power=1 3000")
	if bytes.Contains(n.Objects[n.Files[0].Key], []byte("seconds")) {
		t.Error("a file of level 5 is not as the release writes it")
	}
	n.AtLevel = 6
	n.MustWrite(t, "m power=2 2001")
	n.MustWrite(t, "m power=4 3000")
	n.MustRewrite(t, n.Files[:1]) // Until then the script cannot tell these from near neighbours, and fails.
	if got := askDuckDB(t, n, "m", "select count(*), sum(power) from points('power')"); got != "3,7.0\n" {
		t.Errorf("got %s", got)
	}
}

func TestTheDocumentedScriptComparesNoRowWithEveryOther(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, "m,site=a power=1 1001\nm,site=b power=1 5000")
	n.MustWrite(t, "m,site=a power=1 1002")
	plan := askDuckDB(t, n, "m", "explain (format json) select count(*) from points('power')")
	for join := range strings.SplitSeq(plan, `"Join Type"`) {
		// A nested loop has one "Condition", and a join by hash has "Conditions". Only the few deletes may take the former.
		details, _, _ := strings.Cut(join, "}")
		if strings.Contains(details, `"Condition"`) && !strings.Contains(details, "_file = path") {
			t.Errorf("the rows meet in a nested loop: %s", details)
		}
	}
	if !strings.Contains(plan, `"Conditions"`) {
		t.Errorf("the plan has another form: %s", plan)
	}
}
