package model

import (
	"context"
	"errors"
	"time"
)

// RollupShard is the shard of every file that a rollup writes.
const RollupShard = "_rollup"

// Executor is the part of maintenance that knows a database's file format. It only reads: Keelson
// uploads what it returns, under a key that the log has reserved, so no executor can write around
// the fence. Its methods are called concurrently, and may be called again for the same work.
//
// Every read of an input must leave out the rows that its PendingDeletes and Expired spans hide.
// An output is added at a later index than files that were not among its inputs. A format in which
// later files override earlier ones must therefore store each row's original Index in the output.
type Executor interface {
	// Owns reports whether the executor can read the file. It is given no other input.
	Owns(File) bool
	// Key names a new object. The last segment must start with id.
	Key(table, shard string, id ID) string
	// Rollup aggregates the rows within task.Span, by window. The output replaces all earlier
	// rollup rows within task.Span, and its own span must lie within it.
	Rollup(ctx context.Context, objects Objects, task RollupTask) (Output, error)
	// Rewrite copies the visible rows of files of one table and shard into one file. It serves
	// both deletes and compaction. The output's span must lie within the hull of the inputs'.
	Rewrite(ctx context.Context, objects Objects, inputs []File) (Output, error)
	// Pick chooses the files that are worth merging now, or none. The candidates are of one table
	// and shard, begin in the same hour, and are ordered by time. It does no I/O.
	Pick(now time.Time, candidates []File) []File
}

// ErrNoObject says that a key is not in the bucket.
var ErrNoObject = errors.New("no such object")

// Objects reads the bucket.
type Objects interface {
	GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
}

// RollupTask is one window to aggregate, or a long stretch of windows that share their inputs.
type RollupTask struct {
	Table, Into string
	Window      time.Duration
	// Spec is that of the rollup, if the executor is a SpecChecker.
	Spec string
	// Details are those of the rollup's own policy. Rows that have some already, in the inputs, pass them on.
	Details Details
	// Span holds whole windows, aligned to the Unix epoch.
	Span Span
	// Inputs are the files of every shard that overlap Span. They may reach beyond it, and are
	// themselves rollups if Table is the target of another policy.
	Inputs []File

	// StripeTag and Stripes pick the series to aggregate. Only a Streamer is given less than all.
	StripeTag string
	Stripes   Stripes
	Budget    Budget
}

// RewriteTask asks for a copy of the visible rows of some files, all of one table and shard.
type RewriteTask struct {
	Inputs []File
	// StripeTag, if set, asks that the outputs share the series out by its stripes.
	StripeTag string
	// OnlyIfHidden allows the answer Unchanged, if no row of the inputs is hidden.
	OnlyIfHidden bool
	// Consecutive asks that the outputs share the rows out evenly, and that each is finished before the next begins.
	Consecutive bool
	Budget      Budget
}

// Budget is what a Streamer may use for one task.
type Budget struct {
	// Memory is in bytes, or zero to leave it to the executor.
	Memory int64
	// Files is how many outputs the sink takes. Zero counts as one.
	Files int
	// Splittable says that Keelson can offer the task again in halves, and so allows ErrTooLarge.
	Splittable bool
	// Provisional is set on a splittable rollup that would first be tried again with more memory. ErrTooLarge is then
	// better than reading the inputs several times.
	Provisional bool
	// AsUsed is set on a provisional rollup for which no memory has been set aside, if the executor Grows. Memory is then
	// only its limit, and ErrTooLarge is the answer if the node has no more to give.
	AsUsed bool
}

// Output is a file to upload. One without a Body says that no row is left.
type Output struct {
	Body []byte
	Span Span
	Rows uint64
	Meta []byte
	// Stripes holds those of all of its rows, by the task's StripeTag.
	Stripes Stripes
}

// File describes the output once it has been uploaded.
func (o Output) File(id ID, key, table string) File {
	return File{ID: id, Key: key, Table: table, Span: o.Span, Rows: o.Rows, Bytes: uint64(len(o.Body)), Meta: o.Meta}
}
