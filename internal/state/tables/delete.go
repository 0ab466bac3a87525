package tables

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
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
	// Beside is set if the delete names another rollup of the same points, from which this one is not made.
	Beside bool
	// span is the delete's, in the table at which it has entered this chain.
	span model.Span
	// widened holds the cut windows from which the series go altogether.
	widened []model.Span
	// pinned holds the kept windows that a restore must freeze. See pin.
	pinned []model.Span
	// blind is set if the rollup's rows do not tell the delete's shard or tags from others.
	blind bool
	// below is set if the delete named a rollup above the table, whose files hold only hidden rows there.
	below bool

	// Only a delete with no record looks at these. named is set if it was ordered on this rollup, and redacts if the
	// windows must freeze, or the source would bring the rows back.
	named, redacts bool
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
		if tag.Key == "" { // A hash may be longer than its value was.
			size += len(tag.Name) + len(tag.Value)
		}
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
	// repeated is nil unless a restore repeats the delete. Its record then makes the caller's choices.
	repeated *logpb.Erasure
}

// planDelete also returns the delete's record.
func (v *View) planDelete(table string, d *logpb.RowDelete, files jobs.Lister) ([]Reach, *logpb.DeleteRecord, error) {
	p := deletePlan{View: v, files: files, delete: d}
	record := &logpb.DeleteRecord{Named: table, Raw: table, MinTime: d.MinTime, MaxTime: d.MaxTime, Shard: d.Shard}
	var err error
	if r := v.rollupToDeleteFrom(table, d); r == nil {
		err = cmp.Or(v.checkNotForgotten(table, files), p.beginAtRaw(table))
	} else if err = p.beginAtRollup(r); err == nil {
		points := p.reaches[0].points()
		record.Raw, record.MinTime, record.MaxTime, record.Shard = v.Root(table), points.Min, points.Max, nil
		err = p.spread(r, points)
	}
	if err != nil {
		return nil, nil, err
	}
	for _, reach := range p.reaches {
		if reach.Table != record.Raw {
			record.Rollups = append(record.Rollups, erasures.RollupOf(reach.Table, reach.Kept, reach.blind))
		}
	}
	return p.reaches, record, nil
}

// rollupToDeleteFrom returns nil if a delete on a table takes raw rows.
func (v *View) rollupToDeleteFrom(table string, d *logpb.RowDelete) *Tier {
	if v.IsMixed(table) && !takesWindows(d) {
		return nil
	}
	return v.Table(table).Rollup
}

// takesWindows reports whether a delete's shard, if it has one, is that of a rollup's rows.
func takesWindows(d *logpb.RowDelete) bool { return d.Shard == nil || *d.Shard == model.RollupShard }

func (p *deletePlan) beginAtRaw(table string) error {
	span := spans.Of(p.delete)
	p.reaches = []Reach{{Table: table, Hidden: p.over(span, p.delete.Shard), span: span}}
	return p.climb(table, span, p.delete.Shard == nil)
}

func (p *deletePlan) beginAtRollup(r *Tier) error {
	span := spans.Of(p.delete)
	if err := p.checkNoneBelow(r, span); err != nil {
		return err
	}
	return p.reach(r, span, takesWindows(p.delete))
}

// points returns the times of the raw points that a delete takes by naming this rollup.
func (reach *Reach) points() model.Span {
	if reach.blind {
		return spans.Nowhere
	}
	points := reach.span
	for _, widened := range reach.widened {
		points = spans.Hull(points, widened)
	}
	return erasures.Without(points, reach.Kept)
}

// spread takes the points of a delete that names a rollup from the rest of its raw table's family. So every table agrees on
// which points there are, and a restore can repeat the delete on the raw table.
func (p *deletePlan) spread(named *Tier, points model.Span) error {
	if points == spans.Nowhere {
		return nil
	}
	for link := range p.chain(named.Into) {
		p.reachBelow(link.Source, points)
		first := len(p.reaches)
		for beside := range p.RollupsOf(link.Source) {
			if beside == link {
				continue
			}
			if err := p.checkSamePoints(named, link, beside, points); err != nil {
				return err
			}
			if err := p.reach(beside, points, p.tellsSeries(beside)); err != nil {
				return err
			}
		}
		for i := first; i < len(p.reaches); i++ {
			p.reaches[i].Beside = true
		}
	}
	return nil
}

