package service

import (
	"context"
	"io"
	"iter"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A reader's catalog may be paged. So the files of a view are read only through these methods.

// Files returns the selected files of a view. Whatever can fail does so before it returns, so the sequence is never short.
func (s *Service) Files(ctx context.Context, view *state.View, selection model.Selection) (iter.Seq[model.File], error) {
	return s.pager.Files(ctx, view, selection)
}

// Tables returns, in order, the tables of a view that have a file.
func (s *Service) Tables(ctx context.Context, view *state.View) ([]string, error) {
	if !view.Catalog().Paged() { // A paged catalog may wait for the bucket, which must hold no core.
		release, err := s.budget.Cores(budget.Listing).Acquire(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return s.pager.Tables(ctx, view)
}

// Fetching returns a view whose listings fetch as they go, beginning with about so many files. One that cannot ends
// early, so nothing that was read from the view may be used until failure has returned nil.
func (s *Service) Fetching(ctx context.Context, view *state.View, files int) (_ *state.View, failure func() error) {
	return s.pager.Fetching(ctx, view, files)
}

// Look returns what Fetching does. Each call has a failure of its own.
type Look func() (_ *state.View, failure func() error)

// Cached looks at a view without waiting. A listing fails if it needs what the node does not hold.
func (s *Service) Cached(view *state.View) Look {
	ended, end := context.WithCancel(context.Background())
	end()
	return func() (*state.View, func() error) { return s.Fetching(ended, view, 1) }
}

// WriteSnapshot writes the whole state of a view.
func (s *Service) WriteSnapshot(ctx context.Context, w io.Writer, view *state.View) error {
	return s.pager.WriteSnapshot(ctx, w, view)
}

// ReadWhole is Read for a caller that needs every file. Its refusal makes a client try its next node.
func (s *Service) ReadWhole(ctx context.Context, fresh model.Freshness) (*state.View, error) {
	view, _, err := s.Read(ctx, fresh)
	if err == nil && view.Catalog().Paged() {
		return nil, model.Refuse(model.Unreachable, "%s does not hold its whole catalog, and this needs all of it: ask a writer", s.Status().Self.Name)
	}
	return view, err
}
