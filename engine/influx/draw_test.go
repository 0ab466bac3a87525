package influx_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	turbineCount = 8
	historyHours = 30
)

// draws makes up a history of points, and queries about it.
type draws struct {
	*rand.Rand
	start time.Time
}

// newDraws puts the history within one of InfluxDB's shards, on a weekend in which Europe's clocks change.
func newDraws(seed uint64) draws {
	starts := []time.Time{time.Date(2025, 3, 29, 9, 0, 0, 0, time.UTC), time.Date(2025, 10, 25, 9, 0, 0, 0, time.UTC)}
	return draws{rand.New(rand.NewPCG(seed, 0)), starts[seed%2]}
}

func (d draws) end() time.Time { return d.start.Add(historyHours * time.Hour) }

func (d draws) oneOf(choices ...string) string { return choices[d.IntN(len(choices))] }

// maybe returns one of the choices once in n times, and otherwise nothing.
func (d draws) maybe(n int, choices ...string) string {
	if d.IntN(n) > 0 {
		return ""
	}
	return d.oneOf(choices...)
}

func (d draws) instant() time.Time {
	return d.start.Add(time.Duration(d.Int64N(int64(historyHours * time.Hour)))).Truncate(time.Millisecond)
}

// reading is one line. No two series share an instant, and no two readings a power or a count of energy, since InfluxDB
// breaks such ties as it likes.
type reading struct {
	turbine int
	at      time.Time
	power   float64
	rest    string
}

func siteOf(turbine int) string { return fmt.Sprint("s", turbine%3) }

func (r reading) line(table string) string {
	tags := fmt.Sprintf(",site=%s,turbine=t%d", siteOf(r.turbine), r.turbine)
	if r.turbine%4 == 1 {
		tags += fmt.Sprint(",vendor=v", r.turbine/4)
	}
	return fmt.Sprintf("%s%s power=%v%s %d", table, tags, r.power, r.rest, r.at.UnixMilli())
}

func linesOf(table string, readings []reading) (lines []string) {
	for _, r := range readings {
		lines = append(lines, r.line(table))
	}
	return lines
}

// readings returns some in order of time. Some turbines report far more often than others, and each has a gap.
func (d draws) readings() (all []reading) {
	for turbine := range turbineCount {
		every, gap, energy := 40*time.Second*time.Duration(1+turbine), d.instant(), d.Int64N(1e9)
		for at := d.start; at.Before(d.end().Add(-time.Minute)); at = at.Add(every) {
			if energy += 1 + d.Int64N(5000); d.IntN(300) == 0 {
				energy = d.Int64N(1e8)
			}
			if since := at.Sub(gap); d.IntN(20) == 0 || since > 0 && since < 150*time.Minute {
				continue
			}
			state := d.oneOf("run", "run", "run", "idle", "fault")
			rest := fmt.Sprintf(`,wind=%v,energy=%di,online=%t,state="%s"`, d.Float64()*20, energy*turbineCount+int64(turbine), state != "fault", state)
			if turbine > 1 && d.IntN(5) == 0 {
				rest += fmt.Sprint(",heat=", d.NormFloat64()*10)
			}
			all = append(all, reading{turbine, at.Add(time.Duration(d.IntN(1000)*turbineCount+turbine) * time.Millisecond), d.Float64()*2000 - 50, rest})
		}
	}
	slices.SortFunc(all, func(a, b reading) int { return a.at.Compare(b.at) })
	return all
}

func (d draws) timeRange() string {
	edges := []time.Time{d.instant(), d.instant()}
	slices.SortFunc(edges, time.Time.Compare)
	switch d.IntN(6) {
	case 0:
		return fmt.Sprintf("time >= %ds AND time < %ds", edges[0].Truncate(time.Hour).Unix(), edges[1].Truncate(time.Hour).Unix()+3600)
	case 1:
		return fmt.Sprintf("time > '%s' - 3h AND time < '%s'", d.start.Format(time.RFC3339), edges[1].Add(9*time.Hour).Format(time.RFC3339))
	case 2:
		return fmt.Sprintf("time >= %[1]dms - %dm AND time <= %[1]dms", edges[1].UnixMilli(), 1+d.IntN(90))
	}
	return fmt.Sprintf("time >= %dms AND time <= %dms", edges[0].UnixMilli(), edges[1].UnixMilli())
}

func (d draws) tagTest() string {
	turbine := func() string { return fmt.Sprint("t", d.IntN(turbineCount+1)) }
	return d.oneOf(
		"turbine = '"+turbine()+"'", "turbine != '"+turbine()+"'", `"turbine"::tag =~ /^(`+turbine()+"|"+turbine()+")$/", "turbine !~ /[0-3]/",
		"site = '"+siteOf(d.IntN(3))+"'", "site =~ /.*/", "vendor = ''", "vendor != ''", "vendor =~ /^v1$/", "absent = ''", "absent = 'x'")
}

func (d draws) condition(tests ...func() string) string {
	test := func() string { return tests[d.IntN(len(tests))]() }
	return d.oneOf(test(), test(), test()+" AND "+test(), "("+test()+" OR "+test()+")", "("+test()+" AND "+test()+" OR "+test()+")")
}

func (d draws) fieldTest() string {
	return d.oneOf("wind >= 9", "power * 2 < 1000", "online = true", "state != 'run'", "state =~ /^f/", "heat > 0", "energy % 2 = 0", "abs(heat) < wind")
}

