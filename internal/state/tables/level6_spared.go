package tables

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A delete from below level 7 that named a rollup has spared the rollups beside it, and any raw rows that a restore has
// brought back. Its caller may have wanted that, so nothing takes them unasked. But its points are not erased while they stay.

// MaySpare reports whether a delete is such a one.
func MaySpare(erasure *logpb.Erasure) bool {
	record := erasure.Record
	return len(record.GetOnlyThrough()) > 0 && record.MinTime <= record.MaxTime
}

// Spared yields the tables that such a delete has not reached, and that have or had its points. Each comes with another
// delete that takes those from it, or with nil if there is none.
func (v *View) Spared(erasure *logpb.Erasure, files jobs.Lister) iter.Seq2[string, *logpb.Erasure] {
	return func(yield func(string, *logpb.Erasure) bool) {
		if !MaySpare(erasure) {
			return
		}
		record := erasure.Record
		for _, table := range append([]string{record.Raw}, v.RollupsAbove(record.Raw)...) {
			source := v.SourceOf(table)
			if garbage.PartOf(erasure, table) >= 0 || slices.Contains(source.Chain, record.Named) {
				continue
			}
			other := v.completing(erasure, source)
			rows := spans.Align(spans.Of(record), max(int64(source.Window), 1))
			if (other != nil || hasFiles(files, table, rows)) && !yield(table, other) {
				return
			}
		}
	}
}

// completing returns the first delete that takes all of an old one's points from some rows, or nil.
func (v *View) completing(old *logpb.Erasure, from erasures.Source) (first *logpb.Erasure) {
	for other := range v.Erasures() {
		if other.Record == nil || garbage.PartOf(other, from.Chain[0]) < 0 {
			continue
		}
		// A delete that named a rollup froze it for good, but a raw table may have been written again since its own.
		lasts := other.Delete.Index > old.Delete.Index || other.Record.Named != other.Record.Raw
		taken, finding := erasures.TakenFrom(other, from)
		takesAll := finding == erasures.Exact && taken.Covers(spans.Of(old.Record)) && picksAllOf(other, old)
		if lasts && takesAll && (first == nil || other.Delete.Index < first.Delete.Index) {
			first = other
		}
	}
	return first
}

// picksAllOf reports whether one delete picks every series that another does, which names no shard.
func picksAllOf(wide, narrow *logpb.Erasure) bool {
	for _, tag := range wide.Delete.Tags {
		isSame := func(other *logpb.RowDelete_Tag) bool {
			return other.Name == tag.Name && model.HashTag(tag.Key, other.Value) == tag.Value
		}
		if !slices.ContainsFunc(narrow.Delete.Tags, isSame) {
			return false
		}
	}
	return wide.Record.Shard == nil
}
