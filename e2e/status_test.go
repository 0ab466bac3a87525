package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// awaitStatus waits until a node's status ends with an exit code and says some things.
func (c cluster) awaitStatus(n *local.Node, code int, phrases ...string) {
	c.t.Helper()
	c.eventually(fmt.Sprintf("the status of %s says %q", n.Name, phrases), func(context.Context) error {
		return c.try("status", "--url", n.URL()).is(code, phrases...)
	})
}

// awaitPage waits until a GET is answered with a status and a phrase.
func (c cluster) awaitPage(url string, status int, phrase string) {
	c.t.Helper()
	c.eventually(url+" says "+phrase, func(ctx context.Context) error {
		code, text, err := c.get(ctx, url)
		if err == nil && (code != status || !strings.Contains(text, phrase)) {
			err = fmt.Errorf("got %d: %.300s", code, text)
		}
		return err
	})
}

func TestACompactorWhoseWritesAreMerelySlowIsNotReported(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 1, Compactors: 1})
	slow := fault.BucketFault{Node: "compactor-1", Effect: fault.Hold, Match: func(r fault.Request) bool { return r.Method == http.MethodPut }}
	held := proxy.Inject(slow)
	defer held.Lift()
	<-held.Hit
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		if c.try("status").is(3, "compactor-1", "bucket_fails") == nil {
			t.Fatal("the status says that it cannot use the bucket")
		}
	}
}

func TestAWriterIsUnreadyOnlyIfOthersHaveTheBucket(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 3})
	leader := c.leader()
	sick := c.writersBut(leader)[0]
	proxy.Inject(fault.BucketFault{Node: sick.Name, Effect: fault.Reject, Status: http.StatusForbidden})
	c.awaitPage(sick.URL()+"/readyz", http.StatusServiceUnavailable, "cannot use the bucket")
	c.awaitStatus(leader, 3, sick.Name+" cannot use the bucket. Check the bucket")
	c.awaitStatus(sick, 3, "bucket_fails", "403")
	c.awaitPage(sick.URL()+"/metrics", http.StatusOK, `keelson_bucket_request_seconds_count{operation="PutObject",status="403"}`)

	proxy.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusForbidden})
	c.awaitStatus(leader, 3, "The bucket is down")
	for _, writer := range c.Nodes() {
		c.awaitPage(writer.URL()+"/readyz", http.StatusOK, "ok")
	}
}

func TestAReaderNamesDeadWritersOrSaysThatItCannotTell(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	leader, reader := c.leader(), c.Nodes(model.Reader)[0]
	others := c.writersBut(leader)
	leader.Kill()
	others[0].Kill()
	c.awaitStatus(reader, 3, leader.Name+" is down", others[0].Name+" is down")
	others[1].Kill()
	c.awaitStatus(reader, 3, "no_news")

	time.Sleep(time.Second)
	back := time.Now()
	c.check(errors.Join(leader.Start(), others[0].Start(), others[1].Start()))
	c.eventually("the terms show the outage", func(ctx context.Context) error {
		status, err := reader.Status(ctx)
		if terms := status.GetTerms(); len(terms) < 2 || !terms[len(terms)-1].Since.AsTime().After(back) ||
			!slices.ContainsFunc(terms, func(t *api.Term) bool { return t.Until != nil && t.Until.AsTime().Before(back.Add(-time.Second)) }) {
			return errors.Join(err, fmt.Errorf("the terms are %v", terms))
		}
		return nil
	})
}

func TestReadersAndCompactorsThatDieAreMissedAndThoseThatLeaveAreNot(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 2, Compactors: 1})
	leader, readers := c.leader(), c.Nodes(model.Reader)
	readers[0].Kill()
	readers[1].Kill()
	c.check(c.Nodes(model.Compactor)[0].Stop())
	c.awaitStatus(leader, 3, "2 of 2 readers")
	c.eventually("the roster has forgotten them", func(ctx context.Context) error {
		status, err := leader.Status(ctx)
		if err == nil && len(status.Members) > 1 {
			err = fmt.Errorf("%d members", len(status.Members))
		}
		return err
	})
	c.awaitStatus(leader, 3, "2 of 2 readers", "1 problem") // A busy host can make the writer sick for a while.
	for _, reader := range readers {
		c.check(reader.Restart())
	}
	c.awaitStatus(leader, 0)
}

func TestHistoryHasTransfersAndChangesOfWriters(t *testing.T) {
	t.Parallel()
	// If a pause of the host gave the lead to that writer first, there would be no transfer.
	c := start(t, local.Config{Writers: 3, Flags: []string{"--min-silence", "1s"}})
	others := c.writersBut(c.leader())
	c.keelson("transfer", others[0].Name)
	c.keelson("member", "remove", others[1].Name)
	c.eventually("both are in the history", func(context.Context) error {
		return c.try("history", "--url", others[0].URL()).is(0, "transfer the lead to "+others[0].Name, others[1].Name+" was removed")
	})
}

func TestPrometheusPagesWhenARollupMakesNoProgress(t *testing.T) {
	need.Long(t)
	t.Parallel()
	program, dir := need.Program(t, "prometheus"), t.TempDir()
	c := start(t, local.Config{Writers: 1})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	_, err := c.client().Commit(c.ctx(), adding(foreignFile("wind", hoursAgo(1))))
	c.check(err)

	rules, err := filepath.Abs("../deploy/prometheus/alerts.yml")
	c.check(err)
	c.check(os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil,
		"global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%q]\nscrape_configs: [{job_name: keelson, static_configs: [{targets: [%q]}]}]\n",
		rules, strings.TrimPrefix(c.leader().URL(), "http://")), 0o600))
	ports, release, err := local.ReservePorts(1)
	c.check(err)
	defer release()
	address := fmt.Sprint("127.0.0.1:", ports[0])
	prometheus := exec.Command(program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	prometheus.Dir = dir
	c.check(prometheus.Start())
	defer func() { _, _ = prometheus.Process.Kill(), prometheus.Wait() }()

	c.awaitStatus(c.leader(), 3, "Nothing has landed for", "policy_late")
	c.awaitPage("http://"+address+"/api/v1/query?query=ALERTS{alertstate=%22firing%22}", http.StatusOK, "KeelsonMaintenanceLate")

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../deploy/grafana/health.json")
	c.check(err)
	c.check(json.Unmarshal(text, &dashboard))
	needsMore := regexp.MustCompile(`standby|"refused"`) // This cluster has neither.
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if query := strings.NewReplacer("$job", "keelson", "$__rate_interval", "1m").Replace(target.Expr); !needsMore.MatchString(query) {
				c.awaitPage("http://"+address+"/api/v1/query?query="+url.QueryEscape(query), http.StatusOK, `"value"`)
			}
		}
	}
}
