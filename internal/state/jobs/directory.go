package jobs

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

// directory finds tables by name. A copy of it is a snapshot, once freeze has been called.
//
// Its shape depends on the names alone. So every replica stores the same chunks, a chunk that has not
// changed is not encoded again, and two snapshots are compared without a look at what they share.
type directory[T any] struct {
	root *branch[T]
	size int
	// generation marks what no snapshot shares, which may be changed in place.
	generation uint64
}

type branch[T any] struct {
	generation uint64
	children   [fanout]*branch[T]
	entries    []entry[T]
	// stored caches the stored form of a frozen branch at chunkDepth.
	stored atomic.Pointer[chunk]
}

type entry[T any] struct {
	name       string
	value      *T
	generation uint64
}

func (d *directory[T]) freeze() { d.generation++ }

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

func (d *directory[T]) get(name string, absent *T) *T {
	b, hash := d.root, xxhash.Sum64String(name)
	for range treeDepth {
		b, hash = b.child(hash), hash/fanout
	}
	if i, found := b.find(name); found {
		return b.entries[i].value
	}
	return absent
}

// own returns the list that a name belongs in, ready to be changed.
func (d *directory[T]) own(name string) *branch[T] {
	link, hash := &d.root, xxhash.Sum64String(name)
	for depth := 0; ; depth++ {
		if b := *link; b == nil {
			*link = &branch[T]{generation: d.generation}
		} else if b.generation != d.generation {
			*link = &branch[T]{generation: d.generation, children: b.children, entries: slices.Clone(b.entries)}
		}
		if depth == treeDepth {
			return *link
		}
		link, hash = &(*link).children[hash%fanout], hash/fanout
	}
}

// edit returns a value that may be changed. It is a clone if a snapshot shares it, or of absent.
func (d *directory[T]) edit(name string, absent *T, clone func(*T) *T) *T {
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

func (d *directory[T]) delete(name string) {
	b := d.own(name)
	if i, found := b.find(name); found {
		b.entries = slices.Delete(b.entries, i, i+1)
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

func (d *directory[T]) sorted() []*T {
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
