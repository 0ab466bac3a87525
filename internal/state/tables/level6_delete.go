package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A delete from below level 7 asks for no record. If it names a rollup, it spares the rollups beside that, and a
// restore that repeats it leaves the raw rows.

// planUnrecorded is planDelete for such a one.
func (v *View) planUnrecorded(table string, d *logpb.RowDelete, files jobs.Lister) ([]Reach, error) {
	p := deletePlan{View: v, files: files, delete: d}
	var err error
	if r := v.rollupToDeleteFrom(table, d); r == nil {
		err = p.beginAtRaw(table)
	} else {
		err = p.beginUnrecorded(r, spans.Of(d))
	}
	if err != nil {
		return nil, err
	}
	return p.reaches, v.checkRoomToErase(p.reaches, false)
}

// eraseUnrecorded carries out what planUnrecorded has returned.
func (s *State) eraseUnrecorded(d *logpb.RowDelete, reaches []Reach, env jobs.Env) {
	erasure := s.newErasure(reaches[0].Table, d, nil, env)
	if reaches[0].named && s.level >= level.Six {
		s.noteChain(erasure)
	}
	if reaches[0].redacts {
		s.redact(s.Table(erasure.Table).Rollup, spans.Of(d), env)
	}
	s.redactApart(erasure, env.Catalog)
	s.erase(erasure, reaches, env)
}

// beginUnrecorded plans a delete that names a rollup. A restore may repeat one whose source has got its rows back. It then
// freezes the windows, as the going of those rows did, unless that would lose points which they have yet to count.
func (p *deletePlan) beginUnrecorded(r *Tier, span model.Span) error {
	rowsBelow := p.checkNoneBelow(r, span)
	if rowsBelow != nil && (!p.restoring || p.Waits(r, span)) {
		return rowsBelow
	}
	if err := p.reach(r, span, p.delete.Shard == nil || *p.delete.Shard == model.RollupShard); err != nil {
		return err
	}
	p.reaches[0].redacts = rowsBelow != nil
	if rowsBelow == nil && p.level >= level.Six {
		p.descend(r)
	}
	return nil
}

// descend reaches the tables below a rollup that still have files in the windows which a delete takes. Those show no row
// there, so no answer changes. But a file that lies across a cutoff still holds the points, which must leave it too.
func (p *deletePlan) descend(r *Tier) {
	taken := p.reaches[0].Hidden
	if taken == nil {
		return
	}
	for link := range p.chain(r.Into) {
		if hasFiles(p.files, link.Source, spans.Of(taken)) {
			p.reaches = append(p.reaches, Reach{Table: link.Source, Hidden: p.over(spans.Of(taken), nil), below: true})
		}
	}
}

// redact freezes the windows of a span in which a table below has rows that would undo a delete.
func (s *State) redact(r *Tier, span model.Span, env jobs.Env) {
	rows := spans.Nowhere
	for below := range s.chain(r.Into) {
		rows = spans.Hull(rows, s.shown(env.Catalog, below.Source, r.align(span)))
	}
	span = r.align(rows)
	s.windowsOf(r).RedactToFreeze(span)
	s.freeze(r, span, env)
}

// redactApart is for a delete that names a rollup. One beside it keeps those points, so the two no longer stand in for each other.
func (s *State) redactApart(erasure *logpb.Erasure, files jobs.Lister) {
	r := s.Table(erasure.Table).Rollup
	if r == nil || s.level < level.Six {
		return
	}
	span, reached := r.align(spans.Of(erasure.Delete)), slices.AppendSeq([]*Tier{r}, s.above(r.Into))
	for other := range s.above(s.Root(r.Into)) {
		if !slices.Contains(reached, other) && hasFiles(files, other.Into, other.align(span)) {
			s.windowsOf(r).Widened(span)
			return
		}
	}
}

// noteChain records what a delete's rollup is made from. Once the rollup is dropped, or cleared and empty, nothing else
// shows whose points the delete took, and a copy or an adoption would bring them back.
func (v *View) noteChain(erasure *logpb.Erasure) {
	erasure.Window = v.Table(erasure.Table).Rollup.Window
	for r := range v.chain(erasure.Table) {
		erasure.Below = append(erasure.Below, r.Source)
	}
}

// DeleteBelow obeys, on a raw table, a delete that was ordered on a rollup which is made from it through some tables.
// The other rollups of those tables never lost these rows. So their current windows freeze, and keep them.
func (s *State) DeleteBelow(order *logpb.Order, rollup string, through []string, env jobs.Env) error {
	d := order.GetDelete()
	reaches, err := s.planUnrecorded(order.Table, d, env.Catalog)
	if err != nil {
		return err
	}
	spared := map[string]bool{}
	for _, r := range slices.Collect(s.above(order.Table)) {
		reached := s.isReached(r, rollup, through)
		if spared[r.Into] = !reached; reached || spared[r.Source] {
			continue
		}
		var waiting spans.Timeline
		for below := range s.chain(r.Into) {
			waiting.AddAll(below.windows.Dirty().Spans(r.align(spans.Of(d))))
		}
		for current := range waiting.Gaps(r.align(spans.Of(d)), r.Window) {
			s.freeze(r, current, env)
		}
	}
	s.eraseUnrecorded(d, slices.DeleteFunc(reaches, func(reach Reach) bool { return spared[reach.Table] }), env)
	s.jobs.RecordOrder(order, env)
	return nil
}

// isReached reports whether a rollup lacked the rows of a delete on another, which is made through some tables.
func (v *View) isReached(r *Tier, rollup string, through []string) bool {
	return slices.Contains(through, r.Into) || slices.ContainsFunc(slices.Collect(v.chain(r.Into)), func(below *Tier) bool { return below.Into == rollup })
}
