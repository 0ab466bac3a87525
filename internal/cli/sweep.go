package cli

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
)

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
