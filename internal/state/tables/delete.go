package tables

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The limits on a delete's predicate.
const (
	maxTags     = 32
	maxTagBytes = 1024
)

// Reach is what an order does to one table.
type Reach struct {
	Table string
	// Hidden, if it is not nil, takes rows at once.
	Hidden *logpb.RowDelete
	// Remade holds the windows that are rolled up again.
	Remade []model.Span
	// Kept holds the windows that go on counting deleted rows, as the caller chose.
	Kept []model.Span
	// seals is set if a rollup's windows must freeze, or its source would bring the rows back.
	seals bool
	// named is set if a delete, and not a drop, was ordered on this rollup.
	named bool
	// below is set if the delete named a rollup above the table, whose files hold only hidden rows there.
	below bool
}

func validateDelete(d *logpb.RowDelete) error {
	switch {
	case len(d.GetId()) != len(model.ID{}):
		return model.Refuse(model.Invalid, "the delete has no id")
	case d.MinTime > d.MaxTime:
		return model.Refuse(model.Invalid, "minTime is after maxTime")
	case len(d.Tags) > maxTags:
		return model.Refuse(model.Invalid, "the delete has %d tags; the limit is %d", len(d.Tags), maxTags)
	}
	size := 0
	for _, tag := range d.Tags {
		if tag.Name == "" {
			return model.Refuse(model.Invalid, "a tag has no name")
		}
		size += len(tag.Name) + len(tag.Value)
	}
	if size > maxTagBytes {
		return model.Refuse(model.Invalid, "the tags have %d bytes; the limit is %d", size, maxTagBytes)
	}
	return model.ValidateShard(d.GetShard())
}

// deletePlan finds what a delete does to a table and to every rollup above it, cleared or not.
//
// From the windows that it covers whole, it takes the matching series, which is all that making them
// again would do. A window that it cuts must be made again. Where that cannot be, the caller chooses.
type deletePlan struct {
	*View
	files   jobs.Lister
	delete  *logpb.RowDelete
	reaches []Reach
}

func (v *View) planDelete(table string, d *logpb.RowDelete, files jobs.Lister) ([]Reach, error) {
	p, span := deletePlan{View: v, files: files, delete: d}, spans.Of(d)
	var err error
	if r := v.Table(table).Rollup; r == nil || v.IsMixed(table) && d.Shard != nil && *d.Shard != model.RollupShard {
		p.reaches = []Reach{{Table: table, Hidden: p.over(span, d.Shard)}}
		err = p.climb(table, span, d.Shard == nil)
	} else {
		err = p.begin(r, span)
	}
	if err != nil {
		return nil, err
	}
	return p.reaches, v.checkRoomToErase(p.reaches)
}

// over returns the delete's predicate for one table.
func (p *deletePlan) over(span model.Span, shard *string) *logpb.RowDelete {
	return &logpb.RowDelete{Id: p.delete.Id, MinTime: span.Min, MaxTime: span.Max, Shard: shard, Tags: p.delete.Tags}
}

