package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

func TestEachWayToGetARowWrongIsCaught(t *testing.T) {
	feed := turbines.Feed{Shape: turbines.Shapes()[1], Gateways: 1, Start: 1.8e18}
	want, q := sumsOf(feed, spanAround(feed.Start, time.Second)), question{byTurbine: true, bySensor: true}
	if want.lines() != turbines.PointsPerPost {
		t.Fatalf("the model has %d lines", want.lines())
	}
	for name, spoil := range map[string]func([]*api.Row) []*api.Row{
		"right":   func(rows []*api.Row) []*api.Row { return rows },
		"count":   func(rows []*api.Row) []*api.Row { rows[0].Count++; return rows },
		"sum":     func(rows []*api.Row) []*api.Row { rows[0].Sum += 0.01; return rows },
		"min":     func(rows []*api.Row) []*api.Row { rows[0].Min -= 0.01; return rows },
		"max":     func(rows []*api.Row) []*api.Row { rows[0].Max += 0.01; return rows },
		"swapped": func(rows []*api.Row) []*api.Row { rows[0].Tags, rows[1].Tags = rows[1].Tags, rows[0].Tags; return rows },
		"missing": func(rows []*api.Row) []*api.Row { return rows[1:] },
		"twice":   func(rows []*api.Row) []*api.Row { return append(rows, rows[0]) },
		"none":    func([]*api.Row) []*api.Row { return nil },
	} {
		var rows []*api.Row
		for g, s := range want.answer(q) {
			rows = append(rows, &api.Row{
				Tags:  map[string]string{turbines.TurbineTag: g.turbine, turbines.SensorTag: g.sensor},
				Count: uint64(s.count), Sum: float64(s.sum) / 100, Min: float64(s.min) / 100, Max: float64(s.max) / 100,
			})
		}
		var v verdicts
		if want.judge(&v, "t", q, spoil(rows)); (v.wrong == 0) != (name == "right") {
			t.Errorf("%s: %d of %d rows were rejected", name, v.wrong, v.checked)
		}
	}
}

// spoiling is a real cluster whose first write is changed on its way, each time: a busy writer sheds it, and it is sent again.
type spoiling struct {
	Local
	spoil func(lines []byte) []byte
	// having, if set, passes over the writes that lack it.
	having []byte
	once   sync.Once
	first  []byte
}

func (s *spoiling) Start(ctx context.Context, setup Setup, f Fault) (Cluster, error) {
	cluster, err := s.Local.Start(ctx, setup, f)
	if err == nil {
		for _, writer := range cluster.Writers() {
			writer.(*keelsonNode).gateways.RegisterProtocol("http", s)
		}
	}
	return cluster, err
}

func (s *spoiling) RoundTrip(request *http.Request) (*http.Response, error) {
	lines, _ := io.ReadAll(request.Body)
	if bytes.Contains(lines, s.having) {
		s.once.Do(func() { s.first = bytes.Clone(lines) })
		if bytes.Equal(lines, s.first) {
			lines = s.spoil(lines)
		}
	}
	return http.Post(request.URL.String(), "text/plain", bytes.NewReader(lines))
}

func localSystem(t *testing.T) Local {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "keelson")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/keelson").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return Local{Binary: binary, BucketBinary: binary}
}

func smallFarm(feed string, scenarios ...string) Options {
	return Options{
		Scenarios: scenarios, Setup: Setup{Writers: 3, Readers: 1, Compactors: 1}, Pace: Pace{Rate: 20}, Trials: 1, Seed: 1,
		Maintenance: Maintenance{
			Feed: feed, Gateways: 1, Window: []time.Duration{2 * time.Second, 4 * time.Second}, Windows: 2,
			Keep: time.Hour, Tables: 20, Queries: 20, Patience: time.Minute,
		},
	}
}

