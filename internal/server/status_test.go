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
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const alertsDir = "../../deploy/prometheus/"

// fleet returns a roster of voters and readers, and news that all of them are live.
func fleet(writers, readers int) (roster.Roster, map[uint64]roster.Report) {
	r, reports := roster.Found("test", 1, founder, 1), map[uint64]roster.Report{}
	r.Members, r.Terms = nil, []roster.Term{{Term: 1, Leader: founder.Name, Reason: "start", Since: time.Now()}}
	for i := range writers + readers {
		m := roster.Member{ID: uint64(i + 1), Name: fmt.Sprint("writer-", i+1), Role: model.Writer, Address: "127.0.0.1:1", Seat: roster.Voter}
		if i >= writers {
			m.Name, m.Role, m.Seat = fmt.Sprint("reader-", i+1-writers), model.Reader, roster.Learner
		}
		r.Members, reports[m.ID] = append(r.Members, m), roster.Report{Live: true}
	}
	return r, reports
}

func (r *rig) getStatus() *api.GetStatusResponse {
	res, err := r.GetStatus(r.t.Context(), nil)
	r.check(err)
	return res.Msg
}

func kindsOf(found []*api.Problem) (kinds []string) {
	for _, p := range found {
		kinds = append(kinds, p.Kind)
	}
	return kinds
}

func TestAWriterIsSafeToStopOnlyIfAMajorityIsLeft(t *testing.T) {
	members, reports := fleet(3, 1)
	safe := func() (names []string) {
		for _, m := range membersOf(members, reports) {
			if m.SafeToStop {
				names = append(names, m.Name)
			}
		}
		return names
	}
	if got := safe(); len(got) != 4 {
		t.Errorf("with all up: %v", got)
	}
	for _, report := range []roster.Report{{}, {Live: true, Staleness: time.Minute}, {Live: true, Staleness: model.UnknownStaleness}} {
		reports[3] = report
		if got := safe(); !slices.Equal(got, []string{"writer-3", "reader-1"}) {
			t.Errorf("with writer-3 at %+v: %v", report, got)
		}
	}
}

func TestAWriterIsNotSafeToStopIfThatLeavesABareMajorityWithNoBucket(t *testing.T) {
	for writers, want := range map[int]bool{3: false, 5: true} {
		members, reports := fleet(writers, 0)
		for id, report := range reports {
			report.Health.Bucket = 1
			reports[id] = report
		}
		if got := membersOf(members, reports)[0].SafeToStop; got != want {
			t.Errorf("one of %d is safe to stop: %v", writers, got)
		}
	}
}

