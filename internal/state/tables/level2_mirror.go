package tables

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/windows"
)

// mirror shows the tables that the old rules have changed in today's form, so that one planner and
// one API serve every level. It shares their timelines, and nothing edits it until Raise.
func (s *State) mirror() {
	old := level2{s}
	for _, name := range s.unmirrored {
		targets := s.Table(name).Targets
		for _, name := range slices.Concat([]string{name}, targets, old.Table(name).targets()) {
			if t := old.Table(name); t == level2Blank {
				s.tables.Delete(name)
			} else {
				*s.edit(name) = old.convert(t)
			}
		}
	}
	s.unmirrored = s.unmirrored[:0]
}

func (t *level2Table) targets() []string {
	if t.Rollup == nil {
		return nil
	}
	return []string{t.Rollup.Into}
}

func (s level2) convert(t *level2Table) Table {
	converted := Table{Name: t.Name, Retention: t.Retention, Targets: t.targets(), Grain: time.Duration(t.grain), hiding: t.hiding}
	if source := s.feeder(t); source != nil {
		converted.Rollup = &Tier{Policy: source.Rollup, Source: source.Name, windows: windows.New(source.Rollup.Window)}
		old := converted.Rollup.windows.Old()
		*old.Dirty, *old.Frozen = source.dirty, source.frozen
	}
	return converted
}
