package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
)

// troubledStatus is a cluster that has been through an outage, and has long names. Its problems age.
func troubledStatus(start time.Time) *api.GetStatusResponse {
	ago := func(seconds time.Duration) *timestamppb.Timestamp {
		return timestamppb.New(start.Add(-seconds * time.Second))
	}
	long := strings.Repeat("turbine_readings_", 3)[:41]
	status := &api.GetStatusResponse{
		Name: "writer-1", Leader: "writer-1", Term: 3, Time: timestamppb.Now(), Members: health.MembersOf(servertest.Fleet(5, 2)), FailureTolerance: new(int32(2)),
		Terms: []*api.Term{{Term: 2, Leader: "writer-2", Since: ago(300), Until: ago(120)}, {Term: 3, Leader: "writer-1", Reason: "sick: bucket", Since: ago(60)}},
	}
	for i := range 7 {
		status.Policies = append(status.Policies, &api.Policy{Kind: "rollup", Table: long, Into: fmt.Sprint(long, i), Window: durationpb.New(time.Minute), Paused: i == 6})
	}
	status.Policies = append(status.Policies, &api.Policy{Kind: "retention", Table: long, Keep: durationpb.New(252 * time.Hour)})
	for i := range health.StatusRuns {
		status.Runs = append(status.Runs, &api.Run{Kind: "rollup", Table: long, Into: fmt.Sprint(long, i%6), Term: 3, Node: "writer-1", WindowStart: ago(600), Landed: ago(time.Duration(50 - i/2)), Revision: i == 99})
	}
	status.Problems = append(status.Problems, &api.Problem{Message: "This one stays as it is."})
	for i := range 20 {
		status.Problems = append(status.Problems, &api.Problem{Message: fmt.Sprintf("Problem %d has lasted %v.", i, time.Since(start))})
	}
	return status
}

// tab is the page in Chromium, before a node whose answers a test makes up.
type tab struct {
	t   *testing.T
	ctx context.Context //nolint:containedctx // it is the handle of the tab
	// status answers that call, and fail, if it is set, answers every request.
	status atomic.Pointer[func() *api.GetStatusResponse]
	fail   atomic.Pointer[http.HandlerFunc]
	// failing names a method that is refused.
	failing atomic.Pointer[string]
	asked   atomic.Int64
}

func openTab(t *testing.T, width int64, status func() *api.GetStatusResponse, runs func(*api.ListRunsRequest) []*api.Run) *tab {
	need.Long(t)
	r, b := start(t), &tab{t: t}
	b.status.Store(&status)
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch fail, method := b.fail.Load(), path.Base(req.URL.Path); {
		case fail != nil:
			(*fail)(w, req)
		case b.failing.Load() != nil && method == *b.failing.Load():
			http.Error(w, "", http.StatusServiceUnavailable)
		case method == "GetStatus":
			b.asked.Add(1)
			fmt.Fprint(w, protojson.Format((*b.status.Load())()))
		case method == "ListRuns" && runs != nil:
			var asked api.ListRunsRequest
			if body, err := io.ReadAll(req.Body); err == nil && protojson.Unmarshal(body, &asked) == nil {
				fmt.Fprint(w, protojson.Format(&api.ListRunsResponse{Runs: runs(&asked)}))
			}
		default:
			r.mux.ServeHTTP(w, req)
		}
	}))
	node.Config.ConnContext = withLifetime(func(ctx context.Context, _ net.Conn) context.Context { return ctx })
	node.Start()
	t.Cleanup(node.Close)

	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(need.Program(t, "chromium")), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stop := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stop)
	b.ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	r.check(chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 900), chromedp.Navigate(node.URL)))
	return b
}

// await polls a script until it is true. In it, $ finds an element, $$ finds all, and says looks for a phrase in one.
func (b *tab) await(what, script string) {
	b.t.Helper()
	script = `{ const $ = (q) => document.querySelector(q), $$ = (q) => [...document.querySelectorAll(q)],
		says = (q, phrase) => $(q)?.textContent.includes(phrase); Boolean(` + script + `) }`
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script))
		switch {
		case err != nil:
			b.t.Fatalf("%s: %v", what, err)
		case holds:
			return
		case time.Now().After(deadline):
			b.t.Fatalf("it is not so that %s", what)
		}
	}
}

func TestThePageInABrowser(t *testing.T) {
	for _, width := range []int64{1280, 390} {
		t.Run(fmt.Sprint(width, " px"), func(t *testing.T) {
			began := time.Now()
			b := openTab(t, width, func() *api.GetStatusResponse { return troubledStatus(began) }, func(*api.ListRunsRequest) []*api.Run {
				return []*api.Run{{Kind: "rollup", Table: "wind", Node: "writer-2", Term: 2}}
			})
			await := b.await
			await("the outage is a gap", `$(".timeline .gap")?.title === "no leader, 1 min" && says("#terms", "3 min")`)
			await("a revision is marked", `says("#runs .pill", "revision")`)
			await("the retention is exact", `says("#policies", "keep 10d12h")`)
			await("a paused policy keeps its lane", `document.querySelectorAll(".lane").length === 8`)
			await("nothing is off the screen", `[document.documentElement, ...document.querySelectorAll("section > div")].every((e) => e.scrollWidth <= e.clientWidth)`)

			await("the problems scroll", `($("#verdict ul").scrollTop = 80, getSelection().selectAllChildren($("#verdict li")),
				window.chosen = String(getSelection()), window.first = $("#verdict li:last-child").textContent)`)
			await("the page has moved on, and kept both", `!says("#verdict li:last-child", first) && $("#verdict ul").scrollTop === 80 && String(getSelection()) === chosen`)
			await("earlier landings can be asked for", `(getSelection().empty(), $("#earlier").click(), true)`)
			await("the last term's are found", `says("#runs", "writer-2, term 2")`)

			b.fail.Store(new(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })))
			await("the page is plainly out of date", `says("#verdict", "out of date") && says("#verdict a", "writer-2") && getComputedStyle($("#verdict")).opacity === "1"`)
		})
	}
}
