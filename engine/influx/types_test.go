package influx_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestAFieldThatChangedItsTypeLosesNoPoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1i 1000", "m v=2.5 2000", "m v=true 3000", "m v=4u 61000", `m v="broken" 62000`)
	ask := func() {
		t.Helper()
		c.answers("SHOW FIELD KEYS", "m [v boolean] [v float] [v integer] [v string] [v unsigned]")
		c.answers("SELECT * FROM m", "m [1000 1] [2000 2.5] [3000 1] [61000 4] [62000 <nil>]")
		c.answers("SELECT count(v), sum(v), mean(v), max(v), last(v) FROM m", "m [0 5 8.5 2.125 4 broken]")
		c.answers("SELECT last(*) FROM m WHERE time >= 0 AND time < 2m GROUP BY time(1m)", "m [0 true] [60000 broken]")
		c.answers("SELECT count(v), count(distinct(v)), median(v) FROM m", "m [0 5 5 1.75]")
		c.answers("SELECT count(v) FROM m WHERE v = 'broken' OR v = 2.5", "m [0 2]")
		c.answers("SELECT v::string FROM m", "m [62000 broken]")
		c.answers("SELECT count(v::float) FROM m", "m [0 3]")
		c.answers("SELECT sum(v::integer) FROM m", "m [0 7]")
		c.answers("SELECT count(v) FROM (SELECT v::string FROM m)", "m [0 1]")
		c.answers("SELECT count(v), count(v::string) FROM m", "m [0 5 1]")
		c.answers("SELECT count(v), sum(v), last(v) FROM (SELECT v FROM m)", "m [0 5 8.5 broken]")
	}
	ask()
	c.rollUp("m", "m_1m", time.Minute)
	c.awaitWhole("m_1m", time.Unix(120, 0))
	ask()
	c.answers("SELECT max(v) FROM m_1m", "m_1m [60000 4]")
	c.refuses("SELECT v FROM m_1m", "no single points")
}

func TestIntegersStayExactOnceAStrayFloatIsDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a v=9007199254740993i 1000", "m,k=a v=9007199254740992i 500", "m,k=stray v=0.5 2000", "n v=9007199254740993i 1000", "u v=18446744073709551615u 1000")
	c.delete("m", map[string]string{"k": "stray"}, model.AllTime())
	c.answers("SELECT sum(v), last(v) FROM m", "m [0 18014398509481985 9007199254740993]")
	c.answers("SELECT mean(v), max(v), last(v) & 1 FROM n", "n [0 9007199254740992 9007199254740993 1]")
	c.answers("SELECT max(v) FROM m", "m [1000 9007199254740993]")
	c.answers("SELECT sum(v) FROM u", "u [0 18446744073709551615]")
}

func TestANameMayBeBothATagAndAField(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a k=1 1000", "m,k=b k=2 2000", "m,k=b k=3 3000")
	c.answers("SELECT k, k::tag FROM m WHERE k::tag = 'a' OR k::field > 2", "m [1000 1 a] [3000 3 b]")
	c.answers("SELECT sum(k) FROM m GROUP BY k", "m map[k:a] [0 1]; m map[k:b] [0 5]")
}
