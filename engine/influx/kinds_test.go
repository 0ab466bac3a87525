package influx_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestAStrayLineChangesNothingThatOtherPointsMatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m,turbine=t1 kw=1,state="ok" 1000`, `m,turbine=t2 kw=2,state="fault" 2000`, "m kw=4 3000")
	c.write(`m turbine="t9",other=1 90000`, "m,state=odd other=1 90000")
	for _, within := range []string{"time < 1m", "time < 2m"} {
		c.answers("SELECT sum(kw) FROM m WHERE turbine = 't1' AND "+within, "m [0 1]")
		c.answers("SELECT sum(kw) FROM m WHERE turbine =~ /^(t1|t2)$/ AND "+within, "m [0 3]")
		c.answers("SELECT sum(kw) FROM m WHERE state = 'fault' AND "+within, "m [0 2]")
		c.answers("SELECT min(kw), turbine FROM m WHERE "+within, "m [1000 1 t1]")
		c.answers("SELECT bottom(kw, turbine, 2) FROM m WHERE "+within, "m [1000 1 t1] [2000 2 t2]")
		c.answers("SELECT sum(n) FROM (SELECT sum(kw) AS n FROM m GROUP BY turbine) WHERE turbine = 't2' AND "+within, "m [0 2]")
	}
	c.answers("SELECT other FROM m WHERE turbine = 't9'", "m [90000 1]")
	c.rollUp("m", "m_1m", time.Minute)
	c.expire("m", hour(2), hour(1))
	c.answers("SELECT sum(kw) FROM m WHERE turbine != 't1' AND time < 1m", "m [0 6]")
	c.answers("SELECT sum(kw) FROM m WHERE turbine::tag != 't1'", "m [0 6]")
}

func TestAMissingBooleanIsNotFalse(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m kw=1,on=true 1", "m kw=2,on=false 2", "m kw=4 3", "m kw=8,other=false 4")
	for _, condition := range []string{`"on" = false`, `"on" != true`, `false = "on"`, `"on" = false OR "on" = other`} {
		c.answers("SELECT sum(kw) FROM m WHERE "+condition, "m [0 2]")
	}
}

func TestShowRefusesAConditionOnAField(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m,k=a kw=50,state="fault" 1`, `m,k=b k="a" 1`)
	for _, statement := range []string{"SHOW TAG VALUES WITH KEY = k", "SHOW SERIES", "SHOW TAG KEYS", "SHOW MEASUREMENTS"} {
		for _, condition := range []string{"kw > 10", "kw::field > 10", "k = 'a' AND state = 'fault'", "abs(kw - 1) > 10"} {
			c.refuses(statement+" WHERE "+condition, "is a field")
		}
	}
	c.answers("SHOW SERIES WHERE k = 'a' AND unknown = ''", "[m,k=a]")
	c.write(`events k="a" 1`)
	c.answers("SHOW TAG VALUES WITH KEY = k WHERE k = 'a'", "m [k a]")
}

func TestBooleansStayBooleansBesideAStrayInteger(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m up=true 1", "m up=false 2", "m up=7i 90000")
	c.answers("SELECT max(up) FROM m WHERE time < 1m", "m [1 true]")
	c.rollUp("m", "m_1m", time.Minute)
	c.awaitWhole("m_1m", time.Unix(120, 0))
	c.answers("SELECT max(up), min(up) FROM m WHERE time < 1m", "m [0 true false]")
	c.answers("SELECT max(up), min(up) FROM m", "m [0 7 0]")
}

func (c cluster) comesToAnswer(statement, want string) {
	c.t.Helper()
	eventually(c.t, func(context.Context) error {
		if got := spell(c.ask(statement)); got != want {
			return fmt.Errorf("%s gives %s", statement, got)
		}
		return nil
	})
}

