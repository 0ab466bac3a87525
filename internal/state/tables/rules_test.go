package tables_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// These tests give each rule of level 3 its shortest history. Package history checks the values.

const day = 24 * time.Hour

// chained returns a planner whose raw table is rolled up by minute and then by hour, and a past hour.
func chained(t *testing.T) (*planner, model.Span) {
	p := newPlanner(t)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.rollUp("minutes", "hours", time.Hour))
	return p, spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
}

func minute(hour model.Span, n int) model.Span {
	return spans.Window(hour.Min+int64(n)*int64(time.Minute), int64(time.Minute))
}

func (p *planner) due(into string) (spans []model.Span) {
	for span := range p.jobs().Due(p.jobs().Table(into).Rollup, math.MinInt64, p.Now.UnixNano()) {
		spans = append(spans, span)
	}
	return spans
}

func (p *planner) files(table string, span model.Span) []model.File {
	return slices.Collect(p.State.View().Files(model.Selection{Table: table, Span: span}))
}

func (p *planner) write(table string, span model.Span) error {
	return p.Apply(p.Encode(model.Change{Add: []model.File{p.File(table, "0", span)}})).Err()
}

func outputOf(job *logpb.Job, shard string, span model.Span) []*logpb.JobResult_Output {
	return []*logpb.JobResult_Output{{Key: job.Outputs[0], Shard: shard, MinTime: span.Min, MaxTime: span.Max, Rows: 1}}
}

// begin opens a rollup and reads its inputs. The function that it returns lands what was read.
func (p *planner) begin(into string, span model.Span) (land func()) {
	p.t.Helper()
	r := p.jobs().Table(into).Rollup
	job := p.jobs().NewRollupJob(r, span, model.Striping{})
	if p.State.Level() < level.Three { // whose jobs name no target
		job.Into = ""
	}
	job.Id, job.Outputs = p.ID().Bytes(), []string{p.File(into, model.RollupShard, span).Key}
	p.open(job)
	result := &logpb.JobResult{ReadIndex: p.index(), InputIndex: r.InputIndex(span)}
	if slices.ContainsFunc(p.files(r.Source, span), func(f model.File) bool { return !p.jobs().Table(r.Source).HidesAll(&f) }) {
		result.Inputs, result.Outputs = 1, outputOf(job, model.RollupShard, span)
	}
	return func() { p.t.Helper(); p.must(p.end(job, result)) }
}

// land makes each due window of some rollups.
func (p *planner) land(targets ...string) {
	p.t.Helper()
	for _, into := range targets {
		size := p.jobs().Table(into).Rollup.Window
		for _, due := range p.due(into) {
			for start := due.Min; start < due.Max; start += size {
				p.begin(into, spans.Window(start, size))()
			}
		}
	}
}

// expire sets a retention and drops what it may, and reports how many files that was.
func (p *planner) expire(table string, keep time.Duration) int {
	p.t.Helper()
	p.must(p.retain(table, keep))
	var files []model.File
	for _, file := range p.jobs().Expirable(p.jobs().Table(table), p.State.View(), p.Now.UnixNano()) {
		files = append(files, file)
	}
	for _, file := range files {
		p.must(p.end(p.open(p.job(jobs.Retention, table, file.Span)), dropping(file)))
	}
	return len(files)
}

func (p *planner) erase(table string, span model.Span, cut logpb.RowDelete_Cut) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: p.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "t7"}}, Cut: cut,
	}}})
}

// purge finds that no file of a table holds a hidden row, and passes every pending delete.
func (p *planner) purge(table string) {
	p.t.Helper()
	t, job := p.jobs().Table(table), p.open(p.job(jobs.Delete, table, model.AllTime()))
	result := &logpb.JobResult{ReadIndex: p.index()}
	for _, file := range p.files(table, model.AllTime()) {
		if t.HidesAll(&file) {
			result.Dropped = append(result.Dropped, jobs.InputOf(file))
		} else {
			result.Unchanged = append(result.Unchanged, jobs.InputOf(file))
		}
	}
	for _, d := range t.Deletes {
		result.Passes = append(result.Passes, &logpb.JobResult_Pass{Delete: d.Index})
	}
	p.must(p.end(job, result))
}

func (p *planner) clear() error {
	return p.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
}

func (p *planner) reopen(table string, span model.Span) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Reopen{Reopen: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}})
}

func (p *planner) drop(table string) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Drop{Drop: p.ID().Bytes()}})
}

func (p *planner) restore(lost ...model.File) {
	p.State.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: p.index() + 1000, Term: p.Term}, Began: p.Now}, lost)
	p.Pass(time.Second)
}

