package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// newsPatience is longer than a writer takes to hear of a live learner, and to count a stopped
	// one as down. Without the wait, a writer that has just started would overlook an old reader.
	newsPatience = 4 * time.Second
	newsInterval = 50 * time.Millisecond
)

// FinishUpgrade implements api.ClusterServiceHandler.
func (s Cluster) FinishUpgrade(ctx context.Context, _ *connect.Request[api.FinishUpgradeRequest]) (*connect.Response[api.FinishUpgradeResponse], error) {
	// Only a writer can wait for the archive. This reason makes a client try its next node.
	if self := s.node.Status().Self; self.Role != model.Writer {
		return nil, model.Refuse(model.Unreachable, "%s is a %s, and only a writer can finish an upgrade", self.Name, self.Role)
	}
	view := s.node.Replica().View()
	if view == nil || view.Level() < level.Newest {
		if err := s.awaitSupport(ctx); err != nil {
			return nil, err
		}
		if _, _, err := s.node.Read(ctx, model.Freshness{Linearizable: true}); err != nil { // The data is judged as it is now.
			return nil, err
		}
		if err := s.certifyOldData(ctx); err != nil {
			return nil, err
		}
		at, err := s.node.Propose(ctx, state.EncodeRaise(level.Newest))
		if err != nil {
			return nil, err
		}
		s.logger.Info("finished an upgrade", "to", level.Newest, "by", access.CallerName(ctx))
		if err := s.node.Replica().WaitApplied(ctx, at.Index); err != nil {
			return nil, err
		}
		view = s.node.Replica().View()
	}
	// No write is confirmed until the archive has begun, so the operator must hear at once if it cannot.
	if raised := view.Roster().Raised; raised != 0 {
		if err := s.node.AwaitArchived(ctx, raised); err != nil {
			return nil, fmt.Errorf("the cluster is at level %d, but its archive has not begun; `keelson status` says why: %w", view.Level(), err)
		}
	}
	return connect.NewResponse(&api.FinishUpgradeResponse{Level: uint32(view.Level()), Index: view.Roster().Raised, Doubted: doubtedIn(view)}), nil
}

// awaitSupport refuses unless every voter, and every other member that is live, supports the newest level.
func (s Cluster) awaitSupport(ctx context.Context) error {
	for deadline := time.Now().Add(newsPatience); ; {
		status := s.monitor.Status()
		support, late := health.SupportIn(status), time.Now().After(deadline)
		switch {
		case status.Level == 0:
			return model.Refuse(model.NoMajority, "%s does not know the members yet", status.Name)
		case support.Obstacles() == "" && (late || support.HeardAll()):
			return nil
		case late:
			return model.Refuse(model.Precondition, "the cluster cannot rise to level %d: %s", level.Newest, support.Obstacles())
		case !machine.Sleep(ctx, newsInterval):
			return ctx.Err()
		}
	}
}
