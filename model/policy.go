package model

import "time"

// Policy is what a database must know of a table's policies when it writes files.
type Policy struct {
	// Cutoff is the earliest time that has not expired, or math.MinInt64. A file that ends before
	// it is refused.
	Cutoff int64
	// Window is the table's rollup window, or zero. Adding a file makes each window that it spans
	// due again.
	Window time.Duration
	// Stale is set while the node is too far behind to know the policies, as when it has just
	// started. A write that it took then might hold expired rows, which no rollup would count.
	Stale bool
}
