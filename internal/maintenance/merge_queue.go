package maintenance

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
)

// A period is looked at when a file is added to it, and then less and less often, as the executor may
// wait for time to pass. It is forgotten once it has been quiet for watchLife, or has no two files.
const (
	minLook   = 500 * time.Millisecond
	maxLook   = time.Minute
	watchLife = 2 * time.Hour
)

// mergeQueue says which period a compactor looks at next. It does no I/O, and its times are those of Clock.Wall.
//
// Each shard of a table has two lanes, one for the present hour and one for its past. Lanes take turns of one merge,
// and the one that has waited longest goes first. So a compactor that cannot keep up starves no table, and neither a
// backfill nor a busy present starves the other. It then finds more files at each turn, which one merge takes together.
type mergeQueue struct {
	// watched holds the periods that may have files to merge. None is due before next.
	watched map[period]*watch
	next    int64
	// turns counts those that were taken.
	turns uint64
	// backlog is the sum of the watches'. Unless report is nil, it is told of each change.
	backlog int
	report  func(files int)
}

// watch is what is known of a period.
type watch struct {
	// active is its last activity, next when it is due, and counted when its files were last counted.
	active, next, counted int64
	// files is that count. Of those, backlog were ready to be merged and are not yet claimed.
	files, backlog int
	// from is where the first part begins that had any of those.
	from catalog.Cursor
	// turn is the number of its last turn.
	turn uint64
}

type mergeLane struct {
	table, shard string
	past         bool
}

// add notes a file of a period, which was made at a time.
func (q *mergeQueue) add(p period, made int64) {
	w := q.watched[p]
	if w == nil {
		w = new(watch)
		q.watched[p] = w
	}
	if w.next = 0; p.wide() {
		w.next = p.span.Max
	}
	w.active, q.next = max(w.active, made, w.next), min(q.next, w.next)
}

// due returns the periods that are due, by lane and in the order of their turns. Each stays due until it rests.
func (q *mergeQueue) due(wall int64) [][]period {
	if wall < q.next {
		return nil
	}
	periods, lastTurn := map[mergeLane][]period{}, map[mergeLane]uint64{}
	laneOf := func(p period) mergeLane { return mergeLane{p.table, p.shard, p.span.Max < wall} }
	q.next = math.MaxInt64
	for p, w := range q.watched {
		lane := laneOf(p)
		if q.next, lastTurn[lane] = min(q.next, w.next), max(lastTurn[lane], w.turn); w.next <= wall {
			periods[lane] = append(periods[lane], p)
		}
	}
	lanes := slices.Collect(maps.Values(periods))
	for _, lane := range lanes {
		slices.SortFunc(lane, lookOrder)
	}
	slices.SortFunc(lanes, func(a, b []period) int {
		return cmp.Or(cmp.Compare(lastTurn[laneOf(a[0])], lastTurn[laneOf(b[0])]), lookOrder(a[0], b[0]))
	})
	return lanes
}

// lookOrder puts fresh files first, and sparse history's month before its days, so that it is merged once.
func lookOrder(a, b period) int {
	return cmp.Or(cmp.Compare(b.span.Max, a.span.Max), cmp.Compare(a.span.Min, b.span.Min), cmp.Compare(a.table, b.table), cmp.Compare(a.shard, b.shard))
}

// turn begins a period's turn.
func (q *mergeQueue) turn(p period) *watch {
	q.turns++
	q.watched[p].turn = q.turns
	return q.watched[p]
}

// count records what a look at a period has found: its files, those that are ready, and whether a job is in the way of any.
func (q *mergeQueue) count(w *watch, wall int64, files, ready int, obstructed bool) {
	if w.counted, w.files = wall, files; ready > 0 || obstructed {
		w.active = wall
	}
	q.setBacklog(w, ready)
}

func (q *mergeQueue) setBacklog(w *watch, files int) {
	if q.backlog, w.backlog = q.backlog+files-w.backlog, files; q.report != nil {
		q.report(q.backlog)
	}
}

// rest ends a period's turns until it is next due.
func (q *mergeQueue) rest(p period, wall int64) {
	w := q.watched[p]
	if quiet := time.Duration(wall - w.active); quiet > watchLife || w.files < 2 {
		q.setBacklog(w, 0)
		delete(q.watched, p)
	} else {
		w.next, w.counted = wall+int64(min(max(quiet/8, minLook), maxLook)), 0
	}
}
