package past

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// ErrWritesUnknown says that the archive has a hole, or an entry that does not tell what it adds.
var ErrWritesUnknown = errors.New("the archive does not show all that was written")

// ReadAdded passes on each file that a change has tried to add in one epoch, after an index and through its end. It fails unless that is all of them.
func (h *History) ReadAdded(ctx context.Context, after uint64, end Point, note func(model.File)) error {
	for e, err := range h.entries(ctx, end.Epoch, after, end.Index) {
		if err != nil {
			return err
		}
		files, known := state.AddedBy(e.Data)
		if !known {
			return ErrWritesUnknown
		}
		for _, file := range files {
			note(file)
		}
		after = e.Index
	}
	if after < end.Index {
		return ErrWritesUnknown
	}
	return nil
}

// FoundingEnd returns where an epoch's archive begins if the cluster had not formed by then, and otherwise zero. A writer
// that joined by a snapshot lacks the entries before that, and none of them is a client's or a job's.
func (h *History) FoundingEnd(ctx context.Context, epoch uint64) (model.Position, error) {
	start, err := h.chainStart(ctx, epoch)
	if !start.Unformed {
		return model.Position{}, err
	}
	return start.Position, nil
}
