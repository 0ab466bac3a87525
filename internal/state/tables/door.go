package tables

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Admit refuses a client's change if it adds a file that could not be maintained, removes one without
// naming all of its pending deletes, or replaces one without naming its expired spans. The files to
// remove are the catalog's records, with the PendingDeletes and Expired that the client named.
func (s *State) Admit(add, remove []model.File, env jobs.Env) error {
	if err := s.Halted(); err != nil {
		return err
	}
	if err := s.rules().admit(add, remove, env); err != nil {
		return err
	}
	for name, files := range byTable(remove) {
		err := cmp.Or(s.Table(name).checkNoneRevocable(files), s.Table(name).checkNamed(files), s.checkNotUndone(s.Table(name), files))
		if err == nil && len(add) > 0 {
			err = s.Table(name).checkExpiredNamed(files)
		}
		if err != nil {
			return err
		}
	}
	return s.garbage.CheckBurial(len(remove))
}

// checkNotUndone is for the files that a client may have listed in a history which an undo has ended.
func (s *State) checkNotUndone(t *Table, files []model.File) error {
	for i := range files {
		if files[i].Index >= max(t.Switched, s.Forked()) {
			continue
		}
		if err := t.CheckStillHidden(&files[i]); err != nil {
			return model.Refuse(model.Conflict, "%v, and that may have been undone: list the file again", err)
		}
	}
	return nil
}

