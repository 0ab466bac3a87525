// Package maintenance carries out retention, rollups, deletes, garbage collection and the orphan
// sweep on the leading writer, and compaction on compactors.
//
// Every job of a leader takes the same four steps (see leader.carryOut):
//
//  1. Intend: commit the job, with the fresh keys it will write or the dead keys it will delete.
//  2. Gate: swap the head object. A higher term there ends this leader's maintenance.
//  3. Act: create the reserved keys, or delete the dead ones.
//  4. Land: commit the result. This is the only point at which a job takes effect.
//
// S3 cannot tie one key to another, so a leader may pause between gate and act and wake in a later
// term. Its successor therefore seals each key that an open job reserved, with an empty object,
// before it swaps the head, and the late write gets 412. A late delete needs no fence: its keys can
// never be live again.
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

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// Deps is the node that maintenance runs on.
type Deps struct {
	Node    string
	Replica Replica
	// Bucket is the node's queue, of any class.
	Bucket transfer.Store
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

// Term is one term of a leader that has applied an entry of it. Propose never commits in another.
type Term interface {
	Log
	Term() uint64
	// AwaitArchived returns nil once a restore would replay the log up to a saved index.
	AwaitArchived(ctx context.Context, index uint64) error
	// ArchiveNeedsCheckpoint reports whether the archive cannot go on until a new checkpoint has landed.
	ArchiveNeedsCheckpoint() bool
	// CheckArchiveEnd returns nil if the bucket shows just now that the archive has no fence, and nothing that this log lacks.
	CheckArchiveEnd(ctx context.Context) error
	// Behind says why this node is not doing work that is due, or with "" that it is again. Each call
	// holds until the next.
	Behind(reason string)
}
