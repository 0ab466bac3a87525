package service

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// Reserve returns an index that no other caller gets: above all that was saved before the call, and below
// all that begins after it. It changes nothing, so every error is a refusal.
func (s *Service) Reserve(ctx context.Context) (uint64, error) {
	at, err := s.consensus.Propose(ctx, state.EncodeReserve(model.NewIDAt(s.Now())))
	if _, refused := errors.AsType[*model.Refusal](err); err != nil && !refused {
		err = model.Refuse(model.NoMajority, "no index could be reserved: %v", err)
	}
	return at.Index, err
}

// DeletesAfter returns, by table, the deletes and drops that were saved after one index and up to another,
// which is at or above all that was saved before the call.
func (s *Service) DeletesAfter(ctx context.Context, index uint64) (deletes map[string][]model.Delete, through uint64, err error) {
	view, read, err := s.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, 0, err
	}
	return view.Jobs().DeletesAfter(index), read.Index, nil
}
