package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// redo returns the state at an index of a history in which some commands were never given. See state.Redo.
//
// That history may pass through earlier restores. Each is then made again from its report, on the state that is being
// redone. If it was an undo itself, the redo must begin where that one did, or its mistake would be back.
func (r *Restore) redo(ctx context.Context, to uint64, undo []uint64) (*state.State, error) {
	route, err := r.history.routeOfRedo(ctx, to, undo)
	if err != nil {
		return nil, err
	}
	s, err := r.history.load(ctx, route.epoch, route.first-1, r.past.latest)
	if errors.Is(err, snapshot.ErrNone) && route.first < slices.Min(undo) {
		return nil, fmt.Errorf("a restore since index %d went back or undid a command there, so this undo must begin there too, and %w", route.first, tooOld("that"))
	} else if errors.Is(err, snapshot.ErrNone) {
		return nil, tooOld(fmt.Sprint("index ", route.first))
	}
	if err == nil {
		err = r.history.replay(ctx, s, route.first-1)
	}
	if err != nil {
		return nil, err
	}
	r.cfg.say("Applying what clients saved from index %d on.", route.first)
	redo := s.BeginRedo(route.undo)
	for _, report := range route.restores {
		if err := r.redoStretch(ctx, redo, s, report.Source.Index); err != nil {
			return nil, err
		}
		if err := r.redoRestore(redo, s, *report, route.undo); err != nil {
			return nil, err
		}
		if err := r.skipFounding(ctx, s); err != nil {
			return nil, err
		}
	}
	if end := r.watcher.traces.end.Last.Index; r.watcher.traces.end.Number > 0 && end < to && slices.Max(undo) <= end {
		return nil, &BrokenError{end, errors.New("the commits after it are not in the archive, so an undo cannot apply them again")}
	}
	if err := r.redoStretch(ctx, redo, s, to); err != nil {
		return nil, err
	}
	r.RedoneFrom, r.Redone = route.first, append(r.Redone, redo.Undone()...)
	return s, redo.Err()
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
func (r *Restore) redoStretch(ctx context.Context, redo *state.Redo, s *state.State, through uint64) error {
	for e, err := range r.history.entries(ctx, s.View().Roster().Epoch, s.Position().Index, through) {
		if broken, ok := errors.AsType[*BrokenError](err); ok { // To go back to before the hole would undo nothing.
			return fmt.Errorf("the entries after index %d cannot be applied again: %w", broken.Good, broken.Cause)
		} else if err != nil {
			return err
		}
		redo.Apply(e.Logged)
	}
	if at := s.Position().Index; at < through {
		return fmt.Errorf("the archive lacks the entries from index %d to %d, so they cannot be applied again", at+1, through)
	}
	return nil
}

// redoRestore takes a state that is being redone through an earlier restore, to where that epoch's log begins.
func (r *Restore) redoRestore(redo *state.Redo, s *state.State, report Report, undo []uint64) error {
	before := report.Deletes
	report.Deletes = slices.Clone(before)
	for i, d := range before {
		if slices.Contains(undo, d.Index) && !d.Earlier {
			report.Deletes[i].NotApplied, r.Redone = undoneByOperator, append(r.Redone, d.Index)
			redo.Diverge(append([]string{d.Table}, d.Below...)...)
		}
	}
	if err := cmp.Or(checkMade(redo, report), report.begin(s, 0)); err != nil {
		return fmt.Errorf("the restore that began epoch %d cannot be made again: %w", report.Start.Epoch, err)
	}
	for i, d := range report.Deletes {
		if d.NotApplied != before[i].NotApplied && d.NotApplied != undoneByOperator || d.TookBelow && !before[i].TookBelow {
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

// skipFounding takes a state from where its epoch's log begins to where its archive does, if the cluster had not formed
// by then. A writer that joined by a snapshot lacks those entries, and none of them is a client's or a job's.
func (r *Restore) skipFounding(ctx context.Context, s *state.State) error {
	first, err := r.watcher.traces.chain(r.cfg, s.View().Roster().Epoch).Read(ctx, 1)
	switch {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, archive.ErrDamaged): // If it is needed, the redo names the hole.
		return nil
	case err == nil && first.Resume != nil && first.Resume.Unformed && first.Start().Index > s.Position().Index:
		s.Apply(state.Entry{Index: first.Start().Index, Term: first.Start().Term})
	}
	return err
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
