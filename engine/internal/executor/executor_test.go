package executor

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// fleet has two readings of each of 200 turbines, the first of them written twice.
func fleet(t *testing.T) *fakeNode {
	n := newFakeNode()
	for _, at := range []int{1, 1, 2} {
		var text []byte
		for i := range 200 {
			text = fmt.Appendf(text, "m,turbine=t%d kw=1 %d\n", i, at)
		}
		n.MustWrite(t, string(text))
	}
	return n
}

func turbine(index uint64, name string) model.Delete {
	return model.Delete{Index: index, Span: model.AllTime(), Tags: map[string]string{"turbine": name}}
}

func TestARewriteAccountsForEveryRow(t *testing.T) {
	n := fleet(t)
	for i := range n.Files {
		n.Files[i].PendingDeletes = []model.Delete{turbine(7, "t1"), turbine(8, "t1"), turbine(9, "absent")}
	}
	n.Files[2].Expired = []model.Span{{Min: 2, Max: 2}}
	var sink model.Outputs
	account, err := n.Executor.StreamRewrite(t.Context(), n, model.RewriteTask{Inputs: n.Files, OnlyIfHidden: true}, &sink)
	if want := (model.Rewritten{Deleted: map[uint64]uint64{7: 3}, Expired: 199, Merged: 199}); err != nil || !reflect.DeepEqual(account, want) || account.Check(n.Files, sink.All()) != nil {
		t.Errorf("%+v, %v", account, err)
	}
	n.Files[0].Rows++
	if _, err := n.Executor.Rewrite(t.Context(), n, n.Files); err == nil {
		t.Error("a file lacks a row that the catalog counts, and was merged")
	}
}

func TestAFileWithNoHiddenRowIsLeftAlone(t *testing.T) {
	n := fleet(t)
	n.Files[0].PendingDeletes = []model.Delete{turbine(9, "absent")}
	var sink model.Outputs
	if account, err := n.Executor.StreamRewrite(t.Context(), n, model.RewriteTask{Inputs: n.Files[:1], OnlyIfHidden: true}, &sink); err != nil || !account.Unchanged || len(sink.All()) > 0 {
		t.Errorf("%+v, %v, %d outputs", account, err, len(sink.All()))
	}
}

func TestStripesShareOutEverySeriesOnce(t *testing.T) {
	n := fleet(t)
	var merged, rolled model.Outputs
	if _, err := n.Executor.StreamRewrite(t.Context(), n, model.RewriteTask{Inputs: n.Files, StripeTag: "turbine", Budget: model.Budget{Files: 4}}, &merged); err != nil || len(merged.All()) != 4 {
		t.Fatal(err, len(merged.All()))
	}
	for _, output := range merged.All() {
		task := model.RollupTask{Window: 10, Span: model.AllTime(), Inputs: n.FilesOf("m", model.AllTime()), StripeTag: "turbine", Stripes: output.Stripes}
		if err := n.Executor.StreamRollup(t.Context(), n, task, &rolled); err != nil {
			t.Fatal(err)
		}
	}
	for table, outputs := range map[string][]model.Output{"merged": merged.All(), "rolled": rolled.All()} {
		for _, output := range outputs {
			n.Land(table, output, nil)
			rows, err := n.Query(&api.QueryRequest{Table: table, Field: "kw", Tags: map[string]string{"turbine": "t7"}})
			if output.Stripes.Covers(model.StripeOf("t7")) && (err != nil || len(rows) != 1) {
				t.Errorf("%s: t7 is not in its stripe's file: %v", table, err)
			}
		}
		if count := n.Total(t, table, "kw").Count; count != 400 {
			t.Errorf("%s has %d points", table, count)
		}
	}
}

func TestARollupOverItsBudgetAsksToBeSplitIfItCanBe(t *testing.T) {
	n := fleet(t)
	task := model.RollupTask{Window: 10, Span: model.AllTime(), Inputs: n.Files, Budget: model.Budget{Memory: 1000, Splittable: true}}
	if _, err := n.Executor.Rollup(t.Context(), n, task); !errors.Is(err, model.ErrTooLarge) {
		t.Error(err)
	}
}

func TestMatchCountsRowsAndNoticesAField(t *testing.T) {
	n := fleet(t)
	n.Files[0].PendingDeletes = []model.Delete{turbine(7, "t1")}
	for want, tags := range map[string]map[string]string{"{2 []}": {"turbine": "t1"}, "{0 []}": {"site": "north"}, "{0 [kw]}": {"kw": "1", "turbine": "t1"}, "{599 []}": nil} {
		if match, err := n.Executor.Match(t.Context(), n, n.Files, model.Delete{Span: model.AllTime(), Tags: tags}); err != nil || fmt.Sprint(match) != want {
			t.Errorf("%v: %v, %v", slices.Collect(maps.Keys(tags)), match, err)
		}
	}
}

func TestAFleetOfManySensorsIsRolledUpThroughAChain(t *testing.T) {
	need.Long(t)
	const turbines, sensors = 14_000, 600
	n := newFakeNode()
	var fields []string
	for i := range sensors {
		fields = append(fields, fmt.Sprintf("s%d=%d", i, i))
	}
	for gateway := range turbines / 100 {
		var text []byte
		for i := range 100 {
			text = fmt.Appendf(text, "m,turbine=t%d-%d %s 1\n", gateway, i, strings.Join(fields, ","))
		}
		n.MustWrite(t, string(text))
	}
	for _, task := range []model.RollupTask{{Table: "m", Into: "1m", Window: time.Minute}, {Table: "1m", Into: "1h", Window: time.Hour}} {
		task.Span = model.AllTime()
		n.MustRollUp(t, task)
		if row := n.Total(t, task.Into, "s599"); row.Count != turbines || row.Sum != 599*turbines {
			t.Errorf("%s: %v", task.Into, row)
		}
	}
}
