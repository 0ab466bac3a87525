package influx

import (
	"maps"
	"slices"
)

// nameRow is a row of a SHOW, which has one or two strings.
type nameRow [2]string

func compareRows(a, b nameRow) int { return slices.Compare(a[:], b[:]) }

func (r nameRow) bytes() int {
	const entryBytes = 112 // in the set, and in the list that is sorted
	return entryBytes + len(r[0]) + len(r[1])
}

// nameRows gathers the distinct rows of one series of a SHOW. It pays for their memory, and drops those behind its page.
type nameRows struct {
	page page
	grow func(bytes int64) error
	set  map[nameRow]bool
	// last, if set, is the page's last row so far. added counts the rows that came before it, or before there was one.
	last  *nameRow
	added int
	// Once the memory is refused, err is set and it takes no more.
	bytes, paid int
	err         error
}

func (s *session) newRows(p page) *nameRows {
	return &nameRows{page: p, grow: s.snapshot.Grow, set: map[nameRow]bool{}}
}

func (r *nameRows) add(row nameRow) {
	const paidAtOnce = 16 << 10
	if r.err != nil || r.set[row] || r.last != nil && compareRows(row, *r.last) > 0 {
		return
	}
	r.set[row], r.added, r.bytes = true, r.added+1, r.bytes+row.bytes()
	if more := r.bytes - r.paid; more > paidAtOnce {
		r.paid, r.err = r.bytes, r.grow(int64(more))
	}
	if len(r.set)/2 >= r.page.end() {
		r.trim()
	}
}

// trim keeps only the rows up to the end of the page, if that has one.
func (r *nameRows) trim() {
	end := r.page.end()
	if end == 0 || len(r.set) < end {
		return
	}
	sorted := r.sorted()
	for _, row := range sorted[end:] {
		delete(r.set, row)
		r.bytes -= row.bytes()
	}
	r.last = new(sorted[end-1])
}

func (r *nameRows) sorted() []nameRow { return slices.SortedFunc(maps.Keys(r.set), compareRows) }
