package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// needsNewerLevel reports whether only the level that this node has seen rules a command out.
func (n *Node) needsNewerLevel(command []byte) bool {
	at := n.cfg.Replica.Roster().Level
	return at != level.Newest && state.CheckProposal(at, command) != nil && state.CheckProposal(level.Newest, command) == nil
}

// catchUpWithLevel brings the replica up to date before a command is refused for its level. That refusal is
// final, and this node, or the writer that feeds it, may only be behind the finish of an upgrade.
func (n *Node) catchUpWithLevel(ctx context.Context) error {
	err := n.confirm(ctx)
	if _, refused := errors.AsType[*model.Refusal](err); err != nil && !refused { // The command has not been sent.
		return model.Refuse(model.Unreachable, "%s cannot tell the cluster's level: %v", n.cfg.Name, err)
	}
	return err
}

// raiseDirectory gives the directory the cluster's level, so that an older build refuses it as it starts.
func (n *Node) raiseDirectory(id *identity, to level.Level) error {
	if to <= id.Version {
		return nil
	}
	if err := n.amendIdentity(func(stored *identity) { stored.Version = to }); err != nil {
		return fmt.Errorf("upgrade the data directory: %w", err)
	}
	id.Version = to
	return nil
}

// claimable returns the level for the claim. A disaster just after the finish leaves only a checkpoint of the level
// before, and none of the archive. The release before this one restores more of that, but refuses a newer claim.
func claimable(view *state.View) level.Level {
	if view.Jobs().Checkpoint().GetIndex() < view.Roster().Raised {
		return min(view.Level(), level.Served)
	}
	return view.Level()
}
