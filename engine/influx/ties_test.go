package influx_test

import (
	"fmt"
	"testing"
	"time"
)

// All turbines report at the same instants, and few values.
func TestTiesAreBrokenAsInfluxDBDoesWhereItHasOneAnswer(t *testing.T) {
	t.Parallel()
	one, three, c, d := startInfluxDB(t, "GOMAXPROCS=1"), startInfluxDB(t, "GOMAXPROCS=3"), startCluster(t), newDraws(0)
	var lines []string
	for at := d.start; at.Before(d.end()); at = at.Add(10 * time.Minute) {
		for _, turbine := range d.Perm(turbineCount)[1:] {
			rest := fmt.Sprintf(`,energy=%di,online=%t,state="%s"`, d.IntN(4), d.IntN(2) == 0, d.oneOf("run", "idle", "fault", ""))
			lines = append(lines, reading{turbine, at, float64(d.IntN(4)) / 2, rest}.line("turbines"))
		}
	}
	for _, s := range []server{one, three, c.server} {
		s.write(lines...)
	}
	c.rollUp("turbines", "turbines_1h", time.Hour)
	c.awaitWhole("turbines_1h", d.end())

	for range 100 {
		selector := d.oneOf(d.oneOf("min", "max")+d.oneOf("(power)", "(energy)", "(online)"), d.oneOf("first", "last")+d.oneOf("(power)", "(energy)", "(online)", "(state)"))
		from, tags := " FROM turbines WHERE "+d.timeRange()+d.maybe(3, " AND energy > 0"), " GROUP BY "+d.tags()
		inSteps := "SELECT " + selector + from + tags + d.oneOf(", time(10m)", ", time(2h)", ", time(1d)")
		extreme := "SELECT " + d.oneOf("min", "max") + "(power)" + from + tags
		for _, statement := range []string{inSteps, extreme} {
			for _, influxDB := range []server{one, three} {
				if wrong := difference(c.ask(statement), influxDB.ask(statement)); wrong != "" {
					t.Errorf("%s\n%s", statement, wrong)
				}
			}
		}
		// With no step, the value is the one that InfluxDB gives for a single step.
		got, want := c.ask("SELECT "+selector+from+tags), one.ask("SELECT "+selector+from+tags+", time(1000w)")
		for _, series := range append(got.Series, want.Series...) {
			series.Values[0][0] = nil
		}
		if wrong := difference(got, want); wrong != "" {
			t.Errorf("%s\n%s", selector+from+tags, wrong)
		}
	}

	// The other ties depend on InfluxDB's threads, or on series whose points are no part of the answer.
	middle := d.start.Add(historyHours*time.Hour/2 + time.Second)
	answers := func(influxDB server, form string) (all string) {
		for reach := time.Hour; reach < 10*time.Hour; reach += 10 * time.Minute {
			all += spell(influxDB.ask(fmt.Sprintf(form, fmt.Sprintf("turbines WHERE time > %d AND time < %d", middle.Add(-reach).UnixNano(), middle.Add(reach).UnixNano()))))
		}
		return all
	}
	for _, form := range []string{"SELECT max(power), turbine FROM %s", "SELECT last(power), turbine FROM %s GROUP BY time(1h)"} {
		if answers(one, form) == answers(three, form) {
			t.Errorf("InfluxDB's threads do not change %q, so Keelson should be held to its answer", form)
		}
	}
	for i, form := range []string{"SELECT first(power) FROM %s", "SELECT last(power) FROM %s", "SELECT power FROM %s LIMIT 7"} {
		before := answers(one, form)
		if one.write(fmt.Sprintf("turbines,site=a%[1]d power=1 %[2]d\nturbines,site=z%[1]d power=1 %[2]d", i, middle.UnixMilli())); answers(one, form) == before {
			t.Errorf("other series do not change InfluxDB's %q, so Keelson should be held to its answer", form)
		}
	}
}

func TestATieInAFieldOfSeveralTypesIsBrokenAlikeUnderACondition(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a y=8i,b=false,ok=1 0", `m,k=b y="z",b=true,ok=1 0`, "m,k=a b=5i,ok=1 60000")
	for _, form := range []string{
		"SELECT first(y) FROM m WHERE time >= 0 %s",
		"SELECT last(y) FROM m WHERE time >= 0 %s",
		"SELECT first(b) FROM m WHERE time >= 0 AND time < 2m %s GROUP BY time(1m)",
	} {
		plain, filtered := c.ask(fmt.Sprintf(form, "")), c.ask(fmt.Sprintf(form, "AND ok = 1"))
		if len(plain.Series) != 1 || len(filtered.Series) != 1 {
			t.Fatalf("%s: %q and %q", form, spell(plain), spell(filtered))
		}
		if spell(plain) != spell(filtered) {
			t.Errorf("%s gives %s, and %s under a condition that every row passes", form, spell(plain), spell(filtered))
		}
	}
}

func TestOneSelectorHasItsTimeHoweverItsFieldIsSpelled(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m x=1.5 5", "m x=3.5 6")
	c.answers("SELECT max(x::float), max(x), max(x::field) FROM m", "m [6 3.5 3.5 3.5]")
}
