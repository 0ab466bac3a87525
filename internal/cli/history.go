package cli

import (
	"context"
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
		rows := newTable(s.Out, "INDEX", "TIME", "BY", "TABLE", "ACTION")
		for _, o := range record.Orders {
			rows.row(o.Index, o.Time.AsTime().Truncate(time.Second), o.By, o.Table, o.Action)
		}
		rows.flush()
	})
}
