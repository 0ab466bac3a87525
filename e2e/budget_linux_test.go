package e2e_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/parquet-go/parquet-go"
	"github.com/prometheus/procfs"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// smallMemory is the limit of the nodes that these tests overload.
const smallMemory = 512 << 20

func TestANodeIsSizedByItsFlagsOrItsEnvironment(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	for want, set := range map[string]func(*local.Node){
		"keelson_memory_limit_bytes 8.053":   func(n *local.Node) { n.Flags = append(n.Flags, "--memory", "1 GiB") },
		"keelson_memory_limit_bytes 1.610":   func(n *local.Node) { n.Env = append(n.Env, "KEELSON_MEMORY=2Gi") },
		"keelson_memory_limit_bytes 5.24288": func(n *local.Node) { n.Env = append(n.Env, "GOMEMLIMIT=600MiB", "KEELSON_MEMORY=") },
		"keelson_cores 2\n":                  func(n *local.Node) { n.Flags = append(n.Flags, "--cores", "2") },
	} {
		reader, err := c.NewNode(model.Reader)
		c.check(err)
		set(reader)
		c.check(reader.Start())
		c.eventually("its metrics have "+want, func(ctx context.Context) error {
			_, metrics, err := c.get(ctx, reader.URL()+"/metrics")
			if err == nil && !strings.Contains(metrics, want) {
				err = fmt.Errorf("they are %s", metrics)
			}
			return err
		})
	}
	for flag, want := range map[string]string{"--memory=8": "at least 256 MiB", "--memory=lots": "such as 8GiB", "--cores=-1": "negative"} {
		if o := c.try("serve", "--role", "reader", "--listen", "127.0.0.1:0", "--data", t.TempDir(), "--bucket", c.Store.Location(), flag); o.code == 0 || !strings.Contains(o.err, want) {
			t.Errorf("%s gives exit code %d: %s", flag, o.code, o.err)
		}
	}
}

func needSmallMemory(t *testing.T) {
	need.Long(t)
	if raceDetector() {
		t.Skip("the race detector's own memory is far over the limit")
	}
}

// mustHaveFitted fails if a container of smallMemory would have killed the node.
func (c cluster) mustHaveFitted(node *local.Node) {
	c.t.Helper()
	if err := c.checkPeak(node, smallMemory); err != nil {
		c.t.Error(err)
	}
}

func (c cluster) checkPeak(node *local.Node, limit uint64) error {
	c.t.Helper()
	process, err := procfs.NewProc(node.PID())
	c.check(err)
	status, err := process.NewStatus()
	c.check(err)
	if status.VmHWM > limit {
		return fmt.Errorf("%s peaked at %d MiB", node.Name, status.VmHWM>>20)
	}
	return nil
}

// events returns 8 MB of texts that do not compress.
func events(table string, part int) string {
	var lines strings.Builder
	for n := range 4000 {
		fmt.Fprintf(&lines, `%s,turbine=t%d-%d text="`, table, part, n)
		for range 77 {
			lines.WriteString(rand.Text())
		}
		fmt.Fprintf(&lines, "\" %d\n", hoursAgo(3).UnixNano()+int64(n%10))
	}
	return lines.String()
}

func TestACompactorRunsAsManyMergesAsFitItsMemory(t *testing.T) {
	t.Parallel()
	needSmallMemory(t)
	c, first := start(t, local.Config{Writers: 1}), map[string]model.ID{}
	for _, table := range []string{"a", "b", "c", "d"} {
		for part := range 15 {
			c.eventually("a batch is saved", func(ctx context.Context) error { return c.postLines(ctx, c.leader(), events(table, part)) })
		}
		first[table] = c.files(table)[0].ID
	}
	compactor, err := c.NewNode(model.Compactor)
	c.check(err)
	compactor.Flags = append(compactor.Flags, "--memory", fmt.Sprint(smallMemory))
	c.check(compactor.Start())
	for table, id := range first {
		c.eventually(table+" has had a merge", func(context.Context) error {
			if slices.ContainsFunc(c.files(table), func(f model.File) bool { return f.ID == id }) {
				return fmt.Errorf("file %s is still there", id)
			}
			return nil
		})
	}
	c.mustHaveFitted(compactor)
}

