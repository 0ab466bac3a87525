package admin

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// A change is large if it touches more than any of these.
const (
	largeFiles = 10_000
	largeBytes = 100e9
	largeShare = 10 // one row or byte in this many of its table
)

// maxSearches bounds the tables that one dry run reads at once.
const maxSearches = 8

// dryRun returns what rehearse makes of the state before an order, unless the node could not read all that it asked for.
func dryRun[T any](ctx context.Context, s Maintenance, order *logpb.Order, rehearse func(context.Context, *state.View, *logpb.Order) (T, error)) (result T, _ error) {
	view, err := s.beforeOrder(ctx, order)
	if err != nil {
		return result, err
	}
	view, failure := s.node.Fetching(ctx, view, 1)
	result, err = rehearse(ctx, view, order)
	return result, cmp.Or(failure(), err)
}

func (s Maintenance) rehearseRetention(ctx context.Context, view *state.View, order *logpb.Order) (*api.Impact, error) {
	table := view.Jobs().Table(order.Table)
	// The rows of a window that the cutoff cuts go later, or at once under an older leader, and nothing asks again.
	past := spans.Through(tables.Cutoff(order.GetSet(), max(time.Now().UnixNano(), view.Clock().Wall)))
	impact, err := s.measure(ctx, view, order.Table, func(f *model.File) (touched, whole bool) { return past.Overlaps(f.Span), past.Covers(f.Span) })
	if err == nil && table.Retention != nil && !table.Retention.Paused && table.Retention.Keep <= order.GetSet().Keep {
		impact.Large = false // it takes nothing that the present policy would not
	}
	return impact, err
}

// rehearseDelete measures the table first, and then each rollup that the delete reaches.
func (s Maintenance) rehearseDelete(ctx context.Context, view *state.View, d *logpb.RowDelete, reaches []tables.Reach) ([]*api.Impact, error) {
	impacts := make([]*api.Impact, len(reaches))
	var measuring errgroup.Group
	measuring.SetLimit(maxSearches)
	for i, reach := range reaches {
		measuring.Go(func() (err error) {
			if impacts[i], err = s.measureReach(ctx, view, reach); err == nil {
				impacts[i].Match = s.search(ctx, view, reach, tables.Preview(d).Tags, impacts[i])
			}
			return err
		})
	}
	if err := measuring.Wait(); err != nil {
		return nil, err
	}
	for i, rollup := range impacts[1:] {
		// A rollup has few files, so the least delete touches much of it.
		if rollup.Match.GetComplete() {
			if rollup.Large = isMuch(rollup.Match.Rows, rollup.TableRows); !rollup.Large && !impacts[0].Large {
				s.reweighMatch(ctx, view, rollup)
			}
		}
		// The caller may not expect a rollup beside the named one to lose anything.
		if mayMatch := !rollup.Match.GetComplete() || rollup.Match.Rows > 0; reaches[i+1].Beside && rollup.Files > 0 && mayMatch {
			rollup.Large = true
		}
		impacts[0].Large = impacts[0].Large || rollup.Large
	}
	return impacts, nil
}

// reweighMatch sets the rows that a delete matches against those that the table shows, which may be fewer than its files state.
func (s Maintenance) reweighMatch(ctx context.Context, view *state.View, i *api.Impact) {
	all := view.Files(s.toRead(i.Table, model.AllTime()))
	var least floor
	for file := range all {
		least.add(&file)
	}
	if i.Large = isMuch(i.Match.Rows, least.rows); i.Large {
		if tableRows, ok := s.node.Count(ctx, all); ok {
			i.TableRows, i.Large = tableRows, isMuch(i.Match.Rows, tableRows)
		}
	}
}

