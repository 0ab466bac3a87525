package disk

import "sync/atomic"

// Counted is an FS that counts the syncs that it has finished, which shows a slow disk from a hung one.
type Counted struct {
	FS
	Syncs *atomic.Uint64
}

// Create implements FS.
func (c Counted) Create(path string) (File, error) { return c.wrap(c.FS.Create(path)) }

// Open implements FS.
func (c Counted) Open(path string) (File, error) { return c.wrap(c.FS.Open(path)) }

// SyncDir implements FS.
func (c Counted) SyncDir(path string) error {
	defer c.Syncs.Add(1)
	return c.FS.SyncDir(path)
}

func (c Counted) wrap(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return countedFile{f, c.Syncs}, nil
}

type countedFile struct {
	File
	syncs *atomic.Uint64
}

func (f countedFile) Sync() error {
	defer f.syncs.Add(1)
	return f.File.Sync()
}
