package e2e_test

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// mirror follows a table to which files are only added, and sends them all after each change. It lists the table
// only when a watch tells it to.
func mirror(ctx context.Context, cl *client.Client, table string, seen chan<- []model.File) error {
	var known model.Listing
	for {
		for event, err := range cl.Watch(ctx, table, known.Read.Index) {
			if model.ReasonOf(err) == model.OutOfRange {
				known, err = cl.List(ctx, model.Selection{Table: table}, model.Freshness{MinIndex: known.Read.Index + 1})
			} else if err == nil {
				known.Files, known.Read.Index = append(known.Files, event.Add...), event.Index
			}
			if err != nil {
				return err
			}
			select {
			case seen <- known.Files:
			case <-ctx.Done():
			}
		}
	}
}

func TestAPagedReaderKeepsItsWatchesAndItsLimitThroughABulkLoadAndItsDrop(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	writer, reader := c.leader(), c.smallReader()
	seen, failed, watcher := make(chan []model.File), make(chan error, 1), c.client(reader)
	go func() { failed <- mirror(t.Context(), watcher, "small", seen) }()
	step := func() {
		t.Helper()
		_, err := c.client(writer).Commit(c.ctx(), adding(foreignFile("small", time.Now())))
		c.check(err)
		var got []model.File
		for want, patience := c.files("small", writer), c.ctx(); !reflect.DeepEqual(got, want); {
			select {
			case got = <-seen:
			case err := <-failed:
				t.Fatal(err)
			case <-patience.Done():
				t.Fatalf("the watch has shown %d files of %d", len(got), len(want))
			}
		}
		process, err := procfs.NewProc(reader.PID())
		c.check(err)
		status, err := process.NewStatus()
		if c.check(err); status.RssAnon > 256<<20 && !raceDetector() {
			t.Fatalf("the reader holds %d MiB", status.RssAnon>>20)
		}
	}

	for range 100 {
		c.load("big", hoursAgo(1))
		step()
		// A listing that is left unfinished keeps its view.
		_, _, err := c.post(c.ctx(), reader.URL()+"/keelson.v1.CatalogService/ListFiles", "application/json", strings.NewReader(`{"table":"big","pageSize":1}`))
		c.check(err)
	}
	c.checkPaged(reader)
	c.keelson("drop", "big", "--yes", "--url", writer.URL())
	c.eventually("the table is gone", func(ctx context.Context) error {
		tables, err := c.client(writer).Tables(ctx)
		if step(); err == nil && len(tables) > 1 {
			return fmt.Errorf("the tables are %v", tables)
		}
		return err
	})
	// The reader now has stubs in the place of half a million tombstones.
	c.eventually("the status is healthy", func(context.Context) error { // The load may have left the writer short of CPU.
		return c.try("status", "--url", reader.URL()).is(0)
	})
	for _, command := range [][]string{{"job"}, {"job", "deletes"}, {"backups"}} {
		c.keelson(append(command, "--url", reader.URL())...)
	}
}
