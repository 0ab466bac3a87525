package engine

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

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// eachGroup visits the row groups of a table's files, as they decode.
func (n *fakeNode) eachGroup(t *testing.T, table string, visit func(*points.Vectors)) {
	t.Helper()
	for _, listed := range n.filesOf(table, model.AllTime()) {
		file, err := reading.Open(t.Context(), n, &listed)
		for group := 0; err == nil && group < len(file.Spans()); group++ {
			var rows points.Vectors
			if err = file.Group(group, parquetfile.Projection{}).Read(t.Context(), &rows); err == nil {
				visit(&rows)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func hourly(table, into string, memory int64) model.RollupTask {
	return model.RollupTask{Table: table, Into: into, Window: time.Hour, Span: model.AllTime(), Budget: model.Budget{Memory: memory}}
}

func TestTheFieldsOfOneSeriesAreRolledUpInShares(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const writes, fields = 20, 20 * 900
	n := newFakeNode()
	for write := range writes {
		n.mustWrite(t, "wind,turbine=t1 "+names(write, "2")+" 5")
	}
	n.mustWrite(t, "wind,turbine=t1 n3_3=7 5\nwind,turbine=t1 n3_3=1 6")
	task := hourly("wind", "hourly", 8<<20)
	task.Inputs, task.Budget.Splittable = n.filesOf("wind", model.AllTime()), true
	if _, err := n.executor.Rollup(t.Context(), n, task); !errors.Is(err, model.ErrTooLarge) {
		t.Fatalf("%d fields of one series were summed in 8 MiB: %v", fields, err)
	}
	check := func(table string) {
		t.Helper()
		var counted uint64
		n.eachGroup(t, table, func(rows *points.Vectors) {
			for _, c := range rows.Columns {
				for i := 0; i < len(c.Bits) && c.Kind == points.Count; i++ {
					counted += c.Bits[i]
				}
			}
		})
		if corrected := n.total(t, table, "n3_3"); counted != fields+1 || corrected.Count != 2 || corrected.Sum != 8 {
			t.Errorf("%s counts %d of %d points, and has %v for the one that was corrected", table, counted, fields+1, corrected)
		}
	}
	n.mustRollUp(t, hourly("wind", "hourly", 8<<20))
	check("hourly")
	n.executor.rewriteBytes = 1 << 20
	n.mustRewrite(t, n.filesOf("hourly", model.AllTime()))
	check("hourly")
	n.mustRollUp(t, hourly("hourly", "top", 8<<20))
	check("top")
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
	n.mustWrite(t, lines.String())
	n.mustRollUp(t, hourly("wind", "hourly", 0))
	for range 2 {
		columns := 0
		n.eachGroup(t, "hourly", func(rows *points.Vectors) {
			if columns += len(rows.Columns); len(rows.Columns)*len(long) > 16<<20 {
				t.Errorf("a row group has %d columns", len(rows.Columns))
			}
		})
		if got := n.total(t, "hourly", long+"299"); columns != 4*fields || got.Count != 1 || got.Sum != 299 {
			t.Errorf("the rollup has %d columns, and for the last field %v", columns, got)
		}
		n.mustRewrite(t, n.filesOf("hourly", model.AllTime()))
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
	n.mustWrite(t, lines.String())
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
		n.eachGroup(t, "pods", func(rows *points.Vectors) {
			if !rows.Whole() {
				t.Fatalf("%d rows decode to %d tags", len(rows.Times), len(rows.Tags))
			}
		})
		one, err := n.query(&api.QueryRequest{Table: "pods", Field: "kw", Tags: map[string]string{"label_1002": "y"}, GroupBy: []string{"pod", "zone"}})
		if err != nil || len(one) != 1 || one[0].Count != times || one[0].Tags["pod"] != "p1002" || one[0].Tags["zone"] != "z" {
			t.Errorf("one pod has %v: %v", one, err)
		}
		if all := n.total(t, "pods", "kw"); all.Count != writes*pods*times {
			t.Errorf("all pods have %v", all)
		}
	}
	check()
	inputs := n.filesOf("pods", model.AllTime())
	n.mustMerge(t, model.Merge{Inputs: inputs, Files: 1}, "")
	if merged := n.filesOf("pods", model.AllTime()); bytesOf(merged) > bytesOf(inputs) {
		t.Errorf("%d bytes were merged into %d, so the empty columns were kept", bytesOf(inputs), bytesOf(merged))
	}
	check()
}

func TestAMergeHoldsLittleOfOneInstant(t *testing.T) {
	t.Parallel()
	const writes, series = 40, 10
	n, text := newFakeNode(), strings.Repeat("x", 1000)
	for write := range writes {
		var lines strings.Builder
		for s := range series {
			fmt.Fprintf(&lines, "m,s=%d note=%q,f=%d 5\n", write/2*series+s, text, write%2)
		}
		n.mustWrite(t, lines.String())
	}
	n.mustWrite(t, "m,s=0 f=0 4\nm,s=0 f=0 6")
	n.executor.rewriteBytes = 20_000
	n.mustRewrite(t, n.filesOf("m", model.AllTime()))
	n.eachGroup(t, "m", func(rows *points.Vectors) {
		if len(rows.Times) > 80 {
			t.Errorf("%d rows were held at once", len(rows.Times))
		}
	})
	if got := n.total(t, "m", "f"); got.Count != writes/2*series+2 || got.Sum != writes/2*series {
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
		n.mustWrite(t, lines.String())
	}
	n.mustRewrite(t, n.filesOf("m", model.AllTime()))
	n.eachGroup(t, "m", func(rows *points.Vectors) {
		if len(rows.Times)*len(text) > 32<<20 {
			t.Errorf("a row group has %d strings", len(rows.Times))
		}
	})
	rows, err := n.query(&api.QueryRequest{Table: "m", Field: "note", Tags: map[string]string{"site": "a"}, GroupBy: []string{"s"}})
	if err != nil || len(rows) != writes*series || slices.ContainsFunc(rows, func(r *api.Row) bool { return r.Strings != 1 }) {
		t.Errorf("%d series are left: %v", len(rows), err)
	}
}

func writeSeconds(t *testing.T, n *fakeNode, seconds int) {
	var lines strings.Builder
	for second := range seconds {
		fmt.Fprintf(&lines, "wind,turbine=t1 kw=1 %d\n", second*1e9)
	}
	n.mustWrite(t, lines.String())
}

func TestAnAnswerIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	writeSeconds(t, n, 1000)
	question := &api.QueryRequest{Table: "wind", Field: "kw", GroupBy: []string{strings.Repeat("x", 256<<10)}}
	if rows, err := n.query(question); err != nil || len(rows) != 1 {
		t.Errorf("one row with a long name: %d rows, %v", len(rows), err)
	}
	question.Every = durationpb.New(time.Second)
	if _, err := n.query(question); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("an answer of 256 MB: %v", err)
	}
}

func TestALongAnswerNeedsRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows, memory = 40_000, 6 << 20
		n := newFakeNode()
		writeSeconds(t, n, rows)
		var lines strings.Builder
		for turbine := range rows {
			fmt.Fprintf(&lines, "fleet,turbine=t%036d kw=1 5\n", turbine)
		}
		n.mustWrite(t, lines.String())
		ask := func() (error, error) {
			_, ofRows := n.query(&api.QueryRequest{Table: "wind", Field: "kw", Every: durationpb.New(time.Second)})
			_, ofNames := n.queries.ListTagValues(t.Context(), connect.NewRequest(&api.ListTagValuesRequest{Table: "fleet", Tag: "turbine"}))
			return ofRows, ofNames
		}
		if err := errors.Join(ask()); err != nil || !n.queries.memory.TryAcquire(allQueriesBytes) {
			t.Fatalf("with room they fail, or keep it: %v", err)
		}
		n.queries.memory = semaphore.NewWeighted(memory)
		if ofRows, ofNames := ask(); connect.CodeOf(ofRows) != connect.CodeResourceExhausted || connect.CodeOf(ofNames) != connect.CodeResourceExhausted {
			t.Errorf("with no room: %v, and %v", ofRows, ofNames)
		}
		if n.total(t, "wind", "kw").Count != rows || !n.queries.memory.TryAcquire(memory) {
			t.Error("a short answer is wrong, or room was kept")
		}
	})
}

