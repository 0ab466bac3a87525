package model

import (
	"math"
	"time"
)

// UnknownStaleness is the bound of a node that has confirmed nothing. It exceeds every limit.
const UnknownStaleness time.Duration = math.MaxInt64

// Freshness is what a read demands. The zero value takes whatever the node has.
type Freshness struct {
	Linearizable bool
	// MinIndex makes the read wait until the node has applied it.
	MinIndex uint64
	// MaxStaleness is nil for no limit.
	MaxStaleness *time.Duration
}

// Read labels an answer with the state it was read from.
type Read struct {
	Position
	// Staleness is an upper bound: the answer holds every change saved this long before it.
	Staleness    time.Duration
	Linearizable bool
	// FreshAt is a time of the cluster's before which every saved change is in the answer, or zero if Staleness is unknown.
	// Unlike that it rests on no clock of the node, which may have stood still. It trails by a fraction of a second.
	FreshAt time.Time
	// WholeUntil is set in the listing of a rollup's table. Before it, the selected span counts every point
	// that was saved below that table, through the whole chain, as of Index.
	WholeUntil time.Time
}
