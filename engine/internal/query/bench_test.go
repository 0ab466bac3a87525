package query

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

const (
	fleetSize, fleetMinutes = 14_000, 30
	minute                  = int64(time.Minute)
)

// BenchmarkPanels times half an hour of a fleet's rollup, as it is first written and once it has been merged into stripes.
// The bytes are cached, and so are the results of a refresh.
func BenchmarkPanels(b *testing.B) {
	n := rolledUpFleet(b)
	for _, layout := range []string{"new", "merged"} {
		if layout == "merged" {
			n.MustMerge(b, model.Merge{Inputs: n.FilesOf("minutes", model.AllTime()), Files: model.StripeCount}, turbines.TurbineTag)
		}
		run := func(name string, how Aggregation, vary func(s *Selector, how *Aggregation, i int)) {
			b.Run(layout+"/"+name, func(b *testing.B) {
				service, requests, fetched := New(n, n), n.Requests, n.Fetched
				ask := func(i int) {
					selector := Selector{Table: "minutes", Span: model.Span{Max: fleetMinutes*minute - 1}, Fields: turbines.Fields[:1]}
					vary(&selector, &how, i)
					snapshot, _ := service.Snapshot(b.Context(), model.Freshness{})
					defer snapshot.Close()
					if groups, err := snapshot.Aggregate(b.Context(), selector, how); err != nil || len(groups) == 0 {
						b.Fatal(err)
					}
				}
				ask(0)
				requests, fetched = n.Requests-requests, n.Fetched-fetched
				for i := 1; b.Loop(); i++ {
					ask(i)
				}
				b.ReportMetric(float64(requests), "cold-GETs")
				b.ReportMetric(float64(fetched)/1e6, "cold-MB")
			})
		}
		bySite := Aggregation{GroupBy: []string{turbines.SiteTag}, Step: Step{Every: 10 * time.Minute}, Needs: Sums}
		run("sites", bySite, func(_ *Selector, how *Aggregation, _ int) { how.Step.Offset += how.Step.Every })
		run("sites-refreshed", bySite, func(*Selector, *Aggregation, int) {})
		run("turbine", Aggregation{Step: Step{Every: time.Minute}, Needs: Sums}, func(s *Selector, _ *Aggregation, i int) {
			s.Tags = map[string][]string{turbines.TurbineTag: {turbines.Turbine(i * 7919 % fleetSize)}}
		})
		run("latest-refreshed", Aggregation{GroupBy: []string{turbines.TurbineTag}, Needs: Last}, func(s *Selector, _ *Aggregation, _ int) {
			s.Span = model.Span{Min: model.AllTime().Min, Max: s.Span.Max - minute}
		})
	}
}

func rolledUpFleet(b *testing.B) *fakeNode {
	n, fleet := newFakeNode(), turbines.Fleet{Seed: 1, Turbines: fleetSize, Tables: 1}
	n.AtLevel = 5
	for m := range int64(fleetMinutes) {
		var lines []byte
		for turbine := range int64(fleetSize) {
			lines = fleet.Reading(uint64(m*fleetSize+turbine), m*minute).AppendLine(lines)
		}
		n.MustLoad(b, string(lines))
		task := model.RollupTask{Table: turbines.Table(0), Into: "minutes", Window: time.Minute, Span: model.Span{Min: m * minute, Max: (m+1)*minute - 1}}
		task.Inputs = n.FilesOf(task.Table, task.Span)
		output, err := n.Executor.Rollup(b.Context(), n, task)
		if err != nil {
			b.Fatal(err)
		}
		n.Land(task.Into, output, nil)
	}
	n.Grains["minutes"], n.Budget = time.Minute, budget.New(budget.Config{Role: model.Reader})
	return n
}
