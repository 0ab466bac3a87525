package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/model"
)

// retainingNode has an empty table, whose retention of an hour was set at index 3.
type retainingNode struct {
	api.UnimplementedMaintenanceServiceHandler
}

func (retainingNode) ListPolicies(context.Context, *connect.Request[api.ListPoliciesRequest]) (*connect.Response[api.ListPoliciesResponse], error) {
	return connect.NewResponse(&api.ListPoliciesResponse{Policies: []*api.Policy{{Kind: "retention", Table: "wind", Index: 3}}}), nil
}

func (retainingNode) SetRetention(_ context.Context, r *connect.Request[api.SetRetentionRequest]) (*connect.Response[api.SetRetentionResponse], error) {
	if r.Msg.Keep.AsDuration() == time.Hour {
		return connect.NewResponse(&api.SetRetentionResponse{Index: 3}), nil
	}
	return connect.NewResponse(&api.SetRetentionResponse{Index: 7}), nil
}

func (retainingNode) Delete(context.Context, *connect.Request[api.DeleteRequest]) (*connect.Response[api.DeleteResponse], error) {
	return connect.NewResponse(&api.DeleteResponse{Index: 7}), nil
}

func (retainingNode) ConfirmClock(context.Context, *connect.Request[api.ConfirmClockRequest]) (*connect.Response[api.OrderResponse], error) {
	return connect.NewResponse(&api.OrderResponse{Index: 7}), nil
}

func (retainingNode) ListOrders(_ context.Context, r *connect.Request[api.ListOrdersRequest]) (*connect.Response[api.ListOrdersResponse], error) {
	return connect.NewResponse(&api.ListOrdersResponse{Orders: []*api.Order{{Index: r.Msg.Index, UndoUntil: timestamppb.Now()}}}), nil
}

func TestAnOrderSaysOnlyWhatItHasDone(t *testing.T) {
	_, handler := api.NewMaintenanceServiceHandler(retainingNode{})
	t.Setenv("KEELSON_URL", listen(t, handler))
	t.Setenv("KEELSON_CREDENTIALS", "")
	for _, c := range []struct {
		args   []string
		phrase string
		says   bool
	}{
		{strings.Fields("policy retention wind 2h"), "keelson undo", true},
		{strings.Fields("policy retention wind 1h"), "keelson undo", false},
		{deleteWind, "no row matches", true},
		{slices.Concat(deleteWind, []string{"--id", model.NewID().String()}), "no row matches", false},
		{strings.Fields("job confirm-clock now"), "Confirmed the time", true},
		{strings.Fields("job confirm-clock 2000-01-01"), "catches up no further", true},
		{strings.Fields("job confirm-clock 2200-01-01"), "has not come yet", true},
	} {
		var out strings.Builder
		Run(t.Context(), c.args, &Console{Out: &out, Err: &out})
		if strings.Contains(out.String(), c.phrase) != c.says {
			t.Errorf("%q printed:\n%s", c.args, &out)
		}
	}
}

func TestADeleteInDoubtPointsToTheUndo(t *testing.T) {
	n := &scriptedNode{deleteErr: connect.NewError(connect.CodeInternal, errors.New("the link broke"))}
	_, out := n.keelson(t, "wind\n", deleteWind...)
	if !strings.Contains(out, "keelson undo") {
		t.Error(out)
	}
}

func TestADryRunDoesNotSayThatItHasRestored(t *testing.T) {
	var out strings.Builder
	printPlan(&out, past.Report{}, true)
	if !strings.Contains(out.String(), "would be restored") {
		t.Error(out.String())
	}
}
