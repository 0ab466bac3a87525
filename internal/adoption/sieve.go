package adoption

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidewell-grid/keelson/model"
)

const (
	entryBytes = int64(unsafe.Sizeof(entry{}))
	// A sieve may always hold fewEntries, and grows to mostEntries if the node has the room.
	fewEntries, mostEntries = 1 << 18, 1 << 24
)

// sieve finds which of some objects have places that overlap, exactly and in bounded memory. If it cannot hold all the
// places it takes several passes, each for a range of their hashes. It does no I/O.
type sieve struct {
	grain model.Grain
	seed  maphash.Seed
	// grow asks for more memory.
	grow func(bytes int64) bool

	mu      sync.Mutex
	entries []entry
	room    int
	// The pass is for the hashes from low to high. None of its places that are still to come begins before the horizon.
	low, high uint64
	horizon   int64

	// rivals has, for each object, one with which it overlaps, or -1. It is the object itself only if there is no other.
	rivals []int
	// overlaps has, for each object that has a rival, a time at which the two overlap.
	overlaps []int64
	// parents makes trees of the objects that overlap, directly or through others.
	parents []int
}

type entry struct {
	model.Place
	object int
}

func newSieve(objects int, grain model.Grain, grow func(int64) bool) *sieve {
	s := &sieve{grain: grain, seed: maphash.MakeSeed(), grow: grow, room: fewEntries, high: math.MaxUint64, horizon: math.MinInt64}
	s.overlaps = make([]int64, objects)
	for object := range objects {
		s.rivals, s.parents = append(s.rivals, -1), append(s.parents, object)
	}
	return s
}

// add is safe for concurrent use.
func (s *sieve) add(object int, places []model.Place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, place := range places {
		if s.grain != model.BySeries { // The instants of one series may then go to different passes.
			place.Hash = maphash.Comparable(s.seed, place)
		}
		if place.Hash < s.low || place.Hash > s.high {
			continue
		}
		s.entries = append(s.entries, entry{place, object})
		if len(s.entries) >= s.room {
			s.makeRoom()
		}
	}
}

func (s *sieve) makeRoom() {
	s.settle()
	for len(s.entries) > s.room/2 {
		if s.low == s.high || s.room < mostEntries && s.grow(int64(s.room)*entryBytes) {
			s.room *= 2
			continue
		}
		s.high = s.low + (s.high-s.low)/2
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return e.Hash > s.high })
	}
}

// settle joins the entries that overlap, and forgets those that no other can overlap.
func (s *sieve) settle() {
	slices.SortFunc(s.entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.Span.Min, b.Span.Min))
	})
	kept := s.entries[:0]
	for _, e := range s.entries {
		last := len(kept) - 1
		if last < 0 || kept[last].Hash != e.Hash || kept[last].Span.Max < e.Span.Min {
			kept = append(kept, e)
			continue
		}
		s.join(kept[last].object, e.object, e.Span.Min)
		kept[last].Span.Max = max(kept[last].Span.Max, e.Span.Max)
	}
	s.entries = slices.DeleteFunc(kept, func(e entry) bool { return e.Span.Max < s.horizon })
}

func (s *sieve) join(a, b int, at int64) {
	if a != b || s.rivals[a] < 0 {
		s.rivals[a], s.rivals[b] = b, a
		s.overlaps[a], s.overlaps[b] = at, at
	}
	s.parents[s.root(a)] = s.root(b)
}

func (s *sieve) root(object int) int {
	for s.parents[object] != object {
		s.parents[object] = s.parents[s.parents[object]]
		object = s.parents[object]
	}
	return object
}

// nextPass ends one, and reports whether every place has to be added again. Once each object has a rival it takes them all
// for one group, which is all that more passes could refine.
func (s *sieve) nextPass() bool {
	s.settle()
	if s.high == math.MaxUint64 {
		return false
	}
	if !slices.Contains(s.rivals, -1) {
		clear(s.parents)
		return false
	}
	width := s.high - s.low
	s.low = s.high + 1
	s.high = s.low + min(width, math.MaxUint64-s.low)
	s.entries, s.horizon = s.entries[:0], math.MinInt64
	return true
}

// groups returns the objects that have a rival, in rising order. Those of different groups do not overlap.
func (s *sieve) groups() map[int][]int {
	groups := map[int][]int{}
	for object, rival := range s.rivals {
		if rival >= 0 {
			groups[s.root(object)] = append(groups[s.root(object)], object)
		}
	}
	return groups
}
