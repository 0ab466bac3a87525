package recovery

import (
	"context"
	"errors"
	"math"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// A file that an undo withdraws is deleted, on the word that its rows are in the files which return. So their objects must
// be there. Those of other times replace nothing, and to refuse for one of them would give up all the rest.
// The same holds for a rollup's windows that can be made again.

// checkedAtOnce bounds the files that are held for the check.
const checkedAtOnce = 1024

// checkReplacements refuses the undo if a file that returns at the times of a withdrawn one lacks its whole object.
func (c *comparison) checkReplacements(ctx context.Context, u Undo) error {
	withdrawn := c.withdrawnTimes()
	if withdrawn.Len() == 0 {
		return nil
	}
	var batch []model.File
	for _, name := range c.redo.tables {
		rollup := c.new.Jobs().Table(name).Rollup
		for d := range c.old.Catalog().DifferencesTo(c.new.Catalog(), name) {
			if d.Arrives && withdrawn.Overlaps(d.Span) && !rollup.CanRemake(d.Span) {
				batch = append(batch, d.File)
			}
			if len(batch) < checkedAtOnce {
				continue
			}
			if err := u.checkWhole(ctx, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return u.checkWhole(ctx, batch)
}

// checkOriginals refuses the undo if an adopted file that returns fails the Undo's check.
func (c *comparison) checkOriginals(ctx context.Context, u Undo) error {
	if u.CheckOriginal == nil || c.new.Jobs().LastAdoption() == 0 {
		return nil
	}
	var originals []model.File
	for _, name := range c.redo.tables {
		for d := range c.old.Catalog().DifferencesTo(c.new.Catalog(), name) {
			if d.Arrives && model.IsAlias(d.Key) {
				originals = append(originals, d.File)
			}
		}
	}
	return each(u.Runtime, originals, askWidth, func(_ int, file model.File) error {
		err := u.CheckOriginal(ctx, file)
		if model.ReasonOf(err) == model.Invalid {
			return model.Refuse(model.Precondition, "the undo would bring back an original whose rows queries would miss (%v): adopt the files again instead", err)
		}
		return err
	})
}

// withdrawnTimes takes whole windows from a rollup's files, since those are made again from the rows below.
func (c *comparison) withdrawnTimes() (times spans.Timeline) {
	for _, name := range c.redo.tables {
		window := int64(1)
		if rollup := c.old.Jobs().Table(name).Rollup; rollup != nil {
			window = rollup.Window
		}
		for d := range c.old.Catalog().DifferencesTo(c.new.Catalog(), name) {
			if d.Leaves {
				times.Add(spans.Align(d.Span, window))
			}
		}
	}
	return times
}

// checkWhole reads the last byte of each file, or the first of one that states no size.
func (u Undo) checkWhole(ctx context.Context, files []model.File) error {
	store := markOutages(u.Store)
	return each(u.Runtime, files, askWidth, func(_ int, file model.File) error {
		last := min(max(file.Bytes, 1)-1, math.MaxInt64-1)
		_, err := store.GetRange(ctx, file.Key, int64(last), 1)
		switch {
		case errors.Is(err, bucket.ErrRange) && file.Bytes == 0:
			return nil
		case errors.Is(err, bucket.ErrNotFound), errors.Is(err, bucket.ErrRange):
			return errNotWhole(file)
		}
		return err
	})
}

func errNotWhole(file model.File) error {
	return model.Refuse(model.Precondition, "the undo would replace sound files with %q, whose object is lost or cut short: put that back first, or %s",
		model.ObjectKey(file.Key), useBackup)
}
