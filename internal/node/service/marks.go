package service

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

const (
	markPatience = 2 * time.Second
	markWidth    = 8
)

// markCloseDeletes keeps take-back from applying an earlier delete to the files that were added at an index. A mark
// that fails leaves the write saved, and its object in doubt.
func (s *Service) markCloseDeletes(ctx context.Context, files []model.File, index uint64) {
	view := s.replica.View()
	if _, describes := guard.As[model.Describer](s.executor); !describes || view == nil || view.Level() >= level.Four {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, markPatience)
	defer cancel()
	var marks errgroup.Group
	marks.SetLimit(markWidth)
	for _, file := range files {
		if earlier, found := view.Jobs().CloseDelete(file, index); found && s.executor.Owns(file) {
			marks.Go(func() error { return s.objects.Upload(ctx, earlier.Mark(file.Key), nil) })
		}
	}
	_ = marks.Wait()
}
