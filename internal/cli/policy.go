package cli

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

type policyCommand struct {
	Retention policyRetention `cmd:"" help:"Set how long a table keeps its data."`
	Rollup    policyRollup    `cmd:"" help:"Aggregate a table into another, window by window."`
	Runs      policyRuns      `cmd:"" help:"List the maintenance that has landed."`
	remote
}

// policyChange holds the flags of every command that sets a policy.
type policyChange struct {
	IfIndex *uint64 `placeholder:"N" help:"Refuse unless the policy was last set at this index."`
	retriable
}

type policyRetention struct {
	Table string        `arg:"" help:"The table."`
	Keep  time.Duration `arg:"" help:"How long to keep data, such as 30d."`
	policyChange
}

func (c *policyRetention) Run(ctx context.Context, s *session) error {
	saved, err := call(ctx, s, s.Maintenance.SetRetention, &api.SetRetentionRequest{
		Id: c.id(), Table: c.Table, Keep: durationpb.New(c.Keep), IfIndex: c.IfIndex,
	})
	if err != nil {
		return c.failure(err)
	}
	return s.showf(saved, "%s keeps %s of data, from index %d.", c.Table, formatDuration(c.Keep), saved.Index)
}

type policyRollup struct {
	Table  string         `arg:"" help:"The table of raw data."`
	Into   string         `required:"" placeholder:"TABLE" help:"The table that takes the aggregates."`
	Window time.Duration  `required:"" help:"The length of a window, such as 5m."`
	Delay  *time.Duration `placeholder:"DURATION" help:"How long to wait for late data after a window ends."`
	policyChange
}

func (c *policyRollup) Run(ctx context.Context, s *session) error {
	saved, err := call(ctx, s, s.Maintenance.SetRollup, &api.SetRollupRequest{
		Id: c.id(), Table: c.Table, Into: c.Into, IfIndex: c.IfIndex,
		Window: durationpb.New(c.Window), Delay: optionalDuration(c.Delay),
	})
	if err != nil {
		return c.failure(err)
	}
	return s.showf(saved, "%s rolls up into %s every %s, from index %d.", c.Table, c.Into, formatDuration(c.Window), saved.Index)
}

type policyRuns struct {
	Table string `arg:"" optional:"" help:"Only this table."`
}

func (c *policyRuns) Run(ctx context.Context, s *session) error {
	landed, err := call(ctx, s, s.Maintenance.ListRuns, &api.ListRunsRequest{Table: c.Table})
	if err != nil {
		return err
	}
	return s.show(landed, func() {
		runs := newTable(s.Out, "INDEX", "KIND", "TABLE", "WINDOW", "INPUT INDEX", "TERM", "NODE")
		for _, r := range landed.Runs {
			runs.row(r.Index, r.Kind, r.Table, r.WindowStart.AsTime(), r.InputIndex, r.Term, r.Node)
		}
		runs.flush()
	})
}
