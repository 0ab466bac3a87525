package model

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// Streamer is an Executor that works within a budget, on some of a table's stripes, and hands over
// its outputs as it makes them. Keelson then calls neither Rollup nor Rewrite. The rules of Executor
// still hold, and after an error nothing that the sink was given is used.
type Streamer interface {
	Executor
	// Abilities never changes.
	Abilities() Abilities
	// StreamRollup is Rollup. No field of a series may be in two outputs for the same window.
	StreamRollup(ctx context.Context, objects Objects, task RollupTask, sink Sink) error
	// StreamRewrite is Rewrite. No series may be in two outputs at the same time.
	StreamRewrite(ctx context.Context, objects Objects, task RewriteTask, sink Sink) (Rewritten, error)
}

// Abilities is what Keelson may rely on in a Streamer.
type Abilities struct {
	// KeepsTags says that a rollup's rows carry the tags of the rows that they count. Only then can
	// a delete by tag reach a rollup whose raw data has expired.
	KeepsTags bool
	// Stripes says that it heeds a task's StripeTag and Stripes.
	Stripes bool
	// Carries says that a rollup's inputs may include files of its own target, whose rows it puts out unchanged. One task
	// then takes many windows that lie apart.
	Carries bool
	// Grows says that it heeds a Budget's AsUsed, so that many of a backlog's jobs may run at once.
	Grows bool
	// Private says that only the database makes its files, so that the ingest right may commit none of them.
	Private bool
	// Shares says that it indexes deletes, so that a rollup's inputs may be listed with Selection.Sharing.
	Shares bool
}

// ErrTooLarge asks for a task in smaller parts. It is allowed only if the Budget is Splittable.
var ErrTooLarge = errors.New("the task is too large for its budget")

// ErrCopyTooLarge says that the copy of one file cannot be held in the outputs that its Budget allows. The job fails, and
// the next attempt allows the most outputs.
var ErrCopyTooLarge = errors.New("the copy is far larger than its input")

// Sink takes a task's outputs. Several may be under way at once.
type Sink interface {
	// Create begins an output. Call it only once there is a row to write.
	Create() (OutputWriter, error)
}

// OutputWriter takes the bytes of one output. Write may wait for the bucket.
type OutputWriter interface {
	io.Writer
	// Finish appends the output's Body, which may be empty, and ends it. Like Write, it keeps none of the caller's memory.
	Finish(Output) error
}

// Rewritten accounts for the rows that a rewrite read and did not write.
type Rewritten struct {
	// Unchanged says that no row was hidden, and that the inputs are to stay as they are.
	Unchanged bool
	// Deleted counts rows under the Index of the first pending delete that hides them.
	Deleted map[uint64]uint64
	// Expired rows were hidden only by an expiry.
	Expired uint64
	// Merged rows were overridden by others, or became part of them.
	Merged uint64
	// Uncounted says that the executor keeps no such account.
	Uncounted bool

	// StripeTag is the tag by which the executor chose to share out the series, if its task named none and
	// allowed several files. It becomes the table's.
	StripeTag string
}

// Check returns an error unless the account explains why the outputs have so many rows. Without an
// account, or if an input states no rows, it can only tell that rows which nothing hides have not all vanished.
func (r Rewritten) Check(inputs []File, outputs []Output) error {
	var read, written uint64
	var hiding bool
	counted := !r.Uncounted
	for i := range outputs {
		written += outputs[i].Rows
	}
	for i := range inputs {
		read, counted = read+inputs[i].Rows, counted && inputs[i].Rows > 0
		hiding = hiding || len(inputs[i].PendingDeletes)+len(inputs[i].Expired) > 0
	}
	hidden := r.Expired
	for _, rows := range r.Deleted {
		hidden += rows
	}
	switch {
	case r.Unchanged:
		return nil
	case !hiding && (hidden > 0 || read > 0 && len(outputs) == 0):
		return fmt.Errorf("a rewrite kept %d of %d rows, of which no delete or expiry hides any", written, read)
	case counted && read != written+hidden+r.Merged:
		return fmt.Errorf("a rewrite's rows do not add up: its inputs have %d, but it wrote %d, hid %d and merged %d", read, written, hidden, r.Merged)
	}
	return nil
}

// Comparer is an Executor that can tell whether a compactor's outputs may take the place of its inputs. A writer
// asks it before a merge lands. Any other executor rewrites the inputs, and unless that gives the compactor's very
// bytes, the writer lands a merge of its own.
type Comparer interface {
	// Compare returns an error unless every read of the outputs gives what it gives of the inputs, beside any
	// other files. Nothing that the outputs state of themselves can be trusted, and they have no Index yet.
	Compare(ctx context.Context, objects Objects, inputs, outputs []File) error
}

// Matcher is an Executor that can tell what a delete would take, before it is ordered.
type Matcher interface {
	// Match counts the visible rows of the files that the delete would hide.
	Match(ctx context.Context, objects Objects, files []File, d Delete) (Match, error)
}

// Match is what a delete would take from some files.
type Match struct {
	Rows uint64
	// Fields holds those of the delete's tags that are fields in the files, and tags in none.
	Fields []string
}

// Counter is an Executor whose rows may overwrite each other, so that a table has fewer than its files state.
type Counter interface {
	// Count returns about how many visible rows the files have, with each that was written twice counted once.
	Count(ctx context.Context, objects Objects, files []File) (uint64, error)
}

// StreamerOf returns the executor itself if it is a Streamer, and otherwise one with no Abilities
// that passes each whole output on. It returns nil for nil.
func StreamerOf(executor Executor) Streamer {
	if streamer, ok := executor.(Streamer); ok || executor == nil {
		return streamer
	}
	return wholeOutputs{executor}
}

type wholeOutputs struct{ Executor }

func (wholeOutputs) Abilities() Abilities { return Abilities{} }

func (w wholeOutputs) StreamRollup(ctx context.Context, objects Objects, task RollupTask, sink Sink) error {
	if !task.Stripes.All() {
		return errors.New("this executor cannot roll up a part of the stripes")
	}
	output, err := w.Rollup(ctx, objects, task)
	if err != nil {
		return err
	}
	return put(sink, output)
}

func (w wholeOutputs) StreamRewrite(ctx context.Context, objects Objects, task RewriteTask, sink Sink) (Rewritten, error) {
	output, err := w.Rewrite(ctx, objects, task.Inputs)
	if err != nil {
		return Rewritten{}, err
	}
	return Rewritten{Uncounted: true}, put(sink, output)
}

func put(sink Sink, output Output) error {
	if len(output.Body) == 0 {
		return nil
	}
	writer, err := sink.Create()
	if err != nil {
		return err
	}
	return writer.Finish(output)
}
