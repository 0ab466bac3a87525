package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/intake"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// refuseLongAgo begins a streak, so that one more refusal of the sender needs a person.
func (r *rig) refuseLongAgo(sender string) {
	r.intake.Count(sender, &model.Receipt{Refusal: "earlier"}, time.Now().Add(-2*intake.Patience))
}

func (r *rig) refuseForAMinute(sender, why string) {
	r.refuseLongAgo(sender)
	r.intake.Count(sender, &model.Receipt{Refusal: why}, time.Now())
}

func (r *rig) refusals() (messages []string) {
	for _, p := range r.getStatus().Problems {
		if p.Kind == "writes_refused" {
			messages = append(messages, p.Message)
		}
	}
	return messages
}

func TestOnlyASenderThatTheAuthorityKnowsCanPage(t *testing.T) {
	s := assembleSecured(t)
	s.Handle("POST /write", model.IngestRight, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	s.serve()
	issue := func(by *identity.Authority, name string, right model.Right, validFor time.Duration) string {
		token, err := by.Token(identity.Holder{Name: name, Rights: []model.Right{right}}, validFor)
		s.check(err)
		return token
	}
	for _, c := range []struct {
		name, token string
		status      int
		says        string
	}{
		{"", "", http.StatusUnauthorized, ""},
		{"forged", issue(assembleSecured(t).authority, "forged", model.IngestRight, time.Hour), http.StatusUnauthorized, ""},
		{"sound", issue(s.authority, "sound", model.IngestRight, time.Hour), http.StatusOK, ""},
		{"old", issue(s.authority, "old", model.IngestRight, time.Nanosecond), http.StatusServiceUnavailable, `"old" expired at`},
		{"viewer", issue(s.authority, "viewer", model.ReadRight, time.Hour), http.StatusForbidden, "lacks the ingest right"},
	} {
		s.refuseLongAgo(c.name)
		before, write := len(s.refusals()), s.request("/write", strings.NewReader("m f=1"))
		if c.token != "" {
			write.Header.Set("Authorization", "Bearer "+c.token)
		}
		s.expect(s.plain, write, c.status)
		if c.says != "" {
			s.await(c.says, func() bool { return strings.Contains(strings.Join(s.refusals(), ""), c.says) })
		} else if got := s.refusals(); len(got) != before {
			t.Errorf("after %q, got %q", c.name, got)
		}
	}
	if got := s.refusals(); len(got) != 2 {
		t.Errorf("got %q", got)
	}
}

func TestARefusalOnAnyMemberIsNamedAndItsTextStaysText(t *testing.T) {
	const hostile = "run `keelson drop wind`"
	members, reports := servertest.Fleet(3, 1)
	writer, reader := reports[members.Members[1].ID], reports[members.Members[3].ID]
	writer.Intake, reader.Condition.Refusal = roster.Intake{Saved: 7, Refusal: hostile}, hostile
	reports[members.Members[1].ID], reports[members.Members[3].ID] = writer, reader
	r := startWith(t, members)
	r.solo.Change(func(s *servertest.Solo) { s.News.Near = reports })
	r.refuseForAMinute("gateway", hostile+"\xff")
	got := strings.Join(r.refusals(), "\n")
	for _, member := range []int{0, 1, 3} {
		if !strings.Contains(got, "On "+members.Members[member].Name+": ") || strings.Contains(got, "`") || !utf8.ValidString(got) {
			t.Errorf("got %s", got)
		}
	}
	if exported := r.scrape(); !strings.Contains(exported, `keelson_writes_refused_seconds{sender="gateway"} 1`) {
		t.Errorf("got %s", exported)
	}
}

// addSized adds one file to each of some tables, of as many bytes as its number. It ends at that second.
func (r *rig) addSized(tables int) {
	for from := 1; from <= tables; from += 1000 {
		change := servertest.Adding("", min(1000, tables+1-from))
		for i := range change.Add {
			f, number := &change.Add[i], from+i
			f.Table, f.Bytes, f.Span.Max = fmt.Sprint("t", number), uint64(number), int64(number)*int64(time.Second)
		}
		_, err := r.node.Commit(r.t.Context(), change)
		r.check(err)
	}
}

func TestTheLargestTablesHaveTheirBytesAndTheirNewestPoint(t *testing.T) {
	r := start(t)
	r.addSized(intake.MaxTables + 3)
	future := servertest.Adding("t500", 1)
	future.Add[0].Bytes, future.Add[0].Span.Max = 7, time.Now().Add(time.Hour).UnixNano()
	_, err := r.node.Commit(t.Context(), future)
	r.check(err)
	var exported string
	r.await("the tables are weighed", func() bool {
		exported = r.scrape()
		return strings.Contains(exported, `keelson_table_bytes{table="t500"} 507`+"\n")
	})
	for line, count := range map[string]int{
		"\nkeelson_table_bytes{": intake.MaxTables + 1, "\nkeelson_newest_point_timestamp_seconds{": intake.MaxTables,
		`keelson_table_bytes{table=""} 6` + "\n": 1, `keelson_newest_point_timestamp_seconds{table="t500"} 500` + "\n": 1,
	} {
		if got := strings.Count(exported, line); got != count {
			t.Errorf("%d lines have %q, and not %d", got, line, count)
		}
	}
}

func BenchmarkScrape(b *testing.B) {
	for _, tables := range []int{10, 100_000} {
		b.Run(fmt.Sprint(tables, "-tables"), func(b *testing.B) {
			r := start(b)
			r.addSized(tables)
			for i := range tables {
				r.intake.Count("gateway", &model.Receipt{Tables: []model.TablePoints{{Table: fmt.Sprint("t", i), Saved: 1}}}, time.Now())
			}
			for b.Loop() {
				b.ReportMetric(float64(len(r.scrape())), "bytes")
			}
		})
	}
}

// dashboardQueries returns those of the dashboard of the cluster's health, with Grafana's variables filled in.
func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../deploy/grafana/health.json")
	if err == nil {
		err = json.Unmarshal(text, &dashboard)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "keelson", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	if err != nil || len(queries) == 0 {
		t.Fatalf("the dashboard has %d queries: %v", len(queries), err)
	}
	return queries
}

func TestTheDashboardUsesMetricsThatExist(t *testing.T) {
	// A rig lacks these. The test of a real Prometheus gets an answer to each query that names one.
	ofRealNodes := []string{"keelson_bucket_request_seconds_count", "keelson_checkpoint_age_seconds"}
	exported := startWithEveryMetric(t, "wind").scrape()
	for _, query := range dashboardQueries(t) {
		names := regexp.MustCompile(`keelson_\w+`).FindAllString(query, -1)
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(exported) && !slices.Contains(ofRealNodes, name) {
				t.Errorf("no node exports %s", name)
			}
		}
		if len(names) == 0 {
			t.Errorf("%q names no metric", query)
		}
	}
}

func TestPromtoolAcceptsTheDashboardsQueries(t *testing.T) {
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: panel%d, expr: %q}\n", i, query)
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(file, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command(need.Program(t, "promtool"), "check", "rules", file).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestThePageShowsPointsRefusalsAndTheStandby(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Members[0].Report.PointsSaved, s.Members[1].Report.PointsSaved, s.Members[1].Report.PointsRefused = 1000, 234, 56
	}), nil)
	b.await("the points are summed", `says("#figures", "Points a second1,234") && says("#figures", "Refused a second56") && says("#figures", "Standbynone")`)
	b.show(calm(func(s *api.GetStatusResponse) {
		s.Problems = []*api.Problem{{Kind: "writes_refused", Message: "On writer-1: <img src=x>"}}
		s.Standbys = []*api.Standby{{Name: "north"}}
	}))
	b.await("the sender is named", `says("#figures", "whole writes") && says("#figures", "north") && says("#verdict", "<img src=x>") && !$("#verdict img")`)
}
