package bench

import (
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func small(scenarios ...string) Options {
	return Options{
		Scenarios: scenarios, Pace: Pace{Rate: 500}, Points: 2000, Duration: 3 * time.Second, Trials: 2, Seed: 1,
		Pause: 100 * time.Millisecond, Ladder: []float64{100, 200}, Fleet: []int{3}, Churn: 2,
	}
}

func figure(t *testing.T, report Report, scenario, name string) float64 {
	t.Helper()
	for _, row := range report.Rows {
		if i := slices.IndexFunc(row.Figures, func(f Figure) bool { return f.Name == name }); i >= 0 && row.Scenario == scenario {
			return row.Figures[i].Value
		}
	}
	t.Fatalf("no %s of %s in %v", name, scenario, report.Rows)
	return 0
}

func TestPlantedWrongAnswersAreCaught(t *testing.T) {
	need.Long(t)
	for b, complaint := range map[bug]string{
		losesOneChange: "the saved changes make", keepsRemoved: "the saved changes make", addsTwice: "the saved changes make",
		altersFile: "the saved changes make", overstatesIndex: "the saved changes make", ignoresMinIndex: "when asked for",
		reusesIndex: "was acknowledged before", refusesValid: "was refused", hidesDelete: "after the delete", dropsPoint: "the saved points make",
	} {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), newFake(b), small("steady"), io.Discard)
			if report.Wrong == 0 || err == nil || !strings.Contains(err.Error(), complaint) {
				t.Fatalf("%d wrong answers, error %v; want %q", report.Wrong, err, complaint)
			}
		})
	}
}

func TestRightAnswersPass(t *testing.T) {
	need.Long(t)
	t.Parallel()
	options := small("steady", "listing", "cold", "churn", "ladder", "freeze")
	options.Files, options.Duration = 5000, time.Second
	report, err := Run(t.Context(), newFake(""), options, io.Discard)
	if err != nil || report.Checked < 2*tableCount || report.Unchecked != 0 || !slices.Equal(report.Skipped, []string{"freeze"}) {
		t.Fatalf("error %v in %+v", err, report)
	}
	line, err := json.Marshal(report)
	if err != nil || !strings.Contains(string(line), `{"scenario":"cold","trials":2,"ready_median_ms":`) {
		t.Fatalf("error %v in %s", err, line)
	}
}

func TestGapsAreNeverUnderstated(t *testing.T) {
	t.Parallel()
	report, err := Run(t.Context(), newFake(""), small("crash"), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"saved_median_ms", "save_gap_median_ms", "delete_gap_median_ms"} {
		if got := figure(t, report, "crash", name); got < float64(fakeOutage.Milliseconds()) {
			t.Errorf("%s = %v, but each outage lasted %v", name, got, fakeOutage)
		}
	}
	if terms := figure(t, report, "crash", "terms"); terms != 2 {
		t.Errorf("%v terms in 2 crashes", terms)
	}
}

func TestAFaultFromOutsideIsReported(t *testing.T) {
	t.Parallel()
	system, r := newFake(""), newRun(small(), &Report{}, io.Discard)
	r.cluster, r.writers, r.readers = system, system.Writers(), system.Readers()
	l := r.startLoad(t.Context(), r.Pace)
	defer l.stop()
	// Besides the time, this waits for the answers to what was sent meanwhile.
	runFor := func(d time.Duration) { _, _ = l.during(func() error { time.Sleep(d); return nil }) }
	s, err := l.observe(t.Context(), func() error {
		runFor(200 * time.Millisecond)
		_, err := system.Inject(t.Context(), Crash, system)
		runFor(2 * fakeOutage)
		runFor(fakeOutage)
		return err
	})
	if err != nil || s.gaps.visible.count() != 1 || s.gaps.visible.worst() < fakeOutage {
		t.Fatalf("error %v, gaps %v; want one of at least %v", err, s.gaps.visible.values, fakeOutage)
	}
}

func TestScheduleIsUnevenAndKeepsItsPace(t *testing.T) {
	pace, made := Pace{Rate: 300, Burst: 3000}, newTraffic("t", 1)
	start := time.Unix(1e9, 0)
	var all, inBursts, inBusiest, backfill float64
	for due := start; due.Sub(start) < 100*time.Second; all++ {
		change, next := made.next(due, pace, 24*time.Hour)
		if due = next; due.Unix()%10 == 0 {
			inBursts++
		}
		if change.Add[0].Table == made.tables[0] {
			inBusiest++
		}
		if change.Add[0].Span.Max < due.Add(-time.Second).UnixNano() {
			backfill++
		}
	}
	for name, share := range map[string][2]float64{
		"rate": {all / 100, pace.mean()}, "burst": {inBursts / 10, 3000}, "busiest table": {inBusiest / all, 0.18}, "backfill": {backfill / all, backfillShare},
	} {
		if got, want := share[0], share[1]; got < 0.9*want || got > 1.1*want {
			t.Errorf("%s: got %v, want about %v", name, got, want)
		}
	}
}

func TestQuantiles(t *testing.T) {
	var s samples
	for i := range 200 {
		s.add(time.Duration(200 - i))
	}
	if s.median() != 100 || s.p99() != 198 || s.worst() != 200 {
		t.Fatalf("median %d, p99 %d, worst %d of 1 to 200", s.median(), s.p99(), s.worst())
	}
}

func TestUnknownScenarioIsNamed(t *testing.T) {
	if _, err := scenariosNamed([]string{"Gaps", "crush"}); err == nil || !strings.Contains(err.Error(), `"crush"`) {
		t.Fatalf("got %v", err)
	}
}

func TestAFirstCopyStoresEveryObjectAndNeverPassesTheLink(t *testing.T) {
	need.Long(t)
	options := small("first-copy", "large-copy")
	options.Duration, options.Planted = 10*time.Millisecond, 1500
	report, err := Run(t.Context(), newFake(""), options, io.Discard)
	if err != nil || report.Checked != 4 || figure(t, report, "large-copy", "files") != 1501 {
		t.Fatalf("error %v in %+v", err, report)
	}
	if share := figure(t, report, "first-copy-40000kB", "share_of_link_percent"); share <= 0 || share > 100 {
		t.Errorf("a copy has used %v%% of the link", share)
	}
}
