package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// prepare ranks a described file, and hides what has been deleted of it. It returns the spans in which its rows can be added:
// those that take writes, and those in which a frozen window will not count them.
func (p present) prepare(o Object, described description) (file model.File, open, frozen []model.Span, result outcome) {
	file = described.File
	file.Index, file.AsOf = o.Index, 0
	for _, expired := range o.Expired {
		file.Expired = append(file.Expired, expired.span())
	}
	doubts, left := slices.Concat(doubtsOf(o, described), p.hideDeleted(&file, o, described)), []string{}

	if len(p.view.Jobs().Table(file.Table).Targets) > 0 && p.drops(file) { // Its rollups stay, and can never count these rows.
		result.lacking = append(result.lacking, rangeOf(file.Table, file.Span))
	}
	result.lacking = append(result.lacking, p.keptFromOthers(file)...)
	policy, kept := p.view.Jobs().Policy(file.Table, p.view, jobs.Clock(p.view.Clock())), file.Span
	door := p.view.Jobs().TakeBackDoor(file.Table, p.view)
	var uncounted []model.Span
	if policy.Cutoff > kept.Min {
		expired := []model.Span{spans.Clip(file.Span, spans.Through(policy.Cutoff-1))}
		// The rollups may outlive these rows. Retention takes them again once they have been counted.
		if kept.Min = policy.Cutoff; p.view.Level() >= level.Four && policy.Window != 0 {
			uncounted, expired, _ = divide(door, expired[0])
		}
		if len(expired) > 0 {
			left = append(left, "its rows before "+spans.FormatTime(policy.Cutoff)+" have expired")
		}
		for _, span := range expired {
			result.lacking = append(result.lacking, rangeOf(file.Table, span))
		}
	}
	open, closed, why := divide(door, kept)
	open = append(open, uncounted...)
	switch {
	case why == nil:
	case p.view.Level() >= level.Four && p.view.Jobs().Table(file.Table).Rollup == nil:
		frozen = closed
	default:
		left = append(left, why.Error())
		for _, span := range closed {
			result.lacking = append(result.lacking, rangeOf(file.Table, span))
		}
	}
	result.left, result.doubt = strings.Join(left, "; "), strings.Join(doubts, "; ")
	return file, open, frozen, result
}

// keptFromOthers returns where a delete on one rollup hides rows of a file that another rollup should count.
func (p present) keptFromOthers(file model.File) (ranges []Range) {
	for _, pending := range file.PendingDeletes {
		if pending.Span.Overlaps(file.Span) && slices.ContainsFunc(p.deletes, func(d Delete) bool { return d.Table != file.Table && len(d.Beside) > 0 && d.id() == pending.ID }) {
			ranges = append(ranges, rangeOf(file.Table, spans.Clip(pending.Span, file.Span)))
		}
	}
	return ranges
}

// drops reports whether a drop is among the deletes that are pending on a file.
func (p present) drops(file model.File) bool {
	return slices.ContainsFunc(p.deletes, func(d Delete) bool {
		return d.Drop && slices.ContainsFunc(file.PendingDeletes, func(pending model.Delete) bool { return pending.ID == d.id() })
	})
}

// doubtsOf says what the facts do not decide about an object.
func doubtsOf(o Object, described description) []string {
	switch {
	case o.Fate == Listed:
	case described.merge && o.Fate != Replaced:
		return []string{"it is a merge that no checkpoint lists, and some of its inputs may be gone, so a write or a delete of the same seconds may rank wrongly against it"}
	case o.Fate == Unsure:
		return []string{"nothing shows whether its write was saved"}
	case o.Fate == Replaced && described.Index == 0:
		return []string{"its place among the other writes is not known"}
	}
	return nil
}

// hideDeleted makes each delete that came after an object pending on its file.
func (p present) hideDeleted(file *model.File, o Object, described description) (doubts []string) {
	switch {
	case o.Fate == Listed:
	case described.AsOf != 0: // It says what a listing would have.
		o.Fate, o.Seen = Listed, described.AsOf
	case described.merge: // It may have been made of an older state than its id shows, but of none before its last row.
		o.Seen = described.Index
	}
	if described.anyShard {
		doubts = append(doubts, "nothing shows its shard, so it heeds the deletes of each, and is added to the one with no name")
	}
	for _, d := range p.deletes {
		if described.anyShard {
			d.Shard = nil
		}
		span, reaches := d.spanIn(*file)
		unheeded := described.merge && o.Since != 0 && d.Index >= o.Since && d.Index > o.Seen // whatever the clocks say
		spans := []model.Span{span}
		switch {
		case !reaches:
			continue
		case unheeded || d.follows(o):
		case !described.merge || d.Table == file.Table || !slices.ContainsFunc(d.Spared, file.Span.Overlaps):
			continue
		default:
			if spans = d.Spared; described.Index > d.Index {
				doubts = append(doubts, fmt.Sprintf("it may have rows from before the delete at index %d on %q, so it loses any later ones there too", d.Index, d.Table))
			}
		}
		for _, span := range spans {
			file.PendingDeletes = append(file.PendingDeletes, model.Delete{ID: d.id(), Index: d.Index, Span: span, Tags: d.Tags})
		}
		if o.Fate != Listed && !described.merge && !d.Time.After(file.ID.Timestamp()) {
			doubts = append(doubts, fmt.Sprintf("the delete at index %d came within a second of its write, and counts as the later", d.Index))
		}
		if d.Table != file.Table && d.blind {
			doubts = append(doubts, fmt.Sprintf("its rows under the delete at index %d on %q are left out, or they would undo it", d.Index, d.Table))
		}
		if d.Table != file.Table && len(d.Beside) > 0 {
			doubts = append(doubts, fmt.Sprintf("%q lack what the delete at index %d took from %q", d.Beside, d.Index, d.Table))
		}
	}
	return doubts
}

// spanIn returns where the delete takes rows of a file that is older than it.
func (d *Delete) spanIn(file model.File) (span model.Span, reaches bool) {
	switch {
	case d.Table == file.Table && (d.Shard == nil || *d.Shard == file.Shard):
		span = d.span()
	case d.root() == file.Table:
		span = d.spanBelow()
	default:
		return span, false
	}
	return span, span.Min <= span.Max && span.Overlaps(file.Span)
}

// divide returns the parts of a span that take rows, those that take no more, and the reason for one of these.
func divide(door model.Door, span model.Span) (open, closed []model.Span, why error) {
	for rest := []model.Span{span}; len(rest) > 0 && span.Min <= span.Max; {
		span, rest = rest[len(rest)-1], rest[:len(rest)-1]
		if part, reason := door.Closed(span); reason == nil {
			open = append(open, span)
		} else {
			closed, why, rest = append(closed, part), cmp.Or(why, reason), append(rest, without(span, part)...)
		}
	}
	return open, closed, why
}

// without returns what lies before and after a part of a span.
func without(span, part model.Span) (rest []model.Span) {
	if span.Min < part.Min {
		rest = append(rest, model.Span{Min: span.Min, Max: part.Min - 1})
	}
	if span.Max > part.Max {
		rest = append(rest, model.Span{Min: part.Max + 1, Max: span.Max})
	}
	return rest
}
