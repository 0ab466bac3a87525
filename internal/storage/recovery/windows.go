package recovery

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Windows are some of a rollup's whose raw rows may be gone, as a lost state had them. A rollup's rows add up, so all
// files of a window are taken back in one change, in place of whatever it holds.
type Windows struct {
	// Below holds the tables that the rollup is made from, down to the raw one.
	Below []string      `json:"below"`
	Size  time.Duration `json:"size"`
	// Settled are those of the files' windows that were final.
	Settled []model.Span `json:"settled"`
	// Imperfect are those that may lack points. They are better than nothing, and take the place of nothing else.
	Imperfect []model.Span `json:"imperfect,omitempty"`
	// Reopened are those that an operator had given up since the source. Unless that is repeated, they count as imperfect.
	Reopened []model.Span `json:"reopened,omitempty"`
	// Frozen are those that were the only record of their rows.
	Frozen []model.Span `json:"frozen,omitempty"`
	// Spared holds the ids of the undone deletes that those files have never obeyed.
	Spared []string `json:"spared,omitempty"`
	// Earlier is set if that state was not the latest. The rollups below may have lost rows since.
	Earlier bool `json:"earlier,omitempty"`
	// Files are as that state listed them.
	Files []model.File `json:"files"`
}

func (w *Windows) root() string { return w.Below[len(w.Below)-1] }

func (w *Windows) table() string { return w.Files[0].Table }

// sets returns the objects that stand for windows.
func (r *Report) sets() []Object {
	return r.unlistedBut(func(o Object) bool { return o.Windows == nil })
}

// touched widens a span to whole windows.
func (w *Windows) touched(span model.Span) model.Span { return jobs.WholeWindows(span, w.Size, true) }

