package influx_test

import (
	"fmt"
	"testing"
	"time"
)

func TestArithmeticOnIntegersNeverWraps(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m rx=900u,tx=1000u,mixed=-3i 0", "m rx=20u,tx=10u,mixed=5u 60000")
	c.write("n most=9223372036854775807i,least=-9223372036854775808i,top=18446744073709551615u 0")
	for statement, want := range map[string]string{
		"SELECT last(rx) - first(rx), sum(rx) - sum(tx), max(tx) * -1 FROM m":                  "m [0 -880 -90 -1000]",
		"SELECT rx - tx, -rx, mixed - 10, abs(rx - tx) FROM m":                                 "m [0 -100 -900 -13 100] [60000 10 -20 -5 10]",
		"SELECT (rx - tx) / 8, rx / tx, rx / -8, (rx - tx) % tx, rx % -7 FROM m":               "m [0 -12 0 -112 -100 4] [60000 1 2 -2 0 6]",
		"SELECT rx / 0, rx % 0, rx & 4 FROM m":                                                 "m [0 0 0 4] [60000 0 0 4]",
		"SELECT rx FROM m WHERE rx - tx < 0":                                                   "m [0 900]",
		"SELECT rx FROM m WHERE rx / -8 = -2":                                                  "m [60000 20]",
		"SELECT sum(d) FROM (SELECT rx - tx AS d FROM m)":                                      "m [0 -90]",
		"SELECT d * 25 / tx FROM (SELECT rx - tx AS d, tx FROM m WHERE time < 1m)":             "m [0 -2]",
		"SELECT max(tx) FROM m WHERE time >= 0 AND time < 3m GROUP BY time(1m) fill(-1)":       "m [0 1000] [60000 10] [120000 -1]",
		"SELECT most + most, most - least, abs(least), top - 1, most + 1 - 2, most * 4 FROM n": "n [0 18446744073709551614 18446744073709551615 9223372036854775808 18446744073709551614 9223372036854775806 36893488147419103000]",
		"SELECT most FROM n WHERE top = -1 OR most + 1 < 0":                                    "",
	} {
		c.answers(statement, want)
	}
}

func TestAQuotientOfUnsignedIntegersIsAnInteger(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m status=5u,n=5i,ok=1 0", "m status=3u,n=9223372036854775807i,ok=1 60000", "m status=12u,ok=1 120000")
	bits := "m [0 1] [60000 0] [120000 1]"
	c.answers("SELECT (status / 4) & 1 FROM m", bits)
	c.answers("SELECT floor(status / 4) & 1 FROM m", bits)
	c.answers("SELECT high & 1 FROM (SELECT status / 4 AS high FROM m)", bits)
	c.answersAlike("(last(status) / 4) & 1", "GROUP BY time(1m) fill(none)", bits)
	c.answers("SELECT sum(alarm) FROM (SELECT (status / 4) & 1 AS alarm FROM m)", "m [0 2]")

	// The type decides, and not a value's sign or size.
	c.answers("SELECT (status - 10 + 20) / 4, abs(status - 10) / 4 FROM m", "m [0 3 1] [60000 3 1] [120000 5 0]")
	c.answers("SELECT d / 4 FROM (SELECT status - 10 AS d FROM m)", "m [0 -1] [60000 -1] [120000 0]")
	c.answers("SELECT n / 2, n::unsigned / 2 FROM m WHERE time < 1m", "m [0 2.5 2]")
	c.answers("SELECT (n + n) / 4611686018427387904 / 8 FROM m WHERE time = 1m", "m [60000 0.5]")
}

func TestASubquerysIntegersStayIntegersBesideOneThatOutgrowsTheirType(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m status=5u,n=1152921504606846977u,i=1152921504606846977i 0", "m status=2u,n=1152921504606846979u,i=9223372036854775807i 120000")
	c.write("m n=0.5 600000") // A float that no query reads.
	filled := func(field string) string {
		return "(SELECT last(" + field + ") AS s FROM m WHERE time >= 0 AND time < 3m GROUP BY time(1m) fill(-1))"
	}
	c.answers("SELECT s & 4 FROM "+filled("status")+" WHERE s >= 0 AND s < 100", "m [0 4] [120000 0]")
	c.answers("SELECT d & 1 FROM (SELECT status - 4 AS d FROM m)", "m [0 1] [120000 0]")
	c.answers("SELECT min(d) FROM (SELECT status - 4 AS d FROM m) WHERE time >= 0 AND time < 3m GROUP BY time(30s) fill(linear)",
		"m [0 1] [30000 0] [60000 0] [90000 -1] [120000 -2] [150000 <nil>]")
	c.answers("SELECT first(s), last(s) - first(s) FROM "+filled("n"), "m [0 1152921504606846977 2]")
	c.answers("SELECT min(s), max(s), sum(s), spread(s), mean(s), median(s) FROM "+filled("status"), "m [0 -1 5 6 6 2 2]")
	c.answers("SELECT difference(s) FROM "+filled("status"), "m [60000 -6] [120000 3]")
	c.answers("SELECT min(s) FROM (SELECT s FROM "+filled("status")+")", "m [60000 -1]")
	c.answers("SELECT first(d), last(d) FROM (SELECT i + 2 AS d FROM m)", "m [0 1152921504606846979 9223372036854775809]")
}

func TestAFieldOfOnlyBooleansIsNoNumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m power=100,alarm=false,up=true 0")
	c.answers("SELECT log10(max(*)) FROM m", "m [0 <nil> 2 <nil>]")
	c.answers("SELECT abs(alarm), abs(alarm | up), up & 1 FROM m", "m [0 <nil> <nil> false]")
	c.answers("SELECT round(last(alarm)) FROM m", "m [0 <nil>]")
	c.answers("SELECT abs(a) FROM (SELECT alarm AS a FROM m)", "m [0 <nil>]")
}

