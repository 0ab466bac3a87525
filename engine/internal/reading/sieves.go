package reading

import (
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// sieves holds those of the flushes whose footers are in the cache. The last minute of a table has hundreds of flushes,
// most of which lack any one series. Every alert asks about each, so they lie apart from the cache's lock and its order of use.
type sieves struct {
	mu     sync.RWMutex
	byFile map[model.ID]parquetfile.Sieve
}

func (s *sieves) of(file model.ID) parquetfile.Sieve {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byFile[file]
}

func (s *sieves) set(file model.ID, sieve parquetfile.Sieve) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byFile[file] = sieve
}

func (s *sieves) drop(file model.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byFile, file)
}

// keepSieve counts it with the file's footer, with which it is dropped.
func (c *Cache) keepSieve(file *model.File, sieve parquetfile.Sieve) {
	const overhead = 96
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sieves.of(file.ID) == nil && c.growLocked(footerKey(file), sieve.Size()+overhead) {
		c.sieves.set(file.ID, sieve)
	}
}

// noteTags makes the sieve of an open flush, once reads have left enough to make it from. The catalog rules out
// striped files, and the others of a rollup have most series.
func (a *Access) noteTags(file *model.File, open *parquetfile.Reader) {
	if !file.Striping.All() || file.Shard == model.RollupShard || a.cache.sieves.of(file.ID) != nil {
		return
	}
	if sieve := open.Sieve(); sieve != nil {
		a.cache.keepSieve(file, sieve)
	}
}

// Lacking returns a test for the files that are known to have no series with some Tags of a selection.
func (a *Access) Lacking(tags map[string][]string) func(*model.File) bool {
	sought := parquetfile.Seek(tags)
	return func(file *model.File) bool { return len(sought) > 0 && !a.cache.sieves.of(file.ID).MayHold(sought) }
}
