package log

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
)

const (
	// convertReserve is the room that a conversion leaves for the appends and snapshots that follow it.
	convertReserve = 64 << 20
	// convertBatch is how many records share a sync.
	convertBatch = 1024
)

// convert rewrites a log of level 1 as segments. Publishing those is one atomic step, so after a crash at any point
// the whole log is there in one form or the other.
func (d Dir) convert() error {
	records, err := level1.Read(d.FS, d.Path)
	if err == nil {
		err = d.checkRoom()
	}
	if err != nil {
		return err
	}
	draft, err := d.segments().Draft()
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(records, convertBatch) {
		if err := draft.Append(batch...); err != nil {
			return cmp.Or(err, draft.Close())
		}
	}
	return cmp.Or(draft.Publish(), draft.Close())
}

// CheckConversion returns the error with which Open would refuse to convert a log of level 1 for lack of room or of a reader.
// It changes nothing.
func (d Dir) CheckConversion() error {
	converted, err := d.segments().Exists()
	if err != nil || converted {
		return err
	}
	if err := d.checkRoom(); err != nil || level1.Reader != nil {
		return err
	}
	return level1.ErrNoReader
}

// checkRoom refuses to begin a copy that could fill the disk.
func (d Dir) checkRoom() error {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return err
	}
	needed := int64(convertReserve)
	for _, name := range names {
		if info, err := d.FS.Stat(filepath.Join(d.Path, name)); err == nil && level1.Owns(name) {
			needed += info.Size
		}
	}
	if err := disk.CheckRoom(d.FS, d.Path, needed); err != nil {
		return fmt.Errorf("the log of level 1 must be copied into a newer form: %w", err)
	}
	return nil
}

// removeLevel1 removes what a conversion has replaced. Were it left, the loss of the file that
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
