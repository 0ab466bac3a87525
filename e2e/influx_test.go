package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

func TestInfluxDBsClientLosesNoGoodPoint(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	c.keelson("policy", "retention", "wind", "30d", "--yes")
	reader, token := c.Nodes(model.Reader)[0], c.issue("token", "gateway", "--right", "ingest")
	options := influxdb.DefaultOptions().SetTLSConfig(c.outsider()).SetUseGZip(true)
	options.HTTPOptions().SetHTTPDoer(c.outwaiting(options.HTTPClient()))
	gateway := influxdb.NewClientWithOptions(reader.URL(), token, options)
	defer gateway.Close()

	// The batching writer is the one that never sends a batch again. It is aimed at a reader.
	points, batching := readings(hoursAgo(1), 10), gateway.WriteAPI("tidewell", "prod")
	failures := batching.Errors()
	batching.WriteRecord("wind,turbine=rebooted power=1 12")
	for _, p := range influxPoints(points) {
		batching.WritePoint(p)
	}
	batching.Flush()
	select {
	case err := <-failures:
		if !strings.Contains(err.Error(), "line 1: the time 1970") {
			t.Error(err)
		}
	case <-c.ctx().Done():
		t.Fatal("the client's caller was not told of the line that was refused")
	}
	fromTest := func() error {
		return gateway.WriteAPIBlocking("tidewell", "test").WriteRecord(c.ctx(), fmt.Sprintf("wind,turbine=%s power=999 %d", points[0].turbine, points[0].at.UnixNano()))
	}
	if err := fromTest(); err == nil || !strings.Contains(err.Error(), "bucket=prod") {
		t.Errorf("the same point in another bucket: %v", err)
	}
	c.check(holdsExactly(c.ctx(), c.client(c.leader()), "wind", time.Second, points))
	c.keelson("drop", "wind", "--yes")
	c.check(fromTest())

	// A certificate cannot be passed on, and a 503 makes a client keep its batch.
	if status, answer, err := c.post(c.ctx(), reader.URL()+"/api/v2/write", "text/plain", strings.NewReader("wind power=1")); status != http.StatusServiceUnavailable {
		t.Errorf("with a certificate: %d %s %v", status, answer, err)
	}
}

func TestAReaderPassesEachVersionsWritesToAWriterThatIsUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	c.writersBut(c.leader())[0].Kill()
	points := readings(hoursAgo(1), 3)
	for i, p := range points {
		path := []string{"/write?db=farm", "/api/v2/write?bucket=farm", "/api/v3/write_lp?db=farm"}[i%3]
		c.eventually(path+" is saved", func(ctx context.Context) error {
			status, answer, err := c.post(ctx, c.Nodes(model.Reader)[0].URL()+path, "text/plain", strings.NewReader(lineProtocol("wind", []point{p})))
			if status/100 == 4 {
				t.Fatalf("%s: %d %s", path, status, answer)
			} else if status != http.StatusNoContent {
				return fmt.Errorf("%d %s: %w", status, answer, err)
			}
			return nil
		})
	}
	c.check(holdsExactly(c.ctx(), c.client(c.leader()), "wind", time.Second, points))
}

// The commit has left its writer, and waits on a link that is cut, when the client hangs up.
func TestAnAbandonedWriteUndoesNoCorrection(t *testing.T) {
	need.Long(t)
	t.Parallel()
	config := local.Config{Writers: 3}
	rig := fault.Attach(&config, fault.Layers{Links: true})
	t.Cleanup(rig.Close)
	c := start(t, config)
	leader, corrected := c.leader(), readings(hoursAgo(1), 1)
	slow := c.writersBut(leader)[0]
	c.check(c.postLines(c.ctx(), slow, "other power=1"))

	heal := rig.Network.Cut(fault.Link{From: slow.Name, To: leader.Name})
	mistaken := slices.Clone(corrected)
	mistaken[0].power++
	hasty, cancel := context.WithTimeout(c.ctx(), 500*time.Millisecond)
	defer cancel()
	if err := c.postLines(hasty, slow, lineProtocol("wind", mistaken)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the write was not held up: %v", err)
	}
	c.check(c.postLines(c.ctx(), leader, lineProtocol("wind", corrected)))
	time.Sleep(2500 * time.Millisecond)
	heal()
	c.eventually("the writer is back", func(ctx context.Context) error { return c.postLines(ctx, slow, "other power=1") })
	time.Sleep(2 * time.Second) // for its next retry
	c.check(holdsExactly(c.ctx(), c.client(leader), "wind", time.Second, corrected))
}

