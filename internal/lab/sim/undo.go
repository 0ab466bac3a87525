package sim

import (
	"maps"
	"math"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// NewMistake returns a delete, which can be undone, of half the rows that NewChange and NewWrite have added. No other delete
// may come before its undo.
func (c *Cluster) NewMistake() *Change {
	predicate := &logpb.RowDelete{Id: c.newID().Bytes(), MinTime: math.MinInt64, MaxTime: math.MaxInt64, Tags: []*logpb.RowDelete_Tag{{Name: "kind", Value: "a"}}}
	change := c.order(&logpb.Order{Table: looseTable, Record: &logpb.DeleteRecord{}, Revocable: true, Action: &logpb.Order_Delete{Delete: predicate}})
	change.effect = func() {
		c.data.regretted = maps.Clone(c.data.rows[looseTable])
		maps.DeleteFunc(c.data.rows[looseTable], func(r row, _ bool) bool { return r.tag("kind") == "a" })
	}
	return change
}

// NewUndo returns the undo of the mistake at an index.
func (c *Cluster) NewUndo(index uint64) *Change {
	change := c.order(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: []uint64{index}}}})
	change.effect = func() { maps.Copy(c.data.rows[looseTable], c.data.regretted) }
	return change
}
