package cli

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
)

type jobHoldSweep struct{ retriable }

func (c *jobHoldSweep) Run(ctx context.Context, s *session) error {
	return order(ctx, s, &c.retriable, s.Maintenance.HoldSweep, &api.SweepRequest{Id: c.id()}, "Held the sweep")
}

type jobReleaseSweep struct {
	Yes bool `short:"y" help:"Do not ask, even if a restore has left objects whose rows it gave up."`
	retriable
}

func (c *jobReleaseSweep) Run(ctx context.Context, s *session) error {
	if warning := c.warning(ctx, s); warning != "" {
		if err := s.confirm(ctx, c.Yes, warning, "release"); err != nil {
			return unchanged(err)
		}
	}
	return order(ctx, s, &c.retriable, s.Maintenance.ReleaseSweep, &api.SweepRequest{Id: c.id()}, "Released the sweep")
}

// warning is empty unless the sweep would delete the only copy of confirmed rows.
func (c *jobReleaseSweep) warning(ctx context.Context, s *session) string {
	if c.Yes {
		return ""
	}
	switch left, err := call(ctx, s, s.Recovery.GetUntaken, &api.GetUntakenRequest{}); {
	case err != nil:
		return fmt.Sprintf("It is not known whether a restore has left rows that would be deleted: %v.", err)
	case left.Objects > 0:
		return fmt.Sprintf("A restore left %s whose rows it gave up, and they will be deleted.", count(left.Objects, "object"))
	}
	return ""
}

type jobSweepPrefix struct {
	Prefix string `arg:"" help:"A folder within the cluster's prefix, such as data/, or / for all of it."`
	Stop   bool   `help:"Take an earlier declaration back. Orphans that are still in their grace are spared."`
	Yes    bool   `short:"y" help:"Do not ask."`
	retriable
}

func (c *jobSweepPrefix) Run(ctx context.Context, s *session) error {
	prefix, done := printable(c.Prefix), "The sweep now deletes under "
	warning := fmt.Sprintf("Each object under %s whose name starts with a ULID, and that the catalog does not list, will be deleted, whoever wrote it. "+
		"`keelson audit` lists them.", prefix)
	if c.Stop {
		done = "The sweep no longer deletes under "
	} else if err := s.confirm(ctx, c.Yes, warning, "sweep"); err != nil {
		return unchanged(err)
	}
	request := &api.SetSweptPrefixRequest{Id: c.id(), Prefix: c.Prefix, Swept: !c.Stop}
	return order(ctx, s, &c.retriable, s.Recovery.SetSweptPrefix, request, done+prefix)
}
