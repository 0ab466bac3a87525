package jobs

import (
	"path"
	"slices"
	"strings"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// CheckpointPrefix starts the key of every object of a checkpoint. The last segment is an id.
	CheckpointPrefix = model.OwnPrefix + "checkpoints/"
	// keptCheckpoints lets a load that has begun finish, however short the grace.
	keptCheckpoints = 3
)

// CheckpointID returns the id in the key of a checkpoint's object.
func CheckpointID(key string) (model.ID, error) {
	id, err := ulid.ParseStrict(path.Base(key))
	if err != nil || !strings.HasPrefix(key, CheckpointPrefix) {
		return id, model.Refuse(model.Invalid, "%q is not the key of a checkpoint's object", key)
	}
	return id, nil
}

// Checkpoint returns the newest checkpoint that has landed in this epoch, or nil.
func (v *View) Checkpoint() *logpb.Checkpoint {
	if len(v.checkpoints) == 0 {
		return nil
	}
	return v.checkpoints[len(v.checkpoints)-1]
}

// StrayCheckpointKey reports whether a key is a checkpoint's, but none has it or can come to have it.
func (v *View) StrayCheckpointKey(key string, clock Clock) bool {
	id, err := CheckpointID(key)
	return err == nil && v.barred(key, id, clock) && !names(v.checkpoints, key)
}

func names(checkpoints []*logpb.Checkpoint, key string) bool {
	return slices.ContainsFunc(checkpoints, func(c *logpb.Checkpoint) bool { return slices.Contains(c.Keys, key) })
}

// landCheckpoint keeps a checkpoint, and condemns the objects that no kept one names any more. It
// may name only its job's keys and those of the one before, so a condemned key never returns.
func (s *State) landCheckpoint(job *logpb.Job, result *logpb.JobResult, env Env) error {
	landed, previous := result.GetCheckpoint(), s.Checkpoint()
	foreign := func(key string) bool {
		return !slices.Contains(job.Outputs, key) && !slices.Contains(previous.GetKeys(), key)
	}
	inUse := func(key string) bool { return !s.StrayCheckpointKey(key, env.Clock) }
	switch {
	case landed == nil:
		return model.Refuse(model.Invalid, "the job made no checkpoint")
	case slices.ContainsFunc(landed.Keys, foreign):
		return model.Refuse(model.Conflict, "the checkpoint names an object that is neither its own nor the previous one's")
	case len(result.Orphans) > 0 && s.sweep.Held:
		return s.checkSweep()
	case len(result.Orphans) > MaxFiles || slices.ContainsFunc(result.Orphans, inUse):
		return model.Refuse(model.Invalid, "the checkpoint condemns too many keys, or one that is in use")
	}
	before := s.checkpoints
	s.checkpoints = appendLatest(before, landed, keptCheckpoints)
	if len(before) == keptCheckpoints {
		for _, key := range before[0].Keys {
			if !names(s.checkpoints, key) {
				s.buryKey(key, nil, env.Clock)
			}
		}
	}
	for _, key := range result.Orphans {
		s.buryKey(key, nil, env.Clock)
	}
	return nil
}
