// Package erasures says what a delete has taken from rows that it never met: those of a backup, or of an adopted original.
//
// A delete takes points of one raw table, from that table and from every rollup of it. Its record names those points, and
// the windows that the caller chose to keep. A restore, a copy and an adoption all ask TakenFrom, and work nothing out from
// the policies that there were or are.
package erasures

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Source describes some rows of one table, which cannot be made again from any others.
type Source struct {
	// Chain holds their table, and then those that it was made from, down to the raw one.
	Chain []string
	// Window is zero for raw rows.
	Window time.Duration
}

// Raw returns the source of a table's raw rows.
func Raw(table string) Source { return Source{Chain: []string{table}} }

// Finding says what the span that TakenFrom returns is worth.
type Finding int

const (
	// Untouched rows have lost nothing, and the span is empty.
	Untouched Finding = iota
	// Exact means that the rows in the span which carry the delete's tags hold all of its points.
	Exact
	// Inexact means that the delete has taken points in the span, and that its tags and shard may not find them in these rows.
	Inexact
	// Unsure means that nothing shows whether it has taken points in the span.
	Unsure
)

// TakenFrom returns the times at which a delete takes its series from some rows. The erasure must have a record.
//
// A window is one row for each series, so the series goes from all of one that the delete cuts. It stays only if the
// caller chose to keep all that the delete met of that window.
func TakenFrom(erasure *logpb.Erasure, from Source) (model.Span, Finding) {
	record := erasure.Record
	span, finding := spans.Of(record), Exact
	switch {
	case span.Min > span.Max:
		return spans.Nowhere, Untouched
	case reaches(record, from):
		if !tellsPoints(erasure, from) {
			finding = Inexact
		}
	case mayReach(record, from):
		finding = Unsure
	default:
		return spans.Nowhere, Untouched
	}
	if from.Window > 0 {
		span = windowsTaken(erasure, from, finding)
	}
	if span == spans.Nowhere {
		return span, Untouched
	}
	return span, finding
}

// reaches goes by names. A table that has been dropped and made again is the same table to a later delete, since its old
// rows may have outlived the drop.
func reaches(record *logpb.DeleteRecord, from Source) bool {
	rollups := from.Chain[:len(from.Chain)-1]
	switch {
	case slices.Contains(rollups, record.Named):
		return true
	case len(record.OnlyThrough) > 0:
		return slices.Contains(record.OnlyThrough, from.Chain[0])
	}
	return slices.Contains(from.Chain, record.Raw)
}

// tellsPoints reports whether a delete's predicate finds its points in some rows. A rollup's rows mix the shards, and may
// have lost their tags.
func tellsPoints(erasure *logpb.Erasure, from Source) bool {
	record, table, recorded := erasure.Record, from.Chain[0], false
	for _, rollup := range record.Rollups {
		if rollup.Inexact && slices.Contains(from.Chain, rollup.Table) {
			return false
		}
		recorded = recorded || rollup.Table == table
	}
	if recorded || table == record.Raw {
		return true
	}
	return record.Shard == nil && (len(erasure.Delete.Tags) == 0 || !erasure.Delete.Opaque)
}

func windowsTaken(erasure *logpb.Erasure, from Source, finding Finding) model.Span {
	points := spans.Of(erasure.Record)
	touched := spans.Align(points, int64(from.Window))
	if finding != Exact || erasure.Delete.Cut != logpb.RowDelete_CUT_KEEP {
		return touched
	}
	kept := spans.TimelineOf(KeptIn(erasure.Record, from.Chain))
	_, cuts := spans.Split(points, int64(from.Window))
	return Without(touched, slices.DeleteFunc(cuts, func(cut model.Span) bool { return !kept.Covers(spans.Clip(cut, points)) }))
}

// KeptIn yields the windows that a delete left as they were in some rollups.
func KeptIn(record *logpb.DeleteRecord, tables []string) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for _, rollup := range record.Rollups {
			for _, window := range rollup.Kept {
				if slices.Contains(tables, rollup.Table) && !yield(spans.Of(window)) {
					return
				}
			}
		}
	}
}

// Without returns what is left of a span without some windows, each of which holds one of its ends. That may be spans.Nowhere.
func Without(span model.Span, ends []model.Span) model.Span {
	for _, window := range ends {
		switch {
		case window.Covers(span):
			return spans.Nowhere
		case window.Holds(span.Min):
			span.Min = window.Max + 1
		default:
			span.Max = window.Min - 1
		}
	}
	return span
}

// RollupOf returns the record of what a delete did to one rollup.
func RollupOf(table string, kept []model.Span, inexact bool) *logpb.DeleteRecord_Rollup {
	rollup := &logpb.DeleteRecord_Rollup{Table: table, Inexact: inexact}
	for _, window := range kept {
		rollup.Kept = append(rollup.Kept, &logpb.Span{MinTime: window.Min, MaxTime: window.Max})
	}
	return rollup
}

// TagKey returns the key under which a delete has only the hashes of its tags' values, or "".
func TagKey(d *logpb.RowDelete) string {
	if len(d.GetTags()) == 0 {
		return ""
	}
	return d.Tags[0].Key
}

// HashTags replaces the values of a delete's tags by their hashes under a key, unless they are hashed already.
func HashTags(tags []*logpb.RowDelete_Tag, key string) {
	for _, tag := range tags {
		if tag.Key == "" && tag.Name != model.SpecTag { // Only its text says which rows a spec picks.
			tag.Value = model.HashTag(key, tag.Value)
		}
		tag.Key = cmp.Or(tag.Key, key)
	}
}

// Empties reports whether a delete takes all of its table, as that of a drop does.
func Empties(d *logpb.RowDelete) bool {
	return spans.Of(d) == model.AllTime() && len(d.Tags) == 0 && d.Shard == nil
}