func TestProblems(t *testing.T) {
	minute, hours := durationpb.New(time.Minute), durationpb.New(2*time.Hour)
	cut := func(s *api.GetStatusResponse, writers int) {
		for _, m := range s.Members[:writers] {
			m.Report.Health.Sick, m.Report.Health.Bucket = "bucket", 5
		}
	}
	sick := func(s *api.GetStatusResponse, writers int) {
		for _, m := range s.Members[:writers] {
			m.Report.Health.Sick, m.Report.Health.Bucket = "bucket", 1
		}
	}
	for _, c := range []struct {
		want string
		edit func(*api.GetStatusResponse)
	}{
		{"", func(s *api.GetStatusResponse) { sick(s, 2) }},
		{"", func(s *api.GetStatusResponse) { s.Members[3].Report.Live = false }},
		{"", func(s *api.GetStatusResponse) { s.Work.Jobs = []*api.Job{{State: "failing"}} }},
		{"", func(s *api.GetStatusResponse) { s.FailureTolerance, s.Members[0].Report = nil, nil }},
		{noLeader, func(s *api.GetStatusResponse) { s.Leader = "" }},
		{notReady, func(s *api.GetStatusResponse) { s.Waiting = "catching up" }},
		{stale, func(s *api.GetStatusResponse) { s.Staleness = hours }},
		{writerDown, func(s *api.GetStatusResponse) { s.Members[1].Report.Live = false }},
		{writerDown, func(s *api.GetStatusResponse) { s.Members[1].Report = nil }},
		{writerStalled, func(s *api.GetStatusResponse) { s.Members[1].Report.Staleness = hours }},
		{noLeader, func(s *api.GetStatusResponse) { s.Leader, s.Members[1].Report.Staleness = "", hours }},
		{writersSick, func(s *api.GetStatusResponse) { sick(s, 3) }},
		{writerDown + " " + writersSick, func(s *api.GetStatusResponse) { sick(s, 2); s.Members[2].Report.Live = false }},
		{noLedger + " " + writerDown + " " + bucketDown, func(s *api.GetStatusResponse) { cut(s, 2); s.Members[2].Report.Live = false }},
		{bucketFails, func(s *api.GetStatusResponse) { cut(s, 1) }},
		{bucketFails, func(s *api.GetStatusResponse) { s.BucketError = "ExpiredToken" }},
		{readersLost, func(s *api.GetStatusResponse) { s.Members[3].Report.Silence = hours }},
		{readersLost, func(s *api.GetStatusResponse) { s.Members[3].Report.Staleness = hours }},
		{compactorsLost, func(s *api.GetStatusResponse) { s.Lost = []*api.LostMember{{Role: "compactor"}} }},
		{policyLate, func(s *api.GetStatusResponse) {
			s.Policies = []*api.Policy{{Idle: minute}, {Idle: minute, Paused: true}, {Late: minute}}
		}},
		{deleteLate, func(s *api.GetStatusResponse) { s.Work.Jobs = []*api.Job{{State: "pending", Idle: minute}} }},
		{writerDown, func(s *api.GetStatusResponse) { sick(s, 1); s.Members[2].Report.Live = false }},
		{halted, func(s *api.GetStatusResponse) { s.Work.Halted = "rolled back" }},
		{policyLate, func(s *api.GetStatusResponse) { s.Policies = []*api.Policy{{Late: hours}, {}} }},
		{jobParked, func(s *api.GetStatusResponse) { s.Work.Jobs = []*api.Job{{State: "parked"}} }},
		{deleteLate + " " + deleteLate, func(s *api.GetStatusResponse) {
			s.Time, s.Work.Jobs = api.TimeOf(int64(hours.AsDuration())), []*api.Job{
				{State: "pending", Since: api.TimeOf(0)},
				{State: "pending", Since: api.TimeOf(0), StuckOn: "files of another database"},
				{State: "pending", Since: api.TimeOf(int64(hours.AsDuration()))},
			}
		}},
		{collectionLate, func(s *api.GetStatusResponse) { s.Work.CollectionLate = hours }},
		{sweepHeld, func(s *api.GetStatusResponse) { s.Work.SweepHeld = true }},
		{clockBehind, func(s *api.GetStatusResponse) { s.Work.ClockBehind = hours }},
	} {
		status := &api.GetStatusResponse{Leader: "writer-1", Members: membersOf(fleet(3, 1)), FailureTolerance: new(int32(1)), Work: &api.ListJobsResponse{}}
		c.edit(status)
		if got := problemsOf(status); strings.Join(kindsOf(got), " ") != c.want {
			t.Errorf("got %v, want %q", got, c.want)
		}
	}
}

func TestALearnerPassesOnTheLeadersNews(t *testing.T) {
	members, reports := fleet(3, 1)
	leader := startWith(t, members)
	delete(reports, 2)
	leader.solo.change(func(s *solo) { s.news.Near = reports })

	members.Members = slices.Clone(members.Members)
	members.Members[0].Address = strings.TrimPrefix(leader.url, "http://")
	reader := startWith(t, members)
	reader.solo.change(func(s *solo) { s.news = roster.Status{Self: members.Members[3], Leader: founder.Name, Tolerance: -2} })
	leader.solo.replica.Restore(state.New(members))

	status := reader.getStatus()
	for deadline := time.Now().Add(time.Minute); status.FailureTolerance == nil && time.Now().Before(deadline); {
		status = reader.getStatus()
	}
	if status.Name != "reader-1" || status.GetFailureTolerance() != 0 || !slices.Equal(kindsOf(status.Problems), []string{writerDown}) {
		t.Errorf("got %v", status)
	}

	leader.halt()
	time.Sleep(newsLifetime)
	if status := reader.getStatus(); status.FailureTolerance != nil || status.Members[0].Report != nil || !slices.Equal(kindsOf(status.Problems), []string{noNews}) {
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
	_, err := maintenanceService{r.reading().Server}.SetRollup(r.t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: table, Into: "rollup", Window: durationpb.New(time.Minute),
	}))
	r.check(err)
}

func TestLatenessRisesWithNoLeader(t *testing.T) {
	r := start(t)
	r.setRollup("wind")
	r.add("wind", 1)
	r.solo.change(func(s *solo) { s.news.Leader, s.news.Leading, s.cutOff = "", false, true })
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

func TestTheAlertsUseMetricsThatExist(t *testing.T) {
	r := start(t)
	r.setRollup("wind")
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
			if !slices.Contains(problemKinds, kind) {
				t.Errorf("%q is no kind of problem", kind)
			}
		}
	}
}

func TestPromtoolAcceptsTheMetricsAndTheAlerts(t *testing.T) {
	need.Program(t, "promtool")
	r := start(t)
	r.setRollup(`wind "north"`)
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(r.scrape())
	for _, cmd := range []*exec.Cmd{lint, exec.Command("promtool", "test", "rules", alertsDir+"alerts_test.yml")} {
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", cmd.Args, err, output)
		}
	}
}
