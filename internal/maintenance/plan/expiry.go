package plan

import (
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// expiryRest gathers a steady expiry into one run a second.
	expiryRest = time.Second
	// searchRest is the least rest after a search that found nothing to expire, and searchLife the most.
	searchRest = 100 * time.Millisecond
	searchLife = time.Minute
	// batchRest leaves the log to clients between the batches of a large delete, and tidyRest between those of an expiry.
	batchRest, tidyRest = 20 * time.Millisecond, 5 * time.Millisecond
)

// A file is dropped once all of it has expired. In one that reaches past the cutoff, the expired rows are
// hidden once the oldest has outstayed the retention by hideAfter, and are cut out of it by trimAfter.
// Without that slack, every table would need an entry and a rewrite at each tick of the clock.
func hideAfter(keep int64) int64 { return min(max(keep/20, int64(time.Second)), int64(time.Hour)) }
func trimAfter(keep int64) int64 { return min(max(keep/20, int64(time.Hour)), int64(24*time.Hour)) }

func expires(t *tables.Table) bool { return t.Retention != nil && !t.Retention.Paused }

func expiresOrDid(t *tables.Table) bool { return expires(t) || t.Retention == nil && t.HasExpired() }

// expiryTurn looks for the oldest rows that may go.
type expiryTurn struct {
	*turn
	keep, cutoff int64
	// wide holds the files that are due to be trimmed, and spent those of which an earlier retention has taken every row.
	wide, spent []model.File
}

func planExpiry(t *turn) {
	if len(t.taken) > 0 {
		return
	}
	// Now never goes back, so it is ahead once clocks have been put right that were fast at the founding, or were confirmed in error.
	clock := t.view.Clock()
	now := min(clock.Now, clock.Wall)
	e := &expiryTurn{turn: t}
	if e.findStranded(now); t.table.Retention == nil {
		if e.handOver() {
			t.dueAt(clock.Now + int64(searchLife))
		}
		t.rest = searchRest + time.Duration(t.read)*filePause
		return
	}
	e.goBy(t.view.Jobs().Keep(t.table, now), now)
	for span := range t.view.Jobs().DueSpans(t.table, t.view.ForPlanning(), now) {
		if job := e.jobIn(span); job != nil {
			job.rest += time.Duration(t.read-len(job.Drop)) * filePause
			t.offer(job)
			break
		}
	}
	e.handOver()
	if len(t.offered) > 0 {
		return
	}
	wait := e.untilNext()
	if e.keep != t.table.Retention.Keep {
		e.goBy(t.table.Retention.Keep, now)
		wait = min(wait, e.untilNext())
	}
	if e.offerVeil(now); len(t.offered) == 0 {
		t.dueAt(clock.Now + wait)
		t.rest = searchRest + time.Duration(t.read)*filePause
	}
}

func (e *expiryTurn) goBy(keep, now int64) { e.keep, e.cutoff = keep, spans.Plus(now, -keep) }

// offerVeil looks for rows that would be due to go, but for an undo. A job that drops no file has them hidden.
func (e *expiryTurn) offerVeil(now int64) {
	for span := range e.view.Jobs().VeilableSpans(e.table, e.view.ForPlanning(), now) {
		for file := range e.files(e.name, span) {
			shown, shows := firstShown(&file, span)
			if shows && !e.table.HidesAll(&file) && (file.Span.Max <= span.Max || shown < e.cutoff-hideAfter(e.keep)) {
				job := e.newJob(model.Span{Min: shown, Max: span.Max}, e.table.Retention.Index)
				job.rest = expiryRest
				e.offer(job)
				return
			}
		}
	}
}

