package model

import "context"

// Folder is a Streamer that can sum a window's files as they land, so that little is left to read
// when the window is due.
type Folder interface {
	// BeginFold does no I/O, and ignores the task's Inputs.
	BeginFold(RollupTask) Fold
}

// Fold is a rollup under way. It is only a cache: whichever files it was given, in whatever order and
// with whatever errors, Finish puts out what StreamRollup would. Its methods may be called
// concurrently.
type Fold interface {
	// Add sums the files, as listed, that it does not know yet. A backlog is best given in one call.
	// After ErrTooLarge the fold holds nothing, and is of no more use.
	Add(ctx context.Context, objects Objects, files ...File) error
	// Replace says that a merge or a rewrite has put the outputs in the place of the inputs, which spares
	// reading them. It does no I/O. Each input must carry the PendingDeletes and Expired with which it was
	// last listed: the fold cannot tell otherwise which rows were left out.
	Replace(inputs, outputs []File)
	// Finish waits for the calls of Add that are under way. It reads the task's Inputs that it does not know,
	// and sums again the series that a newer delete or an overwrite has changed. It starts afresh if it has
	// summed a file that is not among the Inputs and was not replaced, or was begun for other windows or
	// stripes. The fold can then be added to, and finished again.
	Finish(ctx context.Context, objects Objects, task RollupTask, sink Sink) error
	// Size estimates its memory in bytes.
	Size() int64
}

// StripedFold is a Fold that keeps the sums of each stripe apart, by the StripeTag that it was begun with. So a
// change that sums cannot take costs only the stripes that it touches, and sums that do not all fit are kept in part.
// Finish may be given some of the stripes, with the Inputs of all, and reads those that the fold lacks.
type StripedFold interface {
	Fold
	// Update does the reading that Finish would do for these Inputs, in as many stripes as fit.
	Update(ctx context.Context, objects Objects, inputs []File) error
	// Limit sets its memory in bytes, and drops the stripes that no longer fit.
	Limit(ctx context.Context, bytes int64) error
	// Stripes returns how many it has the sums of.
	Stripes() int
	// Close gives up the sums, and whatever the fold shares with others. It does not wait for the calls under way,
	// and may be called again. Finish still works, by reading all of its Inputs.
	Close()
}

// DraftingFold is a StripedFold that can do a part of Finish beforehand. Add may also give it the outputs of a job that has
// yet to land, as they will be listed but for their indexes and deletes.
type DraftingFold interface {
	StripedFold
	// Draft encodes some of the outputs of the sums as they are, for a Finish whose budget has so many files. It does no I/O,
	// takes only a moment, and reports whether nothing is left to encode. Finish uses what is still right by then.
	Draft(ctx context.Context, files int) (done bool, err error)
}
