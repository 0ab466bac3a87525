package cli

import (
	"context"

	"github.com/tidewell-grid/keelson/api"
)

type policyReopen struct {
	Table string `arg:"" help:"The table that is to be loaded again."`
	spanFlags
	guard
	retriable
}

func (policyReopen) Help() string {
	return "The rollups above the table forget what they hold in the span, and count what the table holds there now and later. " +
		"Lengthen the table's retention first, and load the whole span again afterwards."
}

func (c *policyReopen) Run(ctx context.Context, s *session) error {
	from, to, span := c.resolve(&c.retriable)
	reopen := func(dryRun bool) (*api.ReopenResponse, error) {
		return call(ctx, s, s.Maintenance.Reopen, &api.ReopenRequest{Id: c.id(), Table: c.Table, MinTime: from, MaxTime: to, DryRun: dryRun, Erase: c.Erase})
	}
	if ok, err := c.allows(ctx, s, &c.retriable, c.Table, "Reopening "+span, func() (rehearsal, error) { return reopen(true) }); !ok {
		return err
	}
	saved, err := reopen(false)
	if err != nil {
		return c.undoableFailure(s, err)
	}
	defer offerUndo(ctx, s, saved.Index)
	return s.showf(saved, "Reopened %s, at index %d. Its rollups now count only what %s holds there, so load all of it.", span, saved.Index, c.Table)
}