func TestNamesLeaveWithTheirLastPointAndReturnWithIt(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := startClusterThatUndoes(t)
	late := hour(100).UnixMilli()
	c.write("m,old=x gone=1 1", "all v=1 1", fmt.Sprint(`m,k=a v=1i,s="x",b=true `, late), fmt.Sprint("m,k=b,stray=x v=0.5,odd=1 ", late))
	c.rollUp("m", "m_1h", time.Hour)
	for _, table := range []string{"m", "m_1h", "all"} {
		c.expire(table, hour(50), hour(1))
	}
	deleteStray := func(erase bool) uint64 {
		deleted, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
			Id: model.NewID().String(), Table: "m", Tags: map[string]string{"k": "b"}, MinTime: api.TimeOf(0), MaxTime: api.TimeOf(hour(200).UnixNano()), Erase: erase,
		}))
		check(t, err)
		return deleted.Msg.Index
	}
	mistake := deleteStray(false)
	c.comesToAnswer("SELECT sum(odd) FROM m WHERE stray = 'x'", "")
	_, err := c.Maintenance.Undo(t.Context(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{mistake}}))
	check(t, err)
	c.comesToAnswer("SELECT sum(odd) FROM m WHERE stray = 'x'", "m [0 1]")

	deleteStray(true)
	c.comesToAnswer("SHOW FIELD KEYS FROM m", "m [b boolean] [s string] [v integer]")
	c.answers("SHOW TAG KEYS FROM m", "m [k]")
	c.answers(`SHOW FIELD KEYS FROM "all"`, "")
	c.write(fmt.Sprint("m,k=b,stray=x v=0.5,odd=1 ", late))
	c.answers("SELECT sum(odd) FROM m WHERE stray = 'x'", "m [0 1]")
}

func TestAValueInDoubleQuotesPicksNoSeries(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,site=north,owner=north kw=100 1", "m kw=7 1")
	c.answers(`SELECT sum(kw) FROM m WHERE site = "north"`, "")
	c.answers(`SELECT sum(kw) FROM m WHERE site = "north" OR kw < 0`, "")
	c.answers(`SHOW SERIES WHERE site = "north"`, "")
	c.answers("SELECT sum(kw) FROM m WHERE site = owner", "m [0 100]")
}

func TestANumberAmongStringsStaysANumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=4i 1", "m v=4 2", `m v="4" 3`)
	for _, columns := range []string{"first(v), last(v)", "mode(v), last(v)"} {
		if got := c.ask("SELECT " + columns + " FROM m").Series[0].Values[0][1:]; !reflect.DeepEqual(got, []any{json.Number("4"), "4"}) {
			t.Errorf("%s gives %#v", columns, got)
		}
	}
	c.answers("SELECT count(distinct(v)) FROM m", "m [0 2]")
}

// failsToAnswer is for a known bug. A refusal would be a fix.
func (s server) failsToAnswer(statement, want string) (wrong error) {
	if got := s.ask(statement); got.Error == "" && spell(got) != want {
		return fmt.Errorf("%s gives %s, and not %s", statement, spell(got), want)
	}
	return nil
}

func TestASumOfFloatsIsRoundedOnce(t *testing.T) {
	t.Parallel()
	c, d := startCluster(t), newDraws(0)
	lines, exact := []string{"m v=1e16 1", "m v=1 2", "m v=-1e16 7200000"}, new(big.Float).SetPrec(2000)
	for i := range 5000 {
		value := float64(d.IntN(2_000_000)-1_000_000) / 1000
		lines = append(lines, fmt.Sprintf("m,k=%d w=%v %d", i%7, value, i*30_000))
		exact.Add(exact, big.NewFloat(value))
	}
	nearest, _ := exact.Float64()
	c.write(lines...)
	c.answers("SELECT sum(v) FROM m WHERE v != 5", "m [0 1]")
	c.answers("SELECT sum(w) FROM m WHERE w < 5000", fmt.Sprintf("m [0 %v]", nearest))
	c.answers("SELECT sum(v), sum(w) FROM m", fmt.Sprintf("m [0 1 %v]", nearest))
	c.rollUp("m", "m_1h", time.Hour)
	c.rollUp("m_1h", "m_1d", day)
	c.awaitWhole("m_1d", hour(48))
	for _, table := range []string{"m", "m_1h", "m_1d"} {
		c.answers("SELECT sum(v), sum(w) FROM "+table, fmt.Sprintf("%s [0 1 %v]", table, nearest))
	}
}

func TestASumOfIntegersKeepsItsDigitsPast64Bits(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a v=9223372036854775807i 1", "m,k=a v=9223372036854775807i 2", "m,k=a v=9223372036854775807i 3", "m,k=b v=9007199254740993i 1")
	for _, condition := range []string{"", "WHERE v > 0"} {
		for _, page := range []string{"", " LIMIT 1"} {
			c.answers("SELECT sum(v) FROM m "+condition+" GROUP BY k"+page, "m map[k:a] [0 27670116110564327421]; m map[k:b] [0 9007199254740993]")
		}
	}
}
