package cow

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Generation is a snapshot's watermark. Whatever changes after the snapshot bears at least this number.
func (d *Directory[T]) Generation() uint64 { return d.generation }

// Since returns the values that have been edited since a generation, and what is left of each list that has lost
// a name. Unlike Changed it needs no earlier snapshot, and it covers every snapshot in between.
func (d *Directory[T]) Since(generation uint64) (edited []*T, pruned []*logpb.TableList) {
	var walk func(b *branch[T], number, weight uint32)
	walk = func(b *branch[T], number, weight uint32) {
		if b == nil || b.generation < generation {
			return
		}
		for i, child := range &b.children {
			walk(child, number+uint32(i)*weight, weight*fanout)
		}
		for _, e := range b.entries {
			if e.generation >= generation {
				edited = append(edited, e.value)
			}
		}
		if b.intactFrom > generation {
			list := &logpb.TableList{Number: number}
			for _, e := range b.entries {
				list.Names = append(list.Names, e.name)
			}
			pruned = append(pruned, list)
		}
	}
	walk(d.root, 0, 1)
	return edited, pruned
}

// Prune deletes from a list the names that are not left in it.
func (d *Directory[T]) Prune(left *logpb.TableList) {
	for _, e := range slices.Clone(d.listOf(uint64(left.GetNumber())).list()) {
		if _, stays := slices.BinarySearch(left.GetNames(), e.name); !stays {
			d.Delete(e.name)
		}
	}
}
