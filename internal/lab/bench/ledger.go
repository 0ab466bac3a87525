package bench

import (
	"fmt"
	"hash/maphash"
	"maps"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// ledger is the benchmark's own model of the catalog. It holds sums of files instead of files, so
// that it can vouch for any listing at any index without weighing on the measurement.
//
// Files are grouped in cells, and every listing selects whole cells. A reader may show a change
// before its sender learns the index, so a listing is judged only once no change to its cells is in
// doubt.
//
// Every save takes the lock twice, and its wait counts as the cluster's. So a listing looks only at the hours that it
// selects, and the millions of cells hold no pointer for the collector to follow.
type ledger struct {
	mu sync.Mutex
	// tables holds each table's sheets, by the start of their hour.
	tables   map[string]map[int64]*sheet
	waiting  []listing
	newest   uint64
	verdicts *verdicts
}

// cell is a slot of one shard, or an hour of history, which has no shard here.
type cell struct {
	start int64
	// shard is the hash of its name.
	shard uint64
}

func (c cell) hour() int64 { return spanAround(c.start, time.Hour).Min }

// sheet holds the cells of one hour of one table.
type sheet struct {
	accounts map[cell]account
	entries  []entry
}

// account is the state of one cell.
type account struct {
	inDoubt int
	// last is the number of its newest entry in the sheet, counted from one.
	last int
}

// entry is what one saved change did to one cell.
type entry struct {
	index uint64
	digest
	// previous is what the account's last was before.
	previous int
}

// digest identifies a set of files. The digests of disjoint sets add up to that of their union.
type digest struct {
	files int
	sum   uint64
}

// listing is an answer that waits to be judged.
type listing struct {
	node  string
	of    model.Selection
	index uint64
	digest
}

// effect is what a change does to each cell of its one table.
type effect struct {
	table string
	cells map[cell]digest
	// floor is the newest index that was acknowledged before the change was sent.
	floor uint64
}

var hashSeed = maphash.MakeSeed()

func digestOf(f *model.File) digest {
	type identity struct {
		id                model.ID
		key, table, shard string
		span              model.Span
		rows, bytes       uint64
	}
	return digest{1, maphash.Comparable(hashSeed, identity{f.ID, f.Key, f.Table, f.Shard, f.Span, f.Rows, f.Bytes})}
}

func (d digest) plus(o digest) digest  { return digest{d.files + o.files, d.sum + o.sum} }
func (d digest) minus(o digest) digest { return digest{d.files - o.files, d.sum - o.sum} }

func cellOf(f *model.File) cell {
	if isHistory(f.Shard) {
		return cell{start: spanAround(f.Span.Min, time.Hour).Min}
	}
	return cell{spanAround(f.Span.Min, slot).Min, maphash.String(hashSeed, f.Shard)}
}

// slotOf selects the cell of a file that is not history.
func slotOf(f model.File) model.Selection {
	return model.Selection{Table: f.Table, Shard: &f.Shard, Span: spanAround(f.Span.Min, slot)}
}

func newLedger(v *verdicts) *ledger {
	return &ledger{tables: map[string]map[int64]*sheet{}, verdicts: v}
}

// sending puts the change in doubt until saved is called with the result.
func (l *ledger) sending(change model.Change) effect {
	e := effect{table: change.Add[0].Table, cells: map[cell]digest{}}
	for i := range change.Add {
		c := cellOf(&change.Add[i])
		e.cells[c] = e.cells[c].plus(digestOf(&change.Add[i]))
	}
	for i := range change.Remove {
		c := cellOf(&change.Remove[i])
		e.cells[c] = e.cells[c].minus(digestOf(&change.Remove[i]))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	table := l.tables[e.table]
	if table == nil {
		table = map[int64]*sheet{}
		l.tables[e.table] = table
	}
	for c := range e.cells {
		s := table[c.hour()]
		if s == nil {
			s = &sheet{accounts: map[cell]account{}}
			table[c.hour()] = s
		}
		a := s.accounts[c]
		s.accounts[c] = account{a.inDoubt + 1, a.last}
	}
	e.floor = l.newest
	return e
}

func (l *ledger) saved(e effect, index uint64) {
	l.verdicts.expect(index > e.floor, func() string {
		return fmt.Sprintf("a change was saved at index %d, though %d was acknowledged before it was sent", index, e.floor)
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.newest = max(l.newest, index)
	table := l.tables[e.table]
	for c, d := range e.cells {
		s := table[c.hour()]
		a := s.accounts[c]
		s.entries = append(s.entries, entry{index, d, a.last})
		s.accounts[c] = account{a.inDoubt - 1, len(s.entries)}
	}
}

// newestIndex returns the highest index that was acknowledged.
func (l *ledger) newestIndex() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.newest
}

// listed judges a node's answer to a listing, now or in a later settle.
func (l *ledger) listed(node string, of model.Selection, minIndex, index uint64, files []model.File) {
	if index < minIndex {
		l.verdicts.reject(fmt.Sprintf("%s answered at index %d when asked for %d or later", node, index, minIndex))
		return
	}
	answer := listing{node: node, of: of, index: index}
	for i := range files {
		answer.digest = answer.plus(digestOf(&files[i]))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.judge(answer)
}

// settle judges the listings that were waiting, and returns how many still are.
func (l *ledger) settle() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := l.waiting
	l.waiting = nil
	for _, answer := range waiting {
		l.judge(answer)
	}
	return len(l.waiting)
}

func (l *ledger) judge(answer listing) {
	want, known := l.expected(answer.of, answer.index)
	if !known {
		l.waiting = append(l.waiting, answer)
		return
	}
	l.verdicts.expect(answer.digest == want, func() string {
		return fmt.Sprintf("%s listed %d files (sum %x) of %s in %v at index %d; the saved changes make %d (sum %x)",
			answer.node, answer.files, answer.sum, answer.of.Table, answer.of.Span, answer.index, want.files, want.sum)
	})
}

func (l *ledger) expected(of model.Selection, index uint64) (want digest, known bool) {
	known = true
	add := func(s *sheet, a account) {
		known = known && a.inDoubt == 0
		for number := a.last; number != 0; number = s.entries[number-1].previous {
			if e := s.entries[number-1]; e.index <= index {
				want = want.plus(e.digest)
			}
		}
	}
	table := l.tables[of.Table]
	if of.Shard != nil {
		c := cell{of.Span.Min, maphash.String(hashSeed, *of.Shard)}
		if s := table[c.hour()]; s != nil {
			add(s, s.accounts[c])
		}
		return want, known
	}
	for hour, s := range table {
		if !of.Span.Overlaps(spanAround(hour, time.Hour)) {
			continue
		}
		for c, a := range s.accounts {
			if of.Span.Min <= c.start && c.start <= of.Span.Max {
				add(s, a)
			}
		}
	}
	return want, known
}

// forget drops the hours of a table that end before an instant. They must not be listed again.
func (l *ledger) forget(table string, before int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.tables[table], func(hour int64, s *sheet) bool { return hour+int64(time.Hour) <= before && !s.inDoubt() })
}

func (s *sheet) inDoubt() bool {
	for _, a := range s.accounts {
		if a.inDoubt > 0 {
			return true
		}
	}
	return false
}

// verdicts counts the answers that were judged, and keeps the first few that were wrong.
type verdicts struct {
	mu             sync.Mutex
	checked, wrong int
	examples       []string
}

func (v *verdicts) expect(right bool, explain func() string) {
	const maxExamples = 5
	v.mu.Lock()
	defer v.mu.Unlock()
	v.checked++
	if right {
		return
	}
	if v.wrong++; v.wrong <= maxExamples {
		v.examples = append(v.examples, explain())
	}
}

func (v *verdicts) reject(why string) { v.expect(false, func() string { return why }) }