func (p *planner) equal(what string, got, want any) {
	p.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		p.t.Errorf("%s: got %v, want %v", what, got, want)
	}
	p.must(p.jobs().Verify())
}

func (p *planner) wholeUntil(table string, span model.Span, want int64) {
	p.t.Helper()
	got, _ := p.jobs().WholeUntil(table, span, p.Now.UnixNano())
	p.equal(table+" is whole until", spans.FormatTime(got), spans.FormatTime(want))
}

func TestATopTierWaitsForTheOneBelowAndSaysSo(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.add("raw", minute(hour, 30))
	p.begin("minutes", minute(hour, 0))()
	p.Pass(time.Minute)
	p.equal("due", p.due("hours"), "[]")
	p.wholeUntil("minutes", hour, minute(hour, 30).Min)
	p.wholeUntil("hours", hour, hour.Min)
	p.equal("inherited lateness", p.jobs().RollupLate(p.jobs().Table("hours").Rollup, p.Now).Round(time.Second), time.Minute)
	p.land("minutes", "hours")
	p.wholeUntil("hours", hour, hour.Max+1)
}

func TestATrickleOfLatePointsStarvesNoTier(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	for range 12 {
		land := p.begin("minutes", minute(hour, 0))
		p.add("raw", minute(hour, 0))
		land()
		p.Pass(time.Second)
	}
	p.equal("due", p.due("hours"), []model.Span{hour})
	p.land("hours")
	p.wholeUntil("hours", hour, hour.Min)
}

func TestAWriteIsRefusedWhereAnyRollupAboveHoldsFrozenRows(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes")
	p.equal("expired before the hour has read them", p.expire("minutes", day), 0)
	p.land("hours")
	p.equal("expired", p.expire("minutes", day), 1)
	p.refused(p.write("raw", minute(hour, 5)), model.Precondition, `rollup "hours" could not count it`)
	closed, reason := p.jobs().Policy("raw", p.State.View(), jobs.Clock{}).Door.Closed(model.AllTime())
	p.equal("closed", []any{closed, reason != nil}, []any{hour, true})
	p.refused(p.write("hours", hour), model.Precondition, "takes no other rows")

	p.must(p.write("raw", minute(hour, -5))) // frozen too, but with nothing to lose
	p.equal("due", p.due("minutes"), []model.Span{minute(hour, -5)})
}

func TestReopeningReplacesFrozenWindows(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.expire("raw", day)
	p.expire("minutes", day)
	p.refused(p.reopen("raw", hour), model.Precondition, "lengthen")
	p.must(p.retain("raw", 30*day))
	p.refused(p.reopen("raw", minute(hour, 0)), model.Precondition, "whole windows of 1h")
	p.must(p.reopen("raw", hour))
	p.must(p.write("raw", minute(hour, 7)))
	p.land("minutes", "hours")
	p.equal("files", len(p.files("hours", hour)), 1)
	p.wholeUntil("hours", hour, hour.Max+1)
}

func TestATableExpiresByWholeWindowsAndHidesTheRowsOfWideFiles(t *testing.T) {
	p := newPlanner(t)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "hours", time.Hour))
	p.add("raw", minute(hour, 0))
	wide := p.add("raw", spans.Hull(hour, minute(hour, 90)))
	p.land("hours")
	midHour := p.Now.Sub(time.Unix(0, minute(hour, 30).Min))
	p.equal("raw files", p.expire("raw", midHour), 0)
	p.equal("rollup files", p.expire("hours", midHour), 0)
	p.equal("raw files", p.expire("raw", midHour-time.Hour), 1)
	p.equal("hidden", p.files("raw", wide.Span)[0].Expired, []model.Span{hour})
}

func TestATableHasSeveralRollupsWhichNeverChangeTheirRows(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.must(p.rollUp("raw", "fives", 5*time.Minute))
	p.land("minutes")
	p.equal("expired before every rollup has read them", p.expire("raw", day), 0)
	p.land("fives")
	p.refused(p.clear(), model.Invalid, "fives, minutes")
	p.refused(p.rollUp("raw", "fives", 10*time.Minute), model.Precondition, "cannot become")
	p.refused(p.rollUp("other", "raw", time.Minute), model.Precondition, "rows of its own")

	before := p.jobs()
	p.must(p.rollUp("raw", "fives", 5*time.Minute))
	p.must(p.retain("raw", day))
	p.equal("changed by the same policies", slices.Collect(p.jobs().Changed(before)), "[]")
}

