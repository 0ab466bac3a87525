package influx_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const twoDays = "SELECT count(kw) FROM wind WHERE time < 2d"

// undoableByDay is rolledUpByDay, in a cluster with an undo window.
func undoableByDay(t *testing.T) cluster {
	t.Parallel()
	c := startClusterThatUndoes(t)
	c.writeHours(48)
	c.rollUp("wind", "wind_1d", day)
	c.awaitWhole("wind_1d", hour(48))
	return c
}

// veilAndPause has a retention that can be undone hide all raw rows, and then keeps their windows from being made again.
func (c cluster) veilAndPause() {
	_, err := c.Maintenance.SetRetention(c.t.Context(), connect.NewRequest(&api.SetRetentionRequest{Id: model.NewID().String(), Table: "wind", Keep: durationpb.New(day)}))
	check(c.t, err)
	c.awaitHidden("wind", hour(48))
	c.pauseRollup("wind")
}

func (c cluster) resumeRollup() {
	_, err := c.Maintenance.ResumePolicy(c.t.Context(), connect.NewRequest(&api.PolicyRequest{Id: model.NewID().String(), Table: "wind", Kind: "rollup"}))
	check(c.t, err)
	c.awaitWhole("wind_1d", hour(48))
}

func TestAWindowOverHiddenRowsCountsNoDeletedPoint(t *testing.T) {
	c := undoableByDay(t)
	c.veilAndPause()
	c.answers(twoDays, "wind [0 48]")
	c.delete("wind", nil, model.Span{Max: int64(time.Hour)})
	c.refuses(twoDays, "has yet to make")
	c.answers(twoDays+" AND time >= 1d", "wind [86400000 24]")
	c.resumeRollup()
	c.answers(twoDays, "wind [0 47]")
}

func TestAWindowOverHiddenRowsLacksNoPointThatAnUndoBroughtBack(t *testing.T) {
	for name, until := range map[string]time.Duration{"a part of the window": time.Hour, "all of it": day} {
		t.Run(name, func(t *testing.T) {
			c := undoableByDay(t)
			deleted, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
				Id: model.NewID().String(), Table: "wind", MinTime: api.TimeOf(0), MaxTime: api.TimeOf(int64(until) - 1),
			}))
			check(t, err)
			c.write("wind,turbine=t2 kw=1 7200000") // The window is made again without the deleted rows.
			c.awaitWhole("wind_1d", hour(48))
			c.veilAndPause()
			_, err = c.Maintenance.Undo(t.Context(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{deleted.Msg.Index}}))
			check(t, err)
			c.refuses(twoDays, "has yet to make")
			c.resumeRollup()
			c.answers(twoDays, "wind [0 49]")
		})
	}
}

func TestAScopeIsRefusedOnlyForTheOutdatedWindowsOfItsOwnSeries(t *testing.T) {
	t.Parallel()
	c := startClusterThatUndoes(t)
	for _, turbine := range []string{"t1", "t2"} {
		for n := range 48 {
			c.write(fmt.Sprintf("wind,turbine=%s kw=%d %d", turbine, n%3, hour(n).UnixMilli()))
		}
	}
	fields := []string{"kw"}
	check(t, c.setDetails("wind", "wind_1d", day, &api.Details{Integral: fields, States: fields, Percentiles: fields}, nil))
	c.awaitWhole("wind_1d", hour(48))
	c.veilAndPause()
	own, other := c.within(model.Scope{Tags: map[string]string{"turbine": "t1"}}), c.within(model.Scope{Tags: map[string]string{"turbine": "t2"}})
	before := map[string]string{}
	for _, columns := range []string{"count(kw)", "stddev(kw)", "first(kw), last(kw)", "integral(kw)", "duration_in(kw, 1)", "percentile(kw, 50)"} {
		statement := "SELECT " + columns + " FROM wind WHERE time < 2d"
		if before[statement] = spell(other.ask(statement)); !strings.HasPrefix(before[statement], "wind [") {
			t.Fatalf("%s\ngot %s", statement, before[statement])
		}
	}
	c.delete("wind", map[string]string{"turbine": "t1"}, model.Span{Max: int64(time.Hour)})
	for statement, want := range before {
		other.answers(statement, want)
		own.refuses(statement, "has yet to make")
	}
	c.delete("wind", map[string]string{"turbine": "t2"}, model.Span{Min: hour(30).UnixNano(), Max: hour(31).UnixNano()})
	other.refuses(twoDays, "the points from 1970-01-02T00:00:00Z")
}