func TestAQueryOfManyFilesNeedsRoomForThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const files = 2 * fewFiles
		n := newFakeNode()
		for first := 0; first < files; first += fewFiles {
			var lines strings.Builder
			for hour := range fewFiles {
				fmt.Fprintf(&lines, "wind kw=1 %d\n", time.Duration(first+hour)*time.Hour)
			}
			n.mustWrite(t, lines.String())
		}
		listed := n.filesOf("wind", model.AllTime())
		if got := n.total(t, "wind", "kw"); len(listed) != files || got.Count != files {
			t.Fatalf("%d files hold %v", len(listed), got)
		}
		n.queries.memory = semaphore.NewWeighted(smallQueryBytes*5/4 + int64(bytesOf(listed)))
		if _, err := n.query(&api.QueryRequest{Table: "wind", Field: "kw"}); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("with room for all but its files: %v", err)
		}
	})
}

func TestAQueryIsChargedForEachDifferentListOfDeletes(t *testing.T) {
	t.Parallel()
	n, deletes := newFakeNode(), make([]model.Delete, 1000)
	writeSeconds(t, n, 1)
	for i := range deletes {
		deletes[i] = model.Delete{ID: model.NewID(), Index: uint64(i), Tags: map[string]string{"turbine": "t2"}}
	}
	file := n.filesOf("wind", model.AllTime())[0]
	collect := func(files, lists int) (readable, error) {
		return collectReadable(func(yield func(model.File) bool) {
			for i := range files {
				if file.PendingDeletes = deletes[i%lists:]; !yield(file) {
					return
				}
			}
		}, &reading.Selection{Span: model.AllTime()}, fewFiles*listedFileBytes)
	}
	if same, err := collect(500, 1); err != nil || len(same.files) != 500 {
		t.Errorf("%d files with one list were kept: %v", len(same.files), err)
	}
	deletes = deletes[:100]
	if cycling, err := collect(500, 100); err != nil || cycling.memory > 500*listedFileBytes+100*100*pendingDeleteBytes {
		t.Errorf("100 lists that each come five times take %d bytes: %v", cycling.memory, err)
	}
	deletes = deletes[:cap(deletes)]
	if differing, err := collect(500, 500); err != nil || len(differing.files) > 10 || differing.memory < 500*750*100 {
		t.Errorf("%d files were kept with no reservation, and all take %d bytes: %v", len(differing.files), differing.memory, err)
	}
	if _, err := collect(10_000, 500); err == nil {
		t.Errorf("with lists that no query has room for: %v", err)
	}
}