// checkSamePoints refuses to spread a delete to a rollup which may count points that the named one does not. Only the executor
// knows which those of a spec are. The link is the rollup in the named one's chain that has the same source as the one beside.
func (p *deletePlan) checkSamePoints(named, link, beside *Tier, points model.Span) error {
	if p.asReleased() {
		return nil
	}
	for narrow := range p.chain(named.Into) {
		if narrow.Spec != "" && (narrow != link || narrow.Spec != beside.Spec) {
			for _, r := range slices.AppendSeq([]*Tier{beside}, p.above(beside.Into)) {
				if p.mayHold(r, r.align(points), p.files) {
					return model.Refuse(model.Precondition, "rollup %q is made by a spec that %q does not have, and a delete that names one would take the rows of both; "+
						"delete from %q if that is meant, or drop %[1]q", named.Into, r.Into, p.Root(named.Into))
				}
			}
		}
		if narrow == link {
			break
		}
	}
	return nil
}

// reachBelow is for a table below the named rollup. It shows no row there, so no answer changes. But a file that lies
// across a cutoff still holds the points, which must leave it too.
func (p *deletePlan) reachBelow(table string, points model.Span) {
	if r := p.Table(table).Rollup; r != nil {
		points = r.align(points)
	}
	reach := Reach{Table: table, below: true}
	if hasFiles(p.files, table, points) {
		reach.Hidden = p.over(points, nil)
	}
	p.reaches = append(p.reaches, reach)
}

// over returns the delete's predicate for one table.
func (p *deletePlan) over(span model.Span, shard *string) *logpb.RowDelete {
	return &logpb.RowDelete{Id: p.delete.Id, MinTime: span.Min, MaxTime: span.Max, Shard: shard, Tags: p.delete.Tags}
}

// Waits reports whether a rollup has yet to count points in the windows that a span touches.
func (v *View) Waits(r *Tier, span model.Span) bool {
	for below := range v.chain(r.Into) {
		for dirty := range below.windows.Dirty().Within(r.align(span)) {
			if !dirty.Precaution || !below.Cleared {
				return true
			}
		}
	}
	return false
}

