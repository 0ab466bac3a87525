package garbage

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Checkpoint returns the newest checkpoint that has landed in this epoch, or nil.
func (v *Bin) Checkpoint() *logpb.Checkpoint {
	if len(v.checkpoints) == 0 {
		return nil
	}
	return v.checkpoints[len(v.checkpoints)-1]
}

// CheckpointOpenedItsTerm reports whether the newest checkpoint follows one of an earlier term.
func (v *Bin) CheckpointOpenedItsTerm() bool {
	n := len(v.checkpoints)
	return n > 1 && v.checkpoints[n-1].Term != v.checkpoints[n-2].Term
}

// StrayCheckpointKey reports whether a key is a checkpoint's, but none has it or can come to have it.
func (v *Bin) StrayCheckpointKey(key string, board *jobs.Board, clock jobs.Clock) bool {
	return board.BarredCheckpoint(key, clock) && !names(v.checkpoints, key)
}

func names(checkpoints []*logpb.Checkpoint, key string) bool {
	return slices.ContainsFunc(checkpoints, func(c *logpb.Checkpoint) bool { return slices.Contains(c.Keys, key) })
}

// LandCheckpoint keeps a checkpoint, and condemns the objects that no kept one names any more. It
// may name only its job's keys and those of the one before, so a condemned key never returns.
func (s *State) LandCheckpoint(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	landed, previous := result.GetCheckpoint(), s.Checkpoint()
	foreign := func(key string) bool {
		return !slices.Contains(job.Outputs, key) && !slices.Contains(previous.GetKeys(), key)
	}
	inUse := func(key string) bool { return !s.StrayCheckpointKey(key, s.board, env.Clock) }
	switch {
	case landed == nil:
		return model.Refuse(model.Invalid, "the job made no checkpoint")
	case slices.ContainsFunc(landed.Keys, foreign):
		return model.Refuse(model.Conflict, "the checkpoint names an object that is neither its own nor the previous one's")
	case len(result.Orphans) > 0 && s.sweep.Held:
		return s.CheckSweep()
	case len(result.Orphans) > jobs.MaxFiles || slices.ContainsFunc(result.Orphans, inUse):
		return model.Refuse(model.Invalid, "the checkpoint condemns too many keys, or one that is in use")
	}
	before := s.checkpoints
	s.checkpoints = cow.AppendLatest(before, landed, keptCheckpoints)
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
