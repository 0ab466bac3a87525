package node

import (
	"errors"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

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
