package e2e_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
)

var turbineNames = []string{"north", "east", "south", "west"}

// point is one power reading. Its value is a whole number, so that sums are exact in any order.
type point struct {
	turbine string
	at      time.Time
	power   float64
}

// firstHour is read once, so that a test names the same hours after the clock has passed into the next.
var firstHour = time.Now().Truncate(time.Hour)

// hoursAgo returns the start of an hour that has passed.
func hoursAgo(n time.Duration) time.Time { return firstHour.Add(-n * time.Hour) }

// readings returns a fresh random point for each turbine in each of the seconds.
func readings(from time.Time, seconds int) []point {
	var points []point
	for second := range time.Duration(seconds) {
		for _, turbine := range turbineNames {
			points = append(points, point{turbine, from.Add(second * time.Second), float64(rand.IntN(1e6))})
		}
	}
	return points
}

func lineProtocol(table string, points []point) string {
	var lines strings.Builder
	for _, p := range points {
		fmt.Fprintf(&lines, "%s,turbine=%s power=%.0f %d\n", table, p.turbine, p.power, p.at.UnixNano())
	}
	return lines.String()
}

// aggregate is a query's row. The tests compute it with none of the engine's code.
type aggregate struct {
	count         uint64
	sum, min, max float64
}

// aggregates returns the turbine's rows by the Unix second at which their window starts.
func aggregates(points []point, turbine string, every time.Duration) map[int64]aggregate {
	values := map[int64][]float64{}
	for _, p := range points {
		if window := p.at.Truncate(every).Unix(); p.turbine == turbine {
			values[window] = append(values[window], p.power)
		}
	}
	rows := map[int64]aggregate{}
	for window, powers := range values {
		row := aggregate{count: uint64(len(powers)), min: slices.Min(powers), max: slices.Max(powers)}
		for _, power := range powers {
			row.sum += power
		}
		rows[window] = row
	}
	return rows
}

// wrongAnswer tells an answer that is wrong from a call that got none.
type wrongAnswer struct{ error }

// holdsExactly fails unless a linearizable query of each turbine gives the aggregates of the
// points and nothing else. With every set to a second, it compares point by point.
func holdsExactly(ctx context.Context, cl *client.Client, table string, every time.Duration, points []point) error {
	for _, turbine := range turbineNames {
		answer, err := cl.Query.Query(ctx, connect.NewRequest(&api.QueryRequest{
			Table: table, Field: "power", Tags: map[string]string{"turbine": turbine},
			Every: durationpb.New(every), Linearizable: true,
		}))
		if err != nil {
			return err
		}
		want := aggregates(points, turbine, every)
		for _, r := range answer.Msg.Rows {
			window := r.Time.GetSeconds()
			if got := (aggregate{r.Count, r.Sum, r.Min, r.Max}); got != want[window] || got.count == 0 {
				return wrongAnswer{fmt.Errorf("%s, %s at %v: got %+v, want %+v", table, turbine, r.Time.AsTime(), got, want[window])}
			}
			delete(want, window)
		}
		if len(want) > 0 {
			first := time.Unix(slices.Min(slices.Collect(maps.Keys(want))), 0)
			return wrongAnswer{fmt.Errorf("%s, %s: %d rows are missing, the first at %v", table, turbine, len(want), first)}
		}
	}
	return nil
}

// awaitRollups waits until a table of one-minute rollups holds exactly those of the points.
func (c cluster) awaitRollups(cl *client.Client, table string, points []point) {
	c.t.Helper()
	c.eventually("the rollups are right", func(ctx context.Context) error {
		return holdsExactly(ctx, cl, table, time.Minute, points)
	})
}
