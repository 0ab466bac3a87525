package server

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/usage"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// usualUsageTime is for a caller that sets no deadline.
	usualUsageTime = 30 * time.Second
	membersAtOnce  = 64
)

// usageService implements api.UsageServiceHandler.
type usageService struct {
	*Server
	store    bucket.Store
	requests func() bucket.Requests
	// measuring holds an item while the bytes are measured, which takes a core and many listings.
	measuring chan struct{}
}

func (s usageService) GetRequests(context.Context, *connect.Request[api.GetRequestsRequest]) (*connect.Response[api.GetRequestsResponse], error) {
	return connect.NewResponse(s.ownRequests()), nil
}

func (s usageService) ownRequests() *api.GetRequestsResponse {
	own := &api.GetRequestsResponse{Name: s.node.Status().Self.Name}
	if s.requests != nil {
		counted := s.requests()
		own.Over, own.Counts = durationpb.New(time.Since(counted.Since)), counted.Counts
	}
	return own
}

func (s usageService) GetUsage(ctx context.Context, _ *connect.Request[api.GetUsageRequest]) (*connect.Response[api.GetUsageResponse], error) {
	if err := access.Demand(ctx, model.AdminRight, "to measure the usage"); err != nil {
		return nil, err
	}
	if self := s.node.Status().Self; self.Role != model.Writer {
		return nil, model.Refuse(model.Unreachable, "%s is a %s, and only a writer can measure the usage: ask one", self.Name, self.Role)
	}
	select {
	case s.measuring <- struct{}{}:
		defer func() { <-s.measuring }()
	default:
		return nil, model.Refuse(model.Overloaded, "this writer is measuring the usage already")
	}
	view, read, err := s.node.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	left := usualUsageTime
	if deadline, ok := ctx.Deadline(); ok {
		left = time.Until(deadline)
	}

	// A quarter of the time is left for the answer, which then says what it lacks.
	res := &api.GetUsageResponse{Index: read.Index}
	working, cancel := context.WithTimeout(ctx, left*3/4)
	defer cancel()
	res.Requests, res.SilentMembers = s.askMembers(working, view.Roster().Members, left/10)
	stored, err := usage.Measure(working, view, s.store)
	if err != nil {
		return nil, model.Refuse(model.Precondition, "the bucket cannot be listed: %v", err)
	}
	res.OwnBytes, res.UnsizedObjects, res.OwnIncomplete = stored.Own, stored.Unsized, stored.OwnIncomplete
	for _, t := range stored.Tables {
		res.Tables = append(res.Tables, &api.TableUsage{Table: t.Name, LiveBytes: t.Live, HiddenBytes: t.Hidden, HeldBytes: t.Held, DeadBytes: t.Dead})
	}
	return connect.NewResponse(res), nil
}

func (s usageService) askMembers(ctx context.Context, members []roster.Member, patience time.Duration) (answered []*api.GetRequestsResponse, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers, self := make([]*api.GetRequestsResponse, len(members)), s.node.Status().Self
	var asking errgroup.Group
	asking.SetLimit(membersAtOnce)
	for i, member := range members {
		asking.Go(func() error {
			if member.ID == self.ID {
				answers[i] = s.ownRequests()
			} else {
				answers[i], _ = peers.Ask[api.GetRequestsResponse](ctx, s.members, member, api.UsageServiceGetRequestsProcedure, &api.GetRequestsRequest{})
			}
			return nil
		})
	}
	_ = asking.Wait() // A member that fails is silent.
	for i, member := range members {
		if answers[i].GetName() == member.Name {
			answered = append(answered, answers[i])
		} else {
			silent = append(silent, member.Name)
		}
	}
	return answered, silent
}
