package restore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/audit"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// begin turns a source into the first state of a report's epoch, and notes in the report what became of each delete.
// It goes by the report alone, so that it can be rehearsed.
func begin(r *past.Report, s *state.State, nonce uint64) error {
	if at := s.Position(); s.Level() < r.Level {
		s.Apply(state.Entry{Index: at.Index + 1, Term: at.Term, Data: state.EncodeRaise(r.Level)})
	}
	s.BeginEpoch(state.Epoch{
		Number: r.Start.Epoch, Position: model.Position{Index: r.Start.Index, Term: r.Start.Term}, Nonce: nonce, Began: r.Start.Time,
		Lossless: r.Lossless,
	}, missingIn(r, s.View()))
	s.EndOldWork()
	markDoubts(r, s)
	if len(r.Final) > 0 {
		s.Finalize(r.Final)
	}
	first := repeater{s}
	if err := first.ease(r.Eased); err != nil {
		return fmt.Errorf("ease a retention: %w", err)
	}
	for _, prefix := range r.Unswept {
		if err := first.obey(ownOrder(&logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: prefix}}})); err != nil {
			return fmt.Errorf("stop the sweep of %q: %w", prefix, err)
		}
	}
	s.WithUndoWindow(r.UndoWindow, func() { first.repeatAll(r.Deletes) })
	for _, rows := range r.Reloaded {
		s.MarkGone(rows.Table, past.SpanOf(rows.From, rows.To))
	}
	s.ExtendFork(r.Start.Index)
	if r.ConfirmedTime.IsZero() {
		return nil
	}
	return first.obey(ownOrder(&logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: r.ConfirmedTime.UnixNano()}}))
}

func markDoubts(r *past.Report, s *state.State) {
	if r.DoubtsAll {
		s.DoubtAll()
	}
	if r.DoubtsNew {
		s.DoubtNew()
	}
	for _, rows := range r.Doubted {
		s.Doubt(rows.Table, past.SpanOf(rows.From, rows.To))
	}
	for _, rows := range r.Lapsed {
		s.MarkGone(rows.Table, past.SpanOf(rows.From, rows.To))
	}
}

func ownOrder(order *logpb.Order) *logpb.Order {
	order.By = past.Restorer
	return order
}

// missingIn returns the catalog's records of the missing files.
func missingIn(r *past.Report, view *state.View) (files []model.File) {
	keys, spans := map[string]bool{}, map[string]model.Span{}
	for _, missing := range r.Missing {
		at := missing.MinTime.UnixNano()
		span, known := spans[missing.Table]
		if !known {
			span = model.Span{Min: at, Max: at}
		}
		keys[missing.Key], spans[missing.Table] = true, model.Span{Min: min(span.Min, at), Max: max(span.Max, at)}
	}
	for _, table := range slices.Sorted(maps.Keys(spans)) {
		for file := range view.Files(model.Selection{Table: table, Span: spans[table]}) {
			if keys[file.Key] {
				files = append(files, file)
			}
		}
	}
	return files
}

// inheritHolds keeps every backup as good as it was in the old cluster.
func (r *Restore) inheritHolds() {
	var placed []*logpb.Hold
	newer := r.past.beyondLatest()
	for _, order := range newer {
		if hold := order.GetHold(); hold != nil {
			placed = append(placed, hold)
		}
	}
	// The new epoch merges and deletes the files that both histories have. Without them it could not go forward again.
	if !r.Lossless {
		latest := r.past.latest
		placed = append(placed, latest.Jobs().HoldForRestore(r.newID(), r.Ended.Index, jobs.Clock(latest.Clock())))
	}
	r.source.InheritHolds(r.Source.Index, r.past.latest, placed...)
	r.source.InheritErased(r.past.latest, r.erasuresAbove)
	r.coverHeld()
	r.source.NoteAbsent(r.uncopied)
	for _, order := range newer {
		if order.GetReleaseHold() != nil {
			_ = repeater{r.source}.obey(&logpb.Order{By: order.By, Action: order.Action}) // It may have ended already.
		}
	}
}

// coverHeld makes the inherited holds keep every key that the old history names, whichever clock made its id.
func (r *Restore) coverHeld() {
	if r.Lossless {
		return
	}
	for _, view := range []*state.View{r.past.stored, r.past.latest} {
		r.source.CoverDead(view)
		for file := range audit.FilesOf(view) {
			r.source.Cover(file.Key, file.Index)
		}
	}
	for _, object := range r.Unlisted {
		r.source.Cover(object.Key, r.Ended.Index+1)
	}
}
