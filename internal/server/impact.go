package server

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A change is large if it touches more than any of these.
const (
	largeFiles = 10_000
	largeBytes = 100e9
	largeShare = 10 // one row or byte in this many of its table
)

// beforeOrder returns a view that holds all saved changes, unless no state could accept the order.
func (s maintenanceService) beforeOrder(ctx context.Context, order *logpb.Order) (*state.View, error) {
	if err := jobs.ValidateOrder(order); err != nil {
		return nil, err
	}
	view, _, err := s.node.Read(ctx, model.Freshness{Linearizable: true})
	return view, err
}

func (s maintenanceService) rehearseRetention(ctx context.Context, order *logpb.Order) (*api.Impact, error) {
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return nil, err
	}
	cutoff := jobs.Cutoff(order.GetSet(), time.Now().UnixNano())
	impact, err := measure(ctx, view, order.Table, func(f *model.File) (touched, whole bool) { return f.Span.Min < cutoff, f.Span.Max < cutoff })
	if old := view.Jobs().Table(order.Table).Retention; err == nil && old != nil && old.Keep <= order.GetSet().Keep {
		impact.Large = false // it takes nothing that the present policy would not
	}
	return impact, err
}

func (s maintenanceService) rehearseDelete(ctx context.Context, order *logpb.Order) (*api.DeleteResponse, error) {
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return nil, err
	}
	impact, err := s.measureDelete(ctx, view, order.Table, jobs.Preview(order.GetDelete()))
	return &api.DeleteResponse{Impact: impact}, err
}

func (s maintenanceService) measureDelete(ctx context.Context, view *state.View, table string, d jobs.PendingDelete) (*api.Impact, error) {
	impact, err := measure(ctx, view, table, func(f *model.File) (touched, whole bool) { return d.Touches(f), d.Covers(f) })
	if err != nil {
		return nil, err
	}
	found := s.node.Match(ctx, view.Files(model.Selection{Table: table, Shard: d.Record.Shard, Span: d.Span}), d.Delete)
	if complete := found.Searched == impact.Files; complete || found.Searched > 0 {
		impact.Match = &api.Match{Rows: found.Rows, Complete: complete, Fields: found.Fields}
	}
	return impact, nil
}

// measure goes through every file of a table. One that is touched in part counts whole, since the part may
// hold nearly all of its rows.
func measure(ctx context.Context, view *state.View, table string, affects func(*model.File) (touched, whole bool)) (*api.Impact, error) {
	i := &api.Impact{Table: table}
	for file := range view.Catalog().Files(catalog.Query{Selection: model.Selection{Table: table, Span: model.AllTime()}}) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		i.TableFiles, i.TableBytes, i.TableRows = i.TableFiles+1, i.TableBytes+file.Bytes, i.TableRows+file.Rows
		if touched, whole := affects(&file); touched {
			i.Files, i.Bytes, i.Rows = i.Files+1, i.Bytes+file.Bytes, i.Rows+file.Rows
			if !whole {
				i.PartialFiles++
			}
		}
	}
	i.Large = isLarge(i)
	return i, nil
}

// isLarge goes by the share of files only for a table that states no sizes.
func isLarge(i *api.Impact) bool {
	much := func(part, all uint64) bool { return part > all/largeShare }
	return i.Files > largeFiles || i.Bytes > largeBytes || much(i.Rows, i.TableRows) || much(i.Bytes, i.TableBytes) ||
		i.TableRows == 0 && i.TableBytes == 0 && much(i.Files, i.TableFiles)
}
