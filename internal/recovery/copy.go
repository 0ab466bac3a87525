package recovery

import (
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
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
	// lacking holds where the rows that are left lie, as far as that is known.
	lacking []Range
	// doubt says why its rows may not be as they were answered.
	doubt string
}

func (o *outcome) addDoubt(doubt string) { o.doubt = strings.TrimPrefix(o.doubt+"; "+doubt, "; ") }

// take returns an error only if it is worth trying again.
func (t *taker) take(ctx context.Context, now present, o Object) (outcome, error) {
	if o.Windows != nil {
		return t.takeWindows(ctx, now, o)
	}
	reader := &watched{Objects: t.reader}
	file, err := t.describer.Describe(ctx, reader, o.Key, o.Bytes)
	if err = reader.blame(ctx, err); err == nil && o.isBackdated(file) {
		o.Fate = Late
	} else if o.Overdue {
		return t.leaveOverdue(now, o, file, err)
	}
	if isRefusal(err) && !t.isMissed(now, o, file) {
		return outcome{}, nil
	}
	var result outcome
	if err == nil {
		if described := t.descriptionOf(now, o, file); t.wanted(o, described) {
			result, err = t.add(ctx, now, o, described)
		}
	}
	if isLasting(err) {
		return outcome{left: err.Error(), lacking: t.mayHold(o, file)}, nil
	}
	return result, err
}

// isMissed reports whether an object that is no sound file of raw rows may be the only record of some. If it does not say
// which table it is of, it may be of any that shares its folder.
func (t *taker) isMissed(now present, o Object, described model.File) bool {
	tables := t.tables[path.Dir(o.Key)]
	if described.Table != "" {
		tables = []string{described.Table}
	}
	raw := slices.DeleteFunc(slices.Clone(tables), func(table string) bool { return now.view.Jobs().Table(table).Rollup != nil })
	switch {
	case o.Fate == Replaced && described.Table == "":
		return slices.ContainsFunc(t.report.Returning, func(r Range) bool { return slices.Contains(raw, r.Table) })
	case o.Fate == Replaced:
		return t.isRegretted(now, described) && t.mayOutlive(now, described)
	}
	return o.Fate == Listed || len(tables) == 0 || len(raw) > 0 || o.Sole && t.mayOutlive(now, described)
}

// mayHold returns where an object's rows may lie, given what it has said of itself.
func (t *taker) mayHold(o Object, described model.File) (ranges []Range) {
	switch {
	case o.Holds != nil:
		return []Range{*o.Holds}
	case described.Table != "":
		return []Range{rangeOf(described.Table, described.Span)}
	}
	for _, table := range t.tables[path.Dir(o.Key)] {
		ranges = append(ranges, rangeOf(table, spans.Through(t.report.Start.Time.UnixNano())))
	}
	return ranges
}

// isLasting reports whether an error is a reason to leave an object.
func isLasting(err error) bool { return isRefusal(err) || errors.Is(err, model.ErrNoObject) }

