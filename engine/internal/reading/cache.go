package reading

import (
	"container/list"
	"context"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// Cache is a model.Objects that keeps the ranges which were last asked for. An object never changes, and
// what is hidden in it comes from the listing, so nothing here can be out of date.
type Cache struct {
	objects model.Objects

	mu      sync.Mutex
	account model.Cache
	bytes   int64
	byKey   map[string]map[byteRange]*list.Element
	recent  list.List // of *cached, the latest first
}

type byteRange struct{ offset, length int64 }

type cached struct {
	key string
	byteRange
	data []byte
}

func (c *cached) size() int64 {
	const overhead = 512
	return int64(cap(c.data) + len(c.key) + overhead)
}

// NewCache keeps as much as no work needs.
func NewCache(objects model.Objects, resources model.Resources) *Cache {
	c := &Cache{objects: objects, byKey: map[string]map[byteRange]*list.Element{}}
	c.account = resources.Cache(model.CacheMemory, func() { c.Size() })
	return c
}

// GetRange returns bytes that must not be changed.
func (c *Cache) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	r := byteRange{offset, length}
	if data, found := c.get(key, r); found {
		return data, nil
	}
	data, err := c.objects.GetRange(ctx, key, offset, length)
	if err == nil {
		c.put(&cached{key, r, data})
	}
	return data, err
}

func (c *Cache) get(key string, r byteRange) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.byKey[key][r]
	if element == nil {
		return nil, false
	}
	c.recent.MoveToFront(element)
	return element.Value.(*cached).data, true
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
