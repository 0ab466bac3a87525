package past

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A restored copy keeps the cluster's id, and the original goes on beside it. So the id does not tell the two histories
// apart, and both may come to use the same epochs and indexes. This file refuses to take one for the other.

var (
	errTwoHistories = errors.New("the bucket mixes two histories, as when a copy is restored and then copied over again, so make the copy anew under an empty prefix")
	// ErrOtherHistory refuses a state that this bucket's cluster never had.
	ErrOtherHistory = errors.New("the backup is of another history than this bucket's, such as that of a second cluster on a copy")
)

// CheckLineage refuses a bucket in which an epoch has gone on after a restore ended it.
func (h *History) CheckLineage(ctx context.Context) error {
	claimed, checkpointed := h.Found.Claim.Epoch, h.Found.Newest.GetRoster().GetEpoch()
	if claimed != 0 && claimed < checkpointed {
		return fmt.Errorf("%w: it is claimed for epoch %d, and has a checkpoint of epoch %d", errTwoHistories, claimed, checkpointed)
	}
	restores, err := h.restores(ctx)
	if err != nil {
		return err
	}
	for _, report := range restores {
		if report.Format < ReportFormat { // An earlier release leaves no stopper.
			continue
		}
		ended := report.Ended
		end, err := h.Found.Chain(h.Bucket, ended.Epoch).End(ctx)
		if err != nil {
			return err
		}
		if !end.Fenced && end.Unread == nil && end.Last.Index > ended.Index {
			return fmt.Errorf("%w: a restore ended epoch %d at index %d, and its archive goes on to index %d", errTwoHistories, ended.Epoch, ended.Index, end.Last.Index)
		}
		h.Ends[ended.Epoch] = end.Cursor
	}
	return nil
}

// restores returns the reports of those that led to the present epoch, newest first, as far back as they can be read.
func (h *History) restores(ctx context.Context) (reports []*Report, _ error) {
	for epoch := h.Found.Epoch; ; {
		report, err := h.Report(ctx, epoch)
		if report == nil || report.Ended.Epoch >= epoch {
			return reports, err
		}
		reports = append(reports, report)
		epoch = report.Ended.Epoch
	}
}

// CheckBackup refuses a state that the bucket's cluster never had. latest is that cluster's last state, or nil.
func (h *History) CheckBackup(ctx context.Context, backup, latest *state.State) error {
	view := backup.View()
	epoch, index := view.Roster().Epoch, view.Position().Index
	if latest != nil && latest.View().Roster().Epoch == epoch && epoch > 1 && !beganAlike(view, latest.View(), h.Reports[epoch]) {
		return fmt.Errorf("%w: another restore began its epoch %d", ErrOtherHistory, epoch)
	}
	restores, err := h.restores(ctx)
	for _, report := range restores {
		switch {
		case epoch == report.Start.Epoch && !report.began(view), report.Ended.Epoch < epoch && epoch < report.Start.Epoch:
			return fmt.Errorf("%w: another restore began its epoch %d", ErrOtherHistory, epoch)
		case epoch == report.Ended.Epoch && report.Copy && index > report.Reached:
			return fmt.Errorf("%w: it is of index %d, and this copy left the original by index %d", ErrOtherHistory, index, report.Reached)
		}
	}
	return err
}

// CheckNonce returns ErrOtherHistory if a restore with another nonce began an epoch in this bucket. Zero passes for any.
func CheckNonce(ctx context.Context, store bucket.Store, epoch, nonce uint64) error {
	if epoch <= 1 || nonce == 0 {
		return nil
	}
	report, err := readReport(ctx, store, epoch)
	if report != nil && report.Nonce != 0 && report.Nonce != nonce {
		return ErrOtherHistory
	}
	return err
}

// PassedOver reports whether a state has files from after the index at which a restore ended its epoch. It follows restores.
func (h *History) PassedOver(view *state.View) bool {
	for _, report := range h.Reports {
		if report == nil || report.Ended.Epoch != view.Roster().Epoch {
			continue
		}
		for range view.Catalog().AddedAfter(report.Ended.Index) {
			return true
		}
	}
	return false
}

// began reports whether a state of the report's epoch may descend from this restore. The report may be nil.
func (r *Report) began(view *state.View) bool {
	return r == nil || r.Nonce == 0 || view.Jobs().HasIntent(r.Start.Term, r.Nonce, r.Start.Index)
}

// beganAlike compares the nonces with which two states' epoch began, for a report of an earlier release, which has none.
func beganAlike(a, b *state.View, report *Report) bool {
	first, second := a.Jobs().FirstIntent(), b.Jobs().FirstIntent()
	if report == nil || first.GetTerm() != report.Start.Term || second.GetTerm() != report.Start.Term {
		return true
	}
	return first.Nonce == second.Nonce
}

// FirstIndexes maps each index at which a restore has repeated a delete to the index at which that was first saved.
func (h *History) FirstIndexes(ctx context.Context) (map[uint64]uint64, error) {
	first := map[uint64]uint64{}
	for epoch := h.Found.Epoch; epoch > 1; {
		report, err := h.Report(ctx, epoch)
		if err != nil {
			return nil, err
		}
		if epoch--; report == nil {
			continue
		}
		for _, d := range report.Deletes {
			if !d.Earlier && d.RepeatedAt != 0 {
				first[d.RepeatedAt] = d.Index
			}
		}
		epoch = min(epoch, report.Ended.Epoch)
	}
	return first, nil
}
