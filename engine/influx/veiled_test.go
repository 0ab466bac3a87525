package influx_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// veil sets a retention that can be undone, and so only hides the rows that are past it.
func (c cluster) veil(table string) {
	c.t.Helper()
	_, err := c.Maintenance.SetRetention(c.t.Context(), connect.NewRequest(&api.SetRetentionRequest{
		Id: model.NewID().String(), Table: table, Keep: durationpb.New(24 * time.Hour),
	}))
	check(c.t, err)
	c.awaitHidden(table, hour(100))
}

// writeTwoTiers gives a table points whose values are powers of two, so that a sum says which it counts.
func (c cluster) writeTwoTiers(table string) {
	c.t.Helper()
	at := func(hours, minutes int) int64 {
		return hour(hours).Add(time.Duration(minutes) * time.Minute).UnixMilli()
	}
	c.write(fmt.Sprint(table, " v=1 ", at(0, 10)), fmt.Sprint(table, " v=2 ", at(0, 20)), fmt.Sprint(table, " v=4 ", at(1, 10)), fmt.Sprint(table, " v=8 ", at(30, 0)))
	c.rollUp(table, table+"_1h", time.Hour)
	c.rollUp(table+"_1h", table+"_6h", 6*time.Hour)
	c.awaitWhole(table+"_6h", hour(100))
}

func TestAClearedRollupThatMissedAChangeOfHiddenRowsIsNotRead(t *testing.T) {
	t.Parallel()
	c := startClusterThatUndoes(t)
	c.writeTwoTiers("m")
	check(t, c.clearPolicy("m", "rollup", "m_1h"))
	c.write(fmt.Sprint("m v=16 ", hour(30).UnixMilli()))
	c.veil("m")
	c.refuses("SELECT sum(v) FROM m", "deleted or overwritten")
	c.answers("SELECT sum(v) FROM m WHERE time < 6h", "m [0 7]")

	c.veil("m_1h")
	c.refuses("SELECT sum(v) FROM m", "deleted or overwritten")
	c.answers("SELECT sum(v) FROM m WHERE time < 6h", "m [0 7]")
}
