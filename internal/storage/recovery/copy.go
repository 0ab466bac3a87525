package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// copyAttempts bounds how often one object is copied again because a delete has overtaken it.
const copyAttempts = 8

// outcome is what became of one object. It is zero if the object had nothing to add.
type outcome struct {
	taken bool
	rows  uint64
	// left says why some of its rows, or all, were not taken, and safe that to delete it loses nothing all the same.
	left string
	safe bool
	// doubt says why its rows may not be as they were answered.
	doubt string
}

// take returns an error only if it is worth trying again.
func (t *taker) take(ctx context.Context, now present, o Object) (outcome, error) {
	file, err := t.describer.Describe(ctx, t.reader, o.Key, o.Bytes)
	if isRefusal(err) && (o.Fate == Replaced || o.Fate != Listed && t.rollups[path.Dir(o.Key)]) {
		return outcome{}, nil
	}
	var result outcome
	if err == nil && t.wanted(o, file) {
		result, err = t.add(ctx, now, o, file)
	}
	if isRefusal(err) || errors.Is(err, model.ErrNoObject) {
		return outcome{left: err.Error()}, nil
	}
	return result, err
}

func isRefusal(err error) bool {
	reason := reasonOf(err)
	return reason == model.Invalid || reason == model.Precondition
}

func reasonOf(err error) model.Reason {
	if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		return refusal.Reason
	}
	return ""
}

// isMerge reports whether a job made a described file out of others.
func isMerge(file model.File) bool { return file.Index != 0 && file.AsOf == 0 }

// wanted reports whether an object may hold rows that no other gives. Nothing shows which deletes a merge has heeded,
// unless a state has listed it, so its inputs are the better record.
func (t *taker) wanted(o Object, file model.File) bool {
	if o.Fate == Replaced {
		return slices.ContainsFunc(t.report.Returning, func(r Range) bool { return r.Table == file.Table && r.span().Overlaps(file.Span) })
	}
	return o.Fate == Listed || o.Sole || !isMerge(file)
}

// add commits a copy of an object that heeds every delete which was saved before that commit.
func (t *taker) add(ctx context.Context, now present, o Object, described model.File) (outcome, error) {
	origins, err := t.originsOf(ctx, now, described)
	if err != nil {
		return outcome{}, err
	}
	var stale []model.File // a copy that has missed a delete
	for range copyAttempts {
		file, result := now.prepare(o, described)
		copied, err := t.rewrite(ctx, file)
		result.rows, result.taken = copied.Rows, copied.Rows > 0 || result.left == ""
		if err != nil || t.dryRun {
			return result, missed(stale, err)
		}
		change := model.Change{Remove: stale}
		if len(copied.Body) > 0 {
			id := model.NewIDAt(t.host.Now())
			change.Add = []model.File{copied.File(id, t.executor.Key(file.Table, file.Shard, id), file.Table)}
			change.Add[0].Shard, change.Origins = file.Shard, origins
			if _, err := t.store.Create(ctx, change.Add[0].Key, copied.Body); err != nil {
				return result, missed(stale, err)
			}
		}
		var done bool
		if now, stale, done, err = t.commit(ctx, now, file, change); done || err != nil {
			return result, missed(stale, err)
		}
	}
	return outcome{}, missed(stale, model.Refuse(model.Conflict, "deletes keep coming while %s is being copied", o.Key))
}

// originsOf returns the origin of a write, if its table has none: the lost history had kept the table to it.
func (t *taker) originsOf(ctx context.Context, now present, file model.File) (map[string]string, error) {
	describer, can := guard.As[model.OriginDescriber](t.describer)
	if !can || file.AsOf == 0 || now.view.Level() < level.Three || now.view.Jobs().Table(file.Table).Origin != "" {
		return nil, nil
	}
	origin, err := describer.DescribeOrigin(ctx, t.reader, file)
	if origin == "" {
		return nil, err
	}
	return map[string]string{file.Table: origin}, err
}

// missed makes an error say that a copy with erased rows is live, if one is. It then does not read as a refusal.
func missed(stale []model.File, err error) error {
	if err == nil || len(stale) == 0 {
		return err
	}
	return fmt.Errorf("repeat the latest deletes of table %q, which came just before %s was added: %v", stale[0].Table, stale[0].Key, err) //nolint:errorlint // see above
}

// commit saves a change whose copy of a file heeds the deletes of heeded. If that is not done, as another delete
// has come, it returns what to copy by, and the copy that must be replaced if one is live.
//
// From level 4 the log itself holds a change to the index as of which it was made. Below that, it is checked
// before and after.
func (t *taker) commit(ctx context.Context, heeded present, file model.File, change model.Change) (now present, stale []model.File, done bool, err error) {
	if len(change.Add)+len(change.Remove) == 0 {
		return heeded, nil, true, nil
	}
	if now, err = t.look(ctx); err != nil || now.overtakes(heeded, file, math.MaxUint64) {
		return now, change.Remove, false, err
	}
	for i := range change.Remove {
		now.view.Jobs().Table(file.Table).Annotate(&change.Remove[i])
	}
	if change.ID = model.NewIDAt(t.host.Now()); now.view.Level() >= level.Four && len(change.Remove) == 0 {
		change.AsOf = now.view.Position().Index
	}
	at, err := t.host.Commit(ctx, change)
	switch {
	case reasonOf(err) == model.Conflict:
		return now, change.Remove, false, nil
	case err != nil:
		return now, change.Remove, false, err
	case change.AsOf != 0 || len(change.Add) == 0:
		return now, nil, true, nil
	}
	change.Add[0].Index = at.Index
	if now, err = t.look(ctx); err != nil || now.overtakes(heeded, file, at.Index) {
		return now, change.Add, false, err
	}
	return now, nil, true, nil
}

