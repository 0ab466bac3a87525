package service

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// Ingest is CommitEach for a caller that has only the ingest right. Such a caller cannot take a file back,
// so it may add none that would fail the table's queries or hold up its maintenance.
//
// False stripes would hide a file's rows from a delete, and false gaps would keep them out of a rollup. No description of
// an object vouches for either, so from level 6 on they are left out. Below that, an earlier build may take the retry.
func (s *Service) Ingest(ctx context.Context, changes ...model.Change) []requests.Change {
	now, across := changes, slices.Clone(changes)
	differs := make([]bool, len(changes))
	for i, change := range changes {
		across[i], differs[i] = s.withoutUncheckedClaims(change)
	}
	if view := s.replica.View(); view != nil && view.Level() >= level.Six {
		now, across = across, now
	}
	outcomes := s.ingest(ctx, now)
	for i, outcome := range outcomes {
		if differs[i] && model.ReasonOf(outcome.Err) == model.Invalid {
			outcomes[i] = s.retryAs(ctx, across[i], outcome)
		}
	}
	return outcomes
}

// retryAs mends the log's refusal of a retry whose first attempt, at the other level, had another form.
func (s *Service) retryAs(ctx context.Context, form model.Change, refused requests.Change) requests.Change {
	if _, _, err := s.Read(ctx, model.Freshness{Linearizable: true}); err != nil {
		refused.Err = errors.New("this node cannot tell whether the change was saved before: " + err.Error())
		return refused
	}
	command, _ := state.EncodeCommit(form) // One that cannot be encoded has no answer.
	if _, answered := s.replica.Answered(command); !answered {
		return refused
	}
	return s.ingest(ctx, []model.Change{form})[0]
}

// withoutUncheckedClaims reports whether it has changed anything. An Inspector is shown the claims, and judges them itself.
func (s *Service) withoutUncheckedClaims(change model.Change) (_ model.Change, changed bool) {
	_, describes := guard.As[model.ObjectDescriber](s.executor)
	_, inspects := guard.As[model.Inspector](s.executor)
	if !describes || inspects {
		return change, false
	}
	change.Add = slices.Clone(change.Add)
	for i, file := range change.Add {
		if (!file.Striping.All() || len(file.Gaps) > 0) && s.executor.Owns(file) {
			change.Add[i].Striping, change.Add[i].Gaps, changed = model.Striping{}, nil, true
		}
	}
	return change, changed
}