func TestAClearedRollupKeepsItsRowsAndNamesWhatItMissed(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.add("raw", minute(hour, 1))
	p.land("minutes", "hours")
	p.must(p.clear())
	p.add("raw", minute(hour, 1))
	p.equal("expired", p.expire("raw", day), 3)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.equal("due", p.due("minutes"), "[]")
	p.wholeUntil("minutes", hour, minute(hour, 1).Min)
	p.wholeUntil("hours", hour, hour.Min)
}

func TestARollupStartsWhereItIsTold(t *testing.T) {
	p := newPlanner(t)
	old, recent := p.add("raw", p.minuteAgo(3*day)), p.add("raw", p.minuteAgo(time.Hour))
	p.must(p.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "sums", Window: int64(time.Minute), From: &recent.Span.Min}}}))
	p.equal("expired", p.expire("raw", day), 1)
	p.equal("first due", p.due("sums")[0].Min, recent.Span.Min)
	p.land("sums")
	p.wholeUntil("sums", recent.Span, recent.Span.Max+1)
	p.wholeUntil("sums", model.AllTime(), old.Span.Min)
}

func TestAPointOnItsWayIsMissedByARollupThatStartsLater(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.must(p.order(&logpb.Order{Table: "minutes", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "later", Window: int64(time.Hour), From: new(hour.Max + 1)}}}))
	p.land("minutes", "later")
	p.wholeUntil("later", hour, hour.Min)
}

func TestADeleteReachesFrozenRollupsAndCutsNoneUnasked(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.refused(p.erase("hours", hour, 0), model.Precondition, `delete from "raw"`)
	p.expire("raw", day)
	p.expire("minutes", day)
	p.refused(p.erase("raw", minute(hour, 0), 0), model.Precondition, `of rollup "hours"`)
	p.refused(p.erase("hours", minute(hour, 0), 0), model.Precondition, "cuts the window")

	p.must(p.erase("raw", minute(hour, 0), logpb.RowDelete_CUT_KEEP))
	p.equal("pending", len(p.files("hours", hour)[0].PendingDeletes), 0)
	p.must(p.erase("raw", minute(hour, 0), logpb.RowDelete_CUT_WIDEN))
	p.must(p.erase("hours", hour, 0))
	p.must(p.erase("raw", model.AllTime(), 0))
	p.equal("pending", len(p.files("hours", hour)[0].PendingDeletes), 3)
}

func TestADeleteFinishesOnceTheWindowsThatItCutHaveLanded(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.must(p.erase("raw", model.Span{Min: hour.Min, Max: hour.Min + 5}, 0))
	p.purge("raw")
	p.refused(p.clear(), model.Precondition, "has yet to")
	for _, table := range []string{"minutes", "hours"} {
		p.equal("waits for", p.jobs().WaitsFor(p.jobs().OpenErasures()[0]), table)
		p.land(table)
	}
	p.equal("finished at", slices.Collect(p.jobs().Erasures())[0].Finished, p.index())
}

func TestARollupThatReadBeforeADeleteLandsWithItPending(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	land := p.begin("minutes", minute(hour, 0))
	p.must(p.erase("raw", hour, 0))
	p.purge("minutes")
	land()
	p.equal("pending", len(p.files("minutes", hour)[0].PendingDeletes), 1)
	p.purge("minutes")
	p.equal("pending", len(p.jobs().Table("minutes").Deletes), 0)
}

func TestARewriteLandsUnderNewerDeletes(t *testing.T) {
	p := newPlanner(t)
	file := p.add("raw", p.minuteAgo(time.Hour))
	p.must(p.erase("raw", file.Span, 0))
	first, job := p.index(), p.job(jobs.Delete, "raw", file.Span)
	job.Outputs = []string{p.File("raw", "0", file.Span).Key}
	p.open(job)
	result := &logpb.JobResult{
		ReadIndex: p.index(), Rewritten: []*logpb.JobResult_Input{jobs.InputOf(file)}, Outputs: outputOf(job, "0", file.Span),
		Removed: []*logpb.JobResult_Removal{{Delete: first, Rows: 7}}, Passes: []*logpb.JobResult_Pass{{Delete: first}},
	}
	p.must(p.erase("raw", file.Span, 0))
	second := p.index()
	result.Passes = append(result.Passes, &logpb.JobResult_Pass{Delete: second})
	p.must(p.end(job, result))
	pending := p.files("raw", file.Span)[0].PendingDeletes
	p.equal("pending", []any{len(pending), pending[0].Index}, []any{1, second})
	p.equal("rows removed", slices.Collect(p.jobs().Erasures())[1].Parts[0].Rows, 7)
}

