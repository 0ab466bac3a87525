package reading

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// mostRemembered bounds what a sharedIndex keeps for files, in hiders and in their spans and deletes.
const mostRemembered = 1 << 15

// sharedIndex is made once of a table's long list of deletes. The hider of a file is then a small view of it, and is remembered.
type sharedIndex struct {
	deletes []model.Delete
	// sums has the digest of each delete, and unindexed the places of those that byTag lacks.
	sums      []uint64
	unindexed []int
	byTag     tagIndex

	mu         sync.RWMutex
	hiders     map[sharedPart]*Hider
	remembered int
}

// sharedPart is the deletes from a place on that overlap a span.
type sharedPart struct {
	from int
	span model.Span
}

// sharedHider returns the hider of a file's deletes without its expiries, which may be nil. It reports false unless they are shared.
func sharedHider(file *model.File) (*Hider, bool) {
	from, isShared := file.SharedFrom()
	if !isShared {
		return nil, false
	}
	list := file.Shared.List
	x := file.Shared.Derived(func() any { return newSharedIndex(list) }).(*sharedIndex)
	return x.hiderOf(sharedPart{from, file.Span}), true
}

func newSharedIndex(deletes []model.Delete) *sharedIndex {
	x := &sharedIndex{deletes: deletes, sums: make([]uint64, len(deletes)), byTag: tagIndex{}, hiders: map[sharedPart]*Hider{}}
	for i := range deletes {
		if x.sums[i] = digestOf(&deletes[i]); !x.byTag.add(&deletes[i]) {
			x.unindexed = append(x.unindexed, i)
		}
	}
	return x
}

func (x *sharedIndex) hiderOf(part sharedPart) *Hider {
	x.mu.RLock()
	h, known := x.hiders[part]
	x.mu.RUnlock()
	if known {
		return h
	}
	h = x.newHider(part)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.remembered > mostRemembered {
		x.hiders, x.remembered = map[sharedPart]*Hider{}, 0
	}
	x.hiders[part] = h
	if x.remembered++; h != nil {
		x.remembered += (len(h.everywhere) + len(h.ofAll) + len(h.others)) / 8
	}
	return h
}

func (x *sharedIndex) newHider(part sharedPart) *Hider {
	h, overlaps := &Hider{byTag: x.byTag, from: x.deletes[part.from].Index}, false
	for i := part.from; i < len(x.deletes); i++ {
		if x.deletes[i].Span.Overlaps(part.span) {
			h.digest, overlaps = h.digest+x.sums[i], true
		}
	}
	if !overlaps {
		return nil
	}
	var spans []model.Span
	first, _ := slices.BinarySearch(x.unindexed, part.from)
	for _, i := range x.unindexed[first:] {
		switch d := &x.deletes[i]; {
		case !d.Span.Overlaps(part.span):
		case takesAllSeries(d):
			spans, h.ofAll = append(spans, d.Span), append(h.ofAll, d)
		default:
			h.others = append(h.others, d)
		}
	}
	h.everywhere = slices.Clone(joined(spans))
	return h
}

// DeletesDigest returns a number that changes with what a file's deletes hide in it.
func DeletesDigest(file *model.File) (digest uint64) {
	if h, isShared := sharedHider(file); isShared && h != nil {
		return h.digest
	} else if isShared {
		return 0
	}
	for i := range file.PendingDeletes {
		digest += digestOf(&file.PendingDeletes[i])
	}
	return digest
}

var digestSeed = maphash.MakeSeed()

func digestOf(d *model.Delete) uint64 {
	type predicate struct {
		tags     uint64
		span     model.Span
		striping model.Striping
	}
	p := predicate{span: d.Span, striping: d.Striping}
	for name, value := range d.Tags {
		p.tags += maphash.Comparable(digestSeed, [2]string{name, value})
	}
	return maphash.Comparable(digestSeed, p)
}

// AllHidden reports whether deletes of all series, or one expiry, have taken every row of a file, whoever wrote it.
func AllHidden(file *model.File) bool {
	covers := func(span model.Span) bool { return span.Covers(file.Span) }
	if slices.ContainsFunc(file.Expired, covers) {
		return true
	}
	if h, isShared := sharedHider(file); isShared {
		return h != nil && slices.ContainsFunc(h.everywhere, covers)
	}
	return slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return takesAllSeries(&d) && covers(d.Span) })
}