// search looks for rows with the tags in the files that an order affects.
func (s Maintenance) search(ctx context.Context, view *state.View, reach tables.Reach, tags map[string]string, impact *api.Impact) *api.Match {
	if impact.Files == 0 {
		return &api.Match{Complete: true}
	}
	periods := slices.Clone(reach.Remade)
	if reach.Hidden != nil {
		periods = append(periods, spans.Of(reach.Hidden))
	}
	d := model.Delete{Span: periods[0], Tags: tags}
	for _, span := range periods {
		d.Span = spans.Hull(d.Span, span)
	}
	found := s.node.Match(ctx, affectedBy(reach).files(view, s.toRead(reach.Table, d.Span)), d)
	if found.Searched == 0 {
		return nil
	}
	if impact.Rows > 0 { // The search counts a row as often as it was written.
		found.Rows = min(found.Rows, impact.Rows)
	}
	return &api.Match{Rows: found.Rows, Complete: found.Searched == impact.Files, Fields: found.Fields}
}

// toRead selects files for the executor to search or count.
func (s Maintenance) toRead(table string, span model.Span) model.Selection {
	executor, _ := s.node.Format()
	return model.Selection{Table: table, Span: span, Sharing: executor != nil && model.StreamerOf(executor).Abilities().Shares}
}

// effect says whether a change takes rows of a file, and whether it takes them all.
type effect func(*model.File) (touched, whole bool)

// files yields those of a selection that it touches.
func (affects effect) files(view *state.View, selection model.Selection) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range view.Files(selection) {
			if touched, _ := affects(&file); touched && !yield(file) {
				return
			}
		}
	}
}

func affectedBy(reach tables.Reach) effect {
	var hidden *tables.PendingDelete
	if reach.Hidden != nil {
		hidden = new(tables.Preview(reach.Hidden))
	}
	return func(f *model.File) (touched, whole bool) {
		if hidden != nil && hidden.Touches(f) {
			return true, hidden.Covers(f)
		}
		return slices.ContainsFunc(reach.Remade, f.Span.Overlaps), slices.ContainsFunc(reach.Remade, func(s model.Span) bool { return s.Covers(f.Span) })
	}
}

func (s Maintenance) measureReach(ctx context.Context, view *state.View, reach tables.Reach) (*api.Impact, error) {
	return s.measure(ctx, view, reach.Table, affectedBy(reach))
}

// measure goes through every file of a table. One that is touched in part counts whole, since the part may
// hold nearly all of its rows.
func (s Maintenance) measure(ctx context.Context, view *state.View, table string, affects effect) (*api.Impact, error) {
	i, all := &api.Impact{Table: table}, s.toRead(table, model.AllTime())
	if view.Level() >= level.Seven {
		i.UndoWindow = durationpb.New(view.UndoWindow())
	}
	var least floor
	for file := range view.Files(all) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		i.TableFiles, i.TableBytes, i.TableRows = i.TableFiles+1, i.TableBytes+file.Bytes, i.TableRows+file.Rows
		least.add(&file)
		if touched, whole := affects(&file); touched {
			i.Files, i.Bytes, i.Rows = i.Files+1, i.Bytes+file.Bytes, i.Rows+file.Rows
			if !whole {
				i.PartialFiles++
			}
		}
	}
	if i.Large = isLarge(i); !i.Large && isMuch(i.Rows, least.rows) {
		s.recount(ctx, i, affects.files(view, all), view.Files(all))
	}
	return i, nil
}

// recount reads the files, when a change may be small only beside rows that are overwritten or hidden. If that
// fails, the change counts as large.
func (s Maintenance) recount(ctx context.Context, i *api.Impact, touched, all iter.Seq[model.File]) {
	i.Large = true
	if tableRows, ok := s.node.Count(ctx, all); ok {
		if rows, ok := s.node.Count(ctx, touched); ok {
			i.Rows, i.TableRows, i.Large = rows, tableRows, isMuch(rows, tableRows)
		}
	}
}

// isLarge goes by the share of files only for a table that states no sizes.
func isLarge(i *api.Impact) bool {
	return i.Files > largeFiles || i.Bytes > largeBytes || isMuch(i.Rows, i.TableRows) || isMuch(i.Bytes, i.TableBytes) ||
		i.TableRows == 0 && i.TableBytes == 0 && isMuch(i.Files, i.TableFiles)
}

func isMuch(part, all uint64) bool { return part > all/largeShare }