// setsOf divides a rollup's files into sets that share no window, and yields each with its windows.
func setsOf(view *state.View, tiers chains, table string, deletes []Delete) iter.Seq2[*Windows, model.Span] {
	return func(yield func(*Windows, model.Span) bool) {
		var spared []string
		for _, d := range deletes {
			if d.NotApplied == undone && !mayHaveObeyed(view, d) {
				spared = append(spared, d.ID)
			}
		}
		files := slices.SortedFunc(view.Files(model.Selection{Table: table, Span: model.AllTime()}),
			func(a, b model.File) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
		for len(files) > 0 {
			w := &Windows{Below: tiers.below(table), Size: tiers[table].window, Spared: spared}
			hull, count := w.touched(files[0].Span), 1
			for ; count < len(files) && files[count].Span.Min <= hull.Max; count++ {
				hull = jobs.Hull(hull, w.touched(files[count].Span))
			}
			w.Files, files = files[:count], files[count:]
			if !slices.ContainsFunc(w.Files, func(f model.File) bool { return f.Shard != model.RollupShard }) && !yield(w, hull) {
				return
			}
		}
	}
}

// settle notes what a state knows of a set's windows. With ended, the rollup reads no more raw rows. Those of some
// windows have gone since that state, and may have got points in between.
func (w *Windows) settle(view *jobs.View, hull model.Span, ended bool, goneSince []model.Span) {
	rollup := view.Table(w.table()).Rollup
	done := []model.Span{hull}
	if !ended {
		done = view.Spent(rollup, hull)
	}
	unsure := withoutAll(within(goneSince, hull), done...)
	w.Settled, w.Imperfect = view.Settled(rollup, hull, slices.Concat(done, unsure))
	for _, span := range unsure {
		w.Imperfect = append(w.Imperfect, w.touched(span))
	}
	w.Frozen = rollup.Frozen(hull)
}

// findWindows finds the latest state's sets.
func (j judge) findWindows() {
	j.Rollups = map[string]Basis{}
	if j.past.source.Level() < level.Four {
		return
	}
	var carried []Range
	for _, o := range j.past.left() {
		if o.Windows != nil {
			carried = append(carried, *o.Holds)
		}
	}
	latest, tiers, reopens := j.past.latest, chainsOf(j.past.latest), j.past.reopensUpTo(j.past.latest)
	for table, link := range tiers {
		j.Rollups[table] = Basis{latest.Jobs().Root(table), link.window}
		ended, vanished := j.past.endsRollup(table), j.vanishedBelow(table)
		for w, hull := range setsOf(latest, tiers, table, j.deletes) {
			w.settle(latest.Jobs(), hull, ended, vanished)
			w.Reopened = within(w.reopenedBy(reopens), hull)
			if len(w.Settled) > 0 || len(w.Below) > 1 || meets(carried, model.File{Table: table, Span: hull}) {
				j.join(w, hull)
			}
		}
	}
}

// vanishedBelow returns the windows of a rollup in which objects of its raw table are gone.
func (j judge) vanishedBelow(table string) (spans []model.Span) {
	latest := j.past.latest.Jobs()
	for _, f := range j.Vanished {
		if f.Table == latest.Root(table) {
			spans = append(spans, jobs.WholeWindows(Range{From: f.MinTime, To: f.MaxTime}.span(), latest.Table(table).Grain, true))
		}
	}
	return spans
}

// join lets the first object of a set that may have outlived its raw rows stand for all.
func (j judge) join(w *Windows, hull model.Span) {
	first := true
	for _, file := range w.Files {
		switch o := j.byKey[file.Key]; {
		case o == nil || o.Fate != Listed:
		case first:
			o.Windows, o.Holds, o.Seen, first = w, new(rangeOf(file.Table, hull)), j.past.latest.Position().Index, false
		default:
			o.Fate = Joined
		}
	}
}

// carryWindows returns the set of an earlier report's object, less the windows that may have got points since.
func (j judge) carryWindows(o Object) *Windows {
	source, latest := j.past.source, j.past.latest
	if o.Windows == nil || source.Level() < level.Four {
		return nil
	}
	w := *o.Windows
	w.Settled = w.untouchedIn(latest)
	// The source may have got further than any checkpoint of its epoch. If that is later than the set's, it has watched too.
	if source.Position().Index/indexLeap > o.Seen/indexLeap {
		w.Settled = w.untouchedIn(source)
		return &w
	}
	for _, table := range []string{w.root(), w.table()} {
		for file := range source.Files(model.Selection{Table: table, Span: o.Holds.span()}) {
			if file.Index > o.Seen {
				w.Settled = withoutAll(w.Settled, w.touched(file.Span))
			}
		}
	}
	return &w
}

// reserveWindows keeps clients from changing the windows that are the only record of their rows, until those are back.
// It comes before the drops are repeated, which clear rollups that may have no row yet.
func (r *Restore) reserveWindows() {
	dropped := r.droppedSinceLatest()
	for _, o := range r.sets() {
		w := o.Windows
		if dropped[w.table()] {
			continue
		}
		reserved := w.Settled
		if !dropped[w.root()] {
			reserved = withoutAll(reserved, withoutAll(reserved, w.Frozen...)...)
		}
		r.source.WatchWrites(w.root(), o.Holds.span().Max)
		r.source.Reserve(w.root(), w.table(), w.Size, reserved)
	}
}

// untouchedIn returns the settled windows to which no client has written since the restore that began a state's epoch.
func (w *Windows) untouchedIn(view *state.View) (spans []model.Span) {
	for _, settled := range w.Settled {
		for _, untouched := range view.Jobs().Table(w.root()).Untouched(settled) {
			if whole := jobs.WholeWindows(untouched, w.Size, false); whole.Min <= whole.Max {
				spans = append(spans, whole)
			}
		}
	}
	return spans
}

// superseded returns the windows that are taken back from an earlier restore's set. A later state has no other points of
// those, and may have made them of only some of their raw rows.
func (t *taker) superseded(now present, o Object) (spans []model.Span) {
	for _, earlier := range t.sets[o.Windows.table()] {
		if earlier.Seen < o.Seen && earlier.Holds.span().Overlaps(o.Holds.span()) {
			_, taken, short := now.prepareWindows(earlier, t.report)
			spans = append(spans, withoutAll(taken, short...)...)
		}
	}
	return spans
}

// takeWindows returns an error only if it is worth trying again. The last seconds of the lost history may have
// changed any window, so none is called whole until an operator vouches for it.
func (t *taker) takeWindows(ctx context.Context, now present, o Object) (result outcome, err error) {
	if !now.hasRollupOf(o.Windows) {
		return outcome{left: "it is a rollup's, which must first be set again as it was", lacking: []Range{*o.Holds}}, nil
	}
	for range copyAttempts {
		files, spans, short := now.prepareWindows(o, t.report)
		following := append(now.following(o, slices.Concat(t.notBack, now.lostBelow(o.Windows, t.report))), t.superseded(now, o)...)
		spans, result = withoutAll(spans, following...), outcome{lacking: []Range{*o.Holds}}
		if len(withoutAll([]model.Span{o.Holds.span()}, slices.Concat(withoutAll(spans, short...), following)...)) > 0 {
			result.left = "it is a rollup's, and those of its windows are left that were not final, that can be made again, that a later write has changed, or that may be worse than what is back, as after a reopen that has not been repeated; one may lack the series of a delete that cuts it or was undone"
		}
		for i := 0; i < len(spans) && err == nil; i++ {
			var rows uint64
			if rows, err = t.replace(ctx, now, files, spans[i]); err == nil {
				result.taken, result.rows = true, result.rows+rows
			}
		}
		if isLasting(err) {
			result.left, err = err.Error(), nil
		}
		if reasonOf(err) != model.Conflict {
			return result, err
		}
		if now, err = t.look(ctx); err != nil {
			return outcome{}, err
		}
	}
	return outcome{}, errOvertaken(o)
}

// replace commits what some files show in a span of windows.
func (t *taker) replace(ctx context.Context, now present, files []model.File, span model.Span) (rows uint64, _ error) {
	change := model.Change{AsOf: now.view.Position().Index}
	for _, file := range files {
		if file.Span.Overlaps(span) {
			copies, copied, err := t.copy(ctx, file, []model.Span{span})
			if err != nil {
				return 0, err
			}
			change.Add, rows = append(change.Add, copies...), rows+copied
		}
	}
	if work := now.view.Jobs(); t.dryRun && rows > 0 {
		return rows, work.CheckWindows(work.Table(files[0].Table).Rollup, span)
	}
	if len(change.Add) == 0 {
		return rows, nil
	}
	change.ID = model.NewIDAt(t.host.Now())
	command, err := state.EncodeTakeBack(change)
	if err == nil {
		_, err = t.host.Propose(ctx, command)
	}
	return rows, err
}

// prepareWindows hides what has been deleted of a set's files, and returns the windows that are to be taken back.
// Those in short lack the series of a delete that cuts them, or that has been undone.
func (p present) prepareWindows(o Object, report *Report) (files []model.File, spans, short []model.Span) {
	w, now := o.Windows, p.view.Jobs()
	if !p.hasRollupOf(w) {
		return nil, nil, nil
	}
	spans = withoutAll(w.untouchedIn(p.view), p.remade(o, report)...)
	if cutoff := now.Policy(w.table(), p.view, jobs.Clock(p.view.Clock())).Cutoff; cutoff > o.Holds.span().Min {
		spans = withoutAll(spans, w.touched(jobs.Through(cutoff-1)))
	}
	reopened := w.reopenedBy(p.reopens)
	for _, imperfect := range append(withoutAll(w.Reopened, reopened...), w.Imperfect...) {
		spans = withoutAll(spans, p.filled(w, imperfect)...)
	}
	if w.Earlier {
		spans = withoutAll(spans, reopened...)
	}
	// Whatever the cluster has in such windows may be of that series, and must stay.
	lackSeries := func(windows model.Span) {
		if windows.Overlaps(o.Holds.span()) {
			short, spans = append(short, windows), withoutAll(spans, p.filled(w, jobs.Clip(windows, o.Holds.span()))...)
		}
	}
	for _, d := range report.Deletes {
		if span, reaches := w.spanOf(&d); reaches && d.NotApplied == undone && d.Index <= o.Seen && !slices.Contains(w.Spared, d.ID) {
			lackSeries(w.touched(span))
		}
	}
	files = slices.Clone(w.Files)
	for _, d := range p.deletes {
		span, reaches := w.spanOf(&d)
		if !reaches || d.Index <= o.Seen {
			continue
		}
		reached, cuts := w.reach(&d, span, o.Seen)
		if d.isBlunt() {
			spans = withoutAll(spans, cuts...)
			continue
		}
		for _, cut := range cuts {
			lackSeries(cut)
		}
		for _, windows := range reached {
			for i := range files {
				files[i].PendingDeletes = append(slices.Clip(files[i].PendingDeletes), model.Delete{ID: d.id(), Index: d.Index, Span: windows, Tags: d.Tags})
			}
		}
	}
	return files, spans, short
}

// isBlunt reports whether a rollup's rows cannot tell the delete's from others.
func (d *Delete) isBlunt() bool { return d.Shard != nil || d.Opaque && len(d.Tags) > 0 }

// reach returns the windows of a span from which a delete takes its series, and those of them that it only cuts. In
// the epoch in which the set was seen, its caller had to choose for the frozen ones, and that stands.
func (w *Windows) reach(d *Delete, span model.Span, seen uint64) (reached, cuts []model.Span) {
	reached = []model.Span{w.touched(span)}
	cuts = reached
	if whole := jobs.WholeWindows(span, w.Size, false); whole.Min <= whole.Max && !d.isBlunt() {
		cuts = withoutAll(reached, whole)
	}
	if d.Cut == logpb.RowDelete_CUT_UNSPECIFIED || d.Index/indexLeap != seen/indexLeap {
		return reached, cuts
	}
	open := withoutAll(cuts, w.Frozen...)
	if d.Cut == logpb.RowDelete_CUT_KEEP {
		reached = withoutAll(reached, withoutAll(cuts, open...)...)
	}
	return reached, open
}

// reopenedBy returns the windows that some reopens give up.
func (w *Windows) reopenedBy(reopens []*logpb.Order) (spans []model.Span) {
	for _, order := range reopens {
		if order.Table == w.root() {
			spans = append(spans, w.touched(jobs.SpanOf(order.GetReopen())))
		}
	}
	return spans
}

// reopensIn returns those of some orders that are reopens, after one index and up to another.
func reopensIn(orders []*logpb.Order, after, through uint64) []*logpb.Order {
	return slices.DeleteFunc(orders, func(order *logpb.Order) bool {
		return order.GetReopen() == nil || order.Index <= after || order.Index > through
	})
}

// reopensUpTo returns the reopens that a lost state has obeyed since the source.
func (p *past) reopensUpTo(view *state.View) []*logpb.Order {
	return reopensIn(slices.Concat(ordersAfter(view, p.sourceWhole()), p.receipts), p.sourceWhole(), view.Position().Index)
}

// filled returns those of some windows that the files of a set's table, or of one below it, reach into.
func (p present) filled(w *Windows, windows model.Span) (spans []model.Span) {
	for _, table := range append([]string{w.table()}, w.Below...) {
		for file := range p.view.Files(model.Selection{Table: table, Span: windows}) {
			spans = append(spans, jobs.Clip(w.touched(file.Span), windows))
		}
	}
	return spans
}

// hasRollupOf reports whether a set's table is made as it was.
func (p present) hasRollupOf(w *Windows) bool {
	return p.view.Jobs().Table(w.table()).Grain == w.Size && slices.Equal(chainsOf(p.view).below(w.table()), w.Below)
}

// following returns the windows that need no taking back, since they are made from a rollup whose rows are all back.
func (p present) following(o Object, notBack []Range) []model.Span {
	w, all := o.Windows, o.Holds.span()
	rollup := p.view.Jobs().Table(w.table()).Rollup
	if len(w.Below) == 1 || w.Earlier || !p.hasRollupOf(w) || rollup.Cleared || rollup.From != nil && jobs.Window(*rollup.From, rollup.Window).Min > all.Min {
		return nil
	}
	spans := withoutAll([]model.Span{all}, slices.Concat(w.Frozen, rollup.Frozen(all))...)
	for _, r := range notBack {
		if r.Table != w.root() && slices.Contains(w.Below, r.Table) {
			spans = withoutAll(spans, w.touched(r.span()))
		}
	}
	for _, d := range p.deletes { // One that began elsewhere may leave this rollup and its source with different rows.
		if !slices.Contains(w.Below, d.Table) && (d.Table == w.table() || d.root() == w.root()) {
			spans = withoutAll(spans, w.touched(d.span()))
		}
	}
	return spans
}

// lostBelow returns where the rollups below a set's have lost rows since the restore, whether restored or taken back.
func (p present) lostBelow(w *Windows, report *Report) (ranges []Range) {
	if len(w.Below) == 1 {
		return nil
	}
	for _, table := range w.Below {
		for span := range p.view.Jobs().Table(table).ExpiredAfter(report.Source.Index) {
			ranges = append(ranges, rangeOf(table, span))
		}
	}
	for _, order := range ordersAfter(p.view, report.Start.Index) {
		if lost := order.GetLost(); lost != nil {
			ranges = append(ranges, rangeOf(order.Table, model.Span{Min: lost.MinTime, Max: math.MaxInt64})) // The order does not say where its file ended.
		}
	}
	return ranges
}

// remade returns the windows that are better made from their raw rows: those are back, are to stay, and have lost
// nothing to a delete on another rollup. None was frozen, since nothing shows whether all raw rows of such a one are back.
func (p present) remade(o Object, report *Report) (spans []model.Span) {
	w := o.Windows
	if p.view.Jobs().Table(w.table()).Rollup.Cleared {
		return nil
	}
	root := p.view.Jobs().Table(w.root())
	for file := range p.view.Files(model.Selection{Table: w.root(), Span: o.Holds.span()}) {
		if !root.HidesAll(&file) {
			spans = append(spans, w.touched(file.Span))
		}
	}
	if root.Retention != nil {
		spans = withoutAll(spans, w.touched(p.view.Jobs().Past(root, root.Retention, report.Start.Time.UnixNano())))
	}
	for _, d := range p.deletes {
		if span := d.spanBelow(); slices.Contains(d.Beside, w.table()) && span.Min <= span.Max {
			spans = withoutAll(spans, w.touched(span))
		}
	}
	return withoutAll(spans, w.Frozen...)
}

// spanOf returns where a delete takes rows of the rollup, or rows that they would bring back into one above.
func (w *Windows) spanOf(d *Delete) (span model.Span, reaches bool) {
	switch {
	case d.Table == w.table() || slices.Contains(w.Below, d.Table) && !d.Drop:
		return d.span(), true
	case slices.Contains(d.Below, w.table()):
		span = d.spanBelow()
		return span, span.Min <= span.Max
	}
	return span, false
}

// within returns the parts of some spans that lie in another.
func within(spans []model.Span, bounds model.Span) (parts []model.Span) {
	for _, span := range spans {
		if span.Overlaps(bounds) {
			parts = append(parts, jobs.Clip(span, bounds))
		}
	}
	return parts
}

// withoutAll returns what is left of some spans.
func withoutAll(spans []model.Span, parts ...model.Span) []model.Span {
	for _, part := range parts {
		var rest []model.Span
		for _, span := range spans {
			if span.Overlaps(part) {
				rest = append(rest, without(span, part)...)
			} else {
				rest = append(rest, span)
			}
		}
		spans = rest
	}
	return spans
}
