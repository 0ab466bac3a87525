package model

import (
	"context"
	"iter"
	"time"
)

// State is the catalog at one index. It never changes, so an answer that reads several tables from it sees every
// change in all of them or in none. Holding it keeps that version of the catalog in memory.
type State interface {
	// Read labels the state as of the time when it was taken.
	Read() Read
	// Files lists a selection. One with no span is of all time. Whatever can fail does so before it returns.
	Files(context.Context, Selection) (iter.Seq[File], error)
	// Tables names, in order, the tables that have a file.
	Tables(context.Context) ([]string, error)
	// Lineage places a table among its rollups.
	Lineage(table string) Lineage
	// Coverage says how much a table holds of the points that were saved for a span. The zero span is all time.
	Coverage(table string, span Span) Coverage
}

// Lineage links a table to its source and its rollups.
type Lineage struct {
	// Source is the table of which this one is a rollup, with windows of Grain. Both are zero for raw rows.
	// The copy of a rollup has only a Grain.
	Source string
	Grain  time.Duration
	// OldCopy is set for the copy of a rollup that an earlier release made, until an operator has declared its Grain.
	OldCopy bool
	// Cleared is set if that rollup makes no more windows.
	Cleared bool
	// DropIsRevocable is set while the table keeps files only so that its drop can be undone. It may have newer ones too.
	DropIsRevocable bool
	// Details are those that this rollup's own policy asks for.
	Details Details
	// Rollups names the tables whose source this one is.
	Rollups []string
	// RoundedUntil, Origin and StripeTag are as in a Policy.
	RoundedUntil int64
	Origin       string
	StripeTag    string
	// Schema is that of the raw table at the foot of the chain. It is nil if there is none, or if this table may have other names.
	Schema *Schema
}

// RefuseOldCopy is the answer to whatever depends on the windows of a table that is an OldCopy.
func RefuseOldCopy(table string) error {
	return Refuse(Precondition, "table %q is the copy of a rollup that an earlier release made, and does not say how long its windows are: "+
		"declare that with `keelson policy window TABLE LENGTH`", table)
}

// Coverage describes a span of a table. Its lists are in order, and those of a rollup hold whole windows.
type Coverage struct {
	// Whole holds the parts in which the table counts every point that was saved and has not been deleted.
	Whole []Span
	// Frozen holds the windows of a rollup that are never made again, as when their source has expired.
	Frozen []Span
	// Outdated holds those of them that are in fact to be made again, from rows that are past their retention and kept only for an undo.
	Outdated []Span
	// Widened holds the windows that would be whole, had a delete not taken more from them than from the tables below.
	Widened []Span
	// Surplus holds the windows that may count points which were deleted or overwritten in the raw table. None of them is whole.
	// Dropped holds those that count no point which was written since that table was last dropped.
	Surplus, Dropped []Span
	// SurplusOf, unless it is empty, confines the surplus to the series that carry one of these sets of tags.
	SurplusOf []map[string]string
	// Expired holds the times that the table's retention has ever passed.
	Expired []Span
	// TextsUnknown says that a window which may answer for the span stems from below level 3, and that nobody has vouched
	// for it. It may have counted strings as zeros.
	TextsUnknown bool
	// WholeUntil is as in a Read.
	WholeUntil time.Time
}
