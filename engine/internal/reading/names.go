package reading

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// EachField visits each column that has a cell in a visible row.
func (g *Group) EachField(visit func(name string, kind points.Kind)) {
	for i := range g.Columns {
		c := &g.Columns[i]
		if slices.ContainsFunc(g.Runs, func(run Run) bool { return c.CellAt(run.From) < c.CellAt(run.To) }) {
			visit(c.Field, c.Kind)
		}
	}
}

// EachTag visits the name of each tag of a visible row. It may repeat some.
func (g *Group) EachTag(visit func(name string)) {
	for _, tag := range g.Tags {
		g.EachValue(tag, func(value string) {
			if tag.Name != "" {
				visit(tag.Name)
				return
			}
			for name := range points.Series(value).Tags() {
				visit(name)
			}
		})
	}
}

// EachValue visits each entry of a dictionary that a visible row has, but for the empty one.
func (g *Group) EachValue(tag points.Tag, visit func(value string)) {
	seen := make([]bool, len(tag.Values))
	for _, run := range g.Runs {
		if entry := tag.Of[run.From]; !seen[entry] && tag.Values[entry] != "" {
			seen[entry] = true
			visit(tag.Values[entry])
		}
	}
}
