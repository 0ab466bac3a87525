package txn

import (
	"context"

	"github.com/tidewell-grid/keelson/model"
)

// saveOvertaken follows a Conflict. It saves the writes without the rows of the deletes that have overtaken them.
//
// An undo of such a delete must bring those rows back. So the trimmed change names a refusal of the whole one, which lists
// their objects. That refusal comes after each of the deletes, since an undo reads the log only from its delete on.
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