func TestARevisionHidesOnlyTheRowsThatItReplaces(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", hour)
	p.begin("minutes", hour)()
	p.add("raw", minute(hour, 9))
	p.land("minutes")
	files := p.files("minutes", hour)
	p.equal("pending", []int{len(files[0].PendingDeletes), len(files[1].PendingDeletes)}, []int{1, 0})
}

func TestARestoreShrinksNoRollup(t *testing.T) {
	for name, c := range map[string]struct {
		lose           []string
		minutes, hours int // the windows that are made again
		whole          bool
	}{
		"raw rows":              {[]string{"raw"}, 0, 0, true},
		"a minute":              {[]string{"minutes"}, 1, 1, true},
		"raw rows and a minute": {[]string{"raw", "minutes"}, 1, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			p, hour := chained(t)
			p.add("raw", minute(hour, 0))
			p.add("raw", minute(hour, 0))
			p.land("minutes", "hours")
			var lost []model.File
			for _, table := range c.lose {
				lost = append(lost, p.files(table, hour)[0])
			}
			p.restore(lost...)
			p.equal("due", []int{len(p.due("minutes")), len(p.due("hours"))}, []int{c.minutes, 0})
			p.land("minutes")
			p.equal("due", len(p.due("hours")), c.hours)
			p.land("hours")
			p.wholeUntil("hours", hour, hour.Max+1)
			until, _ := p.jobs().WholeUntil("minutes", hour, p.Now.UnixNano())
			p.equal("the minutes are whole", until > hour.Max, c.whole)
		})
	}
}

func TestADroppedTableIsForgottenAndItsRollupsStay(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.refused(p.drop("raw"), model.Precondition, "clear that rollup")
	p.refused(p.drop("minutes"), model.Precondition, "drop that first")
	p.must(p.clear())
	p.must(p.drop("raw"))
	p.purge("raw")
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.equal("due", p.due("minutes"), "[]")
	for _, table := range []string{"hours", "minutes"} {
		p.equal("files", len(p.files(table, hour)), 1)
		p.must(p.drop(table))
		p.purge(table)
	}
	p.equal("tables", p.jobs().TableCount(), 0)
}

func TestOneEntryOpensAndEndsManyJobsAndSkipsTheRefused(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", spans.Hull(minute(hour, 0), minute(hour, 1)))
	batch := []*logpb.Job{p.job(jobs.Rollup, "raw", minute(hour, 0)), p.job(jobs.Rollup, "raw", minute(hour, 5)), p.job(jobs.Rollup, "raw", minute(hour, 1))}
	p.must(p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: p.Term, Jobs: batch, Each: true}}}))
	p.equal("open", len(p.jobs().Open()), 2)
	ends := &logpb.JobsCommand{Change: &logpb.JobsCommand_Ends_{Ends: &logpb.JobsCommand_Ends{Ends: []*logpb.JobEnd{
		{Id: batch[0].Id, Result: &logpb.JobResult{}},
		{Id: batch[2].Id, Result: &logpb.JobResult{InputIndex: p.index() - 1, ReadIndex: p.index()}},
	}}}}
	p.refused(p.send(p.ID(), ends), model.Denied, "only the leader")
	p.must(p.send(model.ID{}, ends))
	p.equal("open and due", []any{len(p.jobs().Open()), p.due("minutes")}, []any{1, []model.Span{minute(hour, 0)}})
}

func TestAWindowIsMadeStripeByStripe(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	t7 := model.Striping{Tag: "turbine", Stripes: model.StripeOf("t7")}
	rest, _ := model.Striping{}.Without(t7)
	for i, part := range []model.Striping{t7, rest} {
		p.equal("due", len(p.due("minutes")), 1)
		job := p.job(jobs.Rollup, "raw", minute(hour, 0))
		job.Striping, job.Outputs = spans.StripingProto(part), []string{p.File("minutes", model.RollupShard, hour).Key}
		p.open(job)
		p.must(p.end(job, &logpb.JobResult{InputIndex: p.index() - 1, ReadIndex: p.index(), Outputs: outputOf(job, model.RollupShard, minute(hour, 0))}))
		p.equal("striping", p.files("minutes", hour)[i].Striping, part)
	}
	p.must(p.erase("raw", hour, 0))
	files := p.files("minutes", hour)
	p.equal("due, and pending", []int{len(p.due("minutes")), len(files[0].PendingDeletes), len(files[1].PendingDeletes)}, []int{0, 1, 0})
}

