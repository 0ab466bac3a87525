package txn

import (
	"context"

	"github.com/tidewell-grid/keelson/model"
)

// saveOvertaken follows a Conflict. It saves the writes without the rows of the deletes that have overtaken them.
//
// A delete that can still be undone is pending on the whole change, and refuses it only beside one that is final. No row may
// be left out for it, so the writes then fail. The trimmed change names the refused one, for an undo by a writer of level 6.
func (b batch) saveOvertaken(ctx context.Context, at place, whole model.Change, members []member) (err error) {
	// A round with no news may still have met the undo of another delete. After two, the conflict has another cause.
	for quiet := 0; quiet < 2; {
		before := at
		at, err = at.later(ctx, b.log)
		if err != nil {
			return err
		}
		if at.hasDeletesOf(before) {
			quiet++
		}
		err = b.commit(ctx, &whole, members, at.took)
		if model.ReasonOf(err) != model.Conflict || len(at.deletes) == 0 {
			return err
		}
		if at.mayTrimRevocably(whole) {
			return ErrOvertaken
		}
		err = b.saveTrimmed(ctx, at, whole, members)
		if model.ReasonOf(err) != model.Conflict {
			return err
		}
	}
	return err
}

func (b batch) saveTrimmed(ctx context.Context, at place, whole model.Change, members []member) error {
	trimmed, err := b.draw(ctx, at, members)
	if err != nil {
		return err
	}
	trimmed.Trims = whole.ID
	if len(trimmed.Add) == 0 { // With no file they would read as a survey of the table.
		trimmed.Schemas = nil
	}
	return b.commit(ctx, &trimmed, members, at.took)
}
