package server

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A view shares all but what has changed since, so an open listing costs little, briefly.
	maxListings     = 1024
	listingLifetime = time.Minute // from its latest page
	// The views of a paged catalog share their layers only while they have one base. So the open listings may have only
	// this many bases among them: the present one, and that of a long listing.
	maxBases = 2
)

// listing is the state that all pages of one listing are read from.
type listing struct {
	id        string // empty until it outlasts its first page
	selection model.Selection
	view      *state.View
	read      model.Read
	readAt    time.Time // no later than when read was true
	base      uint64    // the index of a paged catalog's base, or zero
	// maxStaleness is what the first page was asked for, or nil.
	maxStaleness *time.Duration
	// knowsStriping is of the first page's caller, since a node may pass on the request for a later one.
	knowsStriping bool
}

// listings holds the listings that have further pages. When it is full, a finished one goes first,
// and then the one that has been idle longest.
type listings struct {
	mu   sync.Mutex
	open map[string]*openListing
}

type openListing struct {
	listing
	used   time.Time // zero once finished; it stays in case the last page is asked for again
	expiry *time.Timer
}

// keep holds l for another lifetime, and returns its id, which names the member that holds it.
func (c *listings) keep(l listing, member uint64) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.id == "" {
		l.id = fmt.Sprintf("%x-%s", member, rand.Text())
	}
	c.drop(l.id)
	c.makeRoom(l.base)
	c.open[l.id] = &openListing{l, time.Now(), time.AfterFunc(listingLifetime, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drop(l.id)
	})}
	return l.id
}

// makeRoom does so for one more listing on a base.
func (c *listings) makeRoom(base uint64) {
	if len(c.open) >= maxListings {
		c.drop(slices.MinFunc(slices.Collect(maps.Values(c.open)), func(a, b *openListing) int { return a.used.Compare(b.used) }).id)
	}
	others := map[uint64]time.Time{} // when each other base was last used
	for _, l := range c.open {
		if l.base != base && !l.used.Before(others[l.base]) {
			others[l.base] = l.used
		}
	}
	if len(others) < maxBases {
		return
	}
	idlest := slices.MinFunc(slices.Sorted(maps.Keys(others)), func(a, b uint64) int { return others[a].Compare(others[b]) })
	for id, l := range c.open {
		if l.base == idlest {
			c.drop(id)
		}
	}
}

func (c *listings) drop(id string) {
	if l := c.open[id]; l != nil {
		l.expiry.Stop()
		delete(c.open, id)
	}
}

func (c *listings) find(id string) (listing, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.open[id]; l != nil {
		return l.listing, true
	}
	return listing{}, false
}

func (c *listings) finish(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.open[id]; l != nil {
		l.used = time.Time{}
	}
}

// holderOf returns the member that holds the listing of an id or a page token, or zero.
func holderOf(id string) uint64 {
	hex, _, _ := strings.Cut(id, "-")
	member, _ := strconv.ParseUint(hex, 16, 64) // What is no number names no member.
	return member
}
