package node

import "github.com/tidewell-grid/keelson/internal/level"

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
	return w.log.Upgrade()
}
