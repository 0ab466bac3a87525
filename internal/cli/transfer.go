package cli

import (
	"context"

	"github.com/tidewell-grid/keelson/api"
)

type transferCommand struct {
	To string `arg:"" optional:"" help:"The writer that is to lead. The default is the healthiest."`
	remote
}

func (c *transferCommand) Run(ctx context.Context, s *session) error {
	lead, err := call(ctx, s, s.Cluster.TransferLeadership, &api.TransferLeadershipRequest{To: c.To})
	if err != nil {
		return err
	}
	return s.showf(lead, "%s leads in term %d.", lead.Leader, lead.Term)
}
