// Package cow holds the copy-on-write containers of the replicated state. A copy of one is a snapshot, which
// shares its memory with the original until that changes.
package cow

import (
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// A name's hash leads through three levels of branches to one of 4,096 short lists.
const (
	fanout     = 16
	treeDepth  = 3
	chunkDepth = 2
)

// Directory finds values by name. A copy of it is a snapshot, once freeze has been called.
//
// Its shape depends on the names alone. So every replica stores the same chunks, a chunk that has not
// changed is not encoded again, and two snapshots are compared without a look at what they share.
type Directory[T any] struct {
	root *branch[T]
	size int
	// generation marks what no snapshot shares, which may be changed in place.
	generation uint64
}

type branch[T any] struct {
	generation uint64
	children   [fanout]*branch[T]
	entries    []entry[T]
	// intactFrom is the first generation since which the list has lost no name.
	intactFrom uint64
	// stored caches the stored form of a frozen branch at chunkDepth.
	stored atomic.Pointer[Chunk]
}

type entry[T any] struct {
	name       string
	value      *T
	generation uint64
}

// Freeze makes the copies that exist now immune to later changes.
func (d *Directory[T]) Freeze() { d.generation++ }

func (b *branch[T]) child(i uint64) *branch[T] {
	if b == nil {
		return nil
	}
	return b.children[i%fanout]
}

func (b *branch[T]) find(name string) (int, bool) {
	if b == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(b.entries, name, func(e entry[T], name string) int { return strings.Compare(e.name, name) })
}

// listOf returns the list that a hash leads to, or nil.
func (d *Directory[T]) listOf(hash uint64) *branch[T] {
	b := d.root
	for range treeDepth {
		b, hash = b.child(hash), hash/fanout
	}
	return b
}

// Get returns the value that has a name, or else absent.
func (d *Directory[T]) Get(name string, absent *T) *T {
	b := d.listOf(xxhash.Sum64String(name))
	if i, found := b.find(name); found {
		return b.entries[i].value
	}
	return absent
}

// own returns the list that a name belongs in, ready to be changed.
func (d *Directory[T]) own(name string) *branch[T] {
	link, hash := &d.root, xxhash.Sum64String(name)
	for depth := 0; ; depth++ {
		if b := *link; b == nil {
			*link = &branch[T]{generation: d.generation}
		} else if b.generation != d.generation {
			*link = &branch[T]{generation: d.generation, children: b.children, entries: slices.Clone(b.entries), intactFrom: b.intactFrom}
		}
		if depth == treeDepth {
			return *link
		}
		link, hash = &(*link).children[hash%fanout], hash/fanout
	}
}

// Edit returns a value that may be changed. It is a clone if a snapshot shares it, or of absent.
func (d *Directory[T]) Edit(name string, absent *T, clone func(*T) *T) *T {
	b := d.own(name)
	i, found := b.find(name)
	switch {
	case !found:
		b.entries = slices.Insert(b.entries, i, entry[T]{name, clone(absent), d.generation})
		d.size++
	case b.entries[i].generation != d.generation:
		b.entries[i].value, b.entries[i].generation = clone(b.entries[i].value), d.generation
	}
	return b.entries[i].value
}

// Delete removes a name, if it is there.
func (d *Directory[T]) Delete(name string) {
	b := d.own(name)
	if i, found := b.find(name); found {
		b.entries, b.intactFrom = slices.Delete(b.entries, i, i+1), d.generation+1
		d.size--
	}
}

// branches yields those that lie some levels below.
func (b *branch[T]) branches(depth int, yield func(*branch[T]) bool) bool {
	if b == nil || depth == 0 {
		return b == nil || yield(b)
	}
	for _, child := range b.children {
		if !child.branches(depth-1, yield) {
			return false
		}
	}
	return true
}

// values yields those under a branch of the given depth.
func (b *branch[T]) values(depth int) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		b.branches(treeDepth-depth, func(list *branch[T]) bool {
			return !slices.ContainsFunc(list.entries, func(e entry[T]) bool { return !yield(e.value) })
		})
	}
}

// Len counts the values.
func (d *Directory[T]) Len() int { return d.size }

// All yields the values, in no useful order.
func (d *Directory[T]) All() iter.Seq[*T] { return d.root.values(0) }

// Changed yields the names whose values are not the same in an earlier snapshot. It takes time in proportion to what it yields.
func (d *Directory[T]) Changed(before *Directory[T]) iter.Seq[string] {
	return func(yield func(string) bool) { differences(d.root, before.root, 0, yield) }
}

// Chunks returns the stored form of a frozen directory. It encodes only the chunks that have changed since an
// earlier snapshot's were asked for, so every call must give the same function.
func (d *Directory[T]) Chunks(encode func(iter.Seq[*T]) []byte) (chunks []Chunk) {
	d.root.branches(chunkDepth, func(b *branch[T]) bool {
		if b.stored.Load() == nil {
			b.stored.Store(new(newChunk(encode(b.values(chunkDepth)))))
		}
		if c := b.stored.Load(); len(c.Data) > 0 {
			chunks = append(chunks, *c)
		}
		return true
	})
	return chunks
}

// Sorted returns the values in the order of their names.
func (d *Directory[T]) Sorted() []*T {
	entries := make([]entry[T], 0, d.size)
	d.root.branches(treeDepth, func(list *branch[T]) bool {
		entries = append(entries, list.entries...)
		return true
	})
	slices.SortFunc(entries, func(a, b entry[T]) int { return strings.Compare(a.name, b.name) })
	values := make([]*T, len(entries))
	for i := range entries {
		values[i] = entries[i].value
	}
	return values
}

// differences yields the names whose values are not the same under two branches of one place.
func differences[T any](now, before *branch[T], depth int, yield func(string) bool) bool {
	if now == before {
		return true
	}
	if depth < treeDepth {
		for i := range uint64(fanout) {
			if !differences(now.child(i), before.child(i), depth+1, yield) {
				return false
			}
		}
		return true
	}
	for _, e := range now.list() {
		if i, found := before.find(e.name); (!found || before.entries[i].value != e.value) && !yield(e.name) {
			return false
		}
	}
	for _, e := range before.list() {
		if _, found := now.find(e.name); !found && !yield(e.name) {
			return false
		}
	}
	return true
}

func (b *branch[T]) list() []entry[T] {
	if b == nil {
		return nil
	}
	return b.entries
}
