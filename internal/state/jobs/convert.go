package jobs

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// mirror shows the tables that the old rules have changed in today's form, so that one planner and
// one API serve every level. It shares their timelines, and nothing edits it until Raise.
func (s *State) mirror() {
	old := level2{s}
	for _, name := range s.unmirrored {
		targets := s.Table(name).Targets
		for _, name := range slices.Concat([]string{name}, targets, old.Table(name).targets()) {
			if t := old.Table(name); t == level2Blank {
				s.tables.delete(name)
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
		converted.Rollup = &Tier{Policy: source.Rollup, Source: source.Name, dirty: source.dirty, frozen: source.frozen}
	}
	return converted
}

// Raise turns the mirror into the state itself, as the cluster reaches level 3. The jobs that are open
// were planned under the old rules: a rollup can no longer land, and the others are judged by the new.
func (s *State) Raise(env Env) {
	if !s.early {
		return
	}
	old := s.old.sorted()
	s.early, s.old = false, directory[level2Table]{}
	s.tables.freeze()
	for _, t := range old {
		s.edit(t.Name).Grain = time.Duration(s.Table(t.Name).Rollup.window())
	}
	for _, t := range old {
		if s.Table(t.Name).Rollup == nil && t.source != "" {
			s.recoverCleared(t, env)
		}
		for _, d := range t.Deletes {
			if !d.Record.Revision {
				s.erasures = append(s.erasures, &logpb.Erasure{Table: t.Name, Delete: d.Record, Parts: []*logpb.Erasure_Part{{Table: t.Name}}})
			}
		}
	}
	for _, t := range old {
		s.alignFrozen(t, env)
	}
	for _, t := range old {
		s.tidy(t.Name, env)
	}
}

// alignFrozen freezes whole windows where the old rules froze any that a span touched. They could
// also freeze one that waited for the rollup below it, or that files were added to, and say nothing.
func (s *State) alignFrozen(t *level2Table, env Env) {
	if t.Rollup == nil {
		return
	}
	r := s.edit(t.Rollup.Into).Rollup
	r.frozen = timeline{}
	for frozen := range t.frozen.within(model.AllTime()) {
		s.freeze(r, r.align(frozen.Span), env)
		for file := range env.Catalog.Files(model.Selection{Table: t.Name, Span: r.align(frozen.Span)}) {
			if t.Uncounted == 0 {
				break
			}
			if file.Index > frozen.Index {
				s.markShort(r, Clip(file.Span, r.align(frozen.Span)))
			}
		}
	}
}

// recoverCleared gives a record to a table that holds the rows of a rollup which was cleared, or was
// replaced by another. The old rules forgot its windows, so it is frozen where the source has expired,
// and dirty elsewhere.
func (s *State) recoverCleared(t *level2Table, env Env) {
	policy := &logpb.Policy{Kind: Rollup, Into: t.Name, Window: t.grain, Index: env.At.Index, At: env.Clock.Wall}
	if !hasFiles(env.Catalog, t.Name, model.AllTime()) || s.checkChain(t.source, policy) != nil {
		return
	}
	r := s.link(t.source, policy)
	r.Cleared = true
	for expired := range s.Table(t.source).expired.within(model.AllTime()) {
		r.frozen.add(r.align(expired.Span))
	}
	s.markData(r, model.AllTime(), env)
}

// FrozenRollups names the rollups that a delete does not reach below level 3.
func (v *View) FrozenRollups(table string, span model.Span) (frozen []string) {
	for r := range v.above(table) {
		if span = r.align(span); v.early && (len(frozen) > 0 || r.frozen.overlaps(span)) {
			frozen = append(frozen, r.Into)
		}
	}
	return frozen
}
