// Package sample has `keelson dev` do the main job on a small wind farm: readings go through a chain of
// rollups, retention drops the oldest, and one turbine is erased from every tier. It acts as any client
// would, and checks each total against what it sent.
package sample

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

const (
	keepRaw     = 10 * time.Minute
	rollupDelay = 5 * time.Second
	// topWindow is a multiple of the other windows.
	topWindow = 5 * time.Minute
	// past is how much is sent of the time before the present top window. It is more than raw tables keep.
	past = 3 * topWindow
)

// A tier is one rollup of the chain above each raw table.
type tier struct {
	suffix       string
	window, keep time.Duration
}

var chain = []tier{{"_1m", time.Minute, 24 * time.Hour}, {"_5m", topWindow, 30 * 24 * time.Hour}}

var (
	fleet = turbines.Fleet{Seed: 1, Turbines: 41, Tables: 2}
	// The last turbine has been sold: it reported only in the past, and is erased.
	sold = fleet.Turbines - 1
)

// Seed does the main job once, and returns what came of it. Where an earlier run has set the policies it
// does nothing and returns nil, so that what the user has changed or deleted since stays that way.
func Seed(ctx context.Context, c *client.Client, writers []string) (*Outcome, error) {
	err := eachTable(func(raw string) error { return setRollups(ctx, c.Maintenance, raw) })
	if connect.CodeOf(err) == connect.CodeAborted {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	now := time.Now()
	to := now.Add(-rollupDelay).Truncate(topWindow)
	from := to.Add(-past)
	for at := from; at.Before(now); at = at.Add(time.Minute) {
		if err := insist(ctx, writers, lines(readings(at, earlier(at.Add(time.Minute), now), fleet.Turbines))); err != nil {
			return nil, err
		}
	}
	// Only now, since a table refuses points that are already past its retention.
	if err := eachTable(func(raw string) error { return setRetentions(ctx, c.Maintenance, raw) }); err != nil {
		return nil, err
	}
	outcome := &Outcome{From: from, To: to, Erased: turbines.Turbine(sold)}
	if err := outcome.await(ctx, c.Query, fleet.Turbines); err != nil {
		return nil, err
	}
	if err := eachTable(func(raw string) error { return erase(ctx, c.Maintenance, raw, outcome.Erased) }); err != nil {
		return nil, err
	}
	return outcome, outcome.await(ctx, c.Query, sold)
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func eachTable(do func(raw string) error) error {
	for i := range fleet.Tables {
		if err := do(turbines.Table(i)); err != nil {
			return err
		}
	}
	return nil
}

// setRollups is aborted by a rollup that exists.
func setRollups(ctx context.Context, orders api.MaintenanceServiceClient, raw string) error {
	source := raw
	for _, t := range chain {
		if _, err := orders.SetRollup(ctx, connect.NewRequest(&api.SetRollupRequest{
			Id: model.NewID().String(), IfIndex: new(uint64), Table: source, Into: raw + t.suffix,
			Window: durationpb.New(t.window), Delay: durationpb.New(rollupDelay),
		})); err != nil {
			return err
		}
		source = raw + t.suffix
	}
	return nil
}

func setRetentions(ctx context.Context, orders api.MaintenanceServiceClient, raw string) error {
	for _, t := range append([]tier{{keep: keepRaw}}, chain...) {
		if _, err := orders.SetRetention(ctx, connect.NewRequest(&api.SetRetentionRequest{
			Id: model.NewID().String(), Table: raw + t.suffix, Keep: durationpb.New(t.keep),
		})); err != nil {
			return err
		}
	}
	return nil
}

// erase names only the raw table, which by now holds less than its rollups.
func erase(ctx context.Context, orders api.MaintenanceServiceClient, raw, turbine string) error {
	always := model.AllTime()
	_, err := orders.Delete(ctx, connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: raw, Tags: map[string]string{turbines.TurbineTag: turbine},
		MinTime: api.TimeOf(always.Min), MaxTime: api.TimeOf(always.Max), Erase: true,
	}))
	return err
}
