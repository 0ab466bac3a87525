package inventory

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// askWidth is the objects that are asked for at once.
const askWidth = 64

// Findings divides some files by what the bucket says of their objects. Each list keeps their order.
type Findings struct {
	Present, Absent []model.File
	// Changed holds the adopted files whose key has another ETag now. That may still be a copy of their bytes.
	Changed []model.File
	// Locked holds those that the store refuses to read, as it does an archived object. Denial is its error for one of them.
	Locked []model.File
	Denial error
}

// Ask asks for each file's object by its key. An empty one counts only for a file that states no size, since it may be a seal.
func Ask(ctx context.Context, runtime machine.Runtime, store bucket.Store, files []model.File) (found Findings, _ error) {
	answers := make([]error, len(files))
	err := machine.EachAtMost(runtime, files, askWidth, func(i int, file model.File) error {
		_, err := store.GetRange(ctx, file.Key, 0, 1)
		answers[i] = err
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) || errors.Is(err, bucket.ErrDenied) {
			return nil
		}
		return err
	})
	if err != nil {
		return found, err
	}
	for i, file := range files {
		switch answer := answers[i]; {
		case answer == nil, errors.Is(answer, bucket.ErrRange) && file.Bytes == 0:
			found.Present = append(found.Present, file)
		case errors.Is(answer, bucket.ErrReplaced):
			found.Changed = append(found.Changed, file)
		case errors.Is(answer, bucket.ErrDenied):
			found.Locked, found.Denial = append(found.Locked, file), answer
		default:
			found.Absent = append(found.Absent, file)
		}
	}
	return found, nil
}
