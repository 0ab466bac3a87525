// Package jobs is the replicated record of maintenance jobs: those that are open, those that have failed, and the
// history of what landed and what was ordered. What a job does when it lands is for packages tables and garbage.
//
// The protobuf messages that the state holds are immutable.
package jobs

import (
	"cmp"
	"iter"
	"strings"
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

// KindName returns a kind as users spell it.
func KindName(kind Kind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "JOB_KIND_"))
}

// Written names the table whose files a job changes.
func Written(job *logpb.Job) string { return cmp.Or(job.Into, job.Table) }

// The bounds on the state and on the cost of one command.
const (
	// MaxFiles bounds the files that one job removes, and the keys that it condemns.
	MaxFiles = 4096
	// MaxInputs bounds the files that one job of a delete names for rewriting.
	MaxInputs = 256
	// MaxOpen bounds the open jobs of each kind, so that no kind can crowd out another.
	MaxOpen = 1024

	maxSetbacks = 1024
	maxIntents  = 256
	maxRuns     = 100_000
	maxOrders   = 10_000
)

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

// Latest is a time that has passed even if the writers' clocks have been put back since.
func (c Clock) Latest() int64 { return max(c.Wall, c.Now, c.Horizon) }

// Lister lists live files in the order of their minTime.
type Lister interface {
	Files(model.Selection) iter.Seq[model.File]
}

// Finder finds a live file.
type Finder interface {
	Lookup(table string, id model.ID, span model.Span) (model.File, bool)
}

// Catalog is the files that a command acts on.
type Catalog interface {
	// Tables yields those that have a file.
	Tables() iter.Seq[string]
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
	// Copied is set for a change that is a part of a copy from a backup.
	Copied bool
	// Lost is set if the files that leave the catalog do so because their objects cannot be read.
	Lost bool
	// UndoWindow is the cluster's, and Revocable is set while an order is applied that gets it.
	UndoWindow time.Duration
	Revocable  bool
}

// CheckTerm refuses a command that reached the log in a later term than the one that decided it.
func CheckTerm(term uint64, env Env) error {
	if term != env.At.Term {
		return model.Refuse(model.Fenced, "the command is of term %d, but the log is in term %d", term, env.At.Term)
	}
	return nil
}
