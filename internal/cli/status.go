package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tidewell-grid/keelson/api"
)

type statusCommand struct{ remote }

func (statusCommand) Run(ctx context.Context, s *session) error {
	status, err := call(ctx, s, s.Cluster.GetStatus, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	if err := s.show(status, func() {
		fmt.Fprintf(s.Out, "As %s sees it: term %d, index %d.\n\n", status.Name, status.Term, status.AppliedIndex)
		printMembers(s.Out, status, status.Members)
	}); err != nil {
		return err
	}
	if status.Leader == "" {
		return exitError{errors.New("no writer leads"), exitAttention}
	}
	return nil
}

func printMembers(out io.Writer, status *api.GetStatusResponse, members []*api.Member) {
	table := newTable(out, "NAME", "ROLE", "STANDING", "ADDRESS")
	for _, m := range members {
		table.row(m.Name, m.Role, standing(status, m), m.Address)
	}
	table.flush()
}

func standing(status *api.GetStatusResponse, m *api.Member) string {
	switch {
	case m.Name == status.Leader:
		return "leader"
	case m.Voter:
		return "voter"
	}
	return "learner"
}
