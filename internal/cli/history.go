package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

type historyCommand struct {
	anyTable
	remote
}

func (c *historyCommand) Run(ctx context.Context, s *session) error {
	record, err := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{Table: c.Table})
	if err != nil {
		return err
	}
	return s.show(record, func() {
		rows := newTable(s.Out, "INDEX", "TIME", "BY", "TABLE", "ACTION", "UNDO")
		for _, o := range record.Orders {
			rows.row(o.Index, o.Time.AsTime().Truncate(time.Second), o.By, o.Table, o.Action, describeStanding(o))
		}
		rows.flush()
	})
}

func describeStanding(o *api.Order) string {
	switch {
	case o.UndoneAt != 0:
		return fmt.Sprint("undone at ", o.UndoneAt)
	case o.BlockedBy != "":
		return "blocked by " + o.BlockedBy
	case o.UndoUntil != nil:
		return "until " + formatCell(o.UndoUntil.AsTime().Truncate(time.Second))
	}
	return ""
}
