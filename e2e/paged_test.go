package e2e_test

import (
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// load commits 5,000 files to a table, which take 3.8 MB of the catalog.
func (c cluster) load(table string, began time.Time) {
	c.t.Helper()
	files := make([]model.File, 5000)
	for i := range files {
		files[i] = foreignFile(table, began.Add(time.Duration(i)*time.Millisecond))
		files[i].Meta, files[i].Span.Max = make([]byte, 700), files[i].Span.Min+int64(time.Second)
	}
	_, err := c.client().Commit(c.ctx(), adding(files...))
	c.check(err)
}

// smallReader starts a reader with the least memory that a node may have.
func (c cluster) smallReader() *local.Node {
	c.t.Helper()
	reader, err := c.NewNode(model.Reader)
	c.check(err)
	reader.Flags = append(reader.Flags, "--memory", "256MiB")
	c.check(reader.Start())
	c.check(reader.WaitReady(c.ctx()))
	return reader
}

// pagedReader loads 40 tables named logs0 and so on, which brings a checkpoint on. It then starts a reader from that.
func (c cluster) pagedReader(began time.Time) *local.Node {
	c.t.Helper()
	for table := range 40 {
		c.load(fmt.Sprint("logs", table), began)
	}
	listing, err := c.client().List(c.ctx(), model.Selection{Table: "none"}, model.Freshness{Linearizable: true})
	c.check(err)
	c.eventually("a checkpoint has the files", func(ctx context.Context) error {
		manifest, err := checkpoint.Newest(ctx, c.objects(), checkpoint.AnyEpoch)
		if err == nil && manifest.Position().Index < listing.Read.Index {
			return fmt.Errorf("the newest ends at index %d", manifest.Position().Index)
		}
		return err
	})
	return c.smallReader()
}

func (c cluster) checkPaged(reader *local.Node) {
	c.t.Helper()
	if _, metrics, err := c.get(c.ctx(), reader.URL()+"/metrics"); !strings.Contains(metrics, "keelson_catalog_paged 1") {
		c.t.Fatalf("the reader is not paged: %v", err)
	}
}

func TestAPagedReadersBackupIsRestoredWhole(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	writer, points := c.leader(), readings(hoursAgo(2), 20)
	c.write("wind", points[:10])
	removed := c.uploaded("foreign")
	c.uploaded("foreign")
	reader := c.pagedReader(hoursAgo(1))

	// These changes are only in the reader's layers.
	c.write("wind", points[10:])
	c.uploaded("foreign")
	remove := func(files ...model.File) {
		_, err := c.client(writer).Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: files})
		c.check(err)
	}
	remove(removed)
	var logs []string
	for table := range 40 {
		files := c.files(fmt.Sprint("logs", table), writer)
		remove(files[50:]...)
		for _, file := range files[:50] {
			logs = append(logs, file.Key)
		}
	}
	foreign := c.files("foreign", writer)
	backup, _ := c.backUp("--url", reader.URL())
	c.checkPaged(reader)
	c.uploaded("foreign") // The restore gives this up, which shows that it used the backup.

	c.killWriters()
	var missing []string
	for _, file := range c.restore("--from", backup).Missing {
		missing = append(missing, file.Key)
	}
	if !slices.Equal(slices.Sorted(slices.Values(missing)), slices.Sorted(slices.Values(logs))) {
		t.Errorf("the restore found %d files that have no object, which are not those %d", len(missing), len(logs))
	}
	for _, n := range []*local.Node{writer, reader} {
		c.check(holdsExactly(c.ctx(), c.client(n), "wind", time.Second, points))
		if got := c.files("foreign", n); !reflect.DeepEqual(got, foreign) {
			t.Errorf("%s lists %+v, want %+v", n.Name, got, foreign)
		}
	}
}

