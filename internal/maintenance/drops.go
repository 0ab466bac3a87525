package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const spansAtOnce = 16

// droppable returns those of some files that may go unread, and why any other may not. A file is dropped by its span, and an
// earlier release took that of an adopted file from a footer that it did not check.
func (w *worker) droppable(ctx context.Context, view *state.View, job *logpb.Job, files []model.File) (sure []model.File, failure error) {
	checker, checks := guard.As[model.SpanChecker](w.Executor)
	if !checks || view.Jobs().LastAdoption() == 0 {
		return files, nil
	}
	var doubted []model.File
	for _, file := range files {
		if checker.DoubtsSpan(&file) && !goesAtAnyTime(view, file) {
			doubted = append(doubted, file)
		} else {
			sure = append(sure, file)
		}
	}
	for some := range slices.Chunk(doubted, spansAtOnce) {
		errs := make([]error, len(some))
		_ = machine.Each(w.Runtime, some, func(i int, file model.File) error {
			errs[i] = w.checkSpan(ctx, checker, job, &file)
			return nil
		})
		for i, err := range errs {
			failure = cmp.Or(failure, err)
			if err == nil {
				sure = append(sure, some[i])
			}
		}
	}
	return sure, failure
}

// goesAtAnyTime reports whether a delete takes every row of a file, whatever their times.
func goesAtAnyTime(view *state.View, file model.File) bool {
	view.Jobs().Table(file.Table).AnnotateFinal(&file)
	return slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return d.Span == model.AllTime() && len(d.Tags) == 0 })
}

// checkSpan passes a file whose drop can destroy nothing: one that is gone, and a kept one that the store has archived.
func (w *worker) checkSpan(ctx context.Context, checker model.SpanChecker, job *logpb.Job, file *model.File) error {
	_, _, err := w.execute(ctx, call{job: job, limit: executeLimit}, func(ctx context.Context, objects *watchedObjects, _ model.Sink) (model.Rewritten, error) {
		return model.Rewritten{}, checker.CheckSpan(ctx, objects, file)
	})
	if errors.Is(err, model.ErrNoObject) || errors.Is(err, bucket.ErrDenied) && model.IsKept(file.Key) {
		return nil
	}
	return err
}