// begin plans a delete that names a rollup. A restore may repeat one whose source has got its rows back. It then
// freezes the windows, as the going of those rows did, unless that would lose points which they have yet to count.
func (p *deletePlan) begin(r *Tier, span model.Span) error {
	rowsBelow := p.checkNoneBelow(r, span)
	if rowsBelow != nil && (!p.restoring || p.Waits(r, span) && !p.sealsForOthers(r, span)) {
		return rowsBelow
	}
	if err := p.reach(r, span, p.delete.Shard == nil || *p.delete.Shard == model.RollupShard); err != nil {
		return err
	}
	p.reaches[0].seals = rowsBelow != nil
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

// Waits reports whether a rollup has yet to count points in the windows that a span touches.
func (v *View) Waits(r *Tier, span model.Span) bool {
	return slices.ContainsFunc(slices.Collect(v.chain(r.Into)), func(below *Tier) bool { return below.dirty.Overlaps(r.align(span)) })
}

// sealsForOthers is for level 3, where no delete can stand. One that takes every series wants none of the points for which
// its windows wait. So those may freeze unmade, and the rows below stay for another rollup that has yet to count them.
// The rollup must keep some row, or a clear would forget that they are frozen.
func (p *deletePlan) sealsForOthers(r *Tier, span model.Span) bool {
	if !p.trusting || len(p.delete.Tags) > 0 || p.delete.Shard != nil || r.owes(r.align(span)) {
		return false
	}
	var through []string
	for link := range p.chain(r.Into) {
		through = append(through, link.Source)
	}
	_, cuts := spans.Split(span, r.Window)
	deleted, keepsRows := spans.TimelineOf(slices.Values([]model.Span{r.align(span)})), false
	for rest := range deleted.Gaps(model.AllTime(), 1) {
		keepsRows = keepsRows || p.shown(p.files, r.Into, rest) != spans.Nowhere
	}
	return keepsRows && !slices.ContainsFunc(cuts, func(cut model.Span) bool { return p.Waits(r, cut) }) && p.othersWait(r.Into, through, span)
}

// checkNoneBelow refuses to delete a rollup's rows while a later revision could bring them back.
func (p *deletePlan) checkNoneBelow(r *Tier, span model.Span) error {
	for below := range p.chain(r.Into) {
		if held, found := p.shows(p.files, below.Source, r.align(span)); found {
			return model.Refuse(model.Precondition, "table %q is rolled up from %q, which still has rows at %s; delete from %q, which reaches every rollup above it",
				r.Into, below.Source, spans.FormatTime(held.Min), p.Root(r.Into))
		}
	}
	return nil
}

// checkTakenBack is checkNoneBelow for the rows that take-back may yet add. It would have to leave them out, lest they
// undo the delete. The raw table's retention is no exception: expired rows return to be counted, and so do windows.
func (v *View) checkTakenBack(table string, span model.Span) error {
	r, root := v.Table(table).Rollup, v.Table(v.Root(table))
	if r == nil || v.restoring {
		return nil
	}
	for awaited := range root.unchecked.Spans(r.align(span)) {
		if !r.allFrozen(r.align(awaited)) {
			return model.Refuse(model.Precondition, "table %q is rolled up from %q, which may get rows back there; run take-back first, or delete from %[2]q, which reaches every rollup above it",
				table, root.Name)
		}
	}
	return nil
}

// climb reaches the rollups of a table. A rollup's rows mix the shards, and may have lost their tags,
// so not every delete can be applied to them directly.
func (p *deletePlan) climb(table string, span model.Span, direct bool) error {
	for r := range p.RollupsOf(table) {
		if err := p.reach(r, span, direct && (len(p.delete.Tags) == 0 || !p.delete.Opaque && !r.untagged)); err != nil {
			return err
		}
	}
	return nil
}

func (p *deletePlan) reach(r *Tier, span model.Span, direct bool) error {
	ordered := len(p.reaches) == 0
	reach := Reach{Table: r.Into, named: ordered}
	whole, cuts := spans.Split(span, r.Window)
	if !direct {
		whole, cuts = model.Span{Min: 1}, []model.Span{r.align(span)}
	}
	hidden := spans.Nowhere
	for _, cut := range cuts {
		stuck, found := p.stuck(r, cut, ordered, direct)
		switch {
		case !found && !p.trusting && direct && (ordered || r.Cleared || r.allFrozen(cut)) && hasFiles(p.files, r.Into, cut):
			hidden = spans.Hull(hidden, cut) // Its rows have expired, but must leave their files before the delete is finished.
		case !found:
		case p.delete.Cut == logpb.RowDelete_CUT_KEEP:
			reach.Kept = append(reach.Kept, cut)
		case p.delete.Cut == logpb.RowDelete_CUT_WIDEN && direct:
			span = spans.Hull(span, cut)
			whole, _ = spans.Split(span, r.Window)
		default:
			return p.refuseCut(r, stuck, direct)
		}
		if !ordered && p.mayHold(r, cut, p.files) && !r.allFrozen(cut) {
			reach.Remade = append(reach.Remade, cut)
		}
	}
	if whole.Min <= whole.Max && (ordered || p.mayHold(r, whole, p.files)) {
		hidden = spans.Hull(hidden, whole)
	}
	if hidden != spans.Nowhere {
		reach.Hidden = p.over(hidden, nil)
	}
	p.reaches = append(p.reaches, reach)
	return p.climb(r.Into, span, direct)
}

// stuck returns windows of a span that hold rows, and that nothing will make again. Expired rows count
// only if the delete cannot take them directly.
func (p *deletePlan) stuck(r *Tier, span model.Span, ordered, direct bool) (model.Span, bool) {
	fixed := []model.Span{span}
	if !ordered && !r.Cleared {
		fixed = slices.Collect(r.frozenWithin(span))
	}
	for _, windows := range fixed {
		if held, found := p.shows(p.files, r.Into, windows); found {
			return r.align(held), true
		}
		if !direct && !p.trusting && hasFiles(p.files, r.Into, windows) {
			return windows, true
		}
	}
	return model.Span{}, false
}

func (r *Tier) allFrozen(span model.Span) bool {
	for range r.frozen.Gaps(span, r.Window) {
		return false
	}
	return true
}

func (p *deletePlan) refuseCut(r *Tier, stuck model.Span, direct bool) error {
	why := "its raw rows are gone"
	if r.Cleared {
		why = "that rollup is cleared"
	}
	if !direct {
		return model.Refuse(model.Precondition, "rollup %q counts rows %s, and cannot be made again there since %s. Its rows do not tell this shard or these tags from others: "+
			"set cutWindows (--cut-windows) to \"keep\" to leave it as it is, and delete from it by itself", r.Into, spans.Format(stuck), why)
	}
	return model.Refuse(model.Precondition, "the range cuts the window %s of rollup %q, which cannot be made again since %s. Give whole windows of %s, or set cutWindows (--cut-windows): "+
		"\"widen\" takes the matching series from all of that window, and \"keep\" leaves it as it is", spans.Format(stuck), r.Into, why, time.Duration(r.Window))
}

func (v *View) checkRoomToErase(reaches []Reach) error {
	if v.unlimited {
		return nil
	}
	if len(v.erasures) >= MaxErasures {
		return model.Refuse(model.Overloaded, "%d deletes have not finished, which is the limit", MaxErasures)
	}
	for _, reach := range reaches {
		if reach.Hidden != nil && len(v.Table(reach.Table).Deletes) >= MaxDeletes {
			return model.Refuse(model.Overloaded, "table %q has %d pending deletes, which is the limit", reach.Table, MaxDeletes)
		}
	}
	return v.checkRoom(reaches[0].Table)
}

// erase carries out a plan in one entry.
func (s *State) erase(d *logpb.RowDelete, reaches []Reach, env jobs.Env) {
	d.Index, d.At = env.At.Index, env.Clock.Wall
	erasure := &logpb.Erasure{Table: reaches[0].Table, Delete: proto.CloneOf(d), RowsUntil: s.rowsUntil(reaches[0].Table, spans.Of(d), env)}
	if reaches[0].named && s.level >= level.Six {
		s.noteChain(erasure)
	}
	for _, reach := range reaches {
		if reach.seals {
			s.seal(s.Table(reach.Table).Rollup, spans.Of(d), env)
		}
		if r := s.Table(reach.Table).Rollup; r != nil && !s.trusting && !reach.below {
			s.sealWidened(r, d)
		}
		if reach.Hidden != nil {
			s.hide(reach.Table, reach.Hidden, env)
		}
		for _, span := range reach.Remade {
			s.remake(s.Table(reach.Table).Rollup, span, env)
		}
		for _, span := range reach.Kept {
			s.markSurplus(s.Table(reach.Table).Rollup, span, seriesOf(d))
		}
		erasure.Parts = append(erasure.Parts, &logpb.Erasure_Part{Table: reach.Table, Remade: len(reach.Remade) > 0, Kept: len(reach.Kept) > 0})
	}
	s.markThinned(erasure.Table)
	s.sealApart(erasure, env.Catalog)
	s.erasures = append(slices.Clip(s.erasures), erasure)
	s.finishErasures(erasure.Table, env)
}

// seal freezes the windows of a span in which a table below has rows that would undo a delete.
func (s *State) seal(r *Tier, span model.Span, env jobs.Env) {
	if !s.trusting {
		rows := spans.Nowhere
		for below := range s.chain(r.Into) {
			rows = spans.Hull(rows, s.shown(env.Catalog, below.Source, r.align(span)))
		}
		span = r.align(rows)
		s.edit(r.Into).Rollup.sealed.Add(span)
	} else if windows, counted := r.counted(span); counted && r.dirty.Overlaps(windows) { // They lack nothing, as all of it is deleted.
		s.edit(r.Into).Rollup.dirty.Cut(windows)
	}
	s.freeze(r, span, env)
}

// sealWidened is for the frozen windows that a delete cuts and may be widened to. A table below keeps their points
// from outside its range, and a late point would have such a window made again from a part of those.
func (s *State) sealWidened(r *Tier, d *logpb.RowDelete) {
	if d.GetCut() != logpb.RowDelete_CUT_WIDEN {
		return
	}
	_, cuts := spans.Split(spans.Of(d), r.Window)
	for _, cut := range cuts {
		s.edit(r.Into).Rollup.sealed.AddAll(r.frozenWithin(cut))
	}
}

// sealApart is for a delete that names a rollup. One beside it keeps those points, so the two no longer stand in for each other.
func (s *State) sealApart(erasure *logpb.Erasure, files jobs.Lister) {
	r := s.Table(erasure.Table).Rollup
	if r == nil || s.level < level.Six {
		return
	}
	span, reached := r.align(spans.Of(erasure.Delete)), slices.AppendSeq([]*Tier{r}, s.above(r.Into))
	for other := range s.above(s.Root(r.Into)) {
		if !slices.Contains(reached, other) && hasFiles(files, other.Into, other.align(span)) {
			s.edit(r.Into).Rollup.sealed.AddAll(r.frozenWithin(span))
			return
		}
	}
}

// remake makes dirty the windows of a span that may count deleted rows. Unless the rollup is cleared, the
// delete is not finished until they have landed.
func (s *State) remake(r *Tier, span model.Span, env jobs.Env) { s.owe(r, changeAt(span, env), env) }

// owe marks as owed the part of a change in which a rollup has a file, or may get one from an open job.
func (s *State) owe(r *Tier, change spans.Stretch, env jobs.Env) {
	if !r.Cleared {
		change.Owed = env.At.Index
	}
	span, held := change.Span, []model.Span{filed(env.Catalog, r.Into, r.align(change.Span))}
	if s.trusting {
		held[0] = extentTrusting(r, env)
	} else {
		span = r.align(span)
	}
	for _, job := range s.Open() {
		if job.Into == r.Into {
			held = append(held, spans.Of(job))
		}
	}
	for _, part := range held {
		if part != spans.Nowhere && part.Overlaps(span) {
			change.Span = spans.Clip(part, span)
			s.mark(r, change, env)
		}
	}
}
