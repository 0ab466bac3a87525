package admin

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// GetStatus implements api.ClusterServiceHandler.
func (s Cluster) GetStatus(context.Context, *connect.Request[api.GetStatusRequest]) (*connect.Response[api.GetStatusResponse], error) {
	rested := s.node.Stir()
	status := s.monitor.Diagnose()
	status.Rested = status.Rested || rested // A learner has it from the writer that it asked.
	return connect.NewResponse(status), nil
}

// TransferLeadership implements api.ClusterServiceHandler.
func (s Cluster) TransferLeadership(ctx context.Context, req *connect.Request[api.TransferLeadershipRequest]) (*connect.Response[api.TransferLeadershipResponse], error) {
	status, err := s.node.Transfer(ctx, strings.TrimSpace(req.Msg.To))
	if err != nil {
		return nil, err
	}
	s.noteAsker(ctx, &logpb.Order{Action: &logpb.Order_Transferred{Transferred: status.Term}})
	s.logger.Info("moved the lead", "to", status.Leader, "by", access.CallerName(ctx))
	return connect.NewResponse(&api.TransferLeadershipResponse{Leader: status.Leader, Term: status.Term}), nil
}

// SetPriority implements api.ClusterServiceHandler.
func (s Cluster) SetPriority(ctx context.Context, req *connect.Request[api.SetPriorityRequest]) (*connect.Response[api.OrderResponse], error) {
	priority := &logpb.Priority{Name: strings.TrimSpace(req.Msg.Name), Priority: req.Msg.Priority}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_Priority{Priority: priority}}))
}

// RemoveMember implements api.ClusterServiceHandler.
func (s Cluster) RemoveMember(ctx context.Context, req *connect.Request[api.RemoveMemberRequest]) (*connect.Response[api.RemoveMemberResponse], error) {
	name := strings.TrimSpace(req.Msg.Name)
	if member, _ := s.node.Replica().Roster().Named(name); member.Role == model.Writer { // Afterwards this node may be out.
		s.noteAsker(ctx, &logpb.Order{Action: &logpb.Order_Removes{Removes: name}})
	}
	index, err := s.node.Remove(ctx, name)
	if err != nil {
		return nil, err
	}
	s.logger.Info("removed a member", "member", req.Msg.Name, "by", access.CallerName(ctx))
	return connect.NewResponse(&api.RemoveMemberResponse{Index: index}), nil
}
