package model

import (
	"context"
	"errors"
)

// Adder is a Streamer whose rollup may have several rows for one series and window, which every read adds up. So points that
// come after their window has landed are summed by themselves, and the window's earlier rows stay.
type Adder interface {
	// Add is StreamRollup for those points of the late Inputs that the rollup has not counted. It leaves out one that was only
	// sent again. It fails with ErrNoAddition if one replaces a counted point, or if it has another reason to make the windows again.
	Add(ctx context.Context, objects Objects, task AdditionTask, sink Sink) error
}

// AdditionTask asks for the rows that some late files add to a rollup.
type AdditionTask struct {
	RollupTask
	// Counted and Merged together hold every point that the rollup counts. The Merged files are no longer listed, and may
	// also show points that were deleted before then.
	Counted, Merged []File
}

// ErrNoAddition asks that a task's windows be made again from all of their inputs.
var ErrNoAddition = errors.New("the late points cannot be added to their windows")
