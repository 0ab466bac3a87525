// Package jobs is the replicated state of maintenance: policies, the windows that need a rollup,
// pending deletes, open jobs, tombstones and the record of what landed. It does no I/O.
//
// Planning happens elsewhere and may be stale or wrong. Every rule on which safety rests is checked
// here, when a command is applied. The protobuf messages that the state holds are immutable.
package jobs

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Kind says what a job or a policy does.
type Kind = logpb.JobKind

// The kinds of job.
const (
	Retention  = logpb.JobKind_JOB_KIND_RETENTION
	Rollup     = logpb.JobKind_JOB_KIND_ROLLUP
	Delete     = logpb.JobKind_JOB_KIND_DELETE
	Compaction = logpb.JobKind_JOB_KIND_COMPACTION
	Collection = logpb.JobKind_JOB_KIND_COLLECTION
	Sweep      = logpb.JobKind_JOB_KIND_SWEEP
	Checkpoint = logpb.JobKind_JOB_KIND_CHECKPOINT
)

// The bounds on the state and on the cost of one command.
const (
	// MaxFiles bounds the files that one job removes, and the keys that it condemns.
	MaxFiles = 4096
	// MaxInputs bounds the files that one job of a delete names for rewriting.
	MaxInputs = 256
	// MaxOpen bounds the open jobs of each kind, so that no kind can crowd out another.
	MaxOpen = 1024
	// MaxDeletes bounds a table's pending deletes.
	MaxDeletes = 1024
	// MaxErasures bounds the deletes that have not finished, in all tables.
	MaxErasures = 16_384
	// MaxTables bounds the tables that have a policy, a rollup's rows or a pending delete. It lets 100,000
	// tables have three rollups each.
	MaxTables = 400_000
	// MaxRollups bounds the rollups above one table, at every height.
	MaxRollups = 32

	// maxPending leaves room beside the users' deletes for the revisions by which rollups land.
	maxPending    = 2 * MaxDeletes
	maxErased     = 100_000
	maxStretches  = 16_384
	maxTombstones = 32_000_000
	maxSetbacks   = 1024
	maxIntents    = 256
	maxRuns       = 100_000
	maxOrders     = 10_000
)

// treeDegree is small because the first change after each view copies a path through the tree.
const treeDegree = 4

// Clock is replicated time, in Unix nanoseconds.
type Clock struct {
	// Wall is what a majority's clocks have reached. It makes rollups due.
	Wall int64
	// Now is destructive time, which a wrong clock cannot make jump.
	Now int64
	// Horizon is the time of the oldest id that is still accepted.
	Horizon int64
	Grace   time.Duration
	// CountsDown is set if Grace grows with whatever Now gains on elapsed time, as it does from level 3.
	CountsDown bool
}

// Lister lists live files in the order of their minTime.
type Lister interface {
	Files(model.Selection) iter.Seq[model.File]
}

// Catalog is the files that a command acts on.
type Catalog interface {
	Lister
	Finder
	// Extent covers all of a table's files, and is the same on every replica.
	Extent(table string) (model.Span, bool)
	// Spend marks a fresh file id as used, so that nothing else can take it.
	Spend(model.ID) error
	// SpendAhead is Spend for an id that is far ahead of the clock, and Spent reports whether such a one is used.
	SpendAhead(model.ID)
	Spent(model.ID) bool
	// Swap removes live files and adds valid ones.
	Swap(add, remove []model.File)
	// Revise stores a live file's new AsOf.
	Revise(model.File)
	// AddedAfter yields the live files that were added after an index, and reads few of the others.
	AddedAfter(table string, index uint64) iter.Seq[model.File]
}

// Env is what surrounds the command that is being applied.
type Env struct {
	At      model.Position
	Level   level.Level
	Clock   Clock
	Catalog Catalog
	// Restored is set if the cluster has ever been restored.
	Restored bool
	// Requested is set if any node may have sent the command. Otherwise the leader made it.
	Requested bool
	// TakenBack is set for a change whose rows were saved before a restore.
	TakenBack bool
}

