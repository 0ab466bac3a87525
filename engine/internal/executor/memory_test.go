package executor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheFieldsOfOneSeriesAreRolledUpInShares(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const writes, fields = 20, 20 * 900
	n := newFakeNode()
	for write := range writes {
		n.MustWrite(t, "wind,turbine=t1 "+enginetest.Names(write, "2")+" 5")
	}
	n.MustWrite(t, "wind,turbine=t1 n3_3=7 5\nwind,turbine=t1 n3_3=1 6")
	task := enginetest.Hourly("wind", "hourly", 8<<20)
	task.Inputs, task.Budget.Splittable, task.Budget.Provisional = n.FilesOf("wind", model.AllTime()), true, true
	if _, err := n.Executor.Rollup(t.Context(), n, task); !errors.Is(err, model.ErrTooLarge) {
		t.Fatalf("%d fields of one series were summed in 8 MiB: %v", fields, err)
	}
	check := func(table string) {
		t.Helper()
		var counted uint64
		n.EachGroup(t, table, func(rows *points.Vectors) {
			for _, c := range rows.Columns {
				for i := 0; i < len(c.Bits) && c.Kind == points.Count; i++ {
					counted += c.Bits[i]
				}
			}
		})
		if corrected := n.Total(t, table, "n3_3"); counted != fields+1 || corrected.Count != 2 || corrected.Sum != 8 {
			t.Errorf("%s counts %d of %d points, and has %v for the one that was corrected", table, counted, fields+1, corrected)
		}
	}
	n.MustRollUp(t, enginetest.Hourly("wind", "hourly", 8<<20))
	check("hourly")
	n.Executor.pileBytes = 1 << 20
	n.MustRewrite(t, n.FilesOf("hourly", model.AllTime()))
	check("hourly")
	n.MustRollUp(t, enginetest.Hourly("hourly", "top", 8<<20))
	check("top")
}

// Each of these fields takes kilobytes, which a large machine would otherwise grant to a few megabytes of points.
func TestVeryManyFieldsAreNotSummedAtOnceInAnyMemory(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n := newFakeNode()
	for write := range 200 {
		n.MustWrite(t, "wind,turbine=t1 "+enginetest.Names(write, "2")+" 5")
	}
	task := enginetest.Hourly("wind", "hourly", 4<<30)
	task.Inputs, task.Budget.Splittable, task.Budget.Provisional = n.FilesOf("wind", model.AllTime()), true, true
	_, err := n.Executor.Rollup(t.Context(), n, task)
	large, ok := errors.AsType[*tally.TooLarge](err)
	if !ok {
		t.Fatalf("180,000 fields were summed at once: %v", err)
	}
	if slots, fields := large.Halves[0].Splits(); slots != 0 || fields != 1 {
		t.Errorf("the series were halved %d times, and the fields %d", slots, fields)
	}
}

func TestLongNamesAreRolledUpIntoSmallRowGroups(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const fields = 300
	n, long := newFakeNode(), strings.Repeat("f", 60_000)
	var lines strings.Builder
	for i := range fields {
		fmt.Fprintf(&lines, "wind %s%d=%d 5\n", long, i, i)
	}
	n.MustWrite(t, lines.String())
	n.MustRollUp(t, enginetest.Hourly("wind", "hourly", 0))
	for range 2 {
		columns := 0
		n.EachGroup(t, "hourly", func(rows *points.Vectors) {
			if columns += len(rows.Columns); len(rows.Columns)*len(long) > 16<<20 {
				t.Errorf("a row group has %d columns", len(rows.Columns))
			}
		})
		if got := n.Total(t, "hourly", long+"299"); columns != 4*fields || got.Count != 1 || got.Sum != 299 {
			t.Errorf("the rollup has %d columns, and for the last field %v", columns, got)
		}
		n.MustRewrite(t, n.FilesOf("hourly", model.AllTime()))
	}
}

// writePods gives each pod a label of its own, and some a second one.
func writePods(t *testing.T, n *fakeNode, first, pods, times int) {
	var lines strings.Builder
	for pod := first; pod < first+pods; pod++ {
		for at := range times {
			fmt.Fprintf(&lines, "pods,label_%d=y,pod=p%d%s kw=1 %d\n", pod, pod, strings.Repeat(",zone=z", 1-min(pod%3, 1)), at)
		}
	}
	n.MustWrite(t, lines.String())
}

func TestSparseTagsTakeNoMemoryForTheirEmptySlots(t *testing.T) {
	t.Parallel()
	const writes, pods, times = 9, 990, 2
	n := newFakeNode()
	for write := range writes {
		writePods(t, n, write*pods, pods, times)
	}
	check := func() {
		t.Helper()
		n.EachGroup(t, "pods", func(rows *points.Vectors) {
			if !rows.Whole() {
				t.Fatalf("%d rows decode to %d tags", len(rows.Times), len(rows.Tags))
			}
		})
		one, err := n.Query(&api.QueryRequest{Table: "pods", Field: "kw", Tags: map[string]string{"label_1002": "y"}, GroupBy: []string{"pod", "zone"}})
		if err != nil || len(one) != 1 || one[0].Count != times || one[0].Tags["pod"] != "p1002" || one[0].Tags["zone"] != "z" {
			t.Errorf("one pod has %v: %v", one, err)
		}
		if all := n.Total(t, "pods", "kw"); all.Count != writes*pods*times {
			t.Errorf("all pods have %v", all)
		}
	}
	check()
	inputs := n.FilesOf("pods", model.AllTime())
	n.MustMerge(t, model.Merge{Inputs: inputs, Files: 1}, "")
	if merged := n.FilesOf("pods", model.AllTime()); bytesOf(merged) > bytesOf(inputs) {
		t.Errorf("%d bytes were merged into %d, so the empty columns were kept", bytesOf(inputs), bytesOf(merged))
	}
	check()
}

