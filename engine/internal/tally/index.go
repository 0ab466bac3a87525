package tally

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Cohorts is a set of cohorts. A slot's cohort is the row group in which it was first seen, modulo 256.
// Series that arrive together mostly stay together, so these few bytes tell most of the files that lack a slot.
type Cohorts [4]uint64

func (c *Cohorts) add(cohort uint8) { c[cohort/64] |= 1 << (cohort % 64) }

// Include adds another set.
func (c *Cohorts) Include(o *Cohorts) {
	*c = Cohorts{c[0] | o[0], c[1] | o[1], c[2] | o[2], c[3] | o[3]}
}

func (c *Cohorts) overlap(o *Cohorts) bool { return c[0]&o[0]|c[1]&o[1]|c[2]&o[2]|c[3]&o[3] != 0 }

// key names a slot while a row group is looked up. Its series ends at the given offset in a buffer, and
// starts where the one before it ends.
type key struct {
	window int64
	end    int
}

// index numbers slots as they are first seen. It holds no pointers, which spares the collector.
//
// With millions of slots, hashing costs three misses of the cache. But files are sorted, so a slot is
// mostly followed by the one that followed it last time, and that lies next to it in memory.
type index struct {
	seed maphash.Seed
	// The count and the size can be read while the lock is held for a row group.
	count, bytes atomic.Int64

	mu     sync.RWMutex
	slots  []slot
	series [][]byte // in blocks, so that growth copies nothing
	// table is open-addressed. An entry is the upper half of a hash, and the slot's number plus one.
	table  []uint64
	cohort uint8
}

type slot struct {
	window        int64
	block, offset uint32
	// next is a guess, which is changed under the read lock.
	next uint32
	// shape is the length of the series, and below that the cohort.
	shape uint32
}

// The blocks double from the first size to the last.
const (
	firstBlockBytes = 1 << 10
	lastBlockBytes  = 1 << 20
)

// lookUp gives each piece the slot of its key, and returns their cohorts.
func (x *index) lookUp(pieces []Piece, keys []key, series []byte) (cohorts Cohorts) {
	x.mu.RLock()
	found := x.assign(pieces, keys, series, 0, &cohorts, false)
	x.mu.RUnlock()
	if found < len(keys) {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.cohort++
		x.assign(pieces, keys, series, found, &cohorts, true)
		x.count.Store(int64(len(x.slots)))
	}
	return cohorts
}

// assign starts at a position, and returns that of the first key that is new, unless it may add those.
func (x *index) assign(pieces []Piece, keys []key, series []byte, first int, cohorts *Cohorts, adds bool) int {
	start, previous, guess := 0, uint32(math.MaxUint32), uint32(math.MaxUint32)
	if first > 0 {
		start, previous = keys[first-1].end, pieces[first-1].Slot
	}
	for i := first; i < len(keys); i++ {
		spelling, window := series[start:keys[i].end], keys[i].window
		if !x.is(guess, spelling, window) {
			var known bool
			if guess, known = x.find(spelling, window, adds); !known {
				return i
			}
			if previous != math.MaxUint32 && x.slots[previous].guess() != guess {
				atomic.StoreUint32(&x.slots[previous].next, guess)
			}
		}
		s := &x.slots[guess]
		cohorts.add(uint8(s.shape))
		pieces[i].Slot, start, previous, guess = guess, keys[i].end, guess, s.guess()
	}
	return len(keys)
}

func (s *slot) guess() uint32 { return atomic.LoadUint32(&s.next) }

func (x *index) is(slot uint32, series []byte, window int64) bool {
	return uint(slot) < uint(len(x.slots)) && x.slots[slot].window == window && string(x.seriesOf(&x.slots[slot])) == string(series)
}

func (x *index) seriesOf(s *slot) []byte { return x.series[s.block][s.offset:][:s.shape>>8] }

func (x *index) find(series []byte, window int64, adds bool) (slot uint32, known bool) {
	if adds && 4*len(x.slots) >= 3*len(x.table) {
		x.grow()
	}
	if len(x.table) == 0 {
		return 0, false
	}
	hash := hashOf(x.seed, series, window) >> 32
	for at := hash; ; at++ {
		switch entry := &x.table[at&uint64(len(x.table)-1)]; {
		case *entry>>32 == hash && x.is(uint32(*entry)-1, series, window):
			return uint32(*entry) - 1, true
		case *entry != 0:
		case !adds:
			return 0, false
		default:
			x.add(series, window)
			*entry = hash<<32 | uint64(len(x.slots))
			return uint32(len(x.slots) - 1), true
		}
	}
}

func (x *index) add(series []byte, window int64) {
	if len(series) >= 1<<24 {
		panic("a series has over 16 MiB of tags")
	}
	last := len(x.series) - 1
	if last < 0 || len(x.series[last])+len(series) > cap(x.series[last]) {
		size := max(len(series), min(firstBlockBytes<<min(len(x.series), 20), lastBlockBytes))
		x.series, last = append(x.series, make([]byte, 0, size)), last+1
		x.bytes.Add(int64(size))
	}
	x.slots = append(x.slots, slot{window, uint32(last), uint32(len(x.series[last])), uint32(len(x.slots) + 1), uint32(len(series))<<8 | uint32(x.cohort)})
	x.series[last] = append(x.series[last], series...)
}

// grow doubles the table, and makes room for the slots that it will take.
func (x *index) grow() {
	table := make([]uint64, max(16, 2*len(x.table)))
	for _, entry := range x.table {
		if entry == 0 {
			continue
		}
		at := entry >> 32
		for table[at&uint64(len(table)-1)] != 0 {
			at++
		}
		table[at&uint64(len(table)-1)] = entry
	}
	x.bytes.Add(int64(len(table)-len(x.table)) * 8)
	x.table, x.slots = table, append(make([]slot, 0, 3*len(table)/4), x.slots...)
}

func (x *index) seriesOfSlot(slot uint32) points.Series {
	x.mu.RLock()
	defer x.mu.RUnlock()
	series, _ := x.at(slot)
	return series
}

// at returns a slot's series and window, while nothing is looked up. It shares the series' memory, which never changes.
func (x *index) at(slot uint32) (points.Series, int64) {
	series := x.seriesOf(&x.slots[slot])
	return points.Series(unsafe.String(unsafe.SliceData(series), len(series))), x.slots[slot].window
}

func (x *index) cohortOf(slot uint32) uint8 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return uint8(x.slots[slot].shape)
}

func (x *index) len() uint32 { return uint32(x.count.Load()) }

func (x *index) size() int64 { return x.bytes.Load() + x.count.Load()*int64(unsafe.Sizeof(slot{})) }
