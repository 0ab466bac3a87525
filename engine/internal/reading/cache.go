package reading

import (
	"container/list"
	"context"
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
	// What is cheap to make again has an order of its own, and so has what spares the most requests for its size.
	stored, decoded, sieved order
	// moves counts how often an entry has gone to the front of its order. It is the clock by which they age.
	moves    int
	underWay map[entryKey]*making
	young    map[model.ID]youngFile
}

// order holds entries, the latest first.
type order struct {
	list.List // of *cached
	bytes     int64
}

func (o *order) oldest() *cached {
	if o.Len() == 0 {
		return nil
	}
	return o.Back().Value.(*cached)
}

// making is an entry that is being made. Once done is closed, its value is nil only if that failed.
type making struct {
	done  chan struct{}
	value any
	// wanted counts its maker and those that wait for it. The last of them to leave calls it off.
	wanted  int
	callOff context.CancelCauseFunc
}

// entryKey names a range of a file, or with no length a strip, or else a result. A file goes by its id, since the key of an adopted
// object may be used again for other bytes.
type entryKey struct {
	file           model.ID
	offset, length int64
	result         string
}

// The entries that are no range of an object have impossible offsets.
const footerOffset, resultOffset, sieveOffset = -1, -2, -3

type cached struct {
	entryKey
	value any
	bytes int64
	// element is its place in an order, which it got at that count of moves.
	order   *order
	element *list.Element
	moved   int
	// pages stands for the decoded pages of a strip, if it has any. Its value is the strip's entry.
	pages *cached
	// inTail has the strips that share the bytes of a footer, and so must go with it.
	inTail map[int64]bool
}

func (c *cached) size() int64 {
	const overhead = 512
	return c.bytes + int64(len(c.result)+overhead)
}

// NewCache keeps as much as no work needs.
func NewCache(objects model.Objects, resources model.Resources) *Cache {
	c := &Cache{objects: objects, byKey: map[entryKey]*cached{}, underWay: map[entryKey]*making{}, young: map[model.ID]youngFile{}}
	c.sieves.bySecond = map[int64]*sieveRack{}
	c.account = resources.Cache(model.CacheMemory, func() { c.Size() })
	return c
}

// begin returns an entry's value, or else its making, which the caller wants until it leaves. If that is its own, it must call end.
func (c *Cache) begin(key entryKey) (value any, m *making, own bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if value = c.use(key); value != nil {
		return value, nil, false
	}
	if m = c.underWay[key]; m == nil {
		m, own = &making{done: make(chan struct{})}, true
		c.underWay[key] = m
	}
	m.wanted++
	return nil, m, own
}

func (c *Cache) leave(m *making, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.wanted--; m.wanted == 0 {
		m.callOff(cause)
	}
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

// use needs the lock.
func (c *Cache) use(key entryKey) any {
	entry := c.byKey[key]
	if entry == nil {
		return nil
	}
	if c.touch(entry); entry.pages != nil {
		c.touch(entry.pages)
	}
	return entry.value
}

// touch leaves an entry where it is if that is near the front, since a move costs more than the look-up.
func (c *Cache) touch(entry *cached) {
	const frontFraction = 4
	if c.moves-entry.moved >= entry.order.Len()/frontFraction {
		entry.order.MoveToFront(entry.element)
		c.moves++
		entry.moved = c.moves
	}
}

func (c *Cache) put(entry *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(entry, &c.stored)
}

// add needs the lock.
func (c *Cache) add(entry *cached, to *order) {
	if c.byKey[entry.entryKey] == nil {
		c.byKey[entry.entryKey] = entry
		c.enter(entry, to)
		c.trim()
	}
}

func (c *Cache) enter(entry *cached, to *order) {
	c.moves++
	entry.order, entry.element, entry.moved = to, to.PushFront(entry), c.moves
	c.count(entry, entry.size())
}

func (c *Cache) count(entry *cached, bytes int64) {
	entry.order.bytes += bytes
	c.bytes += bytes
}

// holding returns the entry of a key if it has just that value. One that was made twice is counted only once. It needs the lock.
func (c *Cache) holding(key entryKey, value any) *cached {
	if entry := c.byKey[key]; entry != nil && entry.value == value {
		return entry
	}
	return nil
}

// putInTail keeps a strip that lies in a footer's bytes, if those are kept.
func (c *Cache) putInTail(entry *cached, footer *parquetfile.Reader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	owner := c.holding(entryKey{file: entry.file, offset: footerOffset}, footer)
	if owner == nil {
		return
	}
	if owner.inTail == nil {
		owner.inTail = map[int64]bool{}
	}
	owner.inTail[entry.offset] = true
	c.add(entry, &c.stored)
}

// grow counts more memory for a footer or for the pages of a strip, and reports whether those are kept.
func (c *Cache) grow(key entryKey, value any, bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.holding(key, value)
	if entry == nil {
		return false
	}
	if key.offset != footerOffset {
		if entry.pages == nil {
			entry.pages = &cached{value: entry}
			c.enter(entry.pages, &c.decoded)
		}
		entry = entry.pages
	}
	entry.bytes += bytes
	c.count(entry, bytes)
	c.trim()
	return entry.order != nil
}

// Size returns how many bytes it may keep at present.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trim()
}

func (c *Cache) isUnderHalfFull() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	allowed := c.trim()
	return c.bytes < allowed/2
}

// trim drops entries until the budget allows the rest, and returns what that allows. It needs the lock.
func (c *Cache) trim() (allowed int64) {
	for allowed = c.account.Hold(c.bytes); c.bytes > allowed; allowed = c.account.Hold(c.bytes) {
		for c.bytes > allowed {
			c.remove(c.leastUseful(allowed))
		}
	}
	return allowed
}

// leastUseful goes by age. But decoded pages take several times their stored bytes, and cost no request. So once they
// fill more than a fraction of the cache, they push out only what has lain unused for far longer than they have.
func (c *Cache) leastUseful(allowed int64) *cached {
	const sievesFraction, pagesFraction, pagesAgeing = 16, 4, 16
	stored, pages := c.stored.oldest(), c.decoded.oldest()
	if stored == nil || c.sieved.bytes > allowed/sievesFraction {
		return c.sieved.oldest()
	}
	if pages == nil {
		return stored
	}
	age := c.moves - pages.moved
	if c.decoded.bytes > allowed/pagesFraction {
		age = (age + 1) * pagesAgeing
	}
	if age >= c.moves-stored.moved {
		return pages
	}
	return stored
}

// Forget drops all that is kept of a file.
func (c *Cache) Forget(file model.ID) { c.forget(map[model.ID]bool{file: true}) }

func (c *Cache) forget(files map[model.ID]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, entry := range c.byKey {
		if key.offset != resultOffset && files[key.file] {
			c.remove(entry)
		}
	}
	for file := range files {
		delete(c.young, file)
	}
	c.trim()
}

// remove does nothing for nil.
func (c *Cache) remove(entry *cached) {
	if entry == nil {
		return
	}
	from := entry.order
	from.Remove(entry.element)
	c.count(entry, -entry.size())
	entry.order = nil
	if from == &c.decoded {
		strip := entry.value.(*cached)
		strip.pages = nil
		strip.value.(*parquetfile.Strip).DropPages()
		return
	}
	delete(c.byKey, entry.entryKey)
	c.remove(entry.pages)
	for offset := range entry.inTail {
		c.remove(c.byKey[entryKey{file: entry.file, offset: offset}])
	}
	if from == &c.sieved {
		c.sieves.drop(entry.file)
	}
}