func TestAWriterRefusesTheWritesAndQueriesThatDoNotFitItsMemory(t *testing.T) {
	needSmallMemory(t)
	c := start(t, local.Config{Writers: 1, Flags: []string{"--memory", fmt.Sprint(smallMemory)}})
	writer, lines := c.leader(), events("events", 0)
	c.write("wind", readings(hoursAgo(20), 40_000))
	c.shed = nil
	var clients sync.WaitGroup
	var served, refused [2]atomic.Int64
	for i := range 200 {
		path, contentType, body := "/api/v2/write", "text/plain", lines
		if i%2 == 1 {
			path, contentType, body = api.QueryServiceQueryProcedure, "application/json", `{"table": "wind", "field": "power", "every": "1s"}`
		}
		clients.Go(func() {
			for range 3 {
				switch status, answer, err := c.post(c.ctx(), writer.URL()+path, contentType, strings.NewReader(body)); status {
				case http.StatusOK, http.StatusNoContent:
					served[i%2].Add(1)
				case http.StatusTooManyRequests:
					refused[i%2].Add(1)
				default:
					t.Errorf("%s: %d %.200s: %v", path, status, answer, err)
				}
			}
		})
	}
	clients.Wait()
	if served[0].Load() == 0 || served[1].Load() == 0 || refused[0].Load() == 0 {
		t.Errorf("it saved %d writes and refused %d, and answered %d queries", served[0].Load(), refused[0].Load(), served[1].Load())
	}
	c.mustHaveFitted(writer)
}

func TestASmallWriterKeepsLittleOfItsLog(t *testing.T) {
	t.Parallel()
	needSmallMemory(t)
	c := start(t, local.Config{Writers: 1, Flags: []string{"--memory", fmt.Sprint(smallMemory)}})
	client := c.client()
	var live []model.File
	for range 700 {
		change := adding()
		for range 500 {
			file := foreignFile("wind", time.Now())
			file.Meta = make([]byte, 1000)
			change.Add = append(change.Add, file)
		}
		change.Remove, live = live, change.Add
		_, err := client.Commit(c.ctx(), change)
		c.check(err)
	}
	c.mustHaveFitted(c.leader())
}

// The original holds each text once, and its copy is dozens of times as large.
func TestTheLeastWriterDeletesFromAnOriginalWithALargeDictionary(t *testing.T) {
	t.Parallel()
	needSmallMemory(t)
	type row struct {
		At      time.Time `parquet:"at,timestamp(microsecond)"`
		Turbine string    `parquet:"turbine"`
		Config  string    `parquet:"config,dict"`
	}
	c := start(t, local.Config{Writers: 1, Flags: []string{"--memory", "256MiB"}})
	rows, began := make([]row, 400_000), hoursAgo(3)
	for i := range rows {
		rows[i] = row{began.Add(time.Duration(i) * time.Millisecond), "south", rows[i%10_000].Config}
		for len(rows[i].Config) < 1040 {
			rows[i].Config += rand.Text()
		}
	}
	rows[0].Turbine = "north"
	var body bytes.Buffer
	c.check(parquet.Write(&body, rows))
	c.upload("old/f.parquet", body.Bytes())
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted 1 file")

	c.awaitDelete(c.deleteTurbine("north", hoursAgo(4), hoursAgo(2)), "is removed")
	left := 0
	for _, file := range c.files("wind") {
		left += int(file.Rows)
	}
	if left != len(rows)-1 {
		t.Errorf("%d rows are left", left)
	}
	c.check(c.checkPeak(c.leader(), 256<<20))
}

func addingAMegabyte() model.Change {
	change := adding()
	for range 1000 {
		file := foreignFile("wind", time.Now())
		file.Meta = make([]byte, 1000)
		change.Add = append(change.Add, file)
	}
	return change
}

