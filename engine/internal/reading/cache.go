package reading

import (
	"container/list"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// Cache keeps the ranges, footers and results that queries last used. A file never changes, and
// what is hidden in it comes from the listing, so nothing here can be out of date. Queries reach it through an Access.
type Cache struct {
	objects model.Objects
	sieves  sieves

	mu      sync.Mutex
	account model.Cache
	bytes   int64
	byKey   map[entryKey]*cached
	recent  list.List // of *cached, the latest first
	// moves counts how often an entry has gone to the front of that.
	moves    int
	underWay map[entryKey]*making
}

// making is an entry that is being made. Once done is closed, its value is nil only if that failed.
type making struct {
	done  chan struct{}
	value any
}

// entryKey names a range of a file, or with no length a strip, or else a result. A file goes by its id, since the key of an adopted
// object may be used again for other bytes.
type entryKey struct {
	file           model.ID
	offset, length int64
	result         string
}

// The entries that are no range of an object have impossible offsets.
const footerOffset, resultOffset = parquetfile.FooterOffset, -2

type cached struct {
	entryKey
	value any
	bytes int64
	// element is its place in the order of use, which it got at that count of moves.
	element *list.Element
	moved   int
}

func (c *cached) size() int64 {
	const overhead = 512
	return c.bytes + int64(len(c.result)+overhead)
}

// NewCache keeps as much as no work needs.
func NewCache(objects model.Objects, resources model.Resources) *Cache {
	c := &Cache{objects: objects, byKey: map[entryKey]*cached{}, underWay: map[entryKey]*making{}}
	c.sieves.bySecond = map[int64]*sieveRack{}
	c.account = resources.Cache(model.CacheMemory, func() { c.Size() })
	return c
}

// begin returns an entry's value, or else another's making of it. If there is neither, the caller must call end.
func (c *Cache) begin(key entryKey) (value any, underWay *making) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if value = c.use(key); value == nil {
		if underWay = c.underWay[key]; underWay == nil {
			c.underWay[key] = &making{done: make(chan struct{})}
		}
	}
	return value, underWay
}

func (c *Cache) end(key entryKey, value any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay[key].value = value
	close(c.underWay[key].done)
	delete(c.underWay, key)
}

func (c *Cache) get(key entryKey) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.use(key)
}

// use needs the lock. It leaves an entry where it is if that is near the front, since a move costs more than the look-up.
func (c *Cache) use(key entryKey) any {
	const frontFraction = 4
	entry := c.byKey[key]
	if entry == nil {
		return nil
	}
	if c.moves-entry.moved >= len(c.byKey)/frontFraction {
		c.recent.MoveToFront(entry.element)
		c.moves++
		entry.moved = c.moves
	}
	return entry.value
}

func (c *Cache) put(entry *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey[entry.entryKey] != nil {
		return
	}
	c.moves++
	entry.element, entry.moved = c.recent.PushFront(entry), c.moves
	c.byKey[entry.entryKey] = entry
	c.bytes += entry.size()
	c.trim()
}

// grow counts more memory for an entry, and reports whether that is kept.
func (c *Cache) grow(key entryKey, bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.growLocked(key, bytes)
}

func (c *Cache) growLocked(key entryKey, bytes int64) bool {
	entry := c.byKey[key]
	if entry == nil {
		return false
	}
	entry.bytes += bytes
	c.bytes += bytes
	c.trim()
	return c.byKey[key] != nil
}

// Size returns how many bytes it may keep at present.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trim()
}

// trim drops the oldest ranges until the budget allows the rest, and returns what that allows. It needs the lock.
func (c *Cache) trim() (allowed int64) {
	for allowed = c.account.Hold(c.bytes); c.bytes > allowed; allowed = c.account.Hold(c.bytes) {
		for c.bytes > allowed {
			c.remove(c.recent.Back().Value.(*cached))
		}
	}
	return allowed
}

// Forget drops all that is kept of a file.
func (c *Cache) Forget(file model.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, entry := range c.byKey {
		if key.file == file && key.offset != resultOffset {
			c.remove(entry)
		}
	}
	c.trim()
}

func (c *Cache) remove(entry *cached) {
	c.recent.Remove(entry.element)
	c.bytes -= entry.size()
	delete(c.byKey, entry.entryKey)
	if entry.offset == footerOffset {
		c.sieves.drop(entry.file)
	}
}
