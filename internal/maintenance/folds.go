package maintenance

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Warmth says how ready a writer is to make the busy windows that have yet to land.
type Warmth struct {
	// Whole counts the windows of which it holds the sums of every stripe, Partial of some, and Dropped of none.
	Whole, Partial, Dropped int
	// Lag is the longest time since one of their folds had summed every file.
	Lag time.Duration
}

// newFolds returns a set that stays empty unless the executor can fold.
func (w *Runner) newFolds() *plan.Folds {
	deps, ctx := w.deps, w.folding(context.Background())
	folder, folds := guard.As[model.Folder](deps.Executor)
	if !folds {
		return plan.NewFolds(plan.Folding{})
	}
	return plan.NewFolds(plan.Folding{
		All:   deps.FoldsAll,
		Leads: w.Leads,
		// KeepFolds asks the account at each tick, which is soon enough for folds to give way.
		Account: deps.Resources.Cache(model.FoldMemory, func() {}),
		Begin: func(task model.RollupTask) plan.Fold {
			if can := deps.Executor.Abilities(); !can.Stripes || !can.KeepsTags {
				task.StripeTag = ""
			}
			return w.beginFold(ctx, folder, task)
		},
	})
}

func (w *Runner) folding(ctx context.Context) context.Context { return budget.Folding(ctx, w.Leads) }

// KeepFolds has the busy windows summed as they fill, until ctx ends. A writer must run it whether or not it leads, so
// that an heir begins its term with the sums that the last one had. It only reads, and belongs to no term's progress: a follower whose
// folds fall behind is merely cold.
func (w *Runner) KeepFolds(ctx context.Context) error {
	if _, folds := guard.As[model.Folder](w.deps.Executor); !folds {
		return nil
	}
	defer w.folds.Close()
	for {
		view, err := awaitStart(ctx, w.deps.Replica)
		if err != nil {
			break
		}
		if w.deps.FoldsAll || w.deps.Heir == nil || w.deps.Heir() || w.Leads() {
			w.folds.Follow(view)
		} else {
			w.folds.Rest()
		}
		w.warm.Store(len(w.folds.Windows()) > 0)
		if w.deps.Warmth != nil {
			w.deps.Warmth(w.warmth())
		}
		if w.deps.Runtime.Sleep(ctx, timers.Clock) != nil {
			break
		}
	}
	return nil
}

func (w *Runner) warmth() (warmth Warmth) {
	for _, window := range w.folds.Windows() {
		switch f, kept := window.Fold.(*fold); {
		case window.Landed:
		case !kept || f.stripes.Load() == 0:
			warmth.Dropped++
		case f.stripes.Load() < model.StripeCount:
			warmth.Partial, warmth.Lag = warmth.Partial+1, max(warmth.Lag, f.lag())
		default:
			warmth.Whole, warmth.Lag = warmth.Whole+1, max(warmth.Lag, f.lag())
		}
	}
	return warmth
}
