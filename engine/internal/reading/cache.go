package reading

import (
	"container/list"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// Cache keeps the ranges, footers and results that queries last used. An object never changes, and
// what is hidden in it comes from the listing, so nothing here can be out of date. Queries reach it through an Access.
type Cache struct {
	objects model.Objects

	mu      sync.Mutex
	account model.Cache
	bytes   int64
	byKey   map[string]map[byteRange]*list.Element
	recent  list.List // of *cached, the latest first
}

type byteRange struct{ offset, length int64 }

// The entries that are no range of an object have impossible ones.
var footerEntry, resultEntry = byteRange{offset: -1}, byteRange{offset: -2}

type cached struct {
	key string
	byteRange
	value any
	bytes int64
}

func (c *cached) size() int64 {
	const overhead = 512
	return c.bytes + int64(len(c.key)+overhead)
}

// NewCache keeps as much as no work needs.
func NewCache(objects model.Objects, resources model.Resources) *Cache {
	c := &Cache{objects: objects, byKey: map[string]map[byteRange]*list.Element{}}
	c.account = resources.Cache(model.CacheMemory, func() { c.Size() })
	return c
}

func (c *Cache) get(key string, r byteRange) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.byKey[key][r]
	if element == nil {
		return nil
	}
	c.recent.MoveToFront(element)
	return element.Value.(*cached).value
}

func (c *Cache) put(entry *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey[entry.key] == nil {
		c.byKey[entry.key] = map[byteRange]*list.Element{}
	}
	if c.byKey[entry.key][entry.byteRange] != nil {
		return
	}
	c.byKey[entry.key][entry.byteRange] = c.recent.PushFront(entry)
	c.bytes += entry.size()
	c.trim()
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
			c.remove(c.recent.Back())
		}
	}
	return allowed
}

// Forget drops all that is kept of an object.
func (c *Cache) Forget(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, element := range c.byKey[key] {
		c.remove(element)
	}
	c.trim()
}

func (c *Cache) remove(element *list.Element) {
	entry := c.recent.Remove(element).(*cached)
	c.bytes -= entry.size()
	if delete(c.byKey[entry.key], entry.byteRange); len(c.byKey[entry.key]) == 0 {
		delete(c.byKey, entry.key)
	}
}
