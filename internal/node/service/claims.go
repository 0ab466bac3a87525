package service

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

// Ingest is CommitEach for a caller that has only the ingest right. Such a caller cannot take a file back,
// so it may add none that would fail the table's queries or hold up its maintenance.
//
// False stripes would hide a file's rows from a delete, and false gaps would keep them out of a rollup. No description of
// an object vouches for either, so they are left out.
func (s *Service) Ingest(ctx context.Context, changes ...model.Change) []requests.Change {
	plain := make([]model.Change, len(changes))
	for i, change := range changes {
		plain[i] = s.withoutUncheckedClaims(change)
	}
	return s.ingest(ctx, plain)
}

// withoutUncheckedClaims leaves them to an Inspector, which judges them itself.
func (s *Service) withoutUncheckedClaims(change model.Change) model.Change {
	_, describes := guard.As[model.ObjectDescriber](s.executor)
	_, inspects := guard.As[model.Inspector](s.executor)
	if !describes || inspects {
		return change
	}
	change.Add = slices.Clone(change.Add)
	for i, file := range change.Add {
		if (!file.Striping.All() || len(file.Gaps) > 0) && s.executor.Owns(file) {
			change.Add[i].Striping, change.Add[i].Gaps = model.Striping{}, nil
		}
	}
	return change
}
