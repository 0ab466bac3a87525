package requests

import (
	"cmp"
	"slices"
	"time"
)

// Demand is one writer's long changes: the bytes of the next that waits, and of those that are on their way.
type Demand struct {
	Writer        uint64
	Waiting, Sent int
}

// Admission is a leader's say in who may send long changes. Each node's window lets one change through however
// long it is, and on links that the writers share those would all cross at once, with the log behind them. So
// together they get one window. The zero value admits nobody yet.
type Admission struct{ grants map[uint64]grant }

// grant is room that is kept for a writer until its demand can show what it has sent.
type grant struct {
	until time.Duration
	bytes int
}

// Admits reports whether a writer may send long changes.
func (a *Admission) Admits(now time.Duration, writer uint64) bool {
	return now < a.grants[writer].until
}

// Review shares out the window, first to those that have gone without for longest. A grant lasts for life. It
// reports whether it has made one.
func (a *Admission) Review(now, life time.Duration, window int, demands []Demand) (granted bool) {
	var used int
	for _, d := range demands {
		if a.Admits(now, d.Writer) {
			d.Sent = max(d.Sent, a.grants[d.Writer].bytes)
		}
		used += d.Sent
	}
	slices.SortStableFunc(demands, func(x, y Demand) int { return cmp.Compare(a.grants[x.Writer].until, a.grants[y.Writer].until) })
	for _, d := range demands {
		if d.Waiting == 0 || a.Admits(now, d.Writer) {
			continue
		}
		if used > 0 && used+d.Waiting > window { // One may always go, so that none is too long.
			break
		}
		if a.grants == nil {
			a.grants = map[uint64]grant{}
		}
		a.grants[d.Writer], used, granted = grant{now + life, d.Waiting}, used+d.Waiting, true
	}
	return granted
}
