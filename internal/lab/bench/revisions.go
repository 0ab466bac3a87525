package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// changeTrials holds what it took to change windows that had landed.
type changeTrials struct {
	late, erased samples
	// rewritten is the bytes that erasures replaced, out of all that the table had in their ranges.
	rewritten, stored uint64
}

func (c *changeTrials) addTo(row *Row) {
	row.spread("late_point", &c.late)
	row.spread("erased", &c.erased)
	if c.stored > 0 {
		row.add("rewritten_percent", 100*float64(c.rewritten)/float64(c.stored))
	}
}

// repeatedly returns a scenario that makes a change once for each trial.
func repeatedly(change func(*farm, context.Context, *changeTrials) error) func(*farm, context.Context, *Row) error {
	return func(f *farm, ctx context.Context, row *Row) error {
		var changes changeTrials
		for trial := 0; trial < f.Trials && machine.Sleep(ctx, f.Pause); trial++ {
			if err := change(f, ctx, &changes); err != nil {
				return err
			}
		}
		changes.addTo(row)
		return nil
	}
}

// change calls a function on the oldest window, while no wider one is being checked.
func (f *farm) change(ctx context.Context, do func(*window) error) error {
	for ; ctx.Err() == nil; machine.Sleep(ctx, 100*time.Millisecond) {
		f.books.still.Lock()
		if w := f.books.oldest(); w != nil {
			defer f.books.still.Unlock()
			return do(w)
		}
		f.books.still.Unlock()
	}
	return ctx.Err()
}

// awaitRevised returns when the last tier that had landed an instant was whole again, and checks each.
func (f *farm) awaitRevised(ctx context.Context, wants []*sums) (whole time.Time, err error) {
	wholes, errs := make([]time.Time, len(wants)), make(chan error)
	for i, want := range wants {
		go func() {
			var err error
			if wholes[i], _, err = f.awaitWhole(ctx, f.tiers[i].table, want); err == nil {
				err = f.check(ctx, f.tiers[i].table, want)
			}
			errs <- err
		}()
	}
	for range wants {
		if failed := <-errs; failed != nil {
			err = failed
		}
	}
	return slices.MaxFunc(wholes, time.Time.Compare), err
}

// landedAround returns the sums of each tier's window that holds one of the first, if it is past due.
func (f *farm) landedAround(w *window) (wants []*sums) {
	for _, t := range f.tiers {
		if span := spanAround(w.span.Min, t.width); dueOf(span).Before(time.Now()) {
			wants = append(wants, f.books.sumsIn(span))
		}
	}
	return wants
}

// writeLate adds a line to a window that has landed, and times it from its acknowledgement.
func (f *farm) writeLate(ctx context.Context, trials *changeTrials) error {
	var wants []*sums
	err := f.change(ctx, func(w *window) error {
		// To hit one of the feed's own instants, or another late line's, is less likely than one in a million.
		line := turbines.Line{Turbine: f.unwatchedTurbine(), Time: w.span.Min + rand.Int64N(w.span.Max-w.span.Min)}
		w.sums.addLine(&f.feed, line)
		wants = f.landedAround(w)
		_, err := f.save(ctx, line.Turbine, f.feed.AppendLine(nil, line))
		return err
	})
	if err != nil {
		return err
	}
	saved := time.Now()
	whole, err := f.awaitRevised(ctx, wants)
	trials.late.add(whole.Sub(saved))
	return err
}

// eraseTurbine deletes a turbine's points until the end of a window that has landed.
func (f *farm) eraseTurbine(ctx context.Context, trials *changeTrials) error {
	var wants []*sums
	var order erasure
	err := f.change(ctx, func(w *window) (err error) {
		turbine := f.unwatchedTurbine()
		f.books.erase(turbine)
		wants = f.landedAround(w)
		order, err = f.erase(ctx, f.feed.Table, turbine, w.span.Max)
		return err
	})
	if err != nil {
		return err
	}
	if err := f.awaitErased(ctx, order, trials); err != nil {
		return err
	}
	_, err = f.awaitRevised(ctx, wants)
	return err
}

// erasure is a delete that was saved.
type erasure struct {
	table string
	span  model.Span
	index uint64
	saved time.Time
	// before is the files in its range.
	before []model.File
}

func (r *run) erase(ctx context.Context, table string, turbine int, until int64) (e erasure, err error) {
	e = erasure{table: table, span: model.Span{Min: model.AllTime().Min, Max: until}}
	if e.before, _, err = r.files(ctx, table, e.span, 0); err != nil {
		return e, err
	}
	err = r.order(ctx, "erase a turbine", func(ctx context.Context, writer *keelsonNode, id model.ID) error {
		reply, err := writer.maintenance.Delete(ctx, connect.NewRequest(&api.DeleteRequest{
			Erase: writer.hasUndoWindow(),
			Id:    id.String(), Table: table, MinTime: api.TimeOf(e.span.Min), MaxTime: api.TimeOf(e.span.Max),
			Tags: map[string]string{turbines.TurbineTag: turbines.Turbine(turbine)},
		}))
		if err == nil {
			e.index, e.saved = reply.Msg.Index, time.Now()
		}
		return finalIfRefused(err)
	})
	return e, err
}

// awaitErased returns once no file on a reader has the delete pending.
func (r *run) awaitErased(ctx context.Context, e erasure, trials *changeTrials) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for pending := true; pending; {
		machine.Sleep(ctx, max(listEvery, time.Since(e.saved)/20))
		files, _, err := r.files(ctx, e.table, e.span, e.index)
		if err != nil {
			return fmt.Errorf("the delete at %d is still pending: %w", e.index, err)
		}
		pending = slices.ContainsFunc(files, func(f model.File) bool { return len(f.PendingDeletes) > 0 })
	}
	trials.erased.add(time.Since(e.saved))
	trials.stored += bytesOf(e.before)
	return r.callAny(ctx, r.writers, func(ctx context.Context, writer *keelsonNode) error {
		reply, err := writer.maintenance.ListRuns(ctx, connect.NewRequest(&api.ListRunsRequest{Table: e.table, AfterIndex: e.index}))
		if err != nil {
			return err
		}
		for _, run := range reply.Msg.Runs {
			if run.Kind == "delete" {
				trials.rewritten += run.Bytes
			}
		}
		return nil
	})
}
