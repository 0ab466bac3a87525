package influx_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"
)

// In Asunción the clocks skipped the first hour of October 2023, and in Havana they repeated that of November 2020.
func TestMonthsAndYearsFollowTheCalendarOfTheZone(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	start, end := time.Date(2020, 10, 20, 0, 0, 0, 0, time.UTC), time.Date(2024, 3, 10, 0, 0, 0, 0, time.UTC)
	var times []time.Time
	var lines []string
	for at := start; at.Before(end); at = at.Add(30 * time.Minute) {
		times, lines = append(times, at), append(lines, fmt.Sprintf("m v=1i %d", at.UnixMilli()))
	}
	c.write(lines...)
	verify := func(zones ...string) {
		for _, name := range zones {
			zone, err := time.LoadLocation(name)
			check(t, err)
			for step, months := range map[string]int{"1mo": 1, "3mo": 3, "1y": 12} {
				want, count := "m", 0
				numberOf := func(at time.Time) int { return (12*at.In(zone).Year() + int(at.In(zone).Month()) - 1) / months }
				from := start
				for numberOf(from.Add(-15*time.Minute)) == numberOf(start) {
					from = from.Add(-15 * time.Minute)
				}
				for i, at := range times {
					if count++; i+1 < len(times) && numberOf(times[i+1]) == numberOf(at) {
						continue
					}
					want, count = fmt.Sprintf("%s [%d %d]", want, from.UnixMilli(), count), 0
					for from = at; numberOf(from) == numberOf(at) && i+1 < len(times); {
						from = from.Add(15 * time.Minute)
					}
				}
				c.answers(fmt.Sprintf("SELECT sum(v) FROM m WHERE time < %ds GROUP BY time(%s) tz('%s')", end.Unix(), step, name), want)
			}
		}
	}
	zones := []string{"UTC", "Europe/Stockholm", "America/Asuncion", "America/Havana", "Pacific/Auckland"}
	verify(append(zones, "Asia/Kathmandu")...)

	ms := func(month time.Month, hour int) int64 {
		return time.Date(2023, month, 1, hour, 0, 0, 0, time.UTC).UnixMilli()
	}
	const spring = " FROM m WHERE time >= '2023-02-01' AND time < '2023-04-01' GROUP BY "
	c.answers("SELECT difference(count(v))"+spring+"time(1mo)", fmt.Sprintf("m [%d -144] [%d 144]", ms(2, 0), ms(3, 0)))
	c.answers("SELECT integral(v, 30m)"+spring+"TIME( 1mo ) LIMIT 1", fmt.Sprintf("m [%d 1344]", ms(2, 0)))
	c.answers("SELECT count(v)"+spring+"time(1mo, 6h)", fmt.Sprintf("m [%d 12] [%d 1344] [%d 1476]", ms(1, 6), ms(2, 6), ms(3, 6)))
	c.answers("SELECT max(count) FROM (SELECT count(v)"+spring+"time(1mo)) WHERE time < '2024-01-01' GROUP BY time(1y)", fmt.Sprintf("m [%d 1488]", ms(1, 0)))
	c.answers("SELECT count(v) FROM m WHERE time >= '2024-03-01' AND time < '2024-05-02' GROUP BY time(1mo)", "m [1709251200000 432] [1711929600000 0] [1714521600000 0]")
	c.refuses("SELECT holt_winters(count(v), 2, 2)"+spring+"time(1mo)", "steps of one length")
	c.refuses("SELECT count(v)"+spring+"time(1mo, now())", "must be a duration")
	for _, step := range []string{"time(1mo, 31d)", "time(1mo, -31d)", "time(1y, 366d)"} {
		c.refuses("SELECT count(v)"+spring+step, "shorter than the step")
	}
	for statement, phrase := range map[string]string{
		"SELECT count(v) FROM m WHERE time > now() - 1y": "only a step", "SELECT count(v) FROM m GROUP BY time(999y)": "up to 100 years",
		"SELECT count(v) FROM m WHERE note = 'time(1y)' GROUP BY time(1mo)": "in params",
	} {
		if r := c.send(http.MethodPost, "/query", "q="+url.QueryEscape(statement)); r.status != http.StatusBadRequest || !strings.Contains(r.body, phrase) {
			t.Errorf("%s\ngot %d %s", statement, r.status, r.body)
		}
	}

	c.rollUp("m", "m_1h", time.Hour)
	c.rollUp("m_1h", "m_1d", 24*time.Hour)
	c.awaitWhole("m_1d", end)
	c.expire("m", end.Add(48*time.Hour), end)
	verify(zones...)
	c.refuses("SELECT sum(v) FROM m GROUP BY time(1mo) tz('Asia/Kathmandu')", "m_1h")
}
