package cli

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

// runAgainst lists first a node that is down.
func runAgainst(t *testing.T, node api.MaintenanceServiceHandler, args ...string) (code int, output string) {
	_, handler := api.NewMaintenanceServiceHandler(node)
	down := httptest.NewServer(nil)
	t.Setenv("KEELSON_URL", down.URL+","+listen(t, handler))
	t.Setenv("KEELSON_CREDENTIALS", "")
	down.Close()
	var out strings.Builder
	code = Run(t.Context(), args, &Console{In: strings.NewReader("undo\n"), Interactive: true, Out: &out, Err: &out})
	return code, out.String()
}

// askedNode records what it is asked.
type askedNode struct {
	retainingNode
	asked chan string
}

func (n askedNode) Undo(_ context.Context, r *connect.Request[api.UndoRequest]) (*connect.Response[api.UndoResponse], error) {
	switch {
	case r.Msg.DryRun:
		n.asked <- "dry"
	default:
		n.asked <- "undo"
	}
	return connect.NewResponse(&api.UndoResponse{}), nil
}

func TestAnUndoIsRehearsedUnlessItIsConfirmedBeforehand(t *testing.T) {
	for _, c := range []struct {
		args, want string
	}{{"undo 7", "dry undo"}, {"undo 7 --dry-run", "dry"}, {"undo 7 --yes", "undo"}} {
		node := askedNode{asked: make(chan string, 10)}
		code, out := runAgainst(t, node, strings.Fields(c.args)...)
		var asked []string
		for len(node.asked) > 0 {
			asked = append(asked, <-node.asked)
		}
		if code != 0 || strings.Join(asked, " ") != c.want {
			t.Errorf("%+v asks %v, and exits with %d after:\n%s", c, asked, code, out)
		}
	}
}

// fastNode has a clock that is two days ahead.
type fastNode struct{ retainingNode }

func (fastNode) ListOrders(_ context.Context, r *connect.Request[api.ListOrdersRequest]) (*connect.Response[api.ListOrdersResponse], error) {
	now := time.Now().Add(48 * time.Hour)
	order := &api.Order{Index: r.Msg.Index, Time: timestamppb.New(now), UndoUntil: timestamppb.New(now.Add(15 * time.Minute))}
	return connect.NewResponse(&api.ListOrdersResponse{Orders: []*api.Order{order}}), nil
}

func TestADeadlineIsPrintedByTheCallersClockIfTheWritersAreFast(t *testing.T) {
	_, out := runAgainst(t, fastNode{}, "policy", "retention", "wind", "2h")
	_, printed, _ := strings.Cut(out, "` before ")
	deadline, err := time.Parse(time.RFC3339+".\n", printed)
	if err != nil || time.Until(deadline).Round(5*time.Minute) != 15*time.Minute {
		t.Error(out, err)
	}
}