// View is the state at one index. It never changes.
type View struct {
	tables directory[Table]
	// early is set below level 3. The tables are then a mirror of old.
	early bool
	old   directory[level2Table]
	// trusting is set below level 4, where a window is whole unless it has been marked short.
	trusting bool
	// uncheckedUntil is zero unless a restore has left objects that take-back has not been through.
	uncheckedUntil int64
	// untracedUntil is zero unless any table may have lost rows without a trace: below level 4, or in a restore with no take-back.
	untracedUntil int64
	// roundedUntil is as in model.Policy.
	roundedUntil int64

	// restoring is set during Repeat. It is never stored.
	restoring bool
	// erasures holds the users' deletes that have not finished, and erased the latest that have.
	erasures []*logpb.Erasure
	erased   queue
	mixed    []string
	standing []*logpb.StandingDelete

	open     []*logpb.Job
	setbacks []*logpb.Setback
	// intents holds the latest intent of each recent term.
	intents []*logpb.LastIntent
	sweep   *logpb.Sweep
	gated   bool
	halt    string

	// checkpoints are those that are kept, oldest first.
	checkpoints []*logpb.Checkpoint

	tombstones, runs, orders queue
	// holds are in the order in which they were placed.
	holds    []hold
	requeued *logpb.Requeued
}

// State is changed by one goroutine, in the order of the log.
type State struct {
	View
	hidden []Hidden
	// unmirrored names the old tables that have changed since mirror last ran.
	unmirrored []string
	scratch    []byte
}

// New returns the state of a new cluster.
func New(at level.Level) *State {
	return &State{View: View{early: at < level.Three, trusting: at < level.Four, sweep: &logpb.Sweep{}}}
}

// rules is what differs between the levels: all that concerns the rows of tables.
type rules interface {
	admit(add, remove []model.File, env Env) error
	record(add, remove []model.File, env Env)
	lose(lost []model.File, env Env)
	obey(*logpb.Order, Env) error
	checkIntended(*logpb.Job, Env) error
	landRetention(*logpb.Job, *logpb.JobResult, Env) error
	landRollup(*logpb.Job, *logpb.JobResult, Env) error
	landDelete(*logpb.Job, *logpb.JobResult, Env) error
	landCompaction(*logpb.Job, *logpb.JobResult, Env) error
}

func (s *State) rules() rules {
	if s.early {
		return level2{s}
	}
	return s
}

// Freeze returns the present state in constant time.
func (s *State) Freeze() *View {
	s.tables.freeze()
	s.old.freeze()
	return new(s.View)
}

// Apply takes ownership of a command and applies it. After an error, nothing has changed.
func (s *State) Apply(command *logpb.JobsCommand, env Env) error {
	if err := s.halted(); err != nil {
		return err
	}
	if env.Requested && s.isLeaders(command) {
		return model.Refuse(model.Denied, "only the leader may open or end its jobs, or halt the cluster")
	}
	defer s.mirror()
	switch change := command.GetChange().(type) {
	case *logpb.JobsCommand_Order:
		return s.takeOrder(change.Order, env)
	case *logpb.JobsCommand_Intent:
		return s.intend(change.Intent, env)
	case *logpb.JobsCommand_Claim:
		return s.claim(change.Claim, env)
	case *logpb.JobsCommand_End:
		return s.end(change.End, env)
	case *logpb.JobsCommand_Ends_:
		for _, end := range change.Ends.GetEnds() {
			_ = s.end(end, env) // the leader sees that the job is still open
		}
		return nil
	case *logpb.JobsCommand_Halt_:
		err := checkTerm(change.Halt.GetTerm(), env)
		if err == nil {
			s.halt = change.Halt.GetReason()
		}
		return err
	}
	return model.Refuse(model.Invalid, "unknown maintenance command")
}

func (s *State) isLeaders(command *logpb.JobsCommand) bool {
	ended := s.Job(command.GetEnd().GetId())
	return command.GetIntent() != nil || command.GetEnds() != nil || command.GetHalt() != nil || ended != nil && ended.Kind != Compaction
}

// Halt says why the cluster refuses all changes. It is empty if it does not.
func (v *View) Halt() string { return v.halt }

func (v *View) halted() error {
	if v.halt == "" {
		return nil
	}
	return model.Refuse(model.Precondition, "the cluster is halted until it is restored: %s", v.halt)
}

// checkTerm refuses a command that reached the log in a later term than the one that decided it.
func checkTerm(term uint64, env Env) error {
	if term != env.At.Term {
		return model.Refuse(model.Fenced, "the command is of term %d, but the log is in term %d", term, env.At.Term)
	}
	return nil
}

// without copies a list, since views may share it, and leaves out the items that match.
func without[T any](list []T, match func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), match)
}

// appendLatest copies a list, adds an item, and forgets the oldest beyond the limit.
func appendLatest[T any](list []T, item T, limit int) []T {
	return append(slices.Clone(list[max(0, len(list)+1-limit):]), item)
}