// writeFlags gives each device 200 booleans, which take next to nothing until they are decoded. The table "few" gets one point.
func writeFlags(t *testing.T, n *fakeNode, devices int) {
	var lines strings.Builder
	fields, _, _ := strings.Cut(names(0, "f"), ",n0_200=")
	for device := range devices {
		fmt.Fprintf(&lines, "flags,device=%d %s 5\n", device, fields)
	}
	n.mustWrite(t, lines.String()+"few f=1 1")
}

func TestARewriteWaitsForRoomForItsLargestRowGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		writeFlags(t, n, 1000)
		rewrite := func(table string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := n.executor.Rewrite(ctx, n, n.filesOf(table, model.AllTime()))
			return err
		}
		if err := rewrite("flags"); err != nil || !n.executor.copying.TryAcquire(allGroupsBytes-1<<20) {
			t.Fatalf("with room it fails, or keeps it: %v", err)
		}
		if ofFlags, ofFew := rewrite("flags"), rewrite("few"); !errors.Is(ofFlags, context.DeadlineExceeded) || ofFew != nil {
			t.Errorf("with little room, 200,000 flags: %v; one point: %v", ofFlags, ofFew)
		}
	})
}

func TestQueriesAndRollupsWaitForRoomToDecodeARowGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		writeLongSeries(t, n, func(int) int { return 1 })
		queries, task := newQueries(n, n), hourly("m", "hourly", 0)
		task.Inputs = n.filesOf("m", model.AllTime())
		for room, work := range map[*reading.Allowance]func(context.Context) error{
			queries.decoded: func(ctx context.Context) error {
				_, err := queries.Query(ctx, connect.NewRequest(&api.QueryRequest{Table: "m", Field: "f"}))
				return err
			},
			n.executor.summed: func(ctx context.Context) error {
				_, err := n.executor.Rollup(ctx, n, task)
				return err
			},
		} {
			taken := int64(0)
			for room.TryAcquire(1 << 20) {
				taken += 1 << 20
			}
			ended := make(chan error, 1)
			go func() { ended <- work(t.Context()) }()
			synctest.Wait()
			early := len(ended)
			room.Release(taken)
			if err := <-ended; early > 0 || err != nil || !room.TryAcquire(taken) {
				t.Errorf("%d ended with no room, or the room was kept: %v", early, err)
			}
		}
	})
}

func TestAWideRollupInSharesHasFewRowGroups(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const devices = 8000
	n := newFakeNode()
	writeFlags(t, n, devices)
	task := hourly("flags", "hourly", 16<<20)
	task.Inputs, task.Budget.Files = n.filesOf("flags", model.AllTime()), 16
	var sink model.Outputs
	if err := n.executor.StreamRollup(t.Context(), n, task, &sink); err != nil {
		t.Fatal(err)
	}
	for _, output := range sink.All() {
		n.land("hourly", output, nil)
	}
	groups := 0
	n.eachGroup(t, "hourly", func(*points.Vectors) { groups++ })
	if got := n.total(t, "hourly", "n0_7"); got.Count != devices || groups > devices/400 {
		t.Errorf("%d row groups hold %v", groups, got)
	}
}

func TestAQueryNeedsRoomForWhatItsFilesHide(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(*model.File, model.Span){
		"deletes": func(f *model.File, span model.Span) {
			f.PendingDeletes = append(f.PendingDeletes, model.Delete{ID: model.NewID(), Span: span})
		},
		"expired ranges": func(f *model.File, span model.Span) { f.Expired = append(f.Expired, span) },
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			writeSeconds(t, n, 1)
			n.queries.memory = semaphore.NewWeighted(smallQueryBytes*5/4 + int64(n.files[0].Bytes) + 2*listedFileBytes)
			n.total(t, "wind", "kw")
			for i := range int64(100) {
				hide(&n.files[0], model.Span{Min: 2*i - 1000, Max: 2*i - 1000})
			}
			if _, err := n.query(&api.QueryRequest{Table: "wind", Field: "kw"}); connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("with room for all but its %s: %v", name, err)
			}
		})
	}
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
	file := model.File{Key: "wind/" + model.NewID().String(), Bytes: uint64(object.size), Rows: 1}
	if err := newFakeNode().executor.Confirm(t.Context(), object, file); err == nil || object.longest == 0 || object.longest > 4<<20 {
		t.Errorf("%d bytes were asked for at once: %v", object.longest, err)
	}
}
