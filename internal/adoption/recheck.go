package adoption

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// recheck reads, once, the objects that an earlier release has adopted by their footers alone. Only then does "adopted
// before" say that a query finds their rows, and that a copy of them can be recognized.
func (r *run) recheck(ctx context.Context, view *state.View, objects []*listed) error {
	checker, ok := guard.As[model.SpanChecker](r.Executor)
	if !ok || r.DryRun {
		return nil
	}
	byKey := map[string]*listed{}
	for _, o := range objects {
		if o.outcome == adoptedBefore {
			byKey[o.Key] = o
		}
	}
	var doubted []model.File
	for file := range view.Catalog().Outside(r.ownFolder, 0) {
		if byKey[model.ObjectKey(file.Key)] != nil && checker.DoubtsSpan(&file) {
			doubted = append(doubted, file)
		}
	}
	return each(ctx, doubted, readers, func(ctx context.Context, file model.File) error {
		r.pace.await(ctx)
		o := byKey[model.ObjectKey(file.Key)]
		err := r.read(ctx, o, o.Size, func() error {
			return bucket.Vouch(ctx, r.Store, file.Key, o.Size, func() error { return checker.CheckSpan(ctx, r.Store, &file) })
		})
		if o.outcome == refused {
			o.reason = "the table has it from an earlier release, which did not check it, and queries may miss its rows: " + o.reason
		}
		return err
	})
}
