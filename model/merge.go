package model

import "time"

// Merger is a Streamer that plans merges which share their series out by stripes, or reach across hours.
// Keelson calls it in place of Pick.
type Merger interface {
	// PickMerge chooses the files that are worth merging now, or none. It does no I/O.
	PickMerge(Offer) Merge
}

// The periods, aligned to the Unix epoch, by which files are offered to a Merger. Any but an hour is
// offered only once it has ended, and not if it has over MaxOffered files. An hour with more is offered in parts.
const (
	MergeShift = 4 * time.Hour
	MergeDay   = 24 * time.Hour
	MergeMonth = 32 * MergeDay
	MaxOffered = 8192
)

// Offer is files of one table and shard that may be merged.
type Offer struct {
	Now time.Time
	// Files begin in the same hour, shift, day or month, and are ordered by time.
	Files []File
	// StripeTag is what the merge's task will name. If it is empty, the executor may choose one.
	StripeTag string
}

// Merge is a choice among the files of an Offer. It may be of one file, to split that.
type Merge struct {
	Inputs []File
	// Files is how many outputs it may have, up to StripeCount. Zero counts as one.
	Files int
}
