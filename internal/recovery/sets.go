package recovery

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
func (w *Windows) touched(span model.Span) model.Span { return tables.WholeWindows(span, w.Size, true) }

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
				hull = spans.Hull(hull, w.touched(files[count].Span))
			}
			w.Files, files = files[:count], files[count:]
			if !slices.ContainsFunc(w.Files, func(f model.File) bool { return f.Shard != model.RollupShard }) && !yield(w, hull) {
				return
			}
		}
	}
}

// fortune is what has become of a rollup in the lost history, beyond what its record says.
type fortune struct {
	// ended is set if it read no more raw rows.
	ended bool
	// goneSince holds the times whose raw rows have gone since the record, and may have got points in between.
	goneSince []model.Span
	// unbroken is set if it has counted all that the source has, so that a window is no worse for not being whole.
	unbroken bool
}

// settle notes what a state knows of a set's windows.
func (w *Windows) settle(view *tables.View, hull model.Span, f fortune) {
	rollup := view.Table(w.table()).Rollup
	done := []model.Span{hull}
	if !f.ended {
		done = view.Spent(rollup, hull)
	}
	unsure := withoutAll(within(f.goneSince, hull), done...)
	w.Settled, w.Imperfect = view.Settled(rollup, hull, slices.Concat(done, unsure))
	if !f.unbroken {
		unsure = append(unsure, rollup.NotWhole(hull)...)
	}
	for _, span := range unsure {
		w.Imperfect = append(w.Imperfect, w.touched(span))
	}
	w.Frozen = rollup.Frozen(hull)
}

// isUnbroken reports whether a rollup's chain has stood from the source to a later state, and has lost no file.
func (p *past) isUnbroken(later *state.View, table string) bool {
	orders := ordersAfter(later, p.source.Position().Index)
	if p.fork != nil || later.Roster().Epoch != p.source.Roster().Epoch || !remembersAll(later, orders) {
		return false
	}
	for {
		was, is := p.source.Jobs().Table(table).Rollup, later.Jobs().Table(table).Rollup
		switch {
		case slices.ContainsFunc(orders, func(order *logpb.Order) bool { return order.Table == table && order.GetLost() != nil }):
			return false
		case was == nil || is == nil:
			return was == is
		case was.Index != is.Index || is.Cleared:
			return false
		}
		table = is.Source
	}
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
		fortune := fortune{j.past.endsRollup(table), j.vanishedBelow(table), j.past.isUnbroken(latest, table)}
		for w, hull := range setsOf(latest, tiers, table, j.deletes) {
			w.settle(latest.Jobs(), hull, fortune)
			w.Reopened = within(w.reopenedBy(reopens), hull)
			if len(w.Settled) > 0 || len(w.Below) > 1 || meets(carried, model.File{Table: table, Span: hull}) {
				j.join(w, hull)
			}
		}
	}
}

// vanishedBelow returns the windows of a rollup in which objects of its raw table are gone.
func (j judge) vanishedBelow(table string) (periods []model.Span) {
	latest := j.past.latest.Jobs()
	for _, f := range j.Vanished {
		if f.Table == latest.Root(table) {
			periods = append(periods, tables.WholeWindows(Range{From: f.MinTime, To: f.MaxTime}.span(), latest.Table(table).Grain, true))
		}
	}
	return periods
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
func (w *Windows) untouchedIn(view *state.View) (periods []model.Span) {
	for _, settled := range w.Settled {
		for _, untouched := range view.Jobs().Table(w.root()).Untouched(settled) {
			if whole := tables.WholeWindows(untouched, w.Size, false); whole.Min <= whole.Max {
				periods = append(periods, whole)
			}
		}
	}
	return periods
}

// reopenedBy returns the windows that some reopens give up.
func (w *Windows) reopenedBy(reopens []*logpb.Order) (periods []model.Span) {
	for _, order := range reopens {
		if order.Table == w.root() {
			periods = append(periods, w.touched(spans.Of(order.GetReopen())))
		}
	}
	return periods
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
