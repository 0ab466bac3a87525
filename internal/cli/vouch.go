package cli

import (
	"context"

	"github.com/tidewell-grid/keelson/api"
)

type policyVouch struct {
	Table string `arg:"" help:"The raw table whose rollups are meant."`
	spanFlags
	retriable
}

func (policyVouch) Help() string {
	return "After a restore or an upgrade, wholeUntil stops at the windows that may lack points. If you know that they lack none, " +
		"this lets it pass them. It changes no row. A frozen window must lie wholly within the span."
}

func (c *policyVouch) Run(ctx context.Context, s *session) error {
	from, to, span := c.resolve(&c.retriable)
	request := &api.VouchRequest{Id: c.id(), Table: c.Table, MinTime: from, MaxTime: to}
	return order(ctx, s, &c.retriable, s.Maintenance.Vouch, request, "Vouched for the rollups of "+c.Table+" "+span)
}
