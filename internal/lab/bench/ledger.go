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
type ledger struct {
	mu       sync.Mutex
	tables   map[string]map[cell]account
	waiting  []listing
	newest   uint64
	verdicts *verdicts
}

// cell is a slot of one shard, or an hour of history, which has no shard here.
type cell struct {
	start int64
	shard string
}

type account struct {
	inDoubt int
	entries []entry
}

// entry is what one saved change did to one cell.
type entry struct {
	index uint64
	digest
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
	return cell{spanAround(f.Span.Min, slot).Min, f.Shard}
}

// slotOf selects the cell of a file that is not history.
func slotOf(f model.File) model.Selection {
	return model.Selection{Table: f.Table, Shard: &f.Shard, Span: spanAround(f.Span.Min, slot)}
}

func newLedger(v *verdicts) *ledger {
	return &ledger{tables: map[string]map[cell]account{}, verdicts: v}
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
		table = map[cell]account{}
		l.tables[e.table] = table
	}
	for c := range e.cells {
		a := table[c]
		a.inDoubt++
		table[c] = a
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
		a := table[c]
		table[c] = account{a.inDoubt - 1, append(a.entries, entry{index, d})}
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
	add := func(a account) {
		known = known && a.inDoubt == 0
		for _, e := range a.entries {
			if e.index <= index {
				want = want.plus(e.digest)
			}
		}
	}
	if of.Shard != nil {
		add(l.tables[of.Table][cell{of.Span.Min, *of.Shard}])
		return want, known
	}
	for c, a := range l.tables[of.Table] {
		if of.Span.Min <= c.start && c.start <= of.Span.Max {
			add(a)
		}
	}
	return want, known
}

// forget drops a table's cells that start before an instant. They must not be listed again.
func (l *ledger) forget(table string, before int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.tables[table], func(c cell, a account) bool { return c.start < before && a.inDoubt == 0 })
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
