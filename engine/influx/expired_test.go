package influx_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// modelFunctions say what each function means for the values of a step, which are in order of time.
var modelFunctions = map[string]func([]float64) float64{
	"count": func(v []float64) float64 { return float64(len(v)) },
	"sum":   total,
	"mean":  func(v []float64) float64 { return total(v) / float64(len(v)) },
	"min":   slices.Min[[]float64],
	"max":   slices.Max[[]float64],
	"first": func(v []float64) float64 { return v[0] },
	"last":  func(v []float64) float64 { return v[len(v)-1] },
	"median": func(v []float64) float64 {
		slices.Sort(v)
		return (v[len(v)/2] + v[(len(v)-1)/2]) / 2
	},
}

func total(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum
}

// panel asks for a function of the power by site.
type panel struct {
	function    string
	from, until time.Time
	step        time.Duration
}

func (p panel) String() string {
	return fmt.Sprintf("SELECT %s(power) FROM turbines WHERE time >= %dms AND time < %dms GROUP BY time(%.0fs), site fill(none)",
		p.function, p.from.UnixMilli(), p.until.UnixMilli(), p.step.Seconds())
}

// of answers the panel from every point that was ever saved and not deleted.
func (p panel) of(readings []reading) (result client.InfluxResult) {
	sites := map[string]map[int64][]float64{}
	for _, r := range readings {
		if site, step := siteOf(r.turbine), r.at.Truncate(p.step).UnixMilli(); !r.at.Before(p.from) && r.at.Before(p.until) {
			if sites[site] == nil {
				sites[site] = map[int64][]float64{}
			}
			sites[site][step] = append(sites[site][step], r.power)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		series := client.InfluxSeries{Name: "turbines", Tags: map[string]string{"site": site}, Columns: []string{"time", p.function}}
		for _, step := range slices.Sorted(maps.Keys(sites[site])) {
			series.Values = append(series.Values, []any{json.Number(fmt.Sprint(step)), json.Number(fmt.Sprint(modelFunctions[p.function](sites[site][step])))})
		}
		result.Series = append(result.Series, series)
	}
	return result
}

// The history ends up in three ages: one with only hours, one with windows of 5 minutes too, and one with raw points too.
func TestAnswersDoNotShrinkWhereRawPointsHaveExpired(t *testing.T) {
	const fine = 5 * time.Minute
	for seed := range need.Seeds(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, d := startCluster(t), newDraws(seed)
			fineFrom, rawFrom := d.start.Add(100*24*time.Hour), d.start.Add(200*24*time.Hour)
			var readings []reading
			for _, start := range []time.Time{d.start, fineFrom, rawFrom} {
				age := draws{d.Rand, start}.readings()
				c.write(linesOf("turbines", age)...)
				readings = append(readings, age...)
			}
			c.rollUp("turbines", "turbines_fine", fine)
			c.rollUp("turbines_fine", "turbines_1h", time.Hour)
			c.awaitWhole("turbines_1h", rawFrom.Add(historyHours*time.Hour))
			c.expire("turbines", rawFrom.Add(-40*24*time.Hour), fineFrom.Add(historyHours*time.Hour))
			c.expire("turbines_fine", fineFrom.Add(-40*24*time.Hour), d.end())
			c.delete("turbines", map[string]string{"turbine": "t3"}, model.AllTime())
			readings = slices.DeleteFunc(readings, func(r reading) bool { return r.turbine == 3 })

			// narrowest returns the window that is left at a time.
			narrowest := func(at time.Time) time.Duration {
				switch {
				case at.Before(fineFrom):
					return time.Hour
				case at.Before(rawFrom):
					return fine
				}
				return time.Millisecond
			}
			// splits reports whether the window that is left at an edge has points of one series on both sides of it.
			splits := func(edge time.Time) bool {
				start := edge.Truncate(narrowest(edge))
				before, after := panel{"count", start, edge, time.Hour}, panel{"count", edge, start.Add(narrowest(edge)), time.Hour}
				byTurbine := map[int][]reading{}
				for _, r := range readings {
					byTurbine[r.turbine] = append(byTurbine[r.turbine], r)
				}
				return slices.ContainsFunc(slices.Collect(maps.Values(byTurbine)), func(own []reading) bool {
					return before.of(own).Series != nil && after.of(own).Series != nil
				})
			}
			instant := func() time.Time { return draws{d.Rand, []time.Time{d.start, fineFrom, rawFrom}[d.IntN(3)]}.instant() }
			for range 300 {
				edges := []time.Time{instant(), instant()}
				if slices.SortFunc(edges, time.Time.Compare); edges[1].Sub(edges[0]) < 2*time.Hour {
					continue
				}
				steps := []time.Duration{90 * time.Second, 10 * time.Minute, time.Hour, 6 * time.Hour}
				p := panel{d.oneOf(slices.Sorted(maps.Keys(modelFunctions))...), edges[0], edges[1], steps[d.IntN(len(steps))]}
				got := c.askNearest(p.String())
				asked, stated, unfit := p, "", p.step%narrowest(p.from) != 0
				switch plain := c.ask(p.String()); {
				case unfit && p.function != "median" && !strings.Contains(plain.Error, "turbines_"):
					t.Errorf("%s\ngot %.200s, though it did not ask for the nearest step", asked, spell(plain))
				case (!unfit || p.function == "median") && spell(plain) != spell(got):
					t.Errorf("%s\ngot %.200s, and as the nearest %.200s", asked, spell(plain), spell(got))
				}
				switch {
				case p.function == "median" && p.from.Before(rawFrom):
					p.from, stated = rawFrom, "the answer is for time >= "
				case unfit && p.function != "count" && p.function != "sum":
					p.step = narrowest(p.from)
					stated = "the answer is for steps of " + influxql.FormatDuration(p.step)
				}
				if unfit && stated == "" || p.until.Before(p.from) {
					if !strings.Contains(got.Error, "turbines_") {
						t.Errorf("%s\ngot %.200s, want a refusal that names a rollup", asked, spell(got))
					}
					continue
				}
				rest := p
				if splits(p.from) {
					rest.from = p.from.Truncate(p.step).Add(p.step)
				}
				if splits(p.until) {
					rest.until = p.until.Truncate(p.step)
				}
				if rest.of(readings).Series == nil && (rest != p && strings.Contains(got.Error, "cuts the window") || p != asked && strings.Contains(got.Error, "turbines_")) {
					continue
				}
				messages := fmt.Sprint(got.Messages)
				warns := strings.Contains(messages, stated) && (rest != p) == strings.Contains(messages, "left out") && (rest != asked) == (len(got.Messages) > 0)
				if wrong := difference(got, rest.of(readings)); wrong != "" || !warns {
					t.Errorf("%s\n%s %v", asked, wrong, got.Messages)
				}
			}
			for _, columns := range []string{"integral(power)", "cumulative_sum(power)", "count(distinct(state))"} {
				c.refuses("SELECT "+columns+" FROM turbines", "turbines_")
			}
			c.refuses("SELECT mean(power) FROM turbines WHERE wind > 3", "turbines_")
			c.refuses(fmt.Sprintf("SELECT power FROM turbines WHERE time < %ds LIMIT 1", rawFrom.Unix()), "turbines_")
			raw := slices.IndexFunc(readings, func(r reading) bool { return !r.at.Before(rawFrom) })
			c.answers("SELECT power FROM turbines LIMIT 1", fmt.Sprintf("turbines [%d %v]", readings[raw].at.UnixMilli(), readings[raw].power))
			highest := slices.MaxFunc(readings, func(a, b reading) int { return cmp.Compare(a.power, b.power) })
			exact := fmt.Sprintf("turbines [%d %v]", highest.at.UnixMilli(), highest.power)
			nearest := fmt.Sprintf("turbines [%d %v]", highest.at.Truncate(narrowest(highest.at)).UnixMilli(), highest.power)
			if got := spell(c.askNearest("SELECT max(power) FROM turbines")); got != nearest && got != exact {
				t.Errorf("the nearest max is %s, want %s", got, nearest)
			}
			if got := spell(c.ask("SELECT max(power) FROM turbines")); got != exact && !strings.Contains(got, "the time of a min or max is not known") {
				t.Errorf("the max is %s, want %s or a refusal", got, exact)
			}
			latest := readings[len(readings)-1]
			c.answers("SELECT power FROM turbines ORDER BY time DESC LIMIT 1", fmt.Sprintf("turbines [%d %v]", latest.at.UnixMilli(), latest.power))
			c.answers("SHOW TAG VALUES WITH KEY = turbine WHERE site = 's0'", "turbines [turbine t0] [turbine t6]")
		})
	}
}