// overtakes reports whether a delete of a file's rows came after an earlier look, and before an index.
func (p present) overtakes(earlier present, file model.File, before uint64) bool {
	return slices.ContainsFunc(p.deletes, func(d Delete) bool {
		_, reaches := d.spanIn(file)
		return reaches && earlier.view.Position().Index < d.Index && d.Index < before
	})
}

// spanIn returns where the delete takes rows of a file that is older than it.
func (d *Delete) spanIn(file model.File) (span model.Span, reaches bool) {
	switch {
	case d.Table == file.Table && (d.Shard == nil || *d.Shard == file.Shard):
		span = d.span()
	case d.root() == file.Table:
		span = d.windows(d.Window)
	default:
		return span, false
	}
	return span, span.Min <= span.Max && span.Overlaps(file.Span)
}

// prepare ranks a described file, and hides what may not be taken of it.
func (p present) prepare(o Object, described model.File) (file model.File, result outcome) {
	var doubts, left []string
	switch ranked := described.Index != 0; {
	case o.Fate == Listed:
	case isMerge(described):
		if o.Seen = 0; o.Fate != Replaced {
			doubts = append(doubts, "it is a merge that no checkpoint lists, and some of its inputs may be gone, so a write of the same seconds may rank wrongly against it")
		}
	case o.Fate == Unsure:
		doubts = append(doubts, "nothing shows whether its write was saved")
	case o.Fate == Replaced && !ranked:
		doubts = append(doubts, "its place among the other writes is not known")
	}
	if o.Fate != Listed {
		o.Seen = cmp.Or(described.AsOf, o.Seen)
	}
	file = described
	file.Index, file.AsOf = o.Index, 0
	for i := range p.deletes {
		d := &p.deletes[i]
		span, reaches := d.spanIn(file)
		if !reaches || !d.follows(o) {
			continue
		}
		file.PendingDeletes = append(file.PendingDeletes, model.Delete{ID: d.id(), Index: d.Index, Span: span, Tags: d.Tags})
		if d.Table != file.Table && len(d.Beside) > 0 {
			doubts = append(doubts, fmt.Sprintf("%q lack what the delete at index %d took from %q", d.Beside, d.Index, d.Table))
		}
	}
	for _, expired := range o.Expired {
		file.Expired = append(file.Expired, expired.span())
	}
	policy := p.view.Jobs().Policy(file.Table, p.view, jobs.Clock(p.view.Clock()))
	open := file.Span
	if policy.Cutoff > open.Min {
		open.Min, file.Expired = policy.Cutoff, append(file.Expired, jobs.Through(policy.Cutoff-1))
		left = append(left, "its rows before "+jobs.FormatTime(policy.Cutoff)+" have expired")
	}
	if closed, why := closedSpans(policy.Door, open); why != nil {
		file.Expired, left = append(file.Expired, closed...), append(left, why.Error())
	}
	return file, outcome{left: strings.Join(left, "; "), doubt: strings.Join(doubts, "; ")}
}

// closedSpans returns the parts of a span that take no more rows, and the reason for one of them.
func closedSpans(door model.Door, span model.Span) (closed []model.Span, why error) {
	for rest := []model.Span{span}; len(rest) > 0; {
		span, rest = rest[len(rest)-1], rest[:len(rest)-1]
		if span.Min > span.Max {
			continue
		}
		part, reason := door.Closed(span)
		if reason == nil {
			continue
		}
		closed, why = append(closed, part), cmp.Or(why, reason)
		if part.Min > span.Min {
			rest = append(rest, model.Span{Min: span.Min, Max: part.Min - 1})
		}
		if part.Max < span.Max {
			rest = append(rest, model.Span{Min: part.Max + 1, Max: span.Max})
		}
	}
	return closed, why
}

// rewrite returns a refusal if the fault is the object's: every read of it was answered.
func (t *taker) rewrite(ctx context.Context, file model.File) (model.Output, error) {
	reader := &watched{Objects: t.reader}
	output, err := t.executor.Rewrite(ctx, reader, []model.File{file})
	if err != nil && ctx.Err() == nil && !reader.failed.Load() && reasonOf(err) == "" {
		err = model.Refuse(model.Invalid, "%v", err)
	}
	return output, err
}

// watched notes whether a read has failed.
type watched struct {
	model.Objects
	failed atomic.Bool
}

func (w *watched) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := w.Objects.GetRange(ctx, key, offset, length)
	if err != nil && ctx.Err() == nil { // The executor gives up its other reads when one shows damage.
		w.failed.Store(true)
	}
	return data, err
}
