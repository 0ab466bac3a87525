package service

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Reserve returns an index that no other caller gets: above all that was saved before the call, and below
// all that begins after it. It changes nothing, so every error is a refusal.
func (s *Service) Reserve(ctx context.Context) (uint64, error) {
	propose := func() (at model.Position, inDoubt bool, err error) {
		at, err = s.consensus.Propose(ctx, state.EncodeReserve(model.NewIDAt(s.Now())))
		_, refused := errors.AsType[*model.Refusal](err)
		return at, err != nil && !refused, err
	}
	// On slow disks, one moment without a majority leaves all that is under way in doubt.
	at, inDoubt, err := propose()
	if inDoubt && s.hasMajoritySoon(ctx) {
		at, inDoubt, err = propose()
	}
	if inDoubt {
		return 0, model.Refuse(model.NoMajority, "no index could be reserved: %v", err)
	}
	return at.Index, err
}

// hasMajoritySoon waits only for as long as still lets a refusal come within 2 s of its request.
func (s *Service) hasMajoritySoon(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timers.Blip)
	defer cancel()
	_, err := s.awaitStatus(ctx, func(status roster.Status) bool { return status.Leader != "" && status.Tolerance >= 0 })
	return err == nil
}

// DeletesAfter returns, by table, the deletes and drops that were saved after one index and up to another,
// which is at or above all that was saved before the call.
//
// It returns them only once they are archived. A write of which they take every point is confirmed with no commit
// of its own, and a restore that lacked them would show the values that it had overwritten.
func (s *Service) DeletesAfter(ctx context.Context, index uint64) (deletes map[string][]model.Delete, through uint64, err error) {
	view, read, err := s.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, 0, err
	}
	deletes = view.Jobs().DeletesAfter(index)
	var last uint64
	for _, ofTable := range deletes {
		for _, d := range ofTable {
			last = max(last, d.Index)
		}
	}
	if last != 0 {
		if err := s.AwaitArchived(ctx, last); err != nil {
			return nil, 0, err
		}
	}
	return deletes, read.Index, nil
}
