package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) vouch(table string, span model.Span) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}})
}

func (p *planner) leave(table string, span model.Span) {
	p.t.Helper()
	p.must(p.order(&logpb.Order{Table: table, Action: &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}}))
}

func (p *planner) loseFile(file model.File) {
	p.t.Helper()
	p.must(p.order(&logpb.Order{Table: file.Table, Action: &logpb.Order_Lost{Lost: jobs.InputOf(file)}}))
}

// rollupJob is not open yet.
func (p *planner) rollupJob(into string, span model.Span) *logpb.Job {
	job := p.jobs().NewRollupJob(p.jobs().Table(into).Rollup, span, model.Striping{})
	job.Id, job.Outputs = p.ID().Bytes(), []string{p.File(into, model.RollupShard, span).Key}
	return job
}

// read returns the result of an open rollup that reads now, and makes one file.
func (p *planner) read(job *logpb.Job) *logpb.JobResult {
	span := spans.Of(job)
	return &logpb.JobResult{ReadIndex: p.index(), InputIndex: p.jobs().RollupOf(job).InputIndex(span), Outputs: outputOf(job, model.RollupShard, span)}
}

func TestARestoreStopsVouchingForTheTimeThatItLost(t *testing.T) {
	p, hour := chained(t)
	p.Pass(time.Hour)
	p.add("raw", minute(hour, 0))
	p.add("later", minute(hour, 0))
	p.land("minutes", "hours")
	backup := p.Now.UnixNano()
	p.Now = p.Now.Add(10 * time.Minute)
	p.restore()
	lost := model.Span{Min: backup, Max: p.Now.UnixNano()}
	p.Pass(2 * time.Hour)
	p.must(p.rollUp("later", "sums", time.Minute))
	p.land("sums")
	for _, table := range []string{"minutes", "hours", "sums"} {
		p.equal(table, []bool{p.isWhole(table, hour), p.isWhole(table, lost)}, []bool{true, false})
	}

	p.refused(p.vouch("minutes", lost), model.Precondition, `vouch for "raw"`)
	p.must(p.vouch("raw", model.Span{Min: lost.Min - int64(time.Minute), Max: lost.Max}))
	p.add("raw", model.Span{Min: backup, Max: backup})
	p.land("minutes", "hours")
	p.equal("whole", []bool{p.isWhole("minutes", lost), p.isWhole("hours", lost), p.isWhole("sums", lost)}, []bool{true, true, false})
}

func TestAnObjectThatIsLeftBehindKeepsItsWindowsFromBeingWhole(t *testing.T) {
	for _, table := range []string{"raw", "minutes"} {
		p, hour := chained(t)
		p.add("raw", minute(hour, 0))
		p.land("minutes", "hours")
		p.leave(table, model.Span{Min: hour.Min, Max: hour.Min})
		p.add("raw", minute(hour, 0))
		p.land("minutes", "hours")
		p.equal("whole", []bool{p.isWhole("minutes", minute(hour, 0)), p.isWhole("minutes", minute(hour, 1)), p.isWhole("hours", hour)}, []bool{false, true, false})
	}
}

func TestVouchingDoesNotPassForTheRowsThatHaveExpired(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	p.expire("raw", day)
	p.leave("raw", hour)
	p.must(p.vouch("raw", hour))
	p.must(p.rollUp("raw", "new", time.Hour))
	p.equal("whole", []bool{p.isWhole("minutes", hour), p.isWhole("hours", hour), p.isWhole("new", hour)}, []bool{true, true, false})
}

func TestADropFreezesNoWindowWithoutARow(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	p.land("minutes", "hours")
	present, files := p.minuteAgo(0), make([]model.File, 1100) // more than a search for a row passes over
	for i := range files {
		files[i] = p.File("raw", "0", present)
	}
	p.Commit(files, nil)
	p.must(p.clear())
	p.must(p.drop("raw"))
	p.add("raw", present)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.must(p.write("raw", present))
	p.refused(p.write("raw", minute(hour, 0)), model.Precondition, "frozen")
}

func TestASteadyExpiryDoesNotGrowTheState(t *testing.T) {
	p, _ := chained(t)
	size := func() (n int) {
		for _, part := range encoded(p.jobs())[5:] { // the tables, which follow the queues
			n += len(part)
		}
		return n
	}
	var early int
	for i := range 60 {
		p.add("raw", p.minuteAgo(0))
		p.Pass(2 * day)
		p.land("minutes", "hours")
		for _, table := range []string{"raw", "minutes", "hours"} {
			p.equal("expired in "+table, p.expire(table, day), 1)
		}
		if i == 10 {
			early = size()
		}
	}
	if size() > early+50 {
		t.Errorf("the tables have grown from %d bytes to %d", early, size())
	}
}

