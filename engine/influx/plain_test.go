package influx_test

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// A limit that is never reached changes nothing, but it leaves the rows to the evaluator.
func TestAPlainStatementIsAnsweredAsTheEvaluatorWould(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, d := startCluster(t), newDraws(1)
	readings := d.readings()[:3000]
	c.write(linesOf("turbines", readings)...)
	c.write(fmt.Sprintf(`turbines,site=s9,turbine=odd power="off",wind=3i,energy=7u,heat=true,state=1,online=2.5 %d`, readings[0].at.UnixMilli()))
	column := func() string {
		return d.oneOf(d.summary(), d.aggregate(), "last("+d.anyField()+"::field)", "last(site)", "count(heat)", "max(online)")
	}
	for range 400 {
		steps, _ := d.steps()
		statement := "SELECT " + column() + d.maybe(2, ", "+column()) + d.maybe(5, ", "+column()+" AS x", ", time") + " FROM turbines" +
			d.oneOf("", " GROUP BY "+d.tags(), steps+" fill(none)", d.where()+" GROUP BY vendor, site, vendor", d.where()+steps, d.where()+steps+" fill(none)")
		rest := d.maybe(5, " SLIMIT 2 SOFFSET 1", " OFFSET 1", " tz('Asia/Kolkata')")
		if got, want := spell(c.ask(statement+rest)), spell(c.ask(statement+" LIMIT 1000000"+rest)); got != want {
			t.Errorf("%s\n got %.400s\nwant %.400s", statement+rest, got, want)
		}
	}
}
