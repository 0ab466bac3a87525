// Package engine is the thin time-series database built into Keelson. It stores InfluxDB line
// protocol as Parquet, answers aggregate queries, and executes rollups, deletes and compaction.
// It uses only Keelson's public packages, as any other database would.
//
// A point is the value of one field of one series at one time. When it is written twice, the
// write with the higher log index wins.
package engine

import "github.com/tidewell-grid/keelson/engine/internal/query"

// The reasons for which a query fails whole rather than give part of an answer, or an imprecise one.
const (
	// ObjectGone says that a listed file is not in the bucket, as on a reader that is staler than
	// the delete grace.
	ObjectGone = query.ObjectGone
	// ForeignFile says that the range holds a file that the engine did not write and cannot read.
	ForeignFile = query.ForeignFile
	// Inexact says that the answer has an integer that no double holds, and the query did not ask for exact ones,
	// or that an old window has made it imprecise, and the query did not allow that.
	Inexact = query.Inexact
)