func TestChangedYieldsTheTablesThatDiffer(t *testing.T) {
	atEachLevel(t, func(_ *testing.T, p *planner) {
		for i := range 500 {
			p.must(p.retain(fmt.Sprint("table", i), day))
		}
		before := p.jobs()
		p.add("table7", p.minuteAgo(0))
		p.add("unknown", p.minuteAgo(0))
		p.must(p.order(&logpb.Order{Table: "table9", Action: &logpb.Order_Clear{Clear: jobs.Retention}}))
		p.equal("changed", slices.Sorted(p.jobs().Changed(before)), "[table7 table9]")
		p.equal("tables", []int{before.TableCount(), len(slices.Collect(p.jobs().Changed(nil)))}, []int{500, 499})
	})
}

func TestOnlyARawTableIsReopened(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.expire("minutes", day)
	p.must(p.retain("minutes", 30*day))
	p.refused(p.reopen("minutes", hour), model.Precondition, `reopen "raw"`)
}

func TestANewRollupIsNotWholeWhereItsSourceHasExpiredInPart(t *testing.T) {
	p := newPlanner(t)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	next := spans.Window(hour.Max+1, int64(time.Hour))
	p.add("raw", minute(hour, 0))
	p.add("raw", minute(hour, 50))
	p.add("raw", minute(next, 0))
	p.equal("expired", p.expire("raw", p.Now.Sub(time.Unix(0, minute(hour, 30).Min))), 1)
	p.must(p.rollUp("raw", "hours", time.Hour))
	p.land("hours")
	p.wholeUntil("hours", hour, hour.Min)
	p.wholeUntil("hours", next, next.Max+1)
	p.equal("whole from", p.jobs().WholeFrom(p.jobs().Table("hours").Rollup, p.State.View(), p.Now.UnixNano()), next.Min)

	p.must(p.retain("raw", 30*day))
	p.must(p.reopen("raw", minute(hour, 20)))
	p.land("hours")
	p.wholeUntil("hours", hour, hour.Min)
	p.must(p.reopen("raw", hour))
	p.land("hours")
	p.wholeUntil("hours", hour, hour.Max+1)
}

func TestANewRollupIsNotWholeWhereOnlyATableFurtherDownHasRows(t *testing.T) {
	p := newPlanner(t)
	hour := spans.Window(p.Now.Add(-3*day).UnixNano(), int64(time.Hour))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.add("raw", minute(hour, 59))
	p.land("minutes")
	p.equal("expired", p.expire("minutes", day), 1)
	p.must(p.rollUp("minutes", "hours", time.Hour))
	p.land("hours")
	p.wholeUntil("hours", hour, hour.Min)
}

func TestATableThatWasDroppedTakesPointsWithinItsRetention(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.must(p.clear())
	p.must(p.drop("raw"))
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.retain("raw", 7*time.Second))
	view := p.State.View()
	p.equal("cutoff", p.jobs().Policy("raw", view, jobs.Clock(view.Clock())).Cutoff, view.Clock().Now-int64(7*time.Second))
}

// A delete is called erased by SweptBefore, so that must not count a pass which has left an orphan.
func TestAPassCountsOnlyIfItsOrphansWent(t *testing.T) {
	declare := &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: "old/", Swept: true}}
	for name, order := range map[string]*logpb.Order{
		"nothing intervenes":   nil,
		"the sweep is held":    {Action: &logpb.Order_HoldSweep{HoldSweep: true}},
		"a prefix is declared": {Action: declare},
	} {
		p := newPlanner(t)
		orphan := p.File("raw", "0", model.Span{}).Key
		p.Pass(time.Hour)
		horizon := p.State.View().Clock().Horizon
		p.must(p.end(p.open(p.job(jobs.Sweep, "", model.Span{})), &logpb.JobResult{Horizon: horizon, Orphans: []string{orphan}}))
		if order != nil {
			p.must(p.order(order))
		}
		p.Pass(time.Hour)
		collection := p.job(jobs.Collection, "", model.Span{})
		collection.Collection = &logpb.Collection{Below: p.jobs().NextTombstone()}
		p.must(p.end(p.open(collection), &logpb.JobResult{}))
		p.equal(name, p.jobs().SweptBefore(p.jobs().Collected()) == horizon, order == nil)
	}
}

func TestASweepThatBeganBeforeAPrefixWasDeclaredDoesNotLand(t *testing.T) {
	p := newPlanner(t)
	p.Pass(time.Hour)
	sweep := p.open(p.job(jobs.Sweep, "", model.Span{}))
	p.must(p.order(&logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: "old/", Swept: true}}}))
	p.equal("it is refused", p.end(sweep, &logpb.JobResult{Horizon: p.State.View().Clock().Horizon}) != nil, true)
	p.equal("swept before", p.jobs().SweptBefore(p.jobs().Collected()), int64(0))
}