func TestADeleteWaitsOnlyForWindowsThatHaveRows(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", spans.Hull(minute(hour, 59), minute(hour, 60)))
	p.begin("minutes", spans.Hull(minute(hour, 59), minute(hour, 60)))()
	p.begin("hours", hour)()
	p.must(p.deleteShard("raw", "0"))
	p.purge("raw")
	p.begin("minutes", spans.Hull(minute(hour, 59), minute(hour, 60)))()
	p.begin("hours", hour)()
	p.equal("open, though only the next hour waits", len(p.jobs().OpenErasures()), 0)
}

func TestABacklogDoesNotWidenWhatADeleteWaitsFor(t *testing.T) {
	p := newPlanner(t)
	p.must(p.rollUp("raw", "sums", time.Minute))
	cut := p.minuteAgo(time.Hour)
	p.add("raw", cut)
	p.land("sums")
	p.must(p.erase("raw", model.Span{Min: cut.Max, Max: cut.Max + int64(2*day) + 1}, 0))
	p.must(p.deleteShard("raw", "0"))
	p.purge("raw")
	files := make([]model.File, model.MaxChangeFiles)
	for i := range files {
		files[i] = p.File("raw", "0", p.minuteAgo(day+time.Duration(i)*2*time.Minute))
	}
	p.Commit(files, nil)
	p.add("raw", p.minuteAgo(-day))
	p.begin("sums", cut)()
	p.purge("sums")
	p.equal("open, though only tomorrow waits", len(p.jobs().OpenErasures()), 0)
}

func TestADeleteDoesNotOutliveTheRollupThatItWaitsFor(t *testing.T) {
	p := newPlanner(t)
	p.must(p.rollUp("raw", "sums", time.Minute))
	p.add("raw", p.minuteAgo(time.Hour))
	p.land("sums")
	p.must(p.deleteShard("raw", "0"))
	p.purge("raw")
	p.must(p.delete("sums", model.AllTime()))
	p.purge("sums")
	p.equal("open", len(p.jobs().OpenErasures()) > 0, true)
	p.must(p.rollUp("raw", "sums", time.Hour))
	p.equal("open", len(p.jobs().OpenErasures()), 0)
}

func TestADeleteByTagMakesAgainTheRowsThatLandedWithoutTags(t *testing.T) {
	p, hour := chained(t)
	p.add("raw", minute(hour, 0))
	job := p.open(p.rollupJob("minutes", minute(hour, 0)))
	result := p.read(job)
	result.Untagged = true
	p.must(p.end(job, result))
	p.must(p.erase("raw", hour, 0))
	p.equal("due", p.due("minutes"), []model.Span{minute(hour, 0)})
}

func TestADeleteTakesTheExpiredRowsOfAWindowThatItCuts(t *testing.T) {
	p, hour := chained(t)
	both := spans.Hull(minute(hour, 0), minute(hour, 61))
	p.add("raw", both)
	p.begin("minutes", both)()
	p.land("hours")
	p.expire("raw", day)
	p.must(p.retain("minutes", p.Now.Sub(time.Unix(0, minute(hour, 61).Min))))
	p.must(p.end(p.open(p.job(jobs.Retention, "minutes", hour)), dropping()))
	p.must(p.erase("raw", model.Span{Min: hour.Min, Max: hour.Min + 5}, logpb.RowDelete_CUT_WIDEN))
	p.equal("pending", len(p.files("minutes", hour)[0].PendingDeletes), 1)
}

// A job that is opened early reads later, when the rows below it may have gone wrong.
func TestARollupThatReadWrongRowsDoesNotLand(t *testing.T) {
	for name, spoil := range map[string]func(p *planner, window model.Span){
		"they count deleted rows": func(p *planner, window model.Span) {
			p.must(p.erase("raw", model.Span{Min: window.Min, Max: window.Min}, 0))
		},
		"a file of them is lost": func(p *planner, window model.Span) { p.loseFile(p.files("minutes", window)[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			p, hour := chained(t)
			p.add("raw", minute(hour, 0))
			p.land("minutes", "hours")
			p.add("raw", minute(hour, 1))
			p.land("minutes")
			job := p.open(p.rollupJob("hours", hour))
			spoil(p, minute(hour, 0))
			p.refused(p.end(job, p.read(job)), model.Conflict, "must first be rolled up again")
		})
	}
}

// Its window would count rows that are gone without being frozen, and the next late point would shrink it.
func TestARollupThatReadALostFileDoesNotLand(t *testing.T) {
	p, hour := chained(t)
	window := minute(hour, 0)
	p.add("raw", window)
	lost := p.add("raw", window)
	job := p.open(p.rollupJob("minutes", window))
	result := p.read(job)
	p.loseFile(lost)
	p.refused(p.end(job, result), model.Conflict, "has changed")
	p.must(p.end(job, nil))
	p.land("minutes")
	p.wholeUntil("minutes", hour, hour.Min)
}

func TestTheOrdersAboutWholenessNeedLevel4(t *testing.T) {
	p := plannerAt(t, level.Three)
	p.must(p.rollUp("raw", "minutes", time.Minute))
	p.refused(p.vouch("raw", model.AllTime()), model.Precondition, "level 4")
}
