package plan

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxFolds = 256
	// maxAhead bounds the open windows of one rollup that are looked at.
	maxAhead = 8
	// A window with fewer files and bytes than these is read in about one round trip when it is due.
	foldFiles = 16
	foldBytes = 1 << 20
	// A leader keeps a fold for late points for one more window, and at least for leastLinger.
	leastLinger = time.Minute
)

// Fold is a window whose files are being summed as they land. No method blocks.
type Fold interface {
	// Size is its memory in bytes.
	Size() int64
	// Stripes is how many it has the sums of.
	Stripes() int
	// Fit tells it to take no more memory than so many bytes. It reports false if it is of no more use.
	Fit(bytes int64) bool
	// Striping returns the tag for its jobs, and whether one may take only some of the stripes.
	Striping() (tag string, divisible bool)
	// Reached reports whether it has been given a file that ends at an instant or later.
	Reached(instant int64) bool
	End()
}

// Folding says how windows are folded. With the zero value, none is.
type Folding struct {
	// Begin is given a task with no inputs and no budget.
	Begin func(task model.RollupTask) Fold
	// Account has the memory of all folds.
	Account model.Cache
	// Leads reports whether this writer does. Only a leader makes windows again, so no other keeps a fold for late points.
	Leads func() bool
	// All has every window folded, however small.
	All bool
}

// Folds chooses the windows that a writer folds, and shares the memory out among them. The choice follows from the
// state alone, so a follower folds what its leader does. Folds outlives the planner of any term, and is safe for
// concurrent use.
type Folds struct {
	folding Folding

	mu sync.Mutex
	// followed is the view that Follow was last given.
	followed *state.View
	held     int64
	all      []*FoldedWindow
	byTarget map[string][]*FoldedWindow
	closed   bool
}

// FoldedWindow is a window that was chosen for folding.
type FoldedWindow struct {
	// Fold is nil once it has been given up. The window is then made like any other.
	Fold Fold
	// Landed is set once the window has rows. The fold then only waits for late points.
	Landed bool

	target string
	// cause is the index of the rollup's policy.
	cause      uint64
	span       model.Span
	tag        string
	began, due int64
	// behind counts the earlier windows of its rollup that have yet to land, and limit is the memory that it was last given.
	behind int
	limit  int64
}

// NewFolds returns an empty set.
func NewFolds(folding Folding) *Folds {
	return &Folds{folding: folding, byTarget: map[string][]*FoldedWindow{}}
}

// Follow begins and ends folds as a view asks. It is to be called at each tick of the log's clock.
func (s *Folds) Follow(view *state.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var before *tables.View
	if s.followed != nil {
		before = s.followed.Jobs()
	}
	s.followed, s.closed = view, false
	work, wall := view.Jobs(), view.Clock().Wall
	s.remove(func(w *FoldedWindow) bool {
		r := work.Table(w.target).Rollup
		return !r.Active() || r.Index != w.cause || wall-w.due > max(r.Window, int64(leastLinger))
	})
	for _, w := range s.all {
		if r := work.Table(w.target).Rollup; w.gainsBy(StripeTagOf(work, r.Source), wall) {
			w.giveUp()
			s.start(w, work, r, wall)
		}
	}
	s.shareMemory(view)
	for name := range work.Changed(before) {
		if r := work.Table(name).Rollup; r.Active() {
			s.begin(view, r, wall)
		}
	}
}

// Share counts the folds' sizes again, and shares the memory out by them. A fold that has grown cannot leave that to the next
// tick, since others would take the same memory meanwhile.
func (s *Folds) Share() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.followed != nil {
		s.shareMemory(s.followed)
	}
}

// Rest ends every fold. They begin again when Follow is next called, or a planner asks for them.
func (s *Folds) Rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rest()
}

// Close ends every fold. None begins until Follow is called again.
func (s *Folds) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rest()
	s.closed = true
}

func (s *Folds) rest() {
	s.remove(func(*FoldedWindow) bool { return true })
	s.followed = nil
	s.hold(0)
}

// Windows returns all that have been chosen.
func (s *Folds) Windows() []FoldedWindow {
	s.mu.Lock()
	defer s.mu.Unlock()
	return copyWindows(s.all)
}

// of returns a rollup's windows. It first begins those that a view asks for, since a leader cannot wait for the next tick.
func (s *Folds) of(view *state.View, r *tables.Tier, wall int64) []FoldedWindow {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begin(view, r, wall)
	return copyWindows(s.byTarget[r.Into])
}

func copyWindows(windows []*FoldedWindow) (copies []FoldedWindow) {
	for _, w := range windows {
		copies = append(copies, *w)
	}
	return copies
}

// haveSummed reports whether the fold of a window that has yet to land may hold the rows of a table's span.
func (s *Folds) haveSummed(t *tables.Table, span model.Span) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.all, func(w *FoldedWindow) bool {
		return slices.Contains(t.Targets, w.target) && w.span.Overlaps(span) && !w.Landed && w.Fold != nil && w.Fold.Reached(span.Min)
	})
}

// giveUp ends a fold whose job has failed.
func (s *Folds) giveUp(fold Fold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.all {
		if w.Fold == fold {
			w.giveUp()
		}
	}
}

