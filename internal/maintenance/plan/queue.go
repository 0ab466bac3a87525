package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidwall/btree"
)

// queue says which table is next to be looked at for one kind of work. Tables take their turns in the
// order in which they became ready, and one with nothing to do costs nothing until it is woken.
type queue struct {
	ready   []string
	isReady map[string]bool
	// due holds the tables whose work falls due by itself, by a replicated clock.
	due alarms
	// rests holds the tables that are not looked at for now, by this node's clock. Those in woken are
	// ready when their rest ends.
	rests alarms
	woken map[string]bool
}

func newQueue() *queue {
	return &queue{isReady: map[string]bool{}, due: newAlarms(), rests: newAlarms(), woken: map[string]bool{}}
}

// wake says that a table may have work. A table that is waiting for its turn keeps its place.
func (q *queue) wake(table string) {
	switch _, resting := q.rests.times[table]; {
	case resting:
		q.woken[table] = true
	case !q.isReady[table]:
		q.ready, q.isReady[table] = append(q.ready, table), true
	}
}

// reorder sorts the ready tables by when they were last served. The seed decides among equals, so that none is always last.
func (q *queue) reorder(served map[string]uint64, seed uint64) {
	type place struct {
		table       string
		served, lot uint64
	}
	places, lots := make([]place, len(q.ready)), rand.NewPCG(seed, 0)
	for i, table := range q.ready {
		places[i] = place{table, served[table], lots.Uint64()}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.served, b.served), cmp.Compare(a.lot, b.lot)) })
	for i := range places {
		q.ready[i] = places[i].table
	}
}

// rest keeps a table that has just had its turn from having another before an instant.
func (q *queue) rest(table string, until time.Duration) { q.rests.set(table, int64(until)) }

// advance wakes the tables whose time has come, by either clock.
func (q *queue) advance(now time.Duration, replicated int64) {
	for table, found := q.rests.take(int64(now)); found; table, found = q.rests.take(int64(now)) {
		if q.woken[table] {
			delete(q.woken, table)
			q.wake(table)
		}
	}
	for table, found := q.due.take(replicated); found; table, found = q.due.take(replicated) {
		q.wake(table)
	}
}

// first returns the table whose turn it is.
func (q *queue) first() (table string, found bool) {
	if len(q.ready) == 0 {
		return "", false
	}
	return q.ready[0], true
}

// pop ends the turn of the first table.
func (q *queue) pop() {
	delete(q.isReady, q.ready[0])
	q.ready = q.ready[1:]
}

// alarms holds at most one instant for each table.
type alarms struct {
	times  map[string]int64
	sorted *btree.BTreeG[alarm]
}

type alarm struct {
	at    int64
	table string
}

func newAlarms() alarms {
	earlier := func(a, b alarm) bool { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.table, b.table)) < 0 }
	return alarms{map[string]int64{}, btree.NewBTreeGOptions(earlier, btree.Options{NoLocks: true})}
}

func (a alarms) set(table string, at int64) {
	a.clear(table)
	a.times[table] = at
	a.sorted.Set(alarm{at, table})
}

func (a alarms) clear(table string) {
	if at, found := a.times[table]; found {
		delete(a.times, table)
		a.sorted.Delete(alarm{at, table})
	}
}

// take removes the earliest alarm, if it is no later than now.
func (a alarms) take(now int64) (table string, found bool) {
	first, found := a.sorted.Min()
	if !found || first.at > now {
		return "", false
	}
	a.clear(first.table)
	return first.table, true
}
