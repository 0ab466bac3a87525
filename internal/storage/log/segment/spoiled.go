package segment

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// A batch past the mark may have been synced and acknowledged, since a power cut can lose its mark. If it is unreadable in a
// way that no torn write explains, the disk has spoiled it, either during the write or afterwards. One disk cannot tell which.
// So the batch is dropped, and the log is called spoiled until its writer has learned from its peers what it may have held.

// spoiledFile is empty, and keeps that doubt through restarts once the batch has been cut off.
const spoiledFile = "spoiled"

// torn reports whether a sector is as a write over zeros can leave it: blank, or written from only one of its ends.
func torn(sector []byte) bool {
	first, last := sector[0], sector[sectorSize-1]
	return first == guard && last == 0 || first == 0 && last == guard || len(bytes.TrimLeft(sector, "\x00")) == 0
}

// spoiledFrom reports whether any sector from an offset on is neither whole nor torn.
func (n number) spoiledFrom(segment []byte, offset int) bool {
	for sector := range slices.Chunk(segment[offset:], sectorSize) {
		if len(sector) == sectorSize && !n.whole(sector, offset) && !torn(sector) {
			return true
		}
		offset += sectorSize
	}
	return false
}

// Spoiled reports whether this or an earlier Open has dropped a batch that may have been synced.
func (l *Log) Spoiled() bool { return l.spoiled }

// Settle durably ends that doubt. It belongs to the goroutine that appends.
func (l *Log) Settle() error {
	if !l.spoiled {
		return nil
	}
	l.spoiled = false
	if err := l.dir.FS.Remove(l.dir.spoiledPath()); err != nil {
		return err
	}
	return l.dir.FS.SyncDir(l.dir.Path)
}

func (d Dir) noteSpoiled() error { return disk.WriteFile(d.FS, d.spoiledPath(), bytes.NewReader(nil)) }

func (d Dir) spoiledPath() string { return filepath.Join(d.Path, spoiledFile) }
