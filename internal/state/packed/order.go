package packed

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// sorted appends the slots of the live records within a range, in key order.
func (r *run) sorted(dst []uint16, within Range) []uint16 {
	next, _ := r.block.search(within.From)
	last := r.block.records
	if within.To != nil {
		last, _ = r.block.search(within.To)
	}
	dst = slices.Grow(dst, max(0, last-next)+len(r.marks))
	takeBlockUpTo := func(end int) {
		for ; next < end; next++ {
			if !r.dead.has(next) {
				dst = append(dst, uint16(next))
			}
		}
	}
	for _, ranked := range r.sortedTail(make([]uint64, 0, maxTailRecords), within) {
		slot := r.slotOf(ranked)
		if next < last {
			key, _ := r.tailKey(slot)
			end, _ := r.block.search(key)
			takeBlockUpTo(end)
		}
		dst = append(dst, uint16(slot))
	}
	takeBlockUpTo(last)
	return dst
}

// sortedTail appends a number for each live record of the tail within a range, in key order. A
// number is the first seven bytes in which the keys can differ, above the record's place in the
// tail, so most of the sorting compares integers.
func (r *run) sortedTail(ranks []uint64, within Range) []uint64 {
	var prefix []byte
	for i := range r.marks {
		slot := r.block.records + i
		if key, _ := r.tailKey(slot); !r.dead.has(slot) && within.holds(key) {
			if ranks = append(ranks, uint64(i)); len(ranks) == 1 {
				prefix = key
			}
			prefix = CommonPrefix(prefix, key)
		}
	}
	keyOf := func(ranked uint64) []byte {
		key, _ := r.tailKey(r.slotOf(ranked))
		return key[len(prefix):]
	}
	for i := range ranks {
		var head [8]byte
		copy(head[:7], keyOf(ranks[i]))
		ranks[i] |= binary.BigEndian.Uint64(head[:])
	}
	slices.Sort(ranks)
	for start, end := 0, 0; start < len(ranks); start = end {
		for end < len(ranks) && ranks[end]>>8 == ranks[start]>>8 {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(ranks[start:end], func(a, b uint64) int { return bytes.Compare(keyOf(a), keyOf(b)) })
		}
	}
	return ranks
}

// firstKey returns the least live key that is not below from.
func (r *run) firstKey(from []byte) (least []byte, ok bool) {
	first, _ := r.block.search(from)
	for first < r.block.records && r.dead.has(first) {
		first++
	}
	if ok = first < r.block.records; ok {
		least = r.read(first, nil).Key
	}
	for slot := r.block.records; slot < r.slots(); slot++ {
		if key, _ := r.tailKey(slot); !r.dead.has(slot) && (!ok || bytes.Compare(key, least) < 0) && bytes.Compare(key, from) >= 0 {
			least, ok = key, true
		}
	}
	return least, ok
}

// before returns the last live record whose key is below limit.
func (r *run) before(limit []byte) (Record, bool) {
	last, _ := r.block.search(limit)
	for last--; last >= 0 && r.dead.has(last); {
		last--
	}
	var greatest []byte
	if last >= 0 {
		greatest = r.read(last, nil).Key
	}
	for slot := r.slots() - 1; slot >= r.block.records; slot-- {
		if key, _ := r.tailKey(slot); !r.dead.has(slot) && (last < 0 || bytes.Compare(key, greatest) > 0) && bytes.Compare(key, limit) < 0 {
			last, greatest = slot, key
		}
	}
	if last < 0 {
		return Record{}, false
	}
	return r.recordAt(last, greatest), true
}

func (r *run) slotOf(ranked uint64) int { return r.block.records + int(byte(ranked)) }

// CommonPrefix returns the longest start of a with which b starts too.
func CommonPrefix(a, b []byte) []byte {
	if bytes.HasPrefix(b, a) {
		return a
	}
	shared := 0
	for shared < len(b) && a[shared] == b[shared] {
		shared++
	}
	return a[:shared]
}
