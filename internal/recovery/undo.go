package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// errNotRedoable marks a redo that the archive cannot carry through.
var errNotRedoable = errors.New("cannot be applied again")

// redo returns the state at an index of the history in which some commands were never given.
func (r *Restore) redo(ctx context.Context, to uint64, undo []uint64) (*state.State, error) {
	result, err := r.history.redo(ctx, to, undo, r.past.latest)
	if err == nil {
		err = result.CheckCertified()
	}
	if err != nil {
		return nil, err
	}
	r.RedoneFrom, r.Redone = result.route.first, slices.Concat(result.unrepeated, result.Undone())
	r.redone = result.Redo
	return result.state, result.Err()
}

// redone is a redo, with the state that it has made and the way that it took.
type redone struct {
	*state.Redo
	state *state.State
	route route
	// unrepeated holds the indexes of the deletes that an earlier restore repeated, and the redo did not.
	unrepeated []uint64
}

// redo makes the history in which some commands were never given, up to an index. See state.Redo. Its state shares memory with held.
//
// That history may pass through earlier restores. Each is then made again from its report, on the state that is being
// redone. If it passes an earlier undo, the redo may have to begin where that one did, or its mistake would be back.
func (h *history) redo(ctx context.Context, to uint64, undo []uint64, held *state.View) (r redone, err error) {
	if r.route, err = h.routeOfRedo(ctx, to, undo); err != nil {
		return r, err
	}
	first := r.route.first
	r.state, err = h.load(ctx, r.route.epoch, first-1, held)
	if errors.Is(err, snapshot.ErrNone) && first < slices.Min(undo) {
		return r, fmt.Errorf("a restore since index %d went back or undid a command there, so this undo must begin there too, and %w", first, tooOld("that"))
	} else if errors.Is(err, snapshot.ErrNone) {
		return r, tooOld(fmt.Sprint("index ", first))
	}
	if err == nil {
		err = h.approach(ctx, r.state, first)
	}
	if err != nil {
		return r, err
	}
	if r.state.Level().NeedsConversion() {
		return r, errBeforeConversion(first)
	}
	h.say("Applying what clients saved from index %d on.", first)
	r.Redo = r.state.BeginRedo(r.route.undo)
	for _, report := range r.route.restores {
		if err := h.redoStretch(ctx, r, report.Source.Index); err != nil {
			return r, err
		}
		if err := r.redoRestore(*report); err != nil {
			return r, err
		}
		if err := h.skipFounding(ctx, r.state); err != nil {
			return r, err
		}
	}
	if end := h.found.end.Last.Index; h.found.end.Number > 0 && end < to && slices.Max(undo) <= end {
		return r, &BrokenError{end, errors.New("the commits after it are not in the archive, so an undo cannot apply them again")}
	}
	if err := h.redoStretch(ctx, r, to); err != nil {
		return r, err
	}
	if len(r.Requires()) > 0 {
		return h.redo(ctx, to, slices.Concat(undo, r.Requires()), held)
	}
	if err := r.state.View().CheckTables(r.Tables()); err != nil {
		return r, fmt.Errorf("the entries from index %d on %w: %w", first, errNotRedoable, err)
	}
	return r, nil
}

// approach takes a state that load has returned toward the index at which a redo begins. No log can be replayed on a seed that
// still has the members of the cluster that ended. The redo then begins at the seed, as it does when it has passed through a restore.
func (h *history) approach(ctx context.Context, s *state.State, first uint64) error {
	epoch := s.View().Roster().Epoch
	if report := h.reports[epoch]; report == nil || s.Position().Index != report.SeedIndex {
		return h.replay(ctx, s, first-1)
	}
	start, err := h.chainStart(ctx, epoch)
	switch {
	case err != nil, start.Unformed && start.Position.Index >= first:
		return err
	case start.Founded != nil:
		return h.replay(ctx, s, first-1)
	}
	return h.skipFounding(ctx, s)
}

// firstIndexes replaces each index at which a restore has repeated a delete with the index at which that was first saved.
func (h *history) firstIndexes(ctx context.Context, indexes []uint64) ([]uint64, error) {
	indexes = slices.Clone(indexes)
	for i, index := range indexes {
		epoch, err := h.epochOf(ctx, index)
		if err != nil {
			return nil, err
		}
		if report := h.reports[epoch]; report != nil {
			if at := slices.IndexFunc(report.Deletes, func(d Delete) bool { return !d.Earlier && d.RepeatedAt == index }); at >= 0 {
				indexes[i] = report.Deletes[at].Index
			}
		}
	}
	return indexes, nil
}