// mayOutlive reports whether the raw rows of a rollup's object may have been deleted before the restore. The
// operator may have repeated a retention that no state knew of.
func (t *taker) mayOutlive(now present, file model.File) bool {
	retention := now.view.Jobs().Table(now.view.Jobs().Root(file.Table)).Retention
	return meets(t.report.Outliving, file) || retention != nil && file.Span.Min < tables.Cutoff(retention, t.report.Start.Time.UnixNano())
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

// description is what an object holds.
type description struct {
	model.File
	// merge is set only if the log or the executor knows that a job made the file out of others.
	merge bool
	// anyShard is set if its table has shards, and nothing shows in which of them it was.
	anyShard bool
}

func (t *taker) descriptionOf(now present, o Object, file model.File) description {
	if o.Fate == Listed {
		file.Shard = o.Shard
	}
	placed := o.Fate == Listed || file.Shard != "" || file.AsOf != 0
	sharded := t.report.Sharded[file.Table] || slices.ContainsFunc(now.deletes, func(d Delete) bool {
		return d.Table == file.Table && d.Shard != nil && *d.Shard != ""
	})
	describer, can := guard.As[model.MergeDescriber](t.executor)
	return description{File: file, merge: o.Reserved || can && describer.IsMerge(file), anyShard: sharded && !placed}
}

// wanted reports whether an object may hold rows that no other gives. Nothing shows which deletes a merge has heeded,
// unless a state has listed it, so its inputs are the better record.
func (t *taker) wanted(o Object, described description) bool {
	if o.Fate == Replaced {
		return meets(t.report.Returning, described.File)
	}
	return o.Fate == Listed || o.Sole || !described.merge
}

// add commits a copy of an object that heeds every delete which was saved before that commit.
func (t *taker) add(ctx context.Context, now present, o Object, described description) (outcome, error) {
	origins, err := t.originsOf(ctx, now, described.File)
	if err != nil {
		return outcome{}, err
	}
	var stale []model.File // a copy that has missed a delete
	for range copyAttempts {
		file, open, frozen, result := now.prepare(o, described)
		t.noteContested(o, described, file, &result)
		change := model.Change{Remove: stale}
		if change.Add, err = t.copyApart(ctx, now, file, open, frozen, &result); len(change.Add) > 0 {
			change.Origins = origins
		}
		if rollups := t.putOver(o, described); result.rows > 0 && len(rollups) > 0 {
			result.addDoubt(fmt.Sprintf("its rows are added, but may not be counted by %q, whose windows there are put back as they were before it; `keelson policy reopen` has them made from the raw rows", rollups))
		}
		if result.taken = result.rows > 0 || result.left == ""; err != nil || t.dryRun {
			return result, missed(stale, err)
		}
		var done bool
		if now, stale, done, err = t.commit(ctx, now, file, change); done || err != nil {
			return result, missed(stale, err)
		}
	}
	return outcome{}, missed(stale, errOvertaken(o))
}

func errOvertaken(o Object) error {
	return model.Refuse(model.Conflict, "deletes keep coming while %s is being copied", o.Key)
}

// copyApart keeps the rows of open windows out of any file that reaches a frozen one, or they would not be counted either.
func (t *taker) copyApart(ctx context.Context, now present, file model.File, open, frozen []model.Span, result *outcome) (all []model.File, err error) {
	if all, result.rows, err = t.copy(ctx, file, open); err != nil {
		return nil, err
	}
	door, named := now.view.Jobs().TakeBackDoor(file.Table, now.view), false
	for _, span := range frozen {
		copies, rows, err := t.copy(ctx, file, []model.Span{span})
		if err != nil {
			return nil, err
		}
		if all, result.rows = append(all, copies...), result.rows+rows; rows > 0 && !named {
			_, why := door.Closed(span)
			result.addDoubt(fmt.Sprintf("its rows are added, but %v", why))
			named = true
		}
	}
	return all, nil
}

// copy uploads a file for each span in which another shows rows.
func (t *taker) copy(ctx context.Context, file model.File, spans []model.Span) (copies []model.File, rows uint64, _ error) {
	for _, span := range spans {
		part := file
		part.Expired = append(slices.Clip(file.Expired), without(file.Span, span)...)
		output, err := t.rewrite(ctx, part)
		if err != nil {
			return nil, 0, err
		}
		if rows += output.Rows; len(output.Body) == 0 || t.dryRun {
			continue
		}
		id := model.NewIDAt(t.host.Now())
		added := output.File(id, t.executor.Key(file.Table, file.Shard, id), file.Table)
		added.Shard = file.Shard
		if _, err := t.store.Create(ctx, added.Key, output.Body); err != nil {
			return nil, 0, err
		}
		copies = append(copies, added)
	}
	return copies, rows, nil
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
// From level 4 the log itself holds a change to the index as of which it was made. Below that the leader does, unless
// an earlier release has passed the change on or leads, so it is checked afterwards too.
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
	command, err := state.EncodeTakeBack(change)
	if err != nil {
		return now, change.Remove, false, err
	}
	var asOf uint64
	if change.AsOf == 0 {
		asOf = now.view.Position().Index
	}
	at, err := t.host.ProposeAsOf(ctx, command, asOf)
	switch {
	case reasonOf(err) == model.Conflict:
		return now, change.Remove, false, nil
	case err != nil:
		return now, change.Remove, false, err
	case change.AsOf != 0 || len(change.Add) == 0:
		return now, nil, true, nil
	}
	for i := range change.Add {
		change.Add[i].Index = at.Index
	}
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

// rewrite copies a file's visible rows as a job would, and so takes no copy whose account does not add up.
func (t *taker) rewrite(ctx context.Context, file model.File) (output model.Output, _ error) {
	reader, task := &watched{Objects: t.reader}, model.RewriteTask{Inputs: []model.File{file}}
	err := guard.Call(func() error {
		var sink model.Outputs
		account, err := model.StreamerOf(t.executor).StreamRewrite(ctx, reader, task, &sink)
		switch outputs := sink.All(); {
		case err != nil:
			return err
		case account.Unchanged || len(outputs) > 1:
			return errors.New("the executor was to make one copy of it, and did not")
		case len(outputs) == 1:
			output = outputs[0]
		}
		return account.Check(task.Inputs, sink.All())
	})
	return output, reader.blame(ctx, err)
}

// watched notes whether a read has failed.
type watched struct {
	model.Objects
	failed atomic.Bool
}

// blame makes an error a refusal if the fault is the object's: every read of it was answered.
func (w *watched) blame(ctx context.Context, err error) error {
	if err != nil && ctx.Err() == nil && !w.failed.Load() && reasonOf(err) == "" {
		return model.Refuse(model.Invalid, "%v", err)
	}
	return err
}

func (w *watched) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := w.Objects.GetRange(ctx, key, offset, length)
	if err != nil && ctx.Err() == nil { // The executor gives up its other reads when one shows damage.
		w.failed.Store(true)
	}
	return data, err
}
