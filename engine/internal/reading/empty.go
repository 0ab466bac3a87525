package reading

import "slices"

// dropEmptyRuns drops those in which no row has a cell. It follows the decoding of the cells.
func (d *Decoded) dropEmptyRuns() {
	filled := make([]bool, len(d.Times))
	for _, c := range d.Columns {
		for i := range c.Bits {
			filled[c.Row(i)] = true
		}
	}
	d.Runs = slices.DeleteFunc(d.Runs, func(r Run) bool { return !slices.Contains(filled[r.From:r.To], true) })
}

func withoutEmptyRuns(visit func(*Group) error) func(*Group) error {
	return func(g *Group) error {
		g.dropEmptyRuns()
		if len(g.Runs) == 0 {
			return nil
		}
		return visit(g)
	}
}
