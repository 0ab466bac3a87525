package cli

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

type policyWindow struct {
	Table  string        `arg:"" help:"The copy of a rollup that an earlier release made."`
	Length time.Duration `arg:"" help:"The window of the rollup that was copied, such as 1h."`
	retriable
}

func (policyWindow) Help() string {
	return "Such a copy does not say how long its windows are, so queries and deletes are refused until you do. " +
		"The length cannot be changed afterwards, and no file shows whether it is too short."
}

func (c *policyWindow) Run(ctx context.Context, s *session) error {
	request := &api.DeclareWindowRequest{Id: c.id(), Table: c.Table, Window: durationpb.New(c.Length)}
	return order(ctx, s, &c.retriable, s.Maintenance.DeclareWindow, request, fmt.Sprintf("%s holds windows of %s", c.Table, formatDuration(c.Length)))
}
