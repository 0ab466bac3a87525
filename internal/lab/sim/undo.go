package sim

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// mistake is a saved order that an operator may regret.
type mistake struct {
	index uint64
	at    time.Duration
	table string
	// revocable is unset if it was to be final at once.
	revocable, undone bool
}

// noteMistake is called as an order is saved.
func (c *Cluster) noteMistake(order *logpb.Order) *mistake {
	m := &mistake{index: c.history.last(), at: c.now, table: order.Table, revocable: order.Revocable && c.Settings.UndoWindow > 0}
	c.data.mistakes = append(c.data.mistakes, m)
	return m
}

// take has a delete take the rows that it matches, also those that others have taken before.
func (d *data) take(m *mistake, matches func(row) bool) {
	rows, taken := d.rows[m.table], d.taken[m.table]
	for r := range rows {
		if matches(r) {
			taken[r] = nil
			delete(rows, r)
		}
	}
	for r := range taken {
		if matches(r) {
			taken[r] = append(taken[r], m)
		}
	}
}

// giveBack returns the rows that only undone deletes have taken.
func (d *data) giveBack(table string) {
	for r, deletes := range d.taken[table] {
		if !slices.ContainsFunc(deletes, func(m *mistake) bool { return !m.undone }) {
			d.rows[table][r] = true
			delete(d.taken[table], r)
		}
	}
}

// NewMistake returns a delete, which can be undone, of half the rows that NewChange and NewWrite have added.
func (c *Cluster) NewMistake() *Change {
	return c.deleteRows(&logpb.Order{Table: looseTable, Record: &logpb.DeleteRecord{}, Revocable: true}, model.AllTime(), "a")
}

// NewUndo returns the undo of the mistake at an index. It must be saved within the window, and must then bring back every row.
func (c *Cluster) NewUndo(index uint64) *Change {
	m := c.data.mistakes[slices.IndexFunc(c.data.mistakes, func(m *mistake) bool { return m.index == index })]
	change := c.order(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: []uint64{index}}}})
	change.effect = func() {
		if !m.revocable || m.undone {
			c.violate(Undone, "the order at %d was undone, although it was final at once or had been undone before", index)
		}
		c.note("saved", "an order is undone")
		m.undone = true
		c.data.giveBack(m.table)
		c.checkTable(c.View(), m.table)
	}
	change.refused = func(err error) {
		switch age := c.now - m.at; {
		case !m.revocable || m.undone:
		case change.ID.Timestamp().UnixNano() > c.View().Clock().Wall+int64(time.Minute): // No command may have such an id.
		case age < c.Settings.UndoWindow:
			c.violate(Undone, "the undo of the order at %d was refused after %v: %v", index, age, err)
		default:
			c.note("saved", "an undo comes too late")
		}
	}
	return change
}

// anyDelete returns the order of a delete from the kept table. With an undo window, one in four is final at once.
func (s *scenario) anyDelete() *logpb.Order {
	if s.Settings.UndoWindow == 0 {
		return &logpb.Order{Table: keptTable}
	}
	return &logpb.Order{Table: keptTable, Record: &logpb.DeleteRecord{}, Revocable: s.chance(0.75)}
}

// regret has an operator undo one of the latest deletes, soon or as its window ends.
func (s *scenario) regret() {
	s.After(pick(s.Cluster, s.between(time.Millisecond, 3*time.Second), min(s.Settings.UndoWindow, 3*time.Second)), func() {
		if latest := s.data.mistakes[max(len(s.data.mistakes)-3, 0):]; len(latest) > 0 {
			s.send(s.NewUndo(pick(s.Cluster, latest...).index), maxAttempts)
		}
	})
}

// mistakenKeep is older than the windows to which the timed phases write.
const mistakenKeep = 5 * window

// mistakeRetention gives the kept table a retention, which is undone some seconds after it has been saved. That needs a window
// which outlasts every fault.
func (s *scenario) mistakeRetention() {
	order := &logpb.Order{Table: keptTable, Revocable: true, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(mistakenKeep)}}}
	change := s.order(order)
	change.effect = func() {
		m := s.noteMistake(order)
		s.After(s.between(time.Second, 10*time.Second), func() { s.insistOnUndo(m) })
	}
	s.send(change, maxAttempts)
}

func (s *scenario) insistOnUndo(m *mistake) {
	if m.undone {
		s.Reached["a retention is undone"]++
	} else if !s.unchecked {
		s.send(s.NewUndo(m.index), 1)
		s.After(time.Second, func() { s.insistOnUndo(m) })
	}
}

// outlastsTheRun reports whether no order becomes final unless it is so at once.
func (s *scenario) outlastsTheRun() bool { return s.Settings.UndoWindow > time.Hour }