// findStranded looks for the rows that were hidden before the retention was lengthened or cleared. They would
// otherwise stay in their files for as long as those do.
func (e *expiryTurn) findStranded(now int64) {
	isDropped := map[model.ID]bool{}
	for span := range e.view.Jobs().Stranded(e.table, now) {
		for file := range e.files(e.name, span) {
			if len(e.wide) == MaxRewrites || len(e.spent) == jobs.MaxFiles-MaxRewrites {
				return
			}
			switch {
			case isDropped[file.ID] || !slices.ContainsFunc(file.Expired, span.Overlaps):
			case e.table.HidesAll(&file):
				e.spent, isDropped[file.ID] = append(e.spent, file), true
			case e.owns(file):
				e.addWide(file)
			}
		}
	}
}

// handOver gives the rewrites of the table what is to be dropped or trimmed, and reports whether there is any.
func (e *expiryTurn) handOver() bool {
	e.trim(e.name, slices.Concat(e.spent, e.wide))
	return len(e.spent)+len(e.wide) > 0
}

func (e *expiryTurn) addWide(file model.File) {
	if len(e.wide) < MaxRewrites && !slices.ContainsFunc(e.wide, func(f model.File) bool { return f.ID == file.ID }) {
		e.wide = append(e.wide, file)
	}
}

// jobIn returns the job that is due in a span which may expire, or nil.
func (e *expiryTurn) jobIn(span model.Span) *Job {
	var drop []model.File
	expiring := model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for file := range e.files(e.name, span) {
		shown, shows := firstShown(&file, span)
		switch {
		case span.Covers(file.Span):
			drop, expiring = append(drop, file), spans.Hull(expiring, file.Span)
		case shows && shown < e.cutoff-hideAfter(e.keep):
			expiring = spans.Hull(expiring, model.Span{Min: shown, Max: min(span.Max, file.Span.Max)})
		case e.isWide(&file):
			e.addWide(file)
		}
		if len(drop) == jobs.MaxFiles {
			break
		}
	}
	if expiring.Min > expiring.Max {
		return nil
	}
	job := e.newJob(expiring, e.table.Retention.Index)
	if job.Drop, job.rest = drop, expiryRest; len(drop) == jobs.MaxFiles { // It hides the rows of the files that later jobs will drop.
		job.Record.MaxTime, job.rest = max(expiring.Max, tables.LastFiled(e.view, e.name, span)), tidyRest
	}
	job.Tidies = e.table.HasExpiredAll(spans.Of(job.Record))
	return job
}

// firstShown returns the first instant of a span at which no expiry hides a file's rows.
func firstShown(file *model.File, span model.Span) (instant int64, found bool) {
	span = spans.Clip(span, file.Span)
	for _, hidden := range file.Expired {
		if hidden.Covers(span) {
			return 0, false
		}
		if hidden.Holds(span.Min) {
			span.Min = hidden.Max + 1
		}
	}
	return span.Min, true
}

// isWide reports whether a file has long held expired rows, and will not be dropped soon. A job's fresh
// output is left alone, or one whose span is wider than its rows would be copied again and again.
func (e *expiryTurn) isWide(file *model.File) bool {
	slack := trimAfter(e.keep)
	fresh := file.AsOf != 0 && e.view.Clock().Present().Sub(file.ID.Timestamp()).Abs() < time.Duration(slack) // Fast clocks may have dated it.
	return len(file.Expired) > 0 && file.Expired[0].Min < e.cutoff-slack && file.Span.Max > e.cutoff+slack && !fresh && e.owns(*file)
}

// untilNext returns a time within which nothing expires unless the table changes.
func (e *expiryTurn) untilNext() int64 {
	grain, wait := e.view.Jobs().ExpiryGrain(e.table), int64(searchLife)
	// waitFor shortens the wait to when the cutoff has passed the window that holds an instant.
	waitFor := func(instant int64) {
		if end := spans.Window(instant, grain).Max; end < e.cutoff+wait {
			wait = end - e.cutoff + 1
		}
	}
	kept := model.Span{Min: spans.Window(e.cutoff, grain).Min, Max: math.MaxInt64}
	for file := range e.files(e.name, kept) {
		if file.Span.Min >= kept.Min {
			waitFor(file.Span.Min)
			break
		}
		wait = min(wait, hideAfter(e.keep))
		waitFor(file.Span.Max)
	}
	return wait
}