// checkNoneBelow refuses to delete a rollup's rows while a later revision could bring them back.
func (p *deletePlan) checkNoneBelow(r *Tier, span model.Span) error {
	for below := range p.chain(r.Into) {
		if held, found := p.showsUndropped(p.files, below.Source, r.align(span)); found {
			return model.Refuse(model.Precondition, "table %q is rolled up from %q, which still has rows at %s; delete from %q, which reaches every rollup above it",
				r.Into, below.Source, spans.FormatTime(held.Min), p.Root(r.Into))
		}
		if held, found := p.shows(p.files, below.Source, r.align(span)); found && !p.asReleased() && !p.restoring {
			return model.Refuse(model.Precondition, "table %q is rolled up from %q, which keeps its rows at %s so that its drop can be undone, and this delete would take those too; "+
				"drop %[1]q, delete from %[2]q, or first make that drop final with `keelson job deletes --erase %[4]d`", r.Into, below.Source, spans.FormatTime(held.Min), p.Table(below.Source).droppedAt())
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
		if !r.windows.AllFrozen(r.align(awaited)) {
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
		if err := p.reach(r, span, direct && p.tellsSeries(r) || r.Into == p.repeatedOn()); err != nil {
			return err
		}
	}
	return nil
}

// tellsSeries reports whether a rollup's rows are known to have the tags by which the delete picks.
func (p *deletePlan) tellsSeries(r *Tier) bool {
	return len(p.delete.Tags) == 0 || !p.delete.Opaque && !r.windows.Untagged()
}

func (p *deletePlan) reach(r *Tier, span model.Span, direct bool) error {
	ordered := len(p.reaches) == 0
	reach := Reach{Table: r.Into, span: p.entrySpan(r, span), blind: !direct, named: ordered}
	reach.pinned = p.pin(r, reach.span, span)
	reach.Kept = slices.Clone(reach.pinned)
	if span = erasures.Without(span, reach.pinned); span == spans.Nowhere {
		p.reaches = append(p.reaches, reach)
		return nil
	}
	whole, cuts := spans.Split(span, r.Window)
	if !direct {
		whole, cuts = model.Span{Min: 1}, []model.Span{r.align(span)}
	}
	hidden := spans.Nowhere
	for _, cut := range cuts {
		stuck, found := p.stuck(r, cut, ordered, direct)
		switch choice := p.choose(r, cut, direct); {
		case !found && !p.trusting && direct && (ordered || r.Cleared || r.windows.AllFrozen(cut)) && hasFiles(p.files, r.Into, cut):
			hidden = spans.Hull(hidden, cut) // Its rows have expired, but must leave their files before the delete is finished.
		case !found:
		case choice == logpb.RowDelete_CUT_KEEP:
			reach.Kept = append(reach.Kept, cut)
		case choice == logpb.RowDelete_CUT_WIDEN && direct:
			reach.widened = append(reach.widened, cut)
			span = spans.Hull(span, cut)
			whole, _ = spans.Split(span, r.Window)
		default:
			return p.refuseCut(r, stuck, direct)
		}
		if !ordered && p.mayHold(r, cut, p.files) && !r.windows.AllFrozen(cut) {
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

// entrySpan undoes what the rollups below have widened of a span that has climbed to another.
func (p *deletePlan) entrySpan(r *Tier, span model.Span) model.Span {
	for _, reach := range p.reaches {
		if reach.Table == r.Source && !reach.below {
			return reach.span
		}
	}
	return span
}

// stuck returns windows of a span that hold rows, and that nothing will make again. Expired rows count
// only if the delete cannot take them directly.
func (p *deletePlan) stuck(r *Tier, span model.Span, ordered, direct bool) (model.Span, bool) {
	fixed := []model.Span{span}
	if !ordered && !r.Cleared {
		fixed = slices.Collect(r.windows.FrozenWithin(span))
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

func (v *View) checkRoomToErase(reaches []Reach, revocable bool) error {
	if v.restoring {
		return nil
	}
	if revocable {
		return v.checkRoomToHide(reaches)
	}
	if len(v.erasures) >= MaxErasures {
		return model.Refuse(model.Overloaded, "%d deletes have not finished, which is the limit", MaxErasures)
	}
	for _, reach := range reaches {
		if reach.Hidden != nil && v.Table(reach.Table).finalDeletes() >= MaxDeletes {
			return model.Refuse(model.Overloaded, "table %q has %d pending deletes, which is the limit", reach.Table, MaxDeletes)
		}
	}
	return v.checkRoom(reaches[0].Table)
}

// newErasure gives a delete its index. It keeps the record and the giver of its order, if that has a record.
func (s *State) newErasure(table string, d *logpb.RowDelete, order *logpb.Order, env jobs.Env) *logpb.Erasure {
	d.Index, d.At = env.At.Index, env.Clock.Wall
	erasure := &logpb.Erasure{Table: table, Delete: proto.CloneOf(d), RowsUntil: s.rowsUntil(table, spans.Of(d), env)}
	if order.GetRecord() != nil {
		erasure.Record, erasure.By = order.Record, order.By
	}
	stamp(erasure.Delete, env)
	return erasure
}

// erase carries out a plan in one entry.
func (s *State) erase(erasure *logpb.Erasure, reaches []Reach, env jobs.Env) {
	d := erasure.Delete
	for _, reach := range reaches {
		if r := s.Table(reach.Table).Rollup; r != nil && !s.trusting && !reach.below {
			s.redactWidened(r, d.Cut, reach.span)
		}
		if reach.Hidden != nil {
			s.hide(reach.Table, reach.Hidden, env)
		}
		for _, span := range reach.Remade {
			s.remake(s.Table(reach.Table).Rollup, span, env)
		}
		for _, span := range reach.Kept {
			s.markSurplus(s.Table(reach.Table).Rollup, span, windows.SeriesOf(d))
		}
		erasure.Parts = append(erasure.Parts, &logpb.Erasure_Part{Table: reach.Table, Remade: len(reach.Remade) > 0, Kept: len(reach.Kept) > 0})
	}
	s.markThinned(erasure.Table)
	list := s.listOf(erasure)
	*list = append(*list, erasure) // No view sees past its own end.
	s.finishErasures(erasure.Table, env)
}

// redactWidened is for the frozen windows that a delete cuts and may be widened to. A table below keeps their points
// from outside its range, and a late point would have such a window made again from a part of those.
func (s *State) redactWidened(r *Tier, choice logpb.RowDelete_Cut, span model.Span) {
	if choice != logpb.RowDelete_CUT_WIDEN {
		return
	}
	_, cuts := spans.Split(span, r.Window)
	for _, cut := range cuts {
		s.windowsOf(r).Widened(cut)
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
