package recovery

import (
	"errors"

	"github.com/tidewell-grid/keelson/internal/level"
)

// repeatUnconverted is repeat for the way back from a conversion. It uses only the orders that the state's own release knows.
func (s repeater) repeatUnconverted(d *Delete) error {
	rolledUp := len(s.View().Jobs().Table(d.Table).Targets) > 0
	var err error
	switch {
	case s.Level() >= level.Three && d.Drop:
		err = s.drop(d)
	case s.Level() >= level.Three:
		err = s.delete(d)
	case d.Drop && rolledUp:
		err = errors.New("this level has no drop, and a delete would take the table's rollups too")
	default:
		err = s.obey(deleteOrder(d, d.Table, d.rows(d.span(), d.Shard)))
	}
	if err == nil && d.root() != "" {
		return errors.New("the rollup's rows are deleted, but at this level a window that is made again from the raw rows counts them")
	}
	return err
}
