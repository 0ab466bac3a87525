package adoption

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// never is later than every index.
const never = math.MaxUint64

// past tells, by the deletes that a state remembers, what has become of the rows of a kept original that has left the catalog.
type past struct {
	view *state.View
	// drops has, by table, the index of each finished drop or delete that took all of it.
	drops map[string][]uint64
	// deletes has those that are not shown to be drops. Their rows must not return.
	deletes []*logpb.Erasure
	// taken caches takenFrom.
	taken map[string][]taking
	// forgotten is an index after which every delete is remembered.
	forgotten uint64
	cutoffs   map[string]int64
}

// taking is what a delete may have taken from the adopted files of one table.
type taking struct {
	model.Delete
	// named is set if the delete named that table, and idle if it is shown to have taken nothing.
	named, idle bool
}

func pastOf(view *state.View) past {
	p := past{view: view, drops: map[string][]uint64{}, taken: map[string][]taking{}, cutoffs: map[string]int64{}}
	for _, erasure := range view.Deletes() {
		if !erasure.Record.Drop {
			p.deletes = append(p.deletes, erasure)
		}
		if erasure.Finished == 0 {
			continue
		}
		if erasures.Empties(erasure.Delete) {
			p.drops[erasure.Table] = append(p.drops[erasure.Table], erasure.Delete.Index)
		}
		if view.Jobs().ForgottenErasures() > 0 {
			p.forgotten = erasure.Finished // The last is the oldest.
		}
	}
	return p
}

// takenFrom includes the deletes that named a rollup of the table, which may have been all that was left of the rows.
func (p past) takenFrom(table string) []taking {
	taken, cached := p.taken[table]
	if cached {
		return taken
	}
	for _, erasure := range p.deletes {
		span, finding := erasures.TakenFrom(erasure, erasures.Raw(table))
		if finding == erasures.Unsure || finding != erasures.Untouched && erasure.Record.GetShard() == "" {
			d := model.Delete{Index: erasure.Delete.Index, Span: span, Tags: tables.Preview(erasure.Delete).Tags, TagKey: erasures.TagKey(erasure.Delete)}
			taken = append(taken, taking{d, erasure.Table == table, tookNothing(erasure)})
		}
	}
	p.taken[table] = taken
	return taken
}

// tookNothing reports whether a delete has finished, and met no row in its table or in a rollup of that.
func tookNothing(erasure *logpb.Erasure) bool {
	metRows := func(part *logpb.Erasure_Part) bool {
		return part.Rows > 0 || part.Files > 0 || part.Remade || part.Kept
	}
	return erasure.Finished != 0 && !slices.ContainsFunc(erasure.Parts, metRows)
}

// dropAfter returns the index of a table's first drop after another index, or never.
func (p past) dropAfter(table string, index uint64) uint64 {
	first := uint64(never)
	for _, drop := range p.drops[table] {
		if drop > index {
			first = min(first, drop)
		}
	}
	return first
}

// standingOf takes the rank at which the original was adopted.
func (p past) standingOf(table string, rank uint64, original *logpb.KeptOriginal) standing {
	gone := original.GetLost() || p.dropAfter(table, original.GetSeen()) != never
	switch {
	case gone && rank >= p.forgotten:
		return freed
	case !gone && p.accountsFor(table, rank, spans.Of(original)):
		return kept
	}
	return unaccounted
}

// accountsFor reports whether a table has rows within a span, or is not meant to keep any.
func (p past) accountsFor(table string, rank uint64, span model.Span) bool {
	if p.mayHaveLost(table, rank, span) {
		return false
	}
	for range p.view.Files(model.Selection{Table: table, Span: span}) {
		return true
	}
	return p.isSpent(table, rank, span)
}

// mayHaveLost reports whether rows of an original may have left a table other than by a delete. Nothing says which file has
// them, so any loss in the part that the retention keeps counts, and so does any file that a client has removed there.
func (p past) mayHaveLost(table string, rank uint64, span model.Span) bool {
	t, retained := p.view.Jobs().Table(table), model.Span{Min: max(span.Min, p.cutoffOf(table)), Max: span.Max}
	return retained.Min <= retained.Max && (t.HasLostRows(retained) || t.ClientRemoved(retained, rank))
}

// isSpent reports whether the retention or one delete has taken all of a span.
func (p past) isSpent(table string, rank uint64, span model.Span) bool {
	tookAll := func(d taking) bool { return d.named && d.Index > rank && len(d.Tags) == 0 && d.Span.Covers(span) }
	return span.Max < p.cutoffOf(table) || slices.ContainsFunc(p.takenFrom(table), tookAll)
}

func (p past) cutoffOf(table string) int64 {
	if _, cached := p.cutoffs[table]; !cached {
		p.cutoffs[table] = policyOf(p.view, table).Cutoff
	}
	return p.cutoffs[table]
}

// deletesFrom returns those that may have taken rows of an original: they came after its adoption. Its rows can outlive a drop,
// in a rollup or a backup's copy, so a delete after the drop is left out only if it took nothing.
// A restore repeats orders under new indexes, so that holds only after the last restore that went back. A drop that
// it has repeated may have preceded the adoption, and any earlier drop may be such a one.
func (p past) deletesFrom(table string, rank uint64, original *logpb.KeptOriginal) (deletes []model.Delete) {
	dropped, forked := p.dropAfter(table, original.GetSeen()), p.view.Jobs().Forked()
	for _, d := range p.takenFrom(table) {
		mayHaveTaken := !d.idle || d.Index <= forked || d.named && d.Index <= dropped
		if rank < d.Index && mayHaveTaken && d.Span.Overlaps(spans.Of(original)) {
			deletes = append(deletes, d.Delete)
		}
	}
	return deletes
}
