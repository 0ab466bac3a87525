package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// callWith returns the status and the body of an answer to the holder of a token. It waits while the node is busy.
func (c cluster) callWith(token, method, address, body string) (status int, answer string) {
	c.t.Helper()
	outsider := &http.Client{Transport: &http.Transport{TLSClientConfig: c.outsider(), DisableKeepAlives: true}}
	c.eventually("the node answers", func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
		c.check(err)
		request.Header = http.Header{"Authorization": {"Token " + token}, "Content-Type": {"application/json"}, "Keelson-Linearizable": {"true"}}
		response, err := outsider.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if status, answer = response.StatusCode, string(text); status >= http.StatusTooManyRequests {
			return fmt.Errorf("%d %s", status, answer)
		}
		return err
	})
	return status, answer
}

func TestATokenWithAScopeIsDeniedAllButPoints(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	token := c.issue("token", "acme", "--right", "read,ingest", "--tag", "farm=north")
	calls := []string{"GET /", "GET /metrics", "GET /debug/pprof/", "POST /grpc.reflection.v1.ServerReflection/ServerReflectionInfo"}
	protoregistry.GlobalFiles.RangeFilesByPackage("keelson.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				calls = append(calls, fmt.Sprintf("POST /%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	if len(calls) < 30 {
		t.Fatalf("the API has only %v", calls)
	}
	for _, node := range c.Nodes() {
		for _, call := range calls {
			method, path, _ := strings.Cut(call, " ")
			if status, answer := c.callWith(token, method, node.URL()+path, "{}"); status != http.StatusForbidden || !strings.Contains(answer, "has a scope") {
				t.Errorf("%s on %s: got %d %.200s", call, node.Name, status, answer)
			}
		}
	}
}

func TestASendersLinesOutsideItsScopeAreRefusedAndTheOthersSaved(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true})
	token := c.issue("token", "gateway", "--right", "read,ingest", "--table", "wind*", "--tag", "farm=north")
	c.eventually("another's table is begun", func(ctx context.Context) error {
		return c.postLinesTo(ctx, c.leader(), "/write?db=secret", "wind_south,farm=south kw=1 1")
	})
	var lines strings.Builder
	for i := range 100 { // The parser's fast path begins after some lines.
		fmt.Fprintf(&lines, "wind,farm=north kw=1 %d\n", 1e9+i)
	}
	lines.WriteString("wind,farm=south kw=1 1000000000\nwind kw=1 1\nsun,farm=north kw=1 1\nwind_south,farm=north kw=1 1\nwind,farm=north kw=1 1\n")
	for path, want := range map[string]int{"/write?db=grid": 400, "/api/v2/write?bucket=grid&precision=ns": 422, "/api/v3/write_lp?db=grid&precision=ns": 400} {
		status, answer := c.callWith(token, http.MethodPost, c.Nodes(model.Reader)[0].URL()+path, lines.String())
		if status != want || !strings.Contains(answer, "saved 101 of 105 lines") || strings.Contains(answer, "secret") {
			t.Errorf("%s: got %d %s", path, status, answer)
		}
	}
	c.awaitCount("wind", "kw", 101)
	c.keelson("policy", "rollup", "secret", "--into", "wind_1h", "--window", "1h")
	if status, answer := c.callWith(token, http.MethodPost, c.leader().URL()+"/write?db=grid", "wind_1h,farm=north kw=1"); status != 400 || strings.Contains(answer, "secret") {
		t.Errorf("the rollup of another's table: got %d %s", status, answer)
	}
	_, answer := c.callWith(token, http.MethodGet, c.leader().URL()+"/query?q="+url.QueryEscape("SHOW SERIES"), "")
	if !strings.Contains(answer, `"values":[["wind,farm=north"]]`) {
		t.Errorf("the token sees %s", answer)
	}
}

func TestTheSixthReleaseRefusesATokenWithAScope(t *testing.T) {
	b := fromLevel(t, level.Six)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1, TLS: true})
	for want, scope := range map[int][]string{http.StatusOK: nil, http.StatusUnauthorized: {"--tag", "farm=north"}} {
		token := c.issue(append([]string{"token", "acme", "--right", "read"}, scope...)...)
		if status, answer := c.callWith(token, http.MethodGet, c.leader().URL()+"/query?q=SHOW+SERIES", ""); status != want {
			t.Errorf("with %q: got %d %s", scope, status, answer)
		}
		relabelled := strings.Replace(token, "keelson2.", "keelson1.", 1)
		if status, answer := c.callWith(relabelled, http.MethodGet, c.leader().URL()+"/query?q=SHOW+SERIES", ""); status != want {
			t.Errorf("relabelled, with %q: got %d %s", scope, status, answer)
		}
	}
}

func TestOneSenderCannotKeepAnotherOutOfItsTable(t *testing.T) {
	need.Long(t)
	c := start(t, local.Config{Writers: 1, TLS: true})
	token := c.issue("token", "solar", "--right", "ingest", "--table", "sun*", "--max-tables", "3")
	sender, err := client.New(client.Config{URLs: local.URLs(c.Nodes()), TLS: c.outsider(), Token: token})
	c.check(err)
	defer sender.Close()
	if _, err := sender.Commit(c.ctx(), adding(foreignFile("wind", time.Now()))); model.ReasonOf(err) != model.Denied {
		t.Errorf("a file for another's table: got %v", err)
	}
	send := func(lines string) (status int) {
		status, _ = c.callWith(token, http.MethodPost, c.leader().URL()+"/write?db=solar", lines)
		return status
	}
	if first, own := send("wind kw=1"), send("sun kw=1"); first != http.StatusBadRequest || own != http.StatusNoContent {
		t.Errorf("another's table gave %d, and its own %d", first, own)
	}
	var flood sync.WaitGroup
	for i := range 8 {
		flood.Go(func() { send(fmt.Sprintf("sun_%[1]da kw=1\nsun_%[1]db kw=1\nsun_%[1]dc kw=1", i)) })
	}
	flood.Wait()
	if status := send("sun kw=2"); status != http.StatusNoContent {
		t.Errorf("at its limit, a table that it has gave %d", status)
	}
	c.write("wind", readings(hoursAgo(1), 1))
	c.leader().Kill()
	c.check(c.Nodes()[0].Start())
	if status := send("sun_later kw=1"); status != http.StatusBadRequest {
		t.Errorf("after a restart, a further table gave %d", status)
	}
	if tables, err := c.client().Tables(c.ctx()); err != nil || len(tables) != 4 {
		t.Errorf("the tables are %v, %v", tables, err)
	}
}