func TestOneWrongValueInARealClusterVoidsTheRun(t *testing.T) {
	need.Long(t)
	local := localSystem(t)
	for name, spoil := range map[string]func([]byte) []byte{
		"a hundredth": func(lines []byte) []byte { lines[bytes.IndexByte(lines, '.')+2] ^= 1; return lines },
		"a lost line": func(lines []byte) []byte { return lines[bytes.IndexByte(lines, '\n')+1:] },
	} {
		t.Run(name, func(t *testing.T) {
			report, err := Run(t.Context(), &spoiling{Local: local, spoil: spoil}, smallFarm("A", "windows"), io.Discard)
			if report.Wrong == 0 || err == nil || !strings.Contains(err.Error(), "the saved points make") {
				t.Fatalf("%d wrong answers, error %v", report.Wrong, err)
			}
		})
	}
}

func TestALostLineOfASeriesThatChurnsIsCaught(t *testing.T) {
	need.Long(t)
	loseLine := func(lines []byte) []byte { return lines[bytes.IndexByte(lines, '\n')+1:] }
	r := newRun(smallFarm("A"), &Report{}, io.Discard)
	churn := scenario{run: func(r *run, ctx context.Context) error {
		if err := r.startPods(ctx, &pulse{}); err != nil {
			return err
		}
		return await(ctx, "a wrong answer", func(context.Context) error {
			r.verdicts.mu.Lock()
			defer r.verdicts.mu.Unlock()
			if !strings.Contains(fmt.Sprint(r.verdicts.examples), "_pods has") {
				return fmt.Errorf("%d answers are wrong", r.verdicts.wrong)
			}
			return nil
		})
	}}
	if err := r.measure(t.Context(), &spoiling{Local: localSystem(t), spoil: loseLine, having: []byte(",pod=")}, []scenario{churn}); err != nil {
		t.Fatal(err)
	}
}

func TestEveryRowOfMaintenanceIsMeasured(t *testing.T) {
	need.Long(t)
	need.Program(t, "duckdb")
	report, err := Run(t.Context(), localSystem(t), smallFarm("B", "maintenance", "endure"), io.Discard)
	if err != nil || len(report.Skipped) > 0 {
		t.Fatalf("error %v in %+v", err, report)
	}
	for scenario, name := range map[string]string{
		"windows": "whole_p99_ms", "resent": "whole_p99_ms", "late": "late_point_worst_ms", "erase": "rewritten_percent",
		"backlog": "caught_up_ms", "handover": "terms", "due-crash": "maintenance_gap_worst_ms", "due-freeze": "query_p99_ms",
		"tables": "windows_per_s", "small-files": "files_per_s",
		"flushed": "times_duckdb", "compacted": "times_duckdb", "endure": "erased_worst_ms",
	} {
		if got := figure(t, report, scenario, name); got <= 0 {
			t.Errorf("%s of %s is %v", name, scenario, got)
		}
	}
	if size := figure(t, report, "endure", "standby_mib"); size <= 0 {
		t.Errorf("the standby holds %v MiB", size)
	}
}

func TestAWiderWindowKeepsWhatIsRetiredAndForgetsWhatIsErased(t *testing.T) {
	feed := turbines.Feed{Shape: turbines.Shapes()[0], Gateways: 1, Start: 1.8e18}
	b, hour := &books{feed: feed, wider: []time.Duration{time.Hour}, retired: map[model.Span]*sums{}}, spanAround(feed.Start, time.Hour)
	const minutes = 4
	for minute := range minutes {
		w := b.open(spanAround(feed.Start+int64(minute)*int64(time.Minute), time.Minute))
		b.fill(w)
		b.close(w)
	}
	b.erase(7)
	all, left := b.sumsIn(hour), int64(len(b.windows)-1)
	if perMinute := int64(60 * feed.Rate); left >= minutes-1 || all.ofTurbine(8)[0].count != minutes*perMinute || all.ofTurbine(7)[0].count != left*perMinute {
		t.Fatalf("%d windows are kept; the turbines have %+v and %+v", len(b.windows), all.ofTurbine(7)[0], all.ofTurbine(8)[0])
	}
}
