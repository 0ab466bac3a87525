package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An adoption must know whether the rows of an original are still in its table. Jobs keep rows, but nothing says that a
// client's change does, nor which file has an original's. So a table remembers the times of the files that clients remove,
// once those may hold adopted rows.

// maxRemovals bounds those of a table. Beyond it the oldest two are joined, which can only claim less.
const maxRemovals = 64

// ClientRemoved reports whether a client's change after an index may have removed adopted rows within a span.
func (t *Table) ClientRemoved(span model.Span, after uint64) bool {
	return slices.ContainsFunc(t.removals, func(r *logpb.Stretch) bool { return r.Index > after && spans.Of(r).Overlaps(span) })
}

// noteRewritten takes the files that a job has replaced by others.
func (s *State) noteRewritten(files []model.File) {
	for i := range files {
		if s.level >= level.Six && model.IsAlias(files[i].Key) {
			s.edit(files[i].Table).rewroteOriginals = true
		}
	}
}

// noteRemoval takes the files that a client's change removes from one table.
func (s *State) noteRemoval(table string, files []model.File, env jobs.Env) {
	span := spans.Nowhere
	for i := range files {
		if s.Table(table).rewroteOriginals || model.IsAlias(files[i].Key) {
			span = spans.Hull(span, files[i].Span)
		}
	}
	if span == spans.Nowhere || s.level < level.Six {
		return
	}
	t := s.edit(table)
	t.removals = append(slices.Clip(t.removals), removal(span, env.At.Index))
	if len(t.removals) > maxRemovals {
		oldest, next := t.removals[0], t.removals[1]
		t.removals = t.removals[1:]
		t.removals[0] = removal(spans.Hull(spans.Of(oldest), spans.Of(next)), next.Index)
	}
}

func removal(span model.Span, index uint64) *logpb.Stretch {
	return &logpb.Stretch{MinTime: span.Min, MaxTime: span.Max, Index: index}
}
