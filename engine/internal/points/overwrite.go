package points

import (
	"cmp"
	"slices"
)

// dropOverwritten leaves one cell for each point: that of the highest version, and within a version
// the last to arrive. Rows of one series, time and version become one.
//
// A cell never moves to a row of another version. Suppose that versions 5 and 9 of a row were
// merged and called 9 while version 7 lay in another file: the fields that only 5 had set would
// then beat those of 7.
func (s *sorter) dropOverwritten() {
	if len(s.twins) == 0 {
		return
	}
	rows := len(s.from.Times)
	c := contest{group: make([]uint32, rows), best: make([]entry, len(s.twins)+1), used: make([]bool, rows)}
	for i, twins := range s.twins {
		order := s.order[twins.From:twins.To]
		slices.SortFunc(order, func(a, b entry) int { return cmp.Or(cmp.Compare(s.versionOf(a), s.versionOf(b)), cmp.Compare(a, b)) })
		for _, e := range order {
			c.group[e.row()] = uint32(i + 1)
		}
	}
	c.ages = s.placesOf(rows)
	s.addUpTwins(&c)
	byField := map[string][]*Column{}
	for i := range s.from.Columns {
		column := &s.from.Columns[i]
		byField[column.Field] = append(byField[column.Field], column)
	}
	for _, columns := range byField {
		c.judge(columns)
	}
	s.closeRanks(&c)
}

func (s *sorter) versionOf(e entry) uint64 {
	if len(s.from.Versions) == 0 {
		return 0
	}
	return s.from.Versions[e.row()]
}

// contest is among the cells of twins, one field at a time.
type contest struct {
	// By row: its twins' number, or zero; a number that is higher for a newer one; whether it keeps a cell.
	group, ages []uint32
	used        []bool
	// best holds, for each group, the age of its newest cell, under the number of the field.
	best  []entry
	field entry
	// summaries is set if a twin has a cell that adds up, and so can share no row.
	summaries bool
}

func (c *contest) judge(columns []*Column) {
	c.field += 1 << 32
	for _, column := range columns {
		for i := 0; i < len(column.Bits) && !column.Kind.Summarises(); i++ {
			if row := column.Row(i); c.group[row] > 0 {
				c.best[c.group[row]] = max(c.best[c.group[row]], c.field|entry(c.ages[row]))
			}
		}
	}
	for _, column := range columns {
		column.listRows()
		kept := 0
		for i, row := range column.Rows {
			if group := c.group[row]; group > 0 {
				if column.Kind.Summarises() {
					c.summaries = true
				} else if c.best[group] != c.field|entry(c.ages[row]) {
					continue
				}
				c.used[row] = true
			}
			if column.Rows[kept], column.Bits[kept] = row, column.Bits[i]; column.Kind.HasText() {
				column.Texts[kept] = column.Texts[i]
			}
			kept++
		}
		column.Rows, column.Bits = column.Rows[:kept], column.Bits[:kept]
	}
}

// closeRanks takes out of the order the twins that have no cell left, or that join the one before.
func (s *sorter) closeRanks(c *contest) {
	kept := 0
	for i, e := range s.order {
		group := c.group[e.row()]
		joins := group > 0 && kept > 0 && c.group[s.order[kept-1].row()] == group
		// Twins from an adopted file may all have no cell. The last of those stays, since a merge cannot lose a row.
		if group > 0 && !c.used[e.row()] && (joins || uint32(i+1) < s.twins[group-1].To) {
			s.places[e.row()] = 0
			continue
		}
		if !joins || c.summaries || s.versionOf(s.order[kept-1]) != s.versionOf(e) {
			s.order[kept], s.times[kept] = e, s.times[i]
			kept++
		}
		s.places[e.row()] = uint32(kept)
	}
	s.order, s.times = s.order[:kept], s.times[:kept]
}
