package cli

import (
	"context"

	"github.com/tidewell-grid/keelson/api"
)

type dropCommand struct {
	Table string `arg:"" help:"The table."`
	guard
	retriable
	remote
}

func (dropCommand) Help() string {
	return "The rollup that fills the table ends with it. Those above it must be cleared first, and keep their rows."
}

func (c *dropCommand) Run(ctx context.Context, s *session) error {
	drop := func(dryRun bool) (*api.DropTableResponse, error) {
		return call(ctx, s, s.Maintenance.DropTable, &api.DropTableRequest{Id: c.id(), Table: c.Table, DryRun: dryRun, Erase: c.Erase})
	}
	if ok, err := c.allows(ctx, s, &c.retriable, c.Table, "Dropping "+c.Table, func() (rehearsal, error) { return drop(true) }); !ok {
		return err
	}
	saved, err := drop(false)
	if err != nil {
		return c.undoableFailure(s, err)
	}
	defer offerUndo(ctx, s, saved.Index)
	return s.showf(saved, "Dropped %s, at index %d.", c.Table, saved.Index)
}
