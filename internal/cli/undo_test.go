package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
)

func TestAnUndoNamesTheOrdersWhoseDeadlineItShortens(t *testing.T) {
	order := func(index uint64, table string) *api.Order {
		return &api.Order{Index: index, Table: table, UndoUntil: timestamppb.New(time.Unix(int64(index), 0))}
	}
	history := []*api.Order{order(6, "wind"), {Index: 5, Table: "wind"}, order(4, "solar"), order(3, "wind"), order(2, "wind"), order(1, "wind")}
	for want, undone := range map[string][]*api.Order{
		"After this undo, these later orders can be undone only before 1970-01-01T00:00:02Z: 3, 6.\n": {order(2, "wind")},
		"After this undo, these later orders can be undone only before 1970-01-01T00:00:02Z: 3.\n":    {order(2, "wind"), order(6, "wind")},
		"": {order(6, "wind")},
	} {
		var out strings.Builder
		printShortened(&out, &api.UndoResponse{Orders: undone, Tables: []*api.UndoneTable{{Table: "wind"}}}, history)
		if out.String() != want {
			t.Errorf("the undo of %v says %q, want %q", undone, &out, want)
		}
	}
}
