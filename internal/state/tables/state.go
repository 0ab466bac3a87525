// Package tables holds the rules by which maintenance changes tables: policies, the windows that need a rollup, and
// pending deletes. Its State joins them to the jobs and the garbage, and applies every maintenance command.
//
// Planning happens elsewhere and may be stale or wrong. Every rule on which safety rests is checked here, when a
// command is applied. The protobuf messages that the state holds are immutable.
package tables

import (
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// The bounds on the state and on the cost of one command.
const (
	// MaxDeletes bounds a table's pending deletes.
	MaxDeletes = 1024
	// MaxErasures bounds the deletes that have not finished, in all tables.
	MaxErasures = 16_384
	// MaxRevocables bounds the orders that are not final, which count towards neither.
	MaxRevocables = 262_144
	// MaxHidden bounds the deletes among them on one table.
	MaxHidden = 16_384
	// MaxRollups bounds the rollups above one table, at every height.
	MaxRollups = 32

	// maxPending leaves room beside the users' deletes for the revisions by which rollups land.
	maxPending = 2 * MaxDeletes
)

// View is the state at one index. It never changes.
type View struct {
	jobs.Board
	garbage.Bin

	// level is the cluster's. It is stored with the roster.
	level  level.Level
	tables cow.Directory[Table]
	// early is set below level 3. The tables are then a mirror of old.
	early bool
	old   cow.Directory[level2Table]
	// trusting is set below level 4, where a window is whole unless it has been marked short.
	trusting bool
	// uncheckedUntil is zero unless a restore has left objects that take-back has not been through.
	uncheckedUntil int64
	// untracedUntil is zero unless any table may have lost rows without a trace: below level 4, or in a restore with no take-back.
	untracedUntil int64
	// roundedUntil is as in model.Policy.
	roundedUntil int64
	// textsUnknownUntil is roundedUntil, once MarkOldDoubts has run.
	textsUnknownUntil int64

	// restoring is set during Repeat. It is never stored.
	restoring bool
	// erasures holds the users' deletes that are final and have not finished, and hiddenErasures those that are not final.
	erasures, hiddenErasures []*logpb.Erasure
	mixed                    []string
	// unmerged is as in Unmerged.
	unmerged []string
	standing []*logpb.StandingDelete
	// revocables holds the orders that are not final, oldest first.
	revocables []*logpb.Revocable
	// undo is nil unless one of level 6 is under way.
	undo *logpb.PendingUndo
	// lastSwitch is the highest Table.Switched that there has been.
	lastSwitch uint64
	// lastEmptied is the last index at which a client's removals left a table with no file.
	lastEmptied uint64
}

// State is changed by one goroutine, in the order of the log.
type State struct {
	View
	jobs    jobs.State
	garbage garbage.State
	hidden  []Hidden
	// earliestDue is an age before which no order is due. It only spares the ticks a search, so it is not stored.
	earliestDue int64
	// schemasBytes is the size of the columns and digests of all tables.
	schemasBytes int
	// unmirrored names the old tables that have changed since mirror last ran.
	unmirrored []string
}

// New returns the state of a new cluster.
func New(at level.Level) *State {
	s := &State{View: View{level: at, early: at < level.Three, trusting: at < level.Four}}
	s.jobs, s.garbage = jobs.State{Board: &s.Board}, garbage.New(&s.Bin, &s.Board)
	return s
}

// SetLevel tells a state that has been loaded or raised the cluster's level.
func (s *State) SetLevel(at level.Level) { s.level = at }

// Garbage returns what changes the garbage, for the steps that concern no table.
func (s *State) Garbage() *garbage.State { return &s.garbage }

// rules is what differs between the levels: all that concerns the rows of tables.
type rules interface {
	admit(add, remove []model.File, env jobs.Env) error
	record(add, remove []model.File, env jobs.Env)
	lose(lost []model.File, env jobs.Env)
	obey(*logpb.Order, jobs.Env) error
	checkIntended(*logpb.Job, jobs.Env) error
	landRetention(*logpb.Job, *logpb.JobResult, jobs.Env) error
	landRollup(*logpb.Job, *logpb.JobResult, jobs.Env) error
	landDelete(*logpb.Job, *logpb.JobResult, jobs.Env) error
	landCompaction(*logpb.Job, *logpb.JobResult, jobs.Env) error
}

func (s *State) rules() rules {
	if s.early {
		return level2{s}
	}
	return s
}

// Freeze returns the present state in constant time.
func (s *State) Freeze() *View {
	s.tables.Freeze()
	s.old.Freeze()
	return new(s.View)
}

// Apply takes ownership of a command and applies it. After an error, nothing has changed.
func (s *State) Apply(command *logpb.JobsCommand, env jobs.Env) error {
	err := s.apply(command, env)
	if err == nil && s.PreparesUndo() {
		s.noteTouch(command, env)
	}
	return err
}

func (s *State) apply(command *logpb.JobsCommand, env jobs.Env) error {
	if err := s.Halted(); err != nil {
		return err
	}
	if env.Requested && s.IsLeaders(command) {
		return model.Refuse(model.Denied, "only the leader may open or end its jobs, or halt the cluster")
	}
	defer s.mirror()
	switch change := command.GetChange().(type) {
	case *logpb.JobsCommand_Order:
		return s.takeOrder(change.Order, env)
	case *logpb.JobsCommand_Intent:
		return s.intend(change.Intent, env)
	case *logpb.JobsCommand_Claim:
		if err := s.checkUndoAllows(change.Claim); err != nil {
			return err
		}
		return s.jobs.Claim(change.Claim, env)
	case *logpb.JobsCommand_Copy_:
		return s.jobs.ReserveCopy(change.Copy, env)
	case *logpb.JobsCommand_Renew:
		return s.jobs.Renew(change.Renew, env)
	case *logpb.JobsCommand_End:
		return s.end(change.End, env)
	case *logpb.JobsCommand_Ends_:
		for _, end := range change.Ends.GetEnds() {
			_ = s.end(end, env) // the leader sees that the job is still open
		}
		return nil
	case *logpb.JobsCommand_Note_:
		return s.takeNote(change.Note, env)
	case *logpb.JobsCommand_HashTags_:
		s.hashTags(change.HashTags)
		return nil
	case *logpb.JobsCommand_Halt_:
		return s.jobs.SetHalt(change.Halt, env)
	}
	return model.Refuse(model.Invalid, "unknown maintenance command")
}
