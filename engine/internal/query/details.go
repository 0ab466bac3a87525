package query

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
)

// KeepsDetail reports whether some rollup of a raw table is asked to keep a kind of detail of a field.
func (s *Snapshot) KeepsDetail(table, field string, kind points.Kind) bool {
	return slices.ContainsFunc(s.state.Lineage(table).Rollups, func(rollup string) bool {
		return slices.Contains(detail.KindsOf(s.state.Lineage(rollup).Details, field), kind)
	})
}

// unusedParts returns the parts of summaries that are left out unless they are asked for, and are not.
func (a *Aggregation) unusedParts() []points.Kind {
	return slices.DeleteFunc(append(detail.Kinds[:], points.Squares), func(kind points.Kind) bool {
		return kind == a.Detail || kind == points.Squares && a.Needs&scatter != 0
	})
}

// changeDetail pays for what a row's record gains.
func (a *aggregate) changeDetail(row *Row, change func(*detail.Record)) error {
	before := row.Detail.Bytes()
	if row.Detail == nil {
		row.Detail = detail.NewRecord(a.Detail)
	}
	change(row.Detail)
	return a.grow(row.Detail.Bytes()-before, 0, "")
}

// addDetails gives each row of a line its part of a piece that they have already counted.
func (a *aggregate) addDetails(l *line, c *tally.Cells, p tally.Piece) error {
	if c.Kind.Summarises() {
		return nil
	}
	for part := p; part.From < p.To; part.From = part.To {
		row, err := a.rowOf(l, c.Times[part.From])
		if err != nil {
			return err
		}
		for part.To = part.From + 1; part.To < p.To && c.Times[part.To] <= row.step.Max; {
			part.To++
		}
		if err := a.changeDetail(row, func(r *detail.Record) { c.AddTo(r, part) }); err != nil {
			return err
		}
	}
	return nil
}

// addWindowDetails adds a column of details to the rows of the segments.
func (s *scanner) addWindowDetails(c *points.Column) error {
	for _, seg := range s.segments {
		err := s.changeDetail(seg.into, func(r *detail.Record) {
			for cell, end := c.CellAt(seg.from), c.CellAt(seg.to); cell < end; cell++ {
				r.AddCell(c.Texts[cell], points.Window(s.group.Times[c.Row(cell)], s.grain))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregate) mergeDetail(row *Row, other *detail.Record) error {
	if other == nil {
		return nil
	}
	return a.changeDetail(row, func(r *detail.Record) { r.Merge(other) })
}

// settleDetails is for an aggregate that has all points of its span.
func (a *aggregate) settleDetails() {
	for _, row := range a.all() {
		if row.Detail != nil {
			row.Detail.Settle()
		}
	}
}
