package model

import "time"

// Policy is what a database must know of a table's policies when it writes files.
type Policy struct {
	// Cutoff is the earliest time that has not expired, or math.MinInt64. A file that ends before
	// it is refused.
	Cutoff int64
	// Window is the narrowest window of the table's rollups, or zero. Adding a file makes each window
	// that it spans due again, but for those in its Gaps.
	Window time.Duration
	// Grain is the window of the rollup that fills the table, or zero if it holds raw rows.
	Grain time.Duration
	// Raw is the raw table below a rollup, or empty.
	Raw string
	// HasFiles is set if the table itself has a file.
	HasFiles bool
	// RoundedUntil is zero unless windows that begin before it may stem from below level 3, which kept integers as doubles.
	RoundedUntil int64
	// StripeTag is the tag by which to spread the table's series over files, if one has been chosen.
	StripeTag string
	// Door knows where else a write is refused. It is nil if the node has no state.
	Door Door
	// Origin is what a change has named for the table, or empty.
	Origin string
	// DroppedAt is the index of the table's drop, if Origin holds only until that is final. Otherwise it is zero.
	DroppedAt uint64
	// Schema is that of the table, or of the raw table below a rollup.
	Schema *Schema
	// Full is set if the cluster has no room for the table's origin, and so refuses a change that names one.
	Full bool
	// Stale is set while the node is too far behind to know the policies, as when it has just
	// started. A write that it took then might hold expired rows, which no rollup would count.
	Stale bool
	// StaleNote is an ending for an error's message, if the node knows why it is behind.
	StaleNote string
}

// Door tells which times a table takes no write for, since a rollup could not count it.
type Door interface {
	// Closed returns a part of the span that is closed, and why. The reason is nil if none is. A
	// file that overlaps such a part is refused, even if it has no row there.
	Closed(Span) (part Span, reason error)
}
