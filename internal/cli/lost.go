package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	archivePatience = 8 * time.Second
	archiveInterval = 200 * time.Millisecond
)

type dropFileCommand struct {
	Table   string `arg:"" help:"The table."`
	Key     string `arg:"" help:"The file's key, as audit or a failed query names it."`
	Damaged bool   `help:"The object is there, but cannot be read. It is deleted."`
	retriable
	remote
}

func (dropFileCommand) Help() string {
	return "Rollups that count the file's rows keep them, and freeze there. A rollup's own file is made again if its source still has the rows."
}

func (c *dropFileCommand) Run(ctx context.Context, s *session) error {
	listing, err := s.List(ctx, model.Selection{Table: c.Table, Span: model.AllTime()}, model.Freshness{Linearizable: true})
	if err != nil {
		return explain(err)
	}
	i := slices.IndexFunc(listing.Files, func(f model.File) bool { return f.Key == c.Key || model.ObjectKey(f.Key) == c.Key })
	if i < 0 {
		return c.findEarlierDrop(ctx, s)
	}
	request := &api.DropLostFileRequest{Id: c.id(), File: api.FilesOf(listing.Files[i : i+1])[0], Damaged: c.Damaged}
	return order(ctx, s, &c.retriable, s.Maintenance.DropLostFile, request, "Dropped the file and its "+count(listing.Files[i].Rows, "row"))
}

// findEarlierDrop answers a retry. The attempt that it repeats took the file out of the listing, and with
// it what the request was made of.
func (c *dropFileCommand) findEarlierDrop(ctx context.Context, s *session) error {
	unlisted := fmt.Errorf("table %q lists no file %q", c.Table, c.Key)
	file, err := model.KeyID(c.Key)
	if c.ID == "" || err != nil {
		return unlisted
	}
	history, err := call(ctx, s, s.Maintenance.ListOrders, &api.ListOrdersRequest{Table: c.Table})
	if err != nil {
		return err
	}
	for _, o := range history.Orders {
		if strings.HasSuffix(o.Action, file.String()) {
			return c.confirmDrop(ctx, s, o.Index)
		}
	}
	return unlisted
}

// confirmDrop waits for the archive, as the attempt that gave the order did. The history shows an order as soon as it is saved.
func (c *dropFileCommand) confirmDrop(ctx context.Context, s *session, index uint64) error {
	for deadline := time.Now().Add(archivePatience); ; {
		status, err := s.status(ctx)
		if err != nil {
			return err
		}
		if status.GetArchive().GetIndex() >= index {
			return s.showf(&api.OrderResponse{Index: index}, "Dropped the file, at index %d.", index)
		}
		if time.Now().After(deadline) || !machine.Sleep(ctx, archiveInterval) {
			return fmt.Errorf("the outcome is unknown: the order is saved at index %d, but the bucket's archive does not have it yet; repeat it with --id %s", index, c.ID)
		}
	}
}
