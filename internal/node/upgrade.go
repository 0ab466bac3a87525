package node

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// catchUpWithLevel brings the replica up to date if a command needs a higher level than it shows. The refusal for
// that is final, and this node, or the writer that feeds it, may only be behind the finish of an upgrade.
func (n *Node) catchUpWithLevel(ctx context.Context, command []byte) error {
	if at := n.cfg.Replica.Roster().Level; at == level.Newest || state.CheckProposal(at, command) == nil || state.CheckProposal(level.Newest, command) != nil {
		return nil
	}
	err := n.confirm(ctx)
	if _, refused := errors.AsType[*model.Refusal](err); err != nil && !refused { // The command has not been sent.
		return model.Refuse(model.Unreachable, "%s cannot tell the cluster's level: %v", n.cfg.Name, err)
	}
	return err
}

// upgradeDirectory raises the directory to the cluster's level, so that an older build refuses it
// as it starts, and rewrites a log of level 1.
//
// The identity changes first. The first release would take an upgraded log for a damaged one, and
// set the directory aside.
func (w *writer) upgradeDirectory(id *identity) error {
	if w.applied() > 0 {
		if at := w.cfg.Replica.View().Level(); at > id.Version {
			if err := w.node.amendIdentity(func(stored *identity) { stored.Version = at }); err != nil {
				return err
			}
			id.Version = at
		}
	}
	if id.Version == level.One {
		return nil
	}
	err := w.log.Upgrade()
	if !errors.Is(err, disk.ErrNoRoom) {
		return err
	}
	if !w.warnedOfRoom {
		w.warnedOfRoom = true
		w.cfg.Logger.Warn("the log keeps the form of level 1 until there is room to convert it", "error", err)
	}
	return nil
}
