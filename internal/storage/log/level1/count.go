package level1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

const (
	countFile = "synced"
	// countSyncInterval bounds how far the count trails the log after a power cut. A sync for each
	// append would double the disk's work.
	countSyncInterval = 100 * time.Millisecond
)

// count is a file that says how many records have been synced. Pebble takes damage near the end of
// its log for a torn write, and silently drops the rest; the count shows that records are gone.
//
// It may be too low, but never too high. Builds of level 1 ignore it, only ever add records, and set
// it aside with the log, so it stays true across a roll back.
type count struct {
	file   disk.File
	halter *halter
	// syncDue is set from a write until the sync that will cover it starts.
	syncDue atomic.Bool
	// syncing keeps a stalled disk from gathering syncs.
	syncing sync.Mutex
}

// readCount returns zero if there is no count, or if a power cut has torn it.
func readCount(files disk.FS, dir string) (uint64, error) {
	data, err := disk.ReadFile(files, filepath.Join(dir, countFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if len(data) != 12 || crc32.ChecksumIEEE(data[:8]) != binary.BigEndian.Uint32(data[8:]) {
		return 0, nil
	}
	return binary.BigEndian.Uint64(data), nil
}

func encodeCount(records uint64) []byte {
	data := binary.BigEndian.AppendUint64(nil, records)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// createCount replaces the count, durably.
func createCount(files disk.FS, dir string, h *halter, records uint64) (*count, error) {
	path := filepath.Join(dir, countFile)
	if err := disk.WriteFile(files, path, bytes.NewReader(encodeCount(records))); err != nil {
		return nil, err
	}
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	h.open.Store(file, nil)
	return &count{file: file, halter: h}, nil
}

// set writes the count at once, and syncs it soon.
func (c *count) set(records uint64) error {
	err := c.halter.try(func() error {
		_, err := c.file.WriteAt(encodeCount(records), 0)
		return err
	})
	if !c.syncDue.Swap(true) {
		time.AfterFunc(countSyncInterval, c.sync)
	}
	return err
}

// sync leaves a failure with the halter, which fails the next append.
func (c *count) sync() {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	c.syncDue.Store(false)
	_ = c.halter.try(c.file.Sync)
}
