package sample

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
)

const pollInterval = 50 * time.Millisecond

// Outcome is what the first table's chain holds of the past once the turbine has been erased.
type Outcome struct {
	// From and To bound the past. To is not part of it.
	From, To time.Time
	Erased   string
	// Sent is the total of the other turbines' readings.
	Sent Total
	// Tables holds the raw table, and then its rollups.
	Tables []Total
}

// Total adds up the first field of some readings.
type Total struct {
	Table  string
	Points uint64
	Sum    float64
}

var errNotYet = errors.New("maintenance is still at work")

// await waits until retention has dropped the oldest raw data and each rollup says that it is whole. It
// then fails unless each counts exactly what so many turbines have reported.
func (o *Outcome) await(ctx context.Context, queries api.QueryServiceClient, reporting int) error {
	o.Sent = Total{}
	for r := range readings(o.From, o.To, reporting) {
		if r.Table == 0 {
			o.Sent.Points, o.Sent.Sum = o.Sent.Points+1, o.Sent.Sum+r.Values[0]
		}
	}
	for {
		if err := o.read(ctx, queries); !errors.Is(err, errNotYet) || !machine.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func (o *Outcome) read(ctx context.Context, queries api.QueryServiceClient) error {
	o.Tables = nil
	for _, t := range append([]tier{{}}, chain...) {
		total := Total{Table: turbines.Table(0) + t.suffix}
		answer, err := queries.Query(ctx, connect.NewRequest(&api.QueryRequest{
			Table: total.Table, Field: turbines.Fields[0], Linearizable: true,
			MinTime: api.TimeOf(o.From.UnixNano()), MaxTime: api.TimeOf(o.To.UnixNano() - 1),
		}))
		if err != nil {
			return err
		}
		expired := true
		for _, row := range answer.Msg.Rows {
			total.Points, total.Sum, expired = row.Count, row.Sum, !row.Time.AsTime().Before(o.To.Add(-keepRaw-time.Minute))
		}
		switch raw := t.window == 0; {
		case raw && !expired, !raw && answer.Msg.WholeUntil.AsTime().Before(o.To):
			return fmt.Errorf("%w on %s", errNotYet, total.Table)
		case !raw && (total.Points != o.Sent.Points || total.Sum != o.Sent.Sum):
			return fmt.Errorf("%s counts %d points that add up to %v, where %d were sent that add up to %v", total.Table, total.Points, total.Sum, o.Sent.Points, o.Sent.Sum)
		}
		o.Tables = append(o.Tables, total)
	}
	return nil
}
