package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// noteWait is short, since it adds to the time in which a removal is refused. The note goes on meanwhile.
	noteWait = 400 * time.Millisecond
	// removalTime is past the end of any removal and any note, so that the asker of one that failed is not named for a later one.
	removalTime = time.Minute
)

// noteAsker saves the caller's name for a transfer or a removal. Those cure a sick cluster, so they do not depend on it.
func (s Cluster) noteAsker(ctx context.Context, note *logpb.Order) {
	if s.node.Replica().View() == nil || access.CallerName(ctx) == "" {
		return
	}
	ctx, ended := context.WithTimeout(context.WithoutCancel(ctx), removalTime)
	go func() {
		defer ended()
		id := model.NewIDAt(s.node.Replica().View().Clock().Present())
		if _, err := s.order(ctx, id.String(), note); err != nil {
			s.logger.Warn("the history may not name who asked for this", "by", access.CallerName(ctx), "error", err)
		}
	}()
	machine.Sleep(ctx, noteWait)
}

func namesAsker(o *logpb.Order) bool { return o.GetTransferred() != 0 || o.GetRemoves() != "" }

// askers holds the orders of noteAsker, newest first.
type askers []*logpb.Order

func (a askers) of(matches func(*logpb.Order) bool) string {
	if i := slices.IndexFunc(a, matches); i >= 0 {
		return a[i].By
	}
	return ""
}

// withMemberEvents adds the transfers and the changes of writers to the history of orders.
func withMemberEvents(orders []*api.Order, r roster.Roster, asked askers) []*api.Order {
	for _, e := range r.Events {
		by := asked.of(func(o *logpb.Order) bool {
			return e.What == roster.Removed && o.GetRemoves() == e.Name && e.At.Sub(time.Unix(0, o.At)).Abs() < removalTime
		})
		orders = append(orders, &api.Order{Index: e.Index, Time: api.TimeOf(e.At.UnixNano()), By: by, Action: e.Name + " " + e.What})
	}
	for _, t := range r.Terms {
		if t.Reason == lead.ReasonTransfer && t.First != 0 {
			by := asked.of(func(o *logpb.Order) bool { return o.GetTransferred() == t.Term && o.Index > t.First })
			orders = append(orders, &api.Order{Index: t.First, Time: api.TimeOf(t.Since.UnixNano()), By: by, Action: "transfer the lead to " + t.Leader})
		}
	}
	slices.SortStableFunc(orders, func(a, b *api.Order) int { return cmp.Compare(a.Index, b.Index) })
	return orders
}