func TestTheQueryCommandShowsStringsAndLargeIntegersRightly(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.check(c.postLines(c.ctx(), c.leader(), "wind kw=10,wh=9007199254740993i 1\nwind kw=\"N/A\",wh=2i 2"))
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	for _, table := range []string{"wind", "wind_1m"} {
		for field, want := range map[string]string{"kw": " 2 10 10 10 10", "wh": " 2 9007199254740995 2 9007199254740993 "} {
			c.eventually(table+" shows "+field, func(context.Context) error {
				if got := strings.Join(strings.Fields(c.keelson("query", table, field)), " "); !strings.Contains(got, want) {
					return fmt.Errorf("it shows %s", got)
				}
				return nil
			})
		}
	}
	c.try("query", "wind_1m", "kw").expect(t, 0, "whole until")
}

func TestOnlyThePointsThatNoRollupCouldCountAreRefused(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m", "--delay", "0")
	expired, backfill := readings(hoursAgo(50), 2), slices.Concat(readings(hoursAgo(51), 2), readings(hoursAgo(49), 2))
	c.write("wind", expired)
	c.awaitRollups(c.client(), "wind_1m", expired)
	c.keelson("policy", "retention", "wind", "1d", "--yes")
	c.eventually("the raw points expire", func(ctx context.Context) error { return holdsExactly(ctx, c.client(), "wind", time.Second, nil) })
	c.keelson("policy", "retention", "wind", "30d", "--yes")

	late := readings(hoursAgo(50).Add(30*time.Second), 1)[:1]
	lines := lineProtocol("wind", slices.Concat(late, backfill)) + "wind_1m power=1\n"
	status, answer, err := c.post(c.ctx(), c.leader().URL()+"/api/v2/write", "text/plain", strings.NewReader(lines))
	if status != http.StatusUnprocessableEntity || !strings.Contains(answer, "frozen") || !strings.Contains(answer, `"refused":2`) {
		t.Fatalf("%d %s %v", status, answer, err)
	}
	c.awaitRollups(c.client(), "wind_1m", slices.Concat(backfill[:len(backfill)/2], expired, backfill[len(backfill)/2:]))
}

func TestAWritePastItsDeadlineIsNotSavedThroughAnyNode(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1})
	for _, node := range []*local.Node{c.leader(), c.Nodes(model.Reader)[0]} {
		for _, sent := range []struct {
			header, value, line string
			status              int
		}{
			{txn.DeadlineHeader, time.Now().Add(time.Hour).Format(time.RFC3339), "wind kw=2 1", http.StatusNoContent},
			{txn.DeadlineHeader, time.Now().Add(-time.Second).Format(time.RFC3339), "wind kw=1 1", http.StatusServiceUnavailable},
			{txn.DeadlineHeader, "tomorrow", "wind kw=1 1", http.StatusBadRequest},
			{txn.StartHeader, fmt.Sprint("t=", time.Now().Add(-time.Minute).UnixMicro()), "wind kw=1 1", http.StatusServiceUnavailable},
		} {
			request, err := http.NewRequestWithContext(c.ctx(), http.MethodPost, node.URL()+"/write", strings.NewReader(sent.line))
			c.check(err)
			request.Header.Set(sent.header, sent.value)
			response, err := http.DefaultClient.Do(request)
			c.check(err)
			if response.Body.Close(); response.StatusCode != sent.status {
				t.Errorf("%s: %s got %s", sent.header, sent.value, response.Status)
			}
		}
	}
}

func TestAnExportIsLoadedWithEachBucketApart(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.try("import", "testdata/export.lp.gz").expect(t, 3, "Saved 3 lines. Refused: 1.")
	if got := strings.Join(strings.Fields(c.keelson("query", "SELECT count(kw), sum(kw) FROM wind")), " "); !strings.HasSuffix(got, " 2 3") {
		t.Errorf("the query shows %s", got)
	}
}
