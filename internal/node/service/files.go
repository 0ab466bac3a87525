package service

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// Files returns the selected files of a view. Whatever can fail does so before it returns, so the sequence is never short.
func (s *Service) Files(_ context.Context, view *state.View, selection model.Selection) (iter.Seq[model.File], error) {
	return view.Files(selection), nil
}

// Tables returns, in order, the tables of a view that have a file.
func (s *Service) Tables(_ context.Context, view *state.View) ([]string, error) {
	return slices.Collect(view.Tables()), nil
}
