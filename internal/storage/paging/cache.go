package paging

import (
	"bytes"
	"container/list"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// cost is about what the cache takes to hold a part of some length, with the allocator's rounding.
func cost(length uint32) int64 {
	const bookkeeping = 256
	if length == 0 {
		return 0
	}
	return int64(length+length/16) + bookkeeping
}

// cache holds parts by their digests, so what it holds stays valid from one checkpoint to the next. It evicts the
// least recently used. It is safe for concurrent use.
type cache struct {
	account model.Cache

	mu      sync.Mutex
	entries map[packed.Digest]*list.Element
	recent  list.List // of *entry, from the most recently used
	bytes   int64
}

type entry struct {
	part  packed.Part
	bytes int64
	// opened is the run that this block and the edits with that digest last made.
	opened *packed.Run
	edits  packed.Digest
	// listed is set on a block of files that a listing has read.
	listed bool
}

func newCache(memory *budget.Budget) *cache {
	c := &cache{entries: map[packed.Digest]*list.Element{}}
	c.account = memory.Cache(budget.Catalog, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.evict()
	})
	return c
}

func (c *cache) evict() {
	for c.bytes > c.account.Hold(c.bytes) && c.recent.Len() > 0 {
		c.remove(c.recent.Back())
	}
}

func (c *cache) remove(element *list.Element) {
	e := c.recent.Remove(element).(*entry)
	delete(c.entries, e.part.Digest)
	c.bytes -= e.bytes
}

// add keeps a part that a read has needed.
func (c *cache) add(part packed.Part) { c.insert(part, c.recent.PushFront) }

// offer keeps a part that no read has needed yet, unless it would push another out. It reports whether it did.
func (c *cache) offer(part packed.Part) bool { return c.insert(part, c.recent.PushBack) }

func (c *cache) insert(part packed.Part, push func(any) *list.Element) (kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[part.Digest] == nil {
		e := &entry{part: part, bytes: cost(part.Name().Length)}
		c.entries[part.Digest], c.bytes = push(e), c.bytes+e.bytes
		c.evict()
	}
	return c.entries[part.Digest] != nil
}

// peek returns the parts that the cache holds, and the positions of those that it lacks. That counts as no use.
func (c *cache) peek(wanted []snapshot.Location) (parts []packed.Part, lacking []int) {
	parts = make([]packed.Part, len(wanted))
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, at := range wanted {
		if element := c.entries[at.Digest]; element != nil {
			parts[i] = element.Value.(*entry).part
		} else if at.Length > 0 {
			lacking = append(lacking, i)
		}
	}
	return parts, lacking
}

// open returns the run of a block and its edits, which counts as a use of both. While the block is cached, so is the run.
func (c *cache) open(stored packed.Stored, listed bool) (packed.Run, error) {
	c.mu.Lock()
	c.use(stored.Edits.Digest)
	if e := c.use(stored.Block.Digest); e != nil && e.opened != nil && e.edits == stored.Edits.Digest {
		defer c.mu.Unlock()
		return *e.opened, nil
	}
	c.mu.Unlock()

	run, err := packed.Load(stored)
	if err != nil {
		return run, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.use(stored.Block.Digest); e != nil {
		bytes := cost(stored.Block.Name().Length) + cost(max(1, stored.Edits.Name().Length)) // The run has a copy of the edits.
		c.bytes += bytes - e.bytes
		e.opened, e.edits, e.listed, e.bytes = &run, stored.Edits.Digest, listed, bytes
		c.evict()
	}
	return run, nil
}

func (c *cache) use(digest packed.Digest) *entry {
	element := c.entries[digest]
	if element == nil {
		return nil
	}
	c.recent.MoveToFront(element)
	return element.Value.(*entry)
}

// listedRanges returns, by their first keys, the ranges of the cached runs that a listing has read.
func (c *cache) listedRanges() (ranges []packed.Range) {
	c.mu.Lock()
	for element := c.recent.Front(); element != nil; element = element.Next() {
		if e := element.Value.(*entry); e.listed {
			low, high := e.opened.Bounds()
			ranges = append(ranges, packed.Range{From: low, To: slices.Concat(high, []byte{0})})
		}
	}
	c.mu.Unlock()
	slices.SortFunc(ranges, func(a, b packed.Range) int { return bytes.Compare(a.From, b.From) })
	return ranges
}

// keepOnly drops all other parts than some.
func (c *cache) keepOnly(kept map[packed.Digest]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for digest, element := range c.entries {
		if !kept[digest] {
			c.remove(element)
		}
	}
	c.evict()
}
