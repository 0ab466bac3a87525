package log

import (
	"cmp"
	"path/filepath"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
	"github.com/tidewell-grid/keelson/internal/storage/log/segment"
)

// upgradeReserve is the room that an upgrade leaves for the appends and snapshots that go on meanwhile.
const upgradeReserve = 64 << 20

// Upgrade rewrites a log of level 1 at level 2, and does nothing to one that is there already.
// Appends go on meanwhile, and wait only while the last records are copied. After a crash at any
// point, Open finds the whole log at one level or the other. After disk.ErrNoRoom it works as before.
//
// The node must keep to this order:
//
//  1. Learn that the cluster's level is 2 from an entry that is committed.
//  2. Durably give identity.json a version that builds of level 1 refuse. Were they to get as far as
//     an upgraded log, they would take it for a damaged one and set the directory aside.
//  3. Call Upgrade, and call it again after each Open that finds such an identity.
func (s *Store) Upgrade() error {
	if s.Level() == level.One && s.failure.Load() == nil {
		if err := s.dir.checkRoom(); err != nil {
			return err
		}
	}
	return s.unlessFailed(func() error {
		old := s.old.Load()
		if old == nil {
			return nil
		}
		draft, err := s.dir.segments().Draft()
		if err != nil {
			return err
		}
		// The second pass copies what was appended during the first, which leaves little for the last.
		c := &copier{from: old, to: draft}
		for _, step := range []func() error{c.catchUp, c.catchUp, func() error { return s.switchOver(c) }} {
			if err := step(); err != nil {
				return cmp.Or(err, draft.Close())
			}
		}
		if err := old.Close(); err != nil {
			return err
		}
		return s.dir.removeLevel1()
	})
}

// checkRoom refuses to begin a copy that could fill the disk, which would stop the writer.
func (d Dir) checkRoom() error {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return err
	}
	needed := int64(upgradeReserve)
	for _, name := range names {
		if info, err := d.FS.Stat(filepath.Join(d.Path, name)); err == nil && level1.Owns(name) { // Pebble may have just removed it.
			needed += info.Size
		}
	}
	return disk.CheckRoom(d.FS, d.Path, needed)
}

// switchOver notes a failure before it lets appends go on. The draft may have been published
// regardless, and Open would then not see what was appended to the old log.
func (s *Store) switchOver(c *copier) error {
	s.switching.Lock()
	defer s.switching.Unlock()
	return s.unlessFailed(func() error {
		if err := c.catchUp(); err != nil {
			return err
		}
		if err := c.to.Publish(); err != nil {
			return err
		}
		s.segments = c.to
		s.old.Store(nil)
		return nil
	})
}

type copier struct {
	from *level1.Log
	to   *segment.Log
	// copied is the number of the last record that was copied.
	copied uint64
}

func (c *copier) catchUp() (err error) {
	c.copied, err = c.from.Scan(c.copied, c.to.Append)
	return err
}

// removeLevel1 removes what an upgrade has replaced. Were it left, the loss of the file that
// publishes the segments would bring back an old log, and not show as damage.
func (d Dir) removeLevel1() error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if err == nil && level1.Owns(name) {
			err = d.FS.Remove(filepath.Join(d.Path, name))
		}
	}
	if err != nil {
		return err
	}
	return d.FS.SyncDir(d.Path)
}