// route is the way of a redo through the epochs.
type route struct {
	// first is the index at which it begins, in epoch.
	epoch, first uint64
	// restores are those that it passes through, oldest first.
	restores []*Report
	undo     []uint64
}

func (h *history) routeOfRedo(ctx context.Context, to uint64, undo []uint64) (route, error) {
	epoch, err := h.epochOf(ctx, to)
	way := route{epoch: epoch, first: slices.Min(undo), undo: undo}
	for err == nil {
		var report *Report
		if report, err = h.report(ctx, way.epoch); report == nil || way.first > report.SeedIndex {
			break
		}
		if report.Format < reportFormat || report.Source.Epoch >= way.epoch {
			return way, fmt.Errorf("index %d is from before epoch %d, which an earlier release restored", way.first, way.epoch)
		}
		way.undo = append(slices.Clip(way.undo), report.Redone...)
		way.first = min(way.first, report.Source.Index+1, cmp.Or(report.RedoneFrom, endOfLog))
		way.epoch, way.restores = report.Source.Epoch, slices.Insert(way.restores, 0, report)
	}
	return way, err
}

// redoStretch redoes the entries of the state's epoch through an index.
func (h *history) redoStretch(ctx context.Context, redo redone, through uint64) error {
	s := redo.state
	for e, err := range h.entries(ctx, s.View().Roster().Epoch, s.Position().Index, through) {
		if broken, ok := errors.AsType[*BrokenError](err); ok { // To go back to before the hole would undo nothing.
			return fmt.Errorf("the entries after index %d %w: %w", broken.Good, errNotRedoable, broken.Cause)
		} else if err != nil {
			return err
		}
		redo.Apply(e.Logged)
	}
	if at := s.Position().Index; at < through {
		return fmt.Errorf("the archive lacks the entries from index %d to %d, so they %w", at+1, through, errNotRedoable)
	}
	return nil
}

// redoRestore takes a state that is being redone through an earlier restore, to where that epoch's log begins.
func (r *redone) redoRestore(report Report) error {
	s, before := r.state, report.Deletes
	report.Deletes = slices.Clone(before)
	for i, d := range before {
		if slices.Contains(r.route.undo, d.Index) && !d.Earlier {
			report.Deletes[i].NotApplied, r.unrepeated = undoneByOperator, append(r.unrepeated, d.Index)
			r.Diverge(d.tables()...)
		}
	}
	if err := cmp.Or(checkMade(r.Redo, report), report.begin(s, 0)); err != nil {
		return fmt.Errorf("the restore that began epoch %d cannot be made again: %w", report.Start.Epoch, err)
	}
	for i, d := range report.Deletes {
		takesMore := d.TookBelow && !before[i].TookBelow || !d.Drop && len(d.Widened) > len(before[i].Widened)
		if d.NotApplied != before[i].NotApplied && d.NotApplied != undoneByOperator || takesMore {
			return fmt.Errorf("the delete at index %d, which an earlier restore repeated, would now take other rows than it did", d.Index)
		}
	}
	if s.Position().Index > report.SeedIndex {
		return fmt.Errorf("the restore that began epoch %d cannot be made again in the same steps", report.Start.Epoch)
	}
	if s.Position().Index < report.SeedIndex {
		s.Apply(state.Entry{Index: report.SeedIndex, Term: report.Start.Term})
	}
	return nil
}

// skipFounding takes a state from where its epoch's log begins to foundingEnd.
func (h *history) skipFounding(ctx context.Context, s *state.State) error {
	founded, err := h.foundingEnd(ctx, s.View().Roster().Epoch)
	if founded.Index > s.Position().Index {
		s.Apply(state.Entry{Index: founded.Index, Term: founded.Term})
	}
	return err
}

// foundingEnd returns where an epoch's archive begins if the cluster had not formed by then, and otherwise zero. A writer
// that joined by a snapshot lacks the entries before that, and none of them is a client's or a job's.
func (h *history) foundingEnd(ctx context.Context, epoch uint64) (model.Position, error) {
	start, err := h.chainStart(ctx, epoch)
	if !start.Unformed {
		return model.Position{}, err
	}
	return start.Position, nil
}

// checkMade is for the rows that a restore has taken with no delete that reaches their rollups.
func checkMade(redo *state.Redo, report Report) (err error) {
	for _, d := range report.Deletes {
		if d.Drop && !d.Earlier && d.NotApplied == "" {
			err = cmp.Or(err, redo.CheckMade(d.Table))
		}
	}
	for _, file := range report.Missing {
		err = cmp.Or(err, redo.CheckMade(file.Table))
	}
	return err
}
