package cli

import (
	"context"

	"github.com/tidewell-grid/keelson/api"
)

type memberCommand struct {
	List   memberList   `cmd:"" default:"1" help:"List every member."`
	Remove memberRemove `cmd:"" help:"Remove a member for good."`
	remote
}

type memberList struct{}

func (memberList) Run(ctx context.Context, s *session) error {
	status, err := call(ctx, s, s.Cluster.GetStatus, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	return s.show(status, func() { printMembers(s.Out, status, status.Members) })
}

type memberRemove struct {
	Name string `arg:"" help:"The member's name."`
}

func (c *memberRemove) Run(ctx context.Context, s *session) error {
	removed, err := call(ctx, s, s.Cluster.RemoveMember, &api.RemoveMemberRequest{Name: c.Name})
	if err != nil {
		return err
	}
	return s.showf(removed, "Removed %s at index %d.", c.Name, removed.Index)
}