func TestAReaderServesACatalogThatItHasNoRoomFor(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	writer, began := c.leader(), time.Now().Add(-time.Hour)
	c.write("wind", []point{{"t1", began, 7}})
	c.keelson("policy", "retention", "logs0", "30d", "--yes")
	c.keelson("policy", "retention", "wind", "30d", "--yes")
	reader := c.pagedReader(began)
	_, err := c.client(reader).Commit(c.ctx(), model.Change{ID: model.NewID(), Add: []model.File{foreignFile("logs1", began)}, Remove: c.files("logs1", writer)[:100]})
	c.check(err)
	if got, want := c.files("logs1", reader), c.files("logs1", writer); !reflect.DeepEqual(got, want) {
		t.Fatalf("the reader lists %d files, which are not the writer's %d", len(got), len(want))
	}

	ask := func(args ...string) outcome { return c.try(append(args, "--url", reader.URL())...) }
	ask("status").expect(t, 0, "logs0")
	ask("policy").expect(t, 0, "logs0", "wind")
	ask("query", "wind", "power").expect(t, 0, "1 row")
	ask("delete", "logs2", "--from", "now-1d", "--to", "now", "--dry-run").expect(t, 0, "5000 of the table's 5000 files")
	ask("backup", filepath.Join(t.TempDir(), "paged.backup"), "--stale").expect(t, 0, "199902 files")
	ask("audit").expect(t, 1, "does not hold its whole catalog")

	want := c.files("logs3", writer)
	catalog := api.NewCatalogServiceClient(c.HTTP, reader.URL())
	first, err := catalog.ListFiles(c.ctx(), connect.NewRequest(&api.ListFilesRequest{Table: "logs5", PageSize: 1}))
	c.check(err)
	c.Bucket.Kill()
	listing, err := c.client(reader).List(c.ctx(), model.Selection{Table: "logs3", Span: model.AllTime()}, model.Freshness{})
	if err != nil || !reflect.DeepEqual(listing.Files, want) {
		t.Fatalf("with no bucket, the reader lists %d files of %d: %v", len(listing.Files), len(want), err)
	}
	_, metrics, err := c.get(c.ctx(), reader.URL()+"/metrics")
	if err != nil || !strings.Contains(metrics, "keelson_catalog_paged 1") || strings.Contains(metrics, `keelson_catalog_fetches_total{source="writer"} 0`) {
		t.Errorf("the reader is not paged, or has not asked the writer: %v", err)
	}
	writer.Kill()
	code, answer, err := c.post(c.ctx(), reader.URL()+"/keelson.v1.CatalogService/ListFiles", "application/json", strings.NewReader(`{"table":"logs4"}`))
	if err != nil || code != 503 || !strings.Contains(answer, "neither from the bucket") {
		t.Errorf("with no source, a listing gave %d %.300s: %v", code, answer, err)
	}
	_, err = catalog.ListFiles(c.ctx(), connect.NewRequest(&api.ListFilesRequest{PageToken: first.Msg.NextPageToken, PageSize: 10_000}))
	if connect.CodeOf(err) != connect.CodeOutOfRange {
		t.Errorf("a later page that cannot be had gave %v", err)
	}
}

func TestASlowFetchDoesNotMakeAListingStalerThanWasAsked(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const limit = 900 * time.Millisecond // The reader gives the bucket a second before it asks the writer.
	c := start(t, local.Config{Writers: 1})
	reader := c.pagedReader(hoursAgo(1))
	c.Bucket.Freeze()
	defer c.Bucket.Thaw()
	request := &api.ListFilesRequest{Table: "logs3", PageSize: 5000, MaxStaleness: durationpb.New(limit)}
	page, err := api.NewCatalogServiceClient(c.HTTP, reader.URL()).ListFiles(c.ctx(), connect.NewRequest(request))
	if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == model.Stale {
		return
	}
	c.check(err)
	if read := page.Msg.Read.Model(); !read.Linearizable && read.Staleness > limit {
		t.Errorf("the listing is %v stale", read.Staleness)
	}
}

func TestASlowFetchDoesNotMakeTheTablesStalerThanWasAsked(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const limit = 900 * time.Millisecond
	c := start(t, local.Config{Writers: 1})
	reader := c.pagedReader(hoursAgo(1))
	c.Bucket.Freeze()
	defer c.Bucket.Thaw()
	request := &api.ListTablesRequest{MaxStaleness: durationpb.New(limit)}
	tables, err := api.NewCatalogServiceClient(c.HTTP, reader.URL()).ListTables(c.ctx(), connect.NewRequest(request))
	if refusal := api.RefusalIn(err); refusal != nil && refusal.Reason == model.Stale {
		return
	}
	c.check(err)
	if read := tables.Msg.Read.Model(); !read.Linearizable && read.Staleness > limit {
		t.Errorf("the names are %v stale", read.Staleness)
	}
}
