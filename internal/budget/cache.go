package budget

import (
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// cache implements model.Cache. It is among the budget's caches while it holds anything.
type cache struct {
	part    *Part
	giveWay func()
	held    int64
}

// Cache implements model.Resources.
func (b *Budget) Cache(name model.Part, giveWay func()) model.Cache {
	part := b.Part(name)
	if part.kind != spare {
		panic("budget: no cache may be part of " + name)
	}
	return &cache{part: part, giveWay: giveWay}
}

func (c *cache) Hold(bytes int64) (allowed int64) {
	b := c.part.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case c.held == 0 && bytes > 0:
		b.caches = append(b.caches, c)
	case c.held > 0 && bytes == 0:
		b.caches = slices.DeleteFunc(b.caches, func(other *cache) bool { return other == c })
	}
	c.part.add(bytes - c.held)
	c.held = bytes
	return c.allowed()
}

// unclaimed is the most that a part of caches may hold beside the work that is under way.
func (p *Part) unclaimed() int64 {
	b := p.budget
	unused := b.room - b.held + p.held
	if p.keeps > 0 { // Folds keep a share, and so come before the caches that keep none.
		unused += b.parts[model.CacheMemory].held
	}
	return min(max(unused, p.keeps), p.most)
}

// allowed is what the other caches of the part leave, and at least an equal share.
func (c *cache) allowed() int64 {
	p, b := c.part, c.part.budget
	all, caches := p.unclaimed(), int64(1)
	for _, other := range b.caches {
		if other != c && other.part == p {
			caches++
		}
	}
	return max(all-(p.held-c.held), all/caches)
}

// unlockAndEvict has the caches give way to what was just taken. It calls them without the lock, which they need.
func (b *Budget) unlockAndEvict() {
	var over []*cache
	for _, c := range b.caches {
		if c.held > c.allowed() {
			over = append(over, c)
		}
	}
	b.mu.Unlock()
	for _, c := range over {
		c.giveWay()
	}
}