// answersAlike asks with and without a condition that every row passes, and for which the raw points are read.
func (c cluster) answersAlike(columns, rest, want string) {
	c.t.Helper()
	for _, condition := range []string{"", "AND ok = 1"} {
		c.answers(fmt.Sprintf("SELECT %s FROM m WHERE time >= 0 AND time < 4m %s %s", columns, condition, rest), want)
	}
}

func TestASpreadOfIntegersMayOutgrowItsType(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m n=-9223372036854775808i,ok=1 0", "m n=5i,ok=1 1000", "m n=1i,ok=1 60000", "m n=4i,ok=1 61000")
	ask := func() {
		c.answersAlike("spread(n::integer)", "", "m [0 9223372036854775813]")
		c.answersAlike("spread(n), min(n) + 1", "", "m [0 9223372036854775813 -9223372036854775807]")
		c.answersAlike("spread(n)", "GROUP BY time(1m) fill(none)", "m [0 9223372036854775813] [60000 3]")
		c.answersAlike("spread(n) - 1", "GROUP BY time(1m) fill(none)", "m [0 9223372036854775812] [60000 2]")
	}
	ask()
	c.rollUp("m", "m_1m", time.Minute)
	c.awaitWhole("m_1m", time.Unix(240, 0))
	ask()
}

func TestABooleanAmongNumbersIsZeroOrOneInArithmetic(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m running=1i,ok=1 0", "m running=0i,ok=1 30000", "m running=false,up=true,ok=1 60000", "m running=true,up=false,ok=1 120000")
	c.answers("SELECT running, running * 100, abs(running), running + running, running & 1 FROM m",
		"m [0 1 100 1 2 1] [30000 0 0 0 0 0] [60000 0 0 0 0 0] [120000 1 100 1 2 1]")
	c.answers("SELECT mean(v) FROM (SELECT running * 100 AS v FROM m)", "m [0 50]")
	c.answers("SELECT running * 100 FROM m WHERE time >= 1m", "m [60000 0] [120000 100]")
	c.answers("SELECT abs(running) FROM m WHERE time >= 1m", "m [60000 0] [120000 1]")
	c.answersAlike("last(running) * 100", "", "m [120000 100]")
	c.answersAlike("difference(last(running))", "GROUP BY time(2m)", "m [120000 1]")
	c.answersAlike("last(running) * 100", "GROUP BY time(2m)", "m [0 0] [120000 100]")

	c.answers("SELECT running FROM m WHERE running = true", "m [120000 true]")
	c.answers("SELECT running | up FROM m WHERE time >= 1m", "m [60000 true] [120000 true]")
	c.refuses("SELECT up * 100 FROM m", "incompatible types")
	c.refuses("SELECT mean(up) FROM m", "is a boolean")
}

func TestAStringHidesNoNumberOfItsStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	lines := []string{`m,k=a kwh="error",ok=1 0`, `m,k=a kwh="error",ok=1 110000`, `m,k=b kwh="error",ok=1 210000`, `m,k=a kwh="error",ok=1 230000`}
	for minute := range 4 {
		lines = append(lines, fmt.Sprintf("m,k=a kwh=%d,ok=1 %d", 10*minute, 60000*minute+1000), fmt.Sprintf("m,k=a kwh=%d,ok=1 %d", 10*minute+3, 60000*minute+30000))
	}
	c.write(lines...)
	ask := func() {
		c.answersAlike("last(kwh)", "", "m [230000 error]")
		c.answersAlike("last(kwh) * 2", "", "m [210000 66]")
		c.answersAlike("last(kwh) * 2", "GROUP BY k", "m map[k:a] [210000 66]")
		c.answersAlike("last(kwh) - first(kwh), last(kwh), count(kwh)", "", "m [0 33 error 12]")
		c.answersAlike("last(kwh) - first(kwh)", "GROUP BY time(1m)", "m [0 3] [60000 3] [120000 3] [180000 3]")
		c.answersAlike("difference(last(kwh))", "GROUP BY time(1m)", "m [60000 10] [120000 10] [180000 10]")
		c.answersAlike("cumulative_sum(last(kwh))", "GROUP BY time(1m)", "m [0 3] [60000 16] [120000 39] [180000 72]")
	}
	ask()
	c.rollUp("m", "m_1m", time.Minute)
	c.rollUp("m_1m", "m_2m", 2*time.Minute)
	c.awaitWhole("m_2m", time.Unix(240, 0))
	ask()
}

func TestAStringCostsOnlyTheExpiredWindowThatItEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	late := hour(100).UnixMilli()
	c.write("m kwh=0i 1000", `m kwh="error" 61000`, `m kwh="error" 121000`, "m kwh=5i 122000", "m kwh=7i 181000", `m kwh="error" 182000`)
	c.write(fmt.Sprint("m kwh=9i ", late), fmt.Sprint(`m kwh="error" `, late+1000))
	c.rollUp("m", "m_1m", time.Minute)
	c.expire("m", hour(50), hour(1))
	c.answers("SELECT last(kwh) * 2 FROM m", fmt.Sprintf("m [%d 18]", late))
	c.answers("SELECT last(kwh) * 2 FROM m WHERE time < 2m", "m [1000 0]")
	c.answers("SELECT difference(last(kwh)) FROM m WHERE time >= 0 AND time < 3m GROUP BY time(1m)", "m [120000 5]")
	c.refuses("SELECT last(kwh) * 2 FROM m WHERE time < 4m", "first")
}