// fillCatalog commits files, in the end at 5 MB a second, until a writer of the least memory refuses them. It returns the last change that was saved.
func (c cluster) fillCatalog() (last model.Change) {
	writer := api.NewCatalogServiceClient(c.HTTP, c.leader().URL())
	for megabytes := range 200 {
		change := addingAMegabyte()
		_, err := writer.Commit(c.ctx(), connect.NewRequest(api.CommitRequestOf(change)))
		if err != nil && strings.Contains(err.Error(), "the catalog fills") {
			return last
		}
		c.check(err)
		last = change
		if megabytes > 80 {
			time.Sleep(200 * time.Millisecond)
		}
	}
	c.t.Fatal("the writer took a catalog that is larger than its memory")
	return last
}

func TestAWriterWhoseCatalogFillsItsMemoryTakesNoMoreFiles(t *testing.T) {
	needSmallMemory(t)
	c := start(t, local.Config{Writers: 1, Flags: []string{"--memory", "256MiB"}})
	last := c.fillCatalog()
	for _, change := range []model.Change{last, {ID: model.NewID(), Remove: last.Add}} {
		_, err := c.client().Commit(c.ctx(), change)
		c.check(err)
	}
}

func TestAWriterWhoseMemoryIsFullTakesOnlyDeletesThatAreFinal(t *testing.T) {
	needSmallMemory(t)
	c := start(t, local.Config{Writers: 1, Flags: append([]string{"--memory", "256MiB"}, withUndoWindow...)})
	c.write("wind", readings(hoursAgo(2), 1))
	c.fillCatalog()
	args := []string{"delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine=north", "--yes"}
	c.eventually("a delete is refused", func(context.Context) error {
		_, _ = api.NewCatalogServiceClient(c.HTTP, c.leader().URL()).Commit(c.ctx(), connect.NewRequest(api.CommitRequestOf(addingAMegabyte()))) // It stays full.
		return c.try(append(args, "--timeout", "1s")...).is(1, "can remember no more deletes")
	})
	c.keelson(append(args, "--erase")...)
}

// startUnequal starts three writers, of which so many followers have the least memory.
func startUnequal(t *testing.T, small int) (cluster, []*local.Node) {
	needSmallMemory(t)
	c := start(t, local.Config{Writers: 3})
	large := c.leader()
	followers := c.writersBut(large)[:small]
	for _, follower := range followers {
		follower.Kill()
		follower.Flags = append(follower.Flags, "--memory", "256MiB")
		c.check(follower.Start())
		c.eventually(follower.Name+" is back", follower.Ready)
	}
	return c, followers
}

func TestACatalogDoesNotOutgrowAMajorityOfSmallerFollowers(t *testing.T) {
	c, small := startUnequal(t, 2)
	large := c.leader()
	c.fillCatalog()
	c.eventually("the large writer names a full one", func(context.Context) error {
		out := c.try("status", "--url", large.URL()).out
		if !slices.ContainsFunc(small, func(n *local.Node) bool { return n != large && strings.Contains(out, "fills the memory of "+n.Name) }) {
			return fmt.Errorf("it says: %s", out)
		}
		return nil
	})
}

func TestACatalogDoesNotOutgrowOneSmallerFollower(t *testing.T) {
	t.Parallel()
	c, small := startUnequal(t, 1)
	client := c.client(c.writersBut(small[0])...)
	for range 250 {
		if c.leader() == small[0] { // It would refuse the files.
			c.try("transfer")
		}
		_, err := client.Commit(c.ctx(), addingAMegabyte())
		c.check(err)
	}
	known.Bug(t, c.checkPeak(small[0], 256<<20), "peaked at")
}

func TestAFullWriterTakesNoMoreFilesThroughAReader(t *testing.T) {
	needSmallMemory(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, Flags: []string{"--memory", "256MiB"}})
	c.fillCatalog()
	reader := api.NewCatalogServiceClient(c.HTTP, c.Nodes(model.Reader)[0].URL())
	_, err := reader.Commit(c.ctx(), connect.NewRequest(api.CommitRequestOf(adding(foreignFile("wind", time.Now())))))
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Overloaded {
		t.Errorf("the commit ended with %v", err)
	}
}
