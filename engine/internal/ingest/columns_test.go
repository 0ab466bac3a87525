package ingest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriteIsChargedForItsColumns(t *testing.T) {
	need.Long(t)
	n := newFakeNode()
	var wide strings.Builder
	for table := range 20 {
		fmt.Fprintf(&wide, "m%d,t=a f=1 1\nm%[1]d,t=a f=1i 2\n", table)
	}
	const needs = 20*3 - freeColumns
	for _, room := range []int64{needs - 1, needs} {
		release := n.LeaveRoom(model.IngestMemory, requestBytes+memoryFor([]byte(wide.String()))+room*columnBytes)
		if code := n.Post(wide.String()).Code; code != map[bool]int{false: http.StatusTooManyRequests, true: http.StatusNoContent}[room == needs] {
			t.Errorf("with room for %d columns: %d", room, code)
		}
		if saved := len(n.Files) > 0; saved != (room == needs) {
			t.Errorf("with room for %d columns, %d files were saved", room, len(n.Files))
		}
		if release(); n.Held(model.IngestMemory) > 0 {
			t.Fatal("the columns were not given back")
		}
	}
	const narrow = "m,t=a f=1 1"
	n.LeaveRoom(model.IngestMemory, requestBytes+memoryFor([]byte(narrow)))
	n.MustWrite(t, narrow) // It needs no room for its columns.
}

func TestAWriteOfTooManyColumnsForOneChangeNeedsParts(t *testing.T) {
	c := columnCharge{held: &account{held: newFakeNode().Ingest.memory.Empty()}}
	if err := c.widen(requestColumns); err != nil {
		t.Fatal(err)
	}
	if err := c.widen(1); !errors.Is(err, errNeedsParts) {
		t.Error(err)
	}
}

func TestAWideFlushHasFewerFilesAndEndsAtItsDeadline(t *testing.T) {
	t.Parallel()
	wide, narrow := []*points.Pile{{Vectors: points.Vectors{Columns: make([]points.Column, points.MaxColumns)}}}, []*points.Pile{{}}
	for _, c := range []struct {
		piles         []*points.Pile
		tables, files int
	}{{narrow, 1, filesPerFlush}, {narrow, 1000, minFilesPerTable}, {wide, 1, 1048}, {wide, 1000, 1}} {
		tables := map[string][]*points.Pile{}
		for i := range c.tables {
			tables[fmt.Sprint(i)] = c.piles
		}
		if got := filesPerTable(tables, filesPerFlush); got != c.files {
			t.Errorf("%d tables of %d fields get %d files each, not %d", c.tables, len(c.piles[0].Columns), got, c.files)
		}
	}
	one := layout{files: 1}
	if cuts := one.cuts(one.occupiedBy([]int64{-1 << 62, -1, 0, 1 << 62}), 4); len(cuts) > 0 {
		t.Errorf("one file is cut at %v", cuts)
	}
	late, end := context.WithCancel(t.Context())
	end()
	point := &points.Pile{Vectors: points.Vectors{Times: []int64{1}}}
	if _, err := encode(late, map[string][]*points.Pile{"m": {point}}, 1, nil, 1, newFakeNode()); !errors.Is(err, context.Canceled) {
		t.Errorf("past its deadline: %v", err)
	}
}

func TestALargeWriteIsNotDroppedForTheMemoryThatOthersHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.Budget = budget.New(budget.Config{Heap: 8 << 20})
		n.Ingest = New(n, n)
		lines := func(share float64) string {
			line := "m f=1 1" + strings.Repeat(" ", lineBytes) + "\n"
			return strings.Repeat(line, int(share*float64(n.Ingest.memory.Size()/memoryFor([]byte(line)))))
		}
		n.OnUpload = func(apply func()) error {
			time.Sleep(time.Second)
			apply()
			return nil
		}
		go n.Post(lines(0.2))
		synctest.Wait()
		// It arrives in pieces, as from a network.
		send := func() int {
			return n.Serve(httptest.NewRequest(http.MethodPost, version1.path, iotest.OneByteReader(strings.NewReader(lines(1.3))))).Code
		}
		if code := send(); code != http.StatusNoContent {
			t.Errorf("beside another write it got %d", code)
		}
		time.Sleep(time.Minute)
		if code := send(); code != http.StatusNoContent {
			t.Errorf("alone it got %d", code)
		}
		time.Sleep(maxPause)
	})
}

func TestAWriteIsChargedForTheCopiesOfItsStrings(t *testing.T) {
	need.Long(t)
	n := newFakeNode()
	body := strings.Repeat(`m f="`+strings.Repeat("x", 2000)+"\" 1\n", 1000)
	release := n.LeaveRoom(model.IngestMemory, int64(5*len(body)))
	if code := n.Post(body).Code; code != http.StatusTooManyRequests {
		t.Errorf("with room for five copies: %d", code)
	}
	release()
	n.LeaveRoom(model.IngestMemory, int64(6*len(body)))
	n.MustWrite(t, body)
}

func TestASmallWriterMakesFewFilesOfWideLinesThatLieFarApart(t *testing.T) {
	var body strings.Builder
	for day := range 300 {
		body.WriteString("m f=1")
		for field := range 990 {
			fmt.Fprintf(&body, ",f%d=1", field)
		}
		fmt.Fprintf(&body, " %d\n", day*86_400e9)
	}
	n := newFakeNode()
	n.Budget = budget.New(budget.Config{Heap: 128 << 20})
	n.Ingest = New(n, n)
	n.MustWrite(t, body.String())
	var stored uint64
	for _, file := range n.Files {
		stored += file.Bytes
	}
	if charged := memoryFor([]byte(body.String())); int64(stored) > charged/2 {
		t.Errorf("%d files take %d bytes, and the write was charged %d", len(n.Files), stored, charged)
	}
}
