package service

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// errAlias refuses a client's change that adds an adopted file. The log takes a writer's word that no such object has been adopted before.
var errAlias = model.Refuse(model.Invalid, "a key under %s is Keelson's own: add another program's objects with `keelson adopt`", model.OwnPrefix)

// CommitAdoption is Commit for package adoption, which alone may add adopted files.
func (s *Service) CommitAdoption(ctx context.Context, change model.Change) (model.Position, error) {
	command, err := state.EncodeCommit(change)
	outcome := s.proposeChanges(ctx, []requests.Change{{Command: command, Err: err, Durability: change.Durability}})[0]
	return outcome.Saved, outcome.Err
}
