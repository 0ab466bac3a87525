package service

import (
	"context"
	"iter"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// State returns the catalog at one index that is as fresh as demanded.
func (s *Service) State(ctx context.Context, fresh model.Freshness) (model.State, error) {
	view, read, err := s.ReadCatalog(ctx, fresh)
	if err != nil {
		return nil, err
	}
	return heldState{view, s, read}, nil
}

// heldState implements model.State.
type heldState struct {
	*state.View
	service *Service
	read    model.Read
}

func (h heldState) Read() model.Read { return h.read }

func (h heldState) Files(ctx context.Context, selection model.Selection) (iter.Seq[model.File], error) {
	if err := selection.Validate(); err != nil {
		return nil, err
	}
	return h.service.Files(ctx, h.View, selection.OrAllTime())
}

func (h heldState) Coverage(table string, span model.Span) model.Coverage {
	return h.View.Coverage(table, model.Selection{Span: span}.OrAllTime().Span)
}

func (h heldState) Tables(ctx context.Context) ([]string, error) {
	return h.service.Tables(ctx, h.View)
}
