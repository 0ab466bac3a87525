package query

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnAnswerIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.WriteSeconds(t, 1000)
	question := &api.QueryRequest{Table: "wind", Field: "kw", GroupBy: []string{strings.Repeat("x", 256<<10)}}
	if rows, err := n.Query(question); err != nil || len(rows) != 1 {
		t.Errorf("one row with a long name: %d rows, %v", len(rows), err)
	}
	question.Every = durationpb.New(time.Second)
	if _, err := n.Query(question); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("an answer of 256 MB: %v", err)
	}
}

func TestALongAnswerNeedsRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows, memory = 40_000, 6 << 20
		n := newFakeNode()
		n.WriteSeconds(t, rows)
		var lines strings.Builder
		for turbine := range rows {
			fmt.Fprintf(&lines, "fleet,turbine=t%036d kw=1 5\n", turbine)
		}
		n.MustWrite(t, lines.String())
		ask := func() (error, error) {
			_, ofRows := n.Query(&api.QueryRequest{Table: "wind", Field: "kw", Every: durationpb.New(time.Second)})
			_, ofNames := n.Queries.ListTagValues(t.Context(), connect.NewRequest(&api.ListTagValuesRequest{Table: "fleet", Tag: "turbine"}))
			return ofRows, ofNames
		}
		if err := errors.Join(ask()); err != nil || n.Held(model.QueryMemory) > 0 {
			t.Fatalf("with room they fail, or keep it: %v", err)
		}
		release := n.LeaveRoom(model.QueryMemory, memory)
		if ofRows, ofNames := ask(); connect.CodeOf(ofRows) != connect.CodeResourceExhausted || connect.CodeOf(ofNames) != connect.CodeResourceExhausted {
			t.Errorf("with no room: %v, and %v", ofRows, ofNames)
		}
		count := n.Total(t, "wind", "kw").Count
		if release(); count != rows || n.Held(model.QueryMemory) > 0 {
			t.Error("a short answer is wrong, or room was kept")
		}
	})
}

// It counts the allocations of the whole process, so it does not run in parallel.
func TestALongAnswerIsChargedForWhatItAllocates(t *testing.T) {
	const rows = 40_000
	n := newFakeNode()
	n.WriteSeconds(t, rows)
	question := &api.QueryRequest{Table: "wind", Field: "kw", Every: durationpb.New(time.Second)}
	if _, err := n.Query(question); err != nil { // From now on its slices are cached.
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got, err := n.Query(question)
	_ = protojson.Format(&api.QueryResponse{Rows: got})
	runtime.ReadMemStats(&after)
	allocated := int64(after.TotalAlloc - before.TotalAlloc)
	n.LeaveRoom(model.QueryMemory, allocated/2) // The collector may let garbage grow as large as what is alive.
	if _, refusal := n.Query(question); err != nil || len(got) != rows || connect.CodeOf(refusal) != connect.CodeResourceExhausted {
		t.Errorf("%d rows took %d bytes each (%v), and with room for half of that: %v", len(got), allocated/rows, err, refusal)
	}
}

// It counts the allocations of the whole process, so it does not run in parallel.
func TestASharedResultIsNotCopiedBeforeItHasRoom(t *testing.T) {
	const series, room = 60_000, 2 << 20
	n := newFakeNode()
	var lines strings.Builder
	for turbine := range series {
		fmt.Fprintf(&lines, "wind,turbine=t%d kw=1 5\n", turbine)
	}
	n.MustWrite(t, lines.String())
	question := &api.QueryRequest{Table: "wind", Field: "kw", GroupBy: []string{"turbine"}}
	if _, err := n.Query(question); err != nil { // From now on its one slice is cached.
		t.Fatal(err)
	}
	n.LeaveRoom(model.QueryMemory, room)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, refusal := n.Query(question)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 2*room || connect.CodeOf(refusal) != connect.CodeResourceExhausted {
		t.Errorf("it took %d MiB, and ended with %v", allocated>>20, refusal)
	}
}

func TestAQueryOfManyFilesNeedsRoomForThem(t *testing.T) {
	t.Parallel()
	t.Run("in one slice", func(t *testing.T) { queryManyFiles(t, time.Nanosecond) })
	t.Run("in many slices", func(t *testing.T) { queryManyFiles(t, time.Hour) })
}

func queryManyFiles(t *testing.T, apart time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const files = 2 * fewFiles
		n := newFakeNode()
		for i := range files {
			n.MustLoad(t, fmt.Sprintf("wind kw=1 %d", time.Duration(i)*apart))
		}
		listed := n.FilesOf("wind", model.AllTime())
		if got := n.Total(t, "wind", "kw"); len(listed) != files || got.Count != files {
			t.Fatalf("%d files hold %v", len(listed), got)
		}
		var stored int64
		for _, file := range listed {
			stored += int64(file.Bytes)
		}
		n.Queries = New(n, n) // The first one has cached the answer.
		n.LeaveRoom(model.QueryMemory, smallQueryBytes*5/4+stored)
		if _, err := n.Query(&api.QueryRequest{Table: "wind", Field: "kw"}); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("with room for all but its files: %v", err)
		}
	})
}

func TestAQueryIsChargedForEachDifferentListOfDeletes(t *testing.T) {
	t.Parallel()
	n, deletes := newFakeNode(), make([]model.Delete, 1000)
	n.WriteSeconds(t, 1)
	for i := range deletes {
		deletes[i] = model.Delete{ID: model.NewID(), Index: uint64(i), Tags: map[string]string{"turbine": "t2"}}
	}
	file := n.FilesOf("wind", model.AllTime())[0]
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

func TestAQueryWaitsForRoomToDecodeARowGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.WriteLongSeries(t, func(int) int { return 1 })
		n.MustWaitForRoom(t, model.RowGroupMemory, func() error {
			_, err := n.Query(&api.QueryRequest{Table: "m", Field: "f"})
			return err
		})
	})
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
			n.WriteSeconds(t, 1)
			n.LeaveRoom(model.QueryMemory, smallQueryBytes*5/4+int64(n.Files[0].Bytes)+2*listedFileBytes)
			n.Total(t, "wind", "kw")
			for i := range int64(100) {
				hide(&n.Files[0], model.Span{Min: 2*i - 1000, Max: 2*i - 1000})
			}
			if _, err := n.Query(&api.QueryRequest{Table: "wind", Field: "kw"}); connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("with room for all but its %s: %v", name, err)
			}
		})
	}
}

// To try again would never help such a query, so it is not told that the node is busy.
func TestAQueryWhoseOwnAnswerFillsTheMemoryIsToldToAskForLess(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.WriteSeconds(t, 10)
		snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		defer snapshot.Close()
		read := func() error {
			_, err := snapshot.Aggregate(t.Context(), Selector{Table: "wind", Span: model.AllTime(), Fields: []string{"kw"}}, Aggregation{Needs: Sums})
			return err
		}

		release := n.LeaveRoom(model.QueryMemory, 0)
		if err := read(); !errors.Is(err, cores.ErrBusy) {
			t.Errorf("while others hold the memory: %v", err)
		}
		release()

		if err := snapshot.Grow(n.Budget.Part(model.QueryMemory).Limit()); err != nil {
			t.Fatal(err)
		}
		if err := read(); !errors.Is(err, errNoRoom) {
			t.Errorf("while its own answer holds the memory: %v", err)
		}
	})
}