func (s *State) admit(add, remove []model.File, env jobs.Env) error {
	for name, files := range byTable(add) {
		t := s.Table(name)
		if env.TakenBack && (t.Rollup != nil || files[0].Shard == model.RollupShard) {
			if err := s.admitWindows(t.Rollup, files); err != nil {
				return err
			}
		}
		if t == blank && len(s.standing) == 0 {
			continue
		}
		for i := range files {
			if cutoff := t.cutoff(env.Clock.Now); files[i].Span.Max < cutoff && (!env.TakenBack || t.Rollup != nil) {
				return model.Refuse(model.Precondition, "file %s has already expired: it ends at %s, and table %q keeps nothing before %s",
					files[i].ID, spans.FormatTime(files[i].Span.Max), name, spans.FormatTime(cutoff))
			}
			if _, reason := s.closed(name, files[i].Span, env.Catalog); reason != nil && !env.TakenBack {
				return model.Refuse(model.Precondition, "file %s cannot be added: %v", files[i].ID, reason)
			}
			if s.level >= level.Six && len(remove) == 0 && !env.TakenBack { // A client must be able to merge the rest of a window.
				if reason := s.checkNewRows(&files[i], env.Catalog); reason != nil {
					return model.Refuse(model.Precondition, "file %s cannot be added: %v", files[i].ID, reason)
				}
			}
			if reason := s.admitAfterDrop(&files[i], env); reason != nil {
				return model.Refuse(model.Precondition, "file %s cannot be added: %v", files[i].ID, reason)
			}
			if err := s.checkWaiting(&files[i], env.Catalog); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNewRows holds a file to the rules that only the door knew before level 6.
func (v *View) checkNewRows(f *model.File, files jobs.Lister) error {
	if err := v.Table(f.Table).checkNoCopy(); err != nil && f.Shard != model.RollupShard {
		return err
	}
	_, reason := v.closedByCleared(f.Table, f.Span, files)
	return reason
}

// closed is model.Door.
func (v *View) closed(table string, span model.Span, files jobs.Lister) (model.Span, error) {
	if part, reason := v.uncountable(table, span, files); reason != nil {
		return part, reason
	}
	return v.Table(table).reservedIn(span)
}

// uncountable is closed, but for the windows that are reserved for take-back.
func (v *View) uncountable(table string, span model.Span, files jobs.Lister) (model.Span, error) {
	if v.isPattern(v.Table(table)) {
		return span, model.Refuse(model.Precondition, "%q is a pattern for the policies of new tables, and takes no rows", table)
	}
	if r := v.Table(table).Rollup; r != nil {
		return span, model.Refuse(model.Precondition, "table %q holds the rollups of %q, and takes no other rows", table, r.Source)
	}
	for r := range v.fed(table) {
		if held, found := v.closedIn(r, span, files); found {
			return spans.Clip(held, span), model.Refuse(model.Precondition,
				"rollup %q could not count it: its windows %s are frozen, since rows of %q have expired or were lost there; `keelson policy reopen` lets them be loaded again",
				r.Into, spans.Format(held), r.Source)
		}
	}
	return v.standingIn(table, span)
}

// closedIn returns windows of a span in which a rollup could count no more points. A frozen window that has
// nothing to lose by being made again is open.
func (v *View) closedIn(r *Tier, span model.Span, files jobs.Lister) (model.Span, bool) {
	for frozen := range r.windows.FrozenWithin(span) {
		if v.early { // the old rules never thaw a window
			return frozen, true
		}
		if held, found := v.protected(r, frozen, files); found {
			return held, true
		}
	}
	return model.Span{}, false
}

type door struct {
	view  *View
	table string
	files jobs.Lister
	now   int64
	// checkNoOldCopy lists once, however many times a write asks about.
	checkNoOldCopy func() error
}

func (d door) Closed(span model.Span) (model.Span, error) {
	if reason := cmp.Or(d.view.Table(d.table).checkNoCopy(), d.checkNoOldCopy()); reason != nil {
		return span, reason
	}
	if part, reason := d.view.closed(d.table, span, d.files); reason != nil {
		return part, reason
	}
	if part, reason := d.view.closedByDrop(d.table, span, span.Min, d.now); reason != nil {
		return part, reason
	}
	return d.view.closedByCleared(d.table, span, d.files)
}

// Policy returns what a write to a table must respect.
func (v *View) Policy(table string, files jobs.Lister, clock jobs.Clock) model.Policy {
	t := v.Table(table)
	checkNoOldCopy := sync.OnceValue(func() error { return v.checkNoOldCopy(table, files) })
	policy := model.Policy{Cutoff: t.cutoff(clock.Now), Grain: t.Grain, RoundedUntil: v.roundedUntil, StripeTag: t.StripeTag, Door: door{v, table, files, clock.Now, checkNoOldCopy}}
	policy.Origin, policy.DroppedAt = v.originOf(table)
	policy.Cutoff = max(policy.Cutoff, v.firstCutoff(table, files, clock.Now))
	policy.Full, policy.Schema = v.checkOriginRoom(table) != nil, v.Table(v.Root(table)).Schema
	for r := range v.RollupsOf(table) {
		if window := time.Duration(r.Window); !r.Cleared && (policy.Window == 0 || window < policy.Window) {
			policy.Window = window
		}
		// A database that knows only the cutoff must not write the rest of a window that it cuts.
		if policy.Cutoff == math.MinInt64 {
			continue
		}
		if cut := spans.Window(policy.Cutoff-1, r.Window); cut.Max >= policy.Cutoff {
			if _, closed := v.closedIn(r, cut, files); closed && !v.yieldsToNewTable(r, cut) {
				policy.Cutoff = spans.Plus(cut.Max, 1)
			}
		}
	}
	return policy
}

// Record notes a change that has been applied to the catalog. Nothing says that a client's swap
// keeps the same rows, so unlike a compaction it changes the inputs of its windows.
func (s *State) Record(add, remove []model.File, env jobs.Env) {
	s.rules().record(add, remove, env)
	s.mirror()
	s.changedFiles(add, remove, env)
	s.noteOutputs(add)
}

func (s *State) record(add, remove []model.File, env jobs.Env) {
	if !env.TakenBack {
		s.noteTouched(add)
		s.noteTouched(remove)
	}
	s.noteOvertaken(add)
	s.noteWrites(add, env)
	s.noteWrites(remove, env)
	for name, files := range byTable(add) {
		if env.TakenBack {
			s.awaitTakeBack(s.Root(name))
		}
		if s.Table(name).formerRoot != "" {
			s.edit(name).formerRoot = ""
		}
		s.noteOldCopy(name, files)
		s.noteOldWindows(name, files)
		if r := s.Table(name).Rollup; r != nil && env.TakenBack {
			s.windowsOf(r).Unaddable()
			s.replaceWindows(r, files, env)
			continue
		}
		for i := 0; i < len(files) && len(s.Table(name).Targets) > 0; i++ {
			for r := range s.above(name) {
				s.thaw(r, files[i].Span, env)
			}
			s.markAbove(&files[i], gainAt(files[i].Span, env), env)
		}
	}
	var lost []model.File
	for name, files := range byTable(remove) {
		if s.Table(name).Rollup != nil {
			lost = append(lost, files...) // only a delete or an expiry may shrink a rollup
			continue
		}
		for i := range files {
			s.markAbove(&files[i], changeAt(files[i].Span, env), env)
		}
		if !hasFiles(env.Catalog, name, model.AllTime()) && !s.asReleased() {
			if s.lastEmptied = env.At.Index; s.longestPattern(name) != nil { // Other tables may come and go in any number.
				s.noteHadRows(name)
			}
		}
		s.noteRemoval(name, files, env)
		s.tidy(name, env)
	}
	s.lose(lost, env)
}

// thaw opens the frozen windows that a new file reaches. Those that hold rows, which only a cleared
// rollup or taking back lets it reach, stay frozen and lack it.
func (s *State) thaw(r *Tier, span model.Span, env jobs.Env) {
	for _, frozen := range slices.Collect(r.windows.FrozenWithin(span)) {
		if _, held := s.protected(r, frozen, earlier{env.Catalog, env.At.Index}); held {
			s.markShort(r, frozen)
			s.markSurplus(r, frozen, nil) // The file may overwrite a point that they count.
		} else {
			s.windowsOf(r).Reopened(frozen)
		}
	}
}

// earlier lists the files that were added before an index.
type earlier struct {
	jobs.Lister
	index uint64
}

func (e earlier) Files(selection model.Selection) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range e.Lister.Files(selection) {
			if file.Index < e.index && !yield(file) {
				return
			}
		}
	}
}

// byTable yields each run of neighbouring files that are of one table.
func byTable(files []model.File) iter.Seq2[string, []model.File] {
	return func(yield func(string, []model.File) bool) {
		for start, end := 0, 0; start < len(files); start = end {
			for end < len(files) && files[end].Table == files[start].Table {
				end++
			}
			if !yield(files[start].Table, files[start:end]) {
				return
			}
		}
	}
}
