package node

import "github.com/tidewell-grid/keelson/internal/level"

// upgradeLog rewrites a log of level 1 once the cluster has left that level.
//
// The identity changes first, so that the first release refuses the directory. It would take an
// upgraded log for a damaged one, and set the directory aside.
func (w *writer) upgradeLog(id identity) error {
	raised := w.applied() > 0 && w.cfg.Replica.View().Level() > level.One
	if w.log.Level() > level.One || !raised && id.Version == level.One {
		return nil
	}
	if err := w.node.amendIdentity(func(id *identity) { id.Version = level.Two }); err != nil {
		return err
	}
	return w.log.Upgrade()
}
