package maintenance

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// streamingToy is the toy as a model.Streamer. Its rollups keep each turbine apart.
type streamingToy struct {
	toy
	// maxRows, unless it is zero, is the most rows that a rollup which may be split can make.
	maxRows int
	grows   bool
	// during, if set, runs within each call.
	during func(inputs []model.File, budget model.Budget)
}

func (x streamingToy) Abilities() model.Abilities {
	return model.Abilities{KeepsTags: true, Stripes: true, Carries: true, Grows: x.grows}
}

func (x streamingToy) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	rows, err := x.readFor(ctx, objects, task.Inputs, task.Budget)
	if err != nil {
		return err
	}
	series, byTurbine := model.Striping{Tag: task.StripeTag, Stripes: task.Stripes}, map[string][]row{}
	for _, r := range rows {
		if task.Span.Holds(r.Time) && series.Holds(r.tag) {
			byTurbine[r.Turbine] = append(byTurbine[r.Turbine], r)
		}
	}
	var totals []row
	for _, turbine := range slices.Sorted(maps.Keys(byTurbine)) {
		for _, total := range sums(byTurbine[turbine], task.Window) {
			total.Turbine = turbine
			totals = append(totals, total)
		}
	}
	if x.maxRows > 0 && len(totals) > x.maxRows && task.Budget.Splittable {
		return model.ErrTooLarge
	}
	return put(sink, totals)
}

func (x streamingToy) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	kept, err := x.readFor(ctx, objects, task.Inputs, task.Budget)
	if err != nil {
		return model.Rewritten{}, err
	}
	account, shown := model.Rewritten{Deleted: map[uint64]uint64{}}, 0
	for _, file := range task.Inputs {
		all, err := toy{}.read(ctx, objects, []model.File{{Key: file.Key, Bytes: file.Bytes, Index: file.Index}})
		if err != nil {
			return account, err
		}
		for _, r := range all {
			hides := func(d model.Delete) bool { return hidden(model.File{PendingDeletes: []model.Delete{d}}, r) }
			switch i := slices.IndexFunc(file.PendingDeletes, hides); {
			case i >= 0:
				account.Deleted[file.PendingDeletes[i].Index]++
			case hidden(file, r):
				account.Expired++
			default:
				shown++
			}
		}
	}
	if task.OnlyIfHidden && len(account.Deleted) == 0 && account.Expired == 0 {
		return model.Rewritten{Unchanged: true}, nil
	}
	account.Merged = uint64(shown - len(kept))
	return account, put(sink, kept)
}

func (x streamingToy) readFor(ctx context.Context, objects model.Objects, inputs []model.File, budget model.Budget) ([]row, error) {
	if x.during != nil {
		x.during(inputs, budget)
	}
	return x.read(ctx, objects, inputs)
}

func put(sink model.Sink, rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	writer, err := sink.Create()
	if err != nil {
		return err
	}
	return writer.Finish(encode(rows))
}

func (c *cluster) stripe(table string) {
	c.order(&logpb.Order{Table: table, Action: &logpb.Order_StripeTag{StripeTag: "turbine"}})
}

func total(values []int) (sum int) {
	for _, value := range values {
		sum += value
	}
	return sum
}
