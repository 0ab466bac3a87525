// Package maintenance carries out retention, rollups, deletes, garbage collection and the orphan
// sweep on the leading writer, and compaction on compactors.
//
// A leader takes each job through the four steps of package fence (see leader.carryOut), and first seals what earlier
// terms have left open (see leader.takeOver).
//
// A leader that does not get due work done says so (Term.Behind), and a trial shows whether a follower
// would do better (Runner.Trial and Runner.Match). Whether the lead then moves is not decided here.
//
// The code is blocking and straight-line, and reaches time, concurrency and randomness only through
// machine.Runtime, so that a simulator can run it deterministically.
package maintenance

import (
	"context"
	"log/slog"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// Deps is the node that maintenance runs on.
type Deps struct {
	Node    string
	Replica Replica
	// Bucket is the node's queue, of any class.
	Bucket transfer.Store
	// Versions is nil for a store that keeps none.
	Versions bucket.Versions
	// Probed is set if Bucket has passed bucket.Probe. Otherwise no work is done until it has.
	Probed bool
	// Executor is nil on a node that can read no file.
	Executor model.Streamer
	// Resources sizes the work, and defaults to a modest budget. Only the executor waits for it, since a simulator
	// could not see that wait.
	Resources model.Resources
	Runtime   machine.Runtime
	Logger    *slog.Logger
	// Fenced, unless it is nil, is called whenever the bucket or the log refuses a write because
	// its job or term has ended.
	Fenced func()
	// FoldsAll has even the smallest windows folded, so that a test with little data reaches that path.
	FoldsAll bool
	// Heir reports whether this writer is likely to lead next, and so is to fold as a follower. If it is nil or FoldsAll is set, every writer is.
	Heir func() bool
	// Warmth, unless it is nil, is told the state of a writer's folds at each tick.
	Warmth func(Warmth)
	// Backlog, unless it is nil, is told how many files a compactor would merge if it had the room.
	Backlog func(files int)
}

// Replica is the node's copy of the state.
type Replica interface {
	View() *state.View
	WaitApplied(ctx context.Context, index uint64) error
	// Watch is that of package replica.
	Watch(table string, afterIndex uint64) (events []model.Event, through uint64, err error)
}

// Log commits commands. After any error but a *model.Refusal, the outcome is unknown.
type Log interface {
	Propose(ctx context.Context, command []byte) (model.Position, error)
}

// Term is one term of a leader.
type Term interface {
	fence.Term
	// Behind says why this node is not doing work that is due, or with "" that it is again. Each call
	// holds until the next.
	Behind(reason string)
}
