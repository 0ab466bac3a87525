package engine

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

func TestQueryFailsWholeOnAFileThatItCannotRead(t *testing.T) {
	for cause, spoil := range map[string]func(n *fakeNode, file *model.File){
		"gone from the bucket": func(n *fakeNode, file *model.File) { delete(n.objects, file.Key) },
		"did not write":        func(_ *fakeNode, file *model.File) { file.Meta = nil },
		"unexpected EOF":       func(n *fakeNode, file *model.File) { n.objects[file.Key] = n.objects[file.Key][:9] },
		"format version is 3": func(n *fakeNode, file *model.File) {
			n.objects[file.Key] = bytes.Replace(n.objects[file.Key], []byte(`"version":1`), []byte(`"version":3`), 1)
		},
		"checksum": func(n *fakeNode, file *model.File) {
			n.objects[file.Key] = bytes.Replace(n.objects[file.Key], []byte("marker"), []byte("market"), 1)
		},
	} {
		n := newFakeNode()
		n.mustWrite(t, "m f=1 1")
		n.mustWrite(t, "m,t=marker f=2 2")
		spoil(n, &n.files[1])
		rows, err := n.query(&api.QueryRequest{Table: "m", Field: "f"})
		if err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), n.files[1].Key) {
			t.Errorf("%s: rows %v, error %v", cause, rows, err)
		}
		if cause == "gone from the bucket" && api.RefusalIn(err).Reason != ObjectGone {
			t.Errorf("the reason is %s", api.RefusalIn(err).Reason)
		}
	}
}

func TestBadQueriesAreRefused(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	var text []byte
	for i := range maxQueryRows + 1 {
		text = fmt.Appendf(text, "m f=1 %d\n", i)
	}
	n.mustWrite(t, string(text))
	for cause, request := range map[string]*api.QueryRequest{
		"table is empty":    {Field: "f"},
		"field is empty":    {Table: "m"},
		"every is negative": {Table: "m", Field: "f", Every: durationpb.New(-1)},
		"raise every":       {Table: "m", Field: "f", Every: durationpb.New(1)},
		"minTime":           {Table: "m", Field: "f", MinTime: api.TimeOf(2), MaxTime: api.TimeOf(1)},
	} {
		if _, err := n.query(request); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", cause, err)
		}
	}
}

func TestStalenessIncludesTheTimeSpentReading(t *testing.T) {
	limit := 3 * time.Second
	demand := model.Freshness{MaxStaleness: &limit}
	if label, err := aged(model.Read{Staleness: time.Second}, 2*time.Second, demand); err != nil || label.Staleness != limit {
		t.Errorf("%v, %v", label, err)
	}
	if _, err := aged(model.Read{Staleness: time.Second}, limit, demand); err == nil {
		t.Error("an answer staler than the limit was given")
	}
	if label, _ := aged(model.Read{Staleness: model.UnknownStaleness}, time.Second, model.Freshness{}); label.Staleness != model.UnknownStaleness {
		t.Errorf("an unknown bound became %v", label.Staleness)
	}
}

// writeSeries writes one file for each series, all over the same times.
func writeSeries(t *testing.T, n *fakeNode, series, times int) {
	for s := range series {
		var text []byte
		for at := range times {
			noise := float64(at*series+s) * 1.1
			text = fmt.Appendf(text, "m,s=%d f=1,g=%g,h=%g,i=%g %d\n", s, noise, -noise, 1/(1+noise), at)
		}
		n.mustWrite(t, string(text))
	}
}

func TestScanHoldsLittleEvenWhenEveryFileOverlaps(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	writeSeries(t, n, 60, 100)
	const limit = 20_000 // the rows take over 500,000
	rows, largest := 0, 0
	s := scan{open: openerOf(n), files: n.files, span: model.AllTime(), memory: scanMemory{limit, 2 * limit}, visit: func(frame *points.Frame) error {
		rows, largest = rows+len(frame.Rows), max(largest, frame.Size())
		return nil
	}}
	if err := s.run(context.Background()); err != nil || rows != 6000 || largest > 5*limit {
		t.Fatalf("error %v, %d rows, up to %d bytes at once", err, rows, largest)
	}
}

func TestNarrowQueryFetchesLittleOfALargeFile(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.policy.Window, n.executor.rewrite = 5000, readMemory
	writeSeries(t, n, 2, 100_000)
	n.mustRewrite(t, n.filesOf("m", model.AllTime()))
	n.fetched = 0
	rows, err := n.query(&api.QueryRequest{Table: "m", Field: "g", MinTime: api.TimeOf(10), MaxTime: api.TimeOf(19)})
	if err != nil || rows[0].Count != 20 || n.fetched > int64(n.files[0].Bytes)/4 {
		t.Fatalf("rows %v, error %v, fetched %d of %d bytes", rows, err, n.fetched, n.files[0].Bytes)
	}
	if count := n.total(t, "m", "f").Sum; count != 200_000 {
		t.Fatalf("%v points", count)
	}
}