func TestAMergeHoldsLittleOfOneInstant(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const writes, series = 40, 10
	n, text := newFakeNode(), strings.Repeat("x", 1000)
	for write := range writes {
		var lines strings.Builder
		for s := range series {
			fmt.Fprintf(&lines, "m,s=%d note=%q,f=%d 5\n", write/2*series+s, text, write%2)
		}
		n.MustWrite(t, lines.String())
	}
	n.MustWrite(t, "m,s=0 f=0 4\nm,s=0 f=0 6")
	n.Executor.pileBytes = 20_000
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	n.EachGroup(t, "m", func(rows *points.Vectors) {
		if len(rows.Times) > 80 {
			t.Errorf("%d rows were held at once", len(rows.Times))
		}
	})
	if got := n.Total(t, "m", "f"); got.Count != writes/2*series+2 || got.Sum != writes/2*series {
		t.Errorf("the merged file has %v", got)
	}
}

func TestLongStringsAreMergedIntoSmallRowGroups(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const writes, series = 3, 300
	n, text := newFakeNode(), strings.Repeat("x", 60_000)
	for write := range writes {
		var lines strings.Builder
		for s := range series {
			fmt.Fprintf(&lines, "m,s=%d-%d,site=a note=%q %d\n", write, s, text, s)
		}
		n.MustWrite(t, lines.String())
	}
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	n.EachGroup(t, "m", func(rows *points.Vectors) {
		if len(rows.Times)*len(text) > 32<<20 {
			t.Errorf("a row group has %d strings", len(rows.Times))
		}
	})
	rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "note", Tags: map[string]string{"site": "a"}, GroupBy: []string{"s"}})
	if err != nil || len(rows) != writes*series || slices.ContainsFunc(rows, func(r *api.Row) bool { return r.Strings != 1 }) {
		t.Errorf("%d series are left: %v", len(rows), err)
	}
}

func TestARewriteWaitsForRoomForItsLargestRowGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.WriteFlags(t, 1000)
		rewrite := func(table string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := n.Executor.Rewrite(ctx, n, n.FilesOf(table, model.AllTime()))
			return err
		}
		if err := rewrite("flags"); err != nil || n.Held(model.RewriteMemory) > 0 {
			t.Fatalf("with room it fails, or keeps it: %v", err)
		}
		n.LeaveRoom(model.RewriteMemory, 1<<20)
		if ofFlags, ofFew := rewrite("flags"), rewrite("few"); !errors.Is(ofFlags, context.DeadlineExceeded) || ofFew != nil {
			t.Errorf("with little room, 200,000 flags: %v; one point: %v", ofFlags, ofFew)
		}
	})
}

func TestARollupWaitsForRoomToDecodeARowGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.WriteLongSeries(t, func(int) int { return 1 })
		task := enginetest.Hourly("m", "hourly", 0)
		task.Inputs = n.FilesOf("m", model.AllTime())
		n.MustWaitForRoom(t, model.RowGroupMemory, func() error {
			_, err := n.Executor.Rollup(t.Context(), n, task)
			return err
		})
	})
}

func TestAWideRollupInSharesHasFewRowGroups(t *testing.T) {
	if groups := groupsOfAWideRollup(t, 20<<20); groups > fewGroups {
		t.Errorf("it has %d row groups", groups)
	}
}

func TestAWideRollupInLessMemoryHasAsFewRowGroups(t *testing.T) {
	var many error
	if groups := groupsOfAWideRollup(t, 16<<20); groups > 2*fewGroups {
		t.Errorf("it has %d row groups", groups)
	} else if groups > fewGroups {
		many = fmt.Errorf("it has %d row groups, and not %d", groups, fewGroups)
	}
	known.Bug(t, many, "row groups")
}

const fewGroups = 20

func groupsOfAWideRollup(t *testing.T, memory int64) (groups int) {
	need.Long(t)
	t.Parallel()
	const devices = 8000
	n := newFakeNode()
	n.WriteFlags(t, devices)
	task := enginetest.Hourly("flags", "hourly", memory)
	task.Inputs, task.Budget.Files = n.FilesOf("flags", model.AllTime()), 16
	var sink model.Outputs
	if err := n.Executor.StreamRollup(t.Context(), n, task, &sink); err != nil {
		t.Fatal(err)
	}
	for _, output := range sink.All() {
		n.Land("hourly", output, nil)
	}
	n.EachGroup(t, "hourly", func(*points.Vectors) { groups++ })
	if got := n.Total(t, "hourly", "n0_7"); got.Count != devices {
		t.Errorf("%d row groups hold %v", groups, got)
	}
	return groups
}

// hollow is an object of zeros, which says that nearly all of it is its footer.
type hollow struct{ size, longest int64 }

func (h *hollow) GetRange(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	if h.longest = max(h.longest, length); offset+length != h.size {
		return nil, errors.New("only the end may be read")
	}
	return append(binary.LittleEndian.AppendUint32(make([]byte, length-8), uint32(h.size-100)), "PAR1"...), nil
}

func TestAHugeFooterOfAnUnlistedObjectIsNotRead(t *testing.T) {
	t.Parallel()
	object := &hollow{size: 3 << 30}
	if _, err := newFakeNode().Executor.DescribeObject(t.Context(), object, "wind/"+model.NewID().String(), object.size); err == nil || object.longest == 0 || object.longest > 4<<20 {
		t.Errorf("%d bytes were asked for at once: %v", object.longest, err)
	}
}