func (d draws) where() string {
	return " WHERE " + d.oneOf("", d.condition(d.tagTest)+" AND ", d.condition(d.tagTest)+" AND ", d.condition(d.tagTest, d.fieldTest)+" AND ") + d.timeRange()
}

func (d draws) from() string {
	return " FROM " + d.oneOf("turbines", "turbines", "turbines", `"autogen"."turbines"`, "grid..turbines", "/^(turbines|masts)$/", "masts, turbines")
}

func (d draws) number() string { return d.oneOf("power", "power", "wind", "energy", "heat") }

func (d draws) anyField() string { return d.oneOf(d.number(), d.number(), "state", "online") }

func (d draws) summary() string {
	return d.oneOf("count", "sum", "mean", "min", "max", "first", "last") + "(" + d.number() + ")"
}

func (d draws) aggregate() string {
	switch d.IntN(10) {
	case 0:
		return d.oneOf("median", "spread", "stddev") + "(" + d.number() + ")"
	case 1:
		return d.oneOf("percentile("+d.number()+", 90)", "count(distinct(state))", "sum(power::integer)", "mean(energy::float)", "sum(absent)")
	case 2:
		return d.oneOf("count", "first", "last") + "(" + d.anyField() + ")"
	case 3:
		return d.oneOf(d.summary()+" / 1000", d.summary()+" * "+d.summary(), "abs("+d.summary()+")")
	}
	return d.summary()
}

func (d draws) tags() string {
	return d.oneOf("site", "turbine", "*", "vendor", "site, vendor", "absent")
}

// steps returns a GROUP BY clause, and what must come last in the statement.
func (d draws) steps() (groupBy, zone string) {
	step := d.oneOf("1m", "90s", "10m", "1h", "2h", "1d", "1h, 15m", "6h, 2h", "7m")
	if !strings.Contains(step, ",") && step != "7m" {
		zone = d.maybe(3, " tz('Europe/Berlin')", " tz('Asia/Kolkata')", " tz('America/Chicago')")
	}
	return " GROUP BY time(" + step + ")" + d.maybe(2, ", "+d.tags()), zone
}

func (d draws) order() string {
	return d.maybe(4, " ORDER BY time DESC") + d.maybe(4, " LIMIT 1", " LIMIT 7", " LIMIT 300 OFFSET 4")
}

func (d draws) statement() string {
	groupBy, zone := d.steps()
	byTags := d.maybe(2, " GROUP BY "+d.tags())
	columns := d.aggregate() + d.maybe(3, ", "+d.aggregate()) + d.maybe(5, ", "+d.aggregate()+" AS x")
	switch d.IntN(14) {
	case 0:
		return d.show()
	case 1, 2:
		return "SELECT " + d.oneOf("*", d.anyField(), "heat, turbine, vendor", "wind * 3.6, state", "/^(heat|online)$/", "power::integer") +
			d.from() + d.where() + byTags + d.order()
	case 3, 4:
		return "SELECT " + columns + d.from() + d.oneOf("", d.where(), d.where()) + byTags
	case 5:
		return "SELECT " + d.oneOf("min", "max", "first", "last") + "(" + d.number() + "), " + d.oneOf("turbine", "site, vendor", "state, turbine") +
			d.from() + d.where() + d.oneOf(byTags, groupBy+" fill(none)")
	case 6:
		return "SELECT " + fmt.Sprintf(d.oneOf("derivative(%s, 1m)", "non_negative_difference(%s)", "moving_average(%s, 3)", "cumulative_sum(%s)"), d.summary()) +
			" FROM turbines" + d.where() + groupBy + zone
	case 7:
		return "SELECT " + fmt.Sprintf(d.oneOf("integral(%s, 1h)", "top(%s, 3)", "bottom(%s, turbine, 2)", "difference(%s)", "elapsed(%s, 1ms)"), d.number()) +
			" FROM turbines" + d.where() + byTags
	case 8:
		return "SELECT " + d.oneOf("sum", "max", "count", "mean") + "(x) FROM (SELECT " + d.summary() + " AS x FROM turbines" + d.where() +
			" GROUP BY " + d.maybe(2, "time(1h), ") + "site, turbine)" + d.maybe(2, " WHERE x > 10") + d.maybe(2, " GROUP BY site")
	case 9:
		return "SELECT " + d.oneOf("mean(*)", "count(*)", "last(*)", "max(/^(power|energy)$/)") + " FROM turbines" + d.oneOf(d.where(), " GROUP BY * SLIMIT 3 SOFFSET 1")
	}
	return "SELECT " + columns + d.from() + d.where() + groupBy + d.maybe(2, " fill(none)", " fill(0)", " fill(previous)", " fill(linear)") + d.order() + zone
}

func (d draws) show() string {
	where := d.maybe(2, " WHERE "+d.condition(d.tagTest))
	return "SHOW " + d.oneOf(
		"MEASUREMENTS"+d.maybe(2, " WITH MEASUREMENT =~ /(?i)TUR/", " WHERE turbine = 't2'", " LIMIT 1"),
		"FIELD KEYS"+d.maybe(2, " FROM turbines"), "TAG KEYS FROM turbines"+where, "SERIES FROM turbines"+where,
		"TAG VALUES"+d.maybe(2, " FROM turbines")+" WITH KEY "+d.oneOf("= turbine", "IN (site, vendor)", "=~ /e$/", "!= site")+where+d.maybe(3, " LIMIT 2 OFFSET 1"))
}
