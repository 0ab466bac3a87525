package server

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const alertsDir = "../../deploy/prometheus/"

func (r *rig) getStatus() *api.GetStatusResponse {
	return r.monitor.Diagnose()
}

func TestALearnerPassesOnTheLeadersNews(t *testing.T) {
	members, reports := servertest.Fleet(3, 1)
	leader := startWith(t, members)
	delete(reports, 2)
	leader.solo.Change(func(s *servertest.Solo) {
		s.News.Near, s.News.Archive = reports, &roster.Archive{Index: 5, Lag: time.Minute}
	})

	members.Members = slices.Clone(members.Members)
	members.Members[0].Address = strings.TrimPrefix(leader.url, "http://")
	reader := startWith(t, members)
	reader.solo.Change(func(s *servertest.Solo) {
		s.News = roster.Status{Self: members.Members[3], Leader: servertest.Founder.Name, Tolerance: -2}
	})
	leader.solo.Replica.Restore(state.New(members))

	status := reader.getStatus()
	for deadline := time.Now().Add(time.Minute); status.FailureTolerance == nil && time.Now().Before(deadline); {
		status = reader.getStatus()
	}
	if status.Name != "reader-1" || status.GetFailureTolerance() != 0 || !slices.Equal(kindsOf(status.Problems), []string{"writer_down", "archive_behind"}) {
		t.Errorf("got %v", status)
	}

	leader.halt()
	if status := reader.getStatus(); status.FailureTolerance != nil || status.Members[0].Report != nil || !slices.Equal(kindsOf(status.Problems), []string{"no_news"}) {
		t.Errorf("with the leader gone, got %v", status)
	}
}

func (r *rig) scrape() string {
	res, err := http.DefaultClient.Do(r.request("/metrics", nil))
	r.check(err)
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	r.check(err)
	return string(text)
}

func (r *rig) setRollup(table string) {
	_, err := api.NewMaintenanceServiceClient(http.DefaultClient, r.reading().url).SetRollup(r.t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: table, Into: "rollup", Window: durationpb.New(time.Minute),
	}))
	r.check(err)
}

func TestLatenessRisesWithNoLeader(t *testing.T) {
	r := start(t)
	r.setRollup("wind")
	r.add("wind", 1)
	r.solo.Change(func(s *servertest.Solo) { s.News.Leader, s.News.Leading, s.CutOff = "", false, true })
	late := func() (seconds float64) {
		_, value, _ := strings.Cut(r.scrape(), `keelson_maintenance_late_seconds{kind="rollup",table="wind"} `)
		_, err := fmt.Sscan(value, &seconds)
		r.check(err)
		return seconds
	}
	before := late()
	time.Sleep(20 * time.Millisecond)
	if after := late(); after < before+0.02 {
		t.Errorf("lateness went from %v to %v", before, after)
	}
}

// startWithEveryMetric brings about what some metrics need in order to be exported.
func startWithEveryMetric(t *testing.T, table string) *rig {
	r := start(t)
	r.setRollup(table)
	r.add(table, 1)
	r.addStandby()
	r.refuseForAMinute("gateway", "it is revoked")
	r.await("the tables are weighed, and a request is counted", func() bool {
		exported := r.scrape()
		return strings.Contains(exported, "keelson_newest_point") && strings.Contains(exported, "keelson_request_seconds")
	})
	return r
}

func TestTheAlertsUseMetricsThatExist(t *testing.T) {
	r := startWithEveryMetric(t, "wind")
	exported := r.scrape()
	rules, err := os.ReadFile(alertsDir + "alerts.yml")
	r.check(err)
	for _, name := range regexp.MustCompile(`[ (](keelson_\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(exported, "# TYPE "+name[1]+" ") {
			t.Errorf("no node exports %s", name[1])
		}
	}
	for _, kinds := range regexp.MustCompile(`kind=~?"([\w|]+)"`).FindAllStringSubmatch(string(rules), -1) {
		for kind := range strings.SplitSeq(kinds[1], "|") {
			if !strings.Contains(exported, `keelson_problems{kind="`+kind+`"}`) {
				t.Errorf("%q is no kind of problem", kind)
			}
		}
	}
}

func TestPromtoolAcceptsTheMetricsAndTheAlerts(t *testing.T) {
	need.Long(t)
	need.Program(t, "promtool")
	r := startWithEveryMetric(t, `wind "north"`)
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(r.scrape())
	for _, cmd := range []*exec.Cmd{lint, exec.Command("promtool", "test", "rules", alertsDir+"alerts_test.yml")} {
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", cmd.Args, err, output)
		}
	}
}

func kindsOf(found []*api.Problem) (kinds []string) {
	for _, p := range found {
		kinds = append(kinds, p.Kind)
	}
	return kinds
}