// gainsBy reports whether a fold should begin again with its table's new stripe tag. A new table has none until its
// first merge, and sums without stripes use one core. There must be time to read again what the fold has read.
func (w *FoldedWindow) gainsBy(tag string, wall int64) bool {
	const refoldSpeed = 4 // times as fast as the files came
	return tag != w.tag && w.due-wall > (wall-w.began)/refoldSpeed
}

func (w *FoldedWindow) giveUp() {
	if w.Fold != nil {
		w.Fold.End()
		w.Fold = nil
	}
}

func (s *Folds) remove(useless func(*FoldedWindow) bool) {
	s.all = slices.DeleteFunc(s.all, func(w *FoldedWindow) bool {
		if !useless(w) {
			return false
		}
		w.giveUp()
		s.byTarget[w.target] = slices.DeleteFunc(s.byTarget[w.target], func(other *FoldedWindow) bool { return other == w })
		if len(s.byTarget[w.target]) == 0 {
			delete(s.byTarget, w.target)
		}
		return true
	})
}

// shareMemory first serves the next window of each rollup, from the one that is due soonest. A window behind that has
// only just begun, so what it drops is soon read again. Those that only wait for late points come last, and never grow back.
func (s *Folds) shareMemory(view *state.View) {
	for _, w := range s.all {
		w.Landed = w.Landed || w.due <= view.Clock().Wall && hasFiles(view, w.target, w.span)
	}
	for _, w := range s.all {
		w.behind = 0
		for _, other := range s.byTarget[w.target] {
			if !other.Landed && other.due < w.due {
				w.behind++
			}
		}
	}
	rank := func(w *FoldedWindow) (class int, distance int64) {
		if w.Landed {
			return math.MaxInt, -w.due
		}
		return w.behind, w.due
	}
	slices.SortStableFunc(s.all, func(a, b *FoldedWindow) int {
		aClass, aDistance := rank(a)
		bClass, bDistance := rank(b)
		return cmp.Or(cmp.Compare(aClass, bClass), cmp.Compare(aDistance, bDistance))
	})
	var memory, held int64
	allowed := s.hold(s.held)
	for _, w := range s.all {
		if !w.Landed || w.limit > allowed-memory {
			w.limit = allowed - memory
		}
		if w.Fold != nil && w.Fold.Fit(w.limit) && (!w.Landed || w.Fold.Stripes() > 0 && s.folding.Leads()) {
			memory += min(w.Fold.Size(), w.limit)
			held += w.Fold.Size() // It drops what is too much only between its calls.
		} else {
			w.giveUp()
		}
	}
	s.hold(held)
}

func (s *Folds) hold(bytes int64) (allowed int64) {
	if s.folding.Account == nil {
		return 0
	}
	s.held = bytes
	return s.folding.Account.Hold(bytes)
}

// begin chooses among the windows that are still open, and the last that has closed: a writer that has just
// started thus has the memory to make it in one pass. It takes none that has been made before, even in part, since
// one late point is not worth reading every stripe.
func (s *Folds) begin(view *state.View, r *tables.Tier, wall int64) {
	if s.folding.Begin == nil || s.closed {
		return
	}
	seen := 0
	for span, due := range view.Jobs().Filling(r, wall) {
		if seen++; seen > maxAhead || len(s.all) == maxFolds {
			return
		}
		known := slices.ContainsFunc(s.byTarget[r.Into], func(w *FoldedWindow) bool { return w.span == span && w.cause == r.Index })
		if known || !s.worthFolding(view, r.Source, span) || hasFiles(view, r.Into, span) {
			continue
		}
		w := &FoldedWindow{limit: math.MaxInt64, target: r.Into, cause: r.Index, span: span, due: due}
		s.start(w, view.Jobs(), r, wall)
		s.all, s.byTarget[r.Into] = append(s.all, w), append(s.byTarget[r.Into], w)
	}
}

func (s *Folds) start(w *FoldedWindow, work *tables.View, r *tables.Tier, wall int64) {
	w.tag, w.began = StripeTagOf(work, r.Source), wall
	w.Fold = s.folding.Begin(model.RollupTask{Table: r.Source, Into: r.Into, Window: time.Duration(r.Window), Spec: r.Spec, Details: r.FieldDetails(), Span: w.span, StripeTag: w.tag})
}

// StripeTagOf prefers the tag of the table at the foot of a chain, since the files of each rollup above are striped by that.
func StripeTagOf(work *tables.View, table string) string {
	t := work.Table(table)
	if t.Rollup.Active() {
		return cmp.Or(StripeTagOf(work, t.Rollup.Source), t.StripeTag)
	}
	return t.StripeTag
}

func (s *Folds) worthFolding(view *state.View, table string, span model.Span) bool {
	var files, bytes uint64
	for file := range view.ForPlanning().Files(model.Selection{Table: table, Span: span}) {
		if files, bytes = files+1, bytes+file.Bytes; s.folding.All || files >= foldFiles || bytes >= foldBytes {
			return true
		}
	}
	return false
}

func hasFiles(view *state.View, table string, span model.Span) bool {
	for range view.ForPlanning().Files(model.Selection{Table: table, Span: span}) {
		return true
	}
	return false
}
