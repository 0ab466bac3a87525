package influx_test

import (
	"fmt"
	"testing"
)

func TestAnswersThatInfluxDBsEvaluatorGetsWrong(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for minute := range 6 {
		c.write(fmt.Sprintf("counter,k=a n=%[1]d0i %[2]d\ncounter,k=b n=%[1]d00i %[2]d", minute, minute*60_000))
	}
	c.write("gaps,k=a v=1,w=5 0", "gaps,k=a v=3 120000", "gaps,k=b v=10 60000", "late,k=a v=1,w=2 9000", "late,k=b v=3,w=4 1000",
		"steady v=60 30000", "steady v=60 210000", "wind,site=s0 power=1 0", "wind,site=s1 power=2 0", `events site="s1",power="off" 0`,
		"large v=9223372036854775807i,u=5u 0", "large v=9223372036854775807i,u=3u 1", "large v=9223372036854775807i 2")
	for name, answers := range map[string]map[string]string{
		"a subquery reads nothing outside of the range around it": {
			"SELECT sum(x) FROM (SELECT difference(n) AS x FROM counter GROUP BY k) WHERE time >= 2m AND time < 6m GROUP BY time(2m)": "counter [120000 110] [240000 220]",
			"SELECT sum(x) FROM (SELECT difference(max(n)) AS x FROM counter GROUP BY time(2m), k) WHERE time >= 3m AND time < 6m":    "counter [180000 220]",
		},
		"a subquery fills each of its own series": {
			"SELECT sum(v) FROM (SELECT last(v) AS v FROM gaps GROUP BY time(1m), k fill(previous)) WHERE time >= 0 AND time < 3m GROUP BY time(1m)": "gaps [0 1] [60000 11] [120000 13]",
			"SELECT sum(v) FROM (SELECT last(v) AS v FROM gaps GROUP BY time(1m), k fill(linear)) WHERE time >= 0 AND time < 3m GROUP BY time(1m)":   "gaps [0 1] [60000 12] [120000 3]",
		},
		"a subquery's row stays whole": {
			"SELECT k, x, y FROM (SELECT max(v) AS x, mean(w) AS y FROM late GROUP BY k)":    "late [0 a 1 2] [0 b 3 4]",
			"SELECT k, x, y FROM (SELECT first(v) AS x, count(w) AS y FROM late GROUP BY k)": "late [0 a 1 1] [0 b 3 1]",
		},
		"an integral gives each series once": {
			"SELECT integral(n, 1m), count(n) FROM counter WHERE time >= 0 AND time < 4m GROUP BY time(2m), k": "counter map[k:a] [0 20 2] [120000 25 2]; counter map[k:b] [0 200 2] [120000 250 2]",
			"SELECT integral(v, 1m), count(v) FROM steady WHERE time >= 1s":                                    "steady [1000 180 2]",
		},
		"an integral gives each step its own area": {
			"SELECT integral(v, 1m) FROM steady WHERE time >= 0 AND time < 4m GROUP BY time(1m)":                    "steady [0 30] [60000 60] [120000 60] [180000 30]",
			"SELECT integral(v, 1m) FROM steady WHERE time >= 0 AND time < 4m GROUP BY time(3m) ORDER BY time DESC": "steady [180000 30] [0 150]",
		},
		"a name means what it does in its own table": {
			"SELECT power, n FROM (SELECT mean(power) AS power FROM wind WHERE site = 's1'), (SELECT count(site) AS n FROM events)": "events [0 <nil> 1]; wind [0 2 <nil>]",
			"SELECT last(power), last(power) * 2 FROM wind, events WHERE site = 's1'":                                               "events [0 off <nil>]; wind [0 2 4]",
		},
		"a page is of rows, and the previous step is the earlier one": {
			"SELECT max(v), max(w) FROM gaps WHERE time >= 0 AND time < 3m GROUP BY time(1m) fill(none) ORDER BY time DESC LIMIT 1": "gaps [120000 3 <nil>]",
			"SELECT max(v) FROM gaps WHERE k = 'a' AND time >= 0 AND time < 3m GROUP BY time(1m) fill(previous) ORDER BY time DESC": "gaps [120000 3] [60000 1] [0 1]",
		},
		"integers do not wrap around": {
			"SELECT sum(v) FROM large WHERE v > 0":                        "large [0 27670116110564327421]",
			"SELECT difference(u), non_negative_difference(u) FROM large": "large [1 -2 <nil>]",
		},
		"a time range is never ignored": {
			"SELECT v FROM gaps WHERE (time) >= 2m":                                         "gaps [120000 3]",
			"SELECT v FROM gaps WHERE time < 1m OR time >= 2m":                              "OR cannot join two time ranges: send a statement for each",
			"SELECT v FROM gaps WHERE (k = 'a' AND time >= 1m) OR (k = 'b' AND time >= 1m)": "gaps [60000 10] [120000 3]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for statement, want := range answers {
				server{t, c.url}.answers(statement, want)
			}
		})
	}
}
