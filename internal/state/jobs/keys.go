package jobs

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// CheckpointPrefix starts the key of every object of a checkpoint. The last segment is an id.
const CheckpointPrefix = model.OwnPrefix + "checkpoints/"

// CheckpointID returns the id in the key of a checkpoint's object.
func CheckpointID(key string) (model.ID, error) {
	id, err := ulid.ParseStrict(path.Base(key))
	if err != nil || !strings.HasPrefix(key, CheckpointPrefix) {
		return id, model.Refuse(model.Invalid, "%q is not the key of a checkpoint's object", key)
	}
	return id, nil
}

// reserve spends the ids in a job's keys. If the job is refused after all, they stay spent, which
// nothing can tell from their never having been made.
func reserve(job *logpb.Job, catalog Catalog) error {
	keys, idOf := job.Outputs, model.KeyID
	if job.Kind == Checkpoint {
		idOf = CheckpointID
	}
	if len(keys) > MaxFiles {
		return model.Refuse(model.Invalid, "a job reserves %d keys; the limit is %d", len(keys), MaxFiles)
	}
	for _, key := range keys {
		id, err := idOf(key)
		if err != nil {
			return err
		}
		if err := catalog.Spend(id); err != nil {
			return model.Refuse(model.Conflict, "key %q cannot be reserved: %v", key, err)
		}
	}
	return nil
}

// Reserved reports whether an open job may write a key.
func (v *Board) Reserved(key string) bool {
	return slices.ContainsFunc(v.open, func(job *logpb.Job) bool { return slices.Contains(job.Outputs, key) })
}

// Barred reports whether no change can register a key from now on: it has the form of a file's
// key, its id is past the horizon, and no open job has reserved it. If it is not live either, then
// it never will be.
func (v *Board) Barred(key string, clock Clock) bool {
	id, err := model.KeyID(key)
	return err == nil && v.barred(key, id, clock)
}

// BarredCheckpoint is Barred for the key of a checkpoint's object.
func (v *Board) BarredCheckpoint(key string, clock Clock) bool {
	id, err := CheckpointID(key)
	return err == nil && v.barred(key, id, clock)
}

func (v *Board) barred(key string, id model.ID, clock Clock) bool {
	// Ids count milliseconds, and one of the horizon's own millisecond is still accepted.
	return id.Timestamp().Before(time.Unix(0, clock.Horizon).Truncate(time.Millisecond)) && !v.Reserved(key)
}
