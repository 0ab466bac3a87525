package tables_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// planner sends commands as a leader would, or as a stale or faulty one might.
type planner struct {
	*statetest.Log
	t testing.TB
}

func newPlanner(t testing.TB) *planner { return plannerAt(t, level.Newest) }

func plannerAt(t testing.TB, at level.Level) *planner { return &planner{statetest.NewAt(t, at), t} }

// atEachLevel runs a test under the old rules and under the new.
func atEachLevel(t *testing.T, test func(*testing.T, *planner)) {
	for _, at := range []level.Level{level.Two, level.Three, level.Four} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { test(t, plannerAt(t, at)) })
	}
}

func (p *planner) jobs() *tables.View { return p.State.View().Jobs() }

func (p *planner) index() uint64 { return p.State.Position().Index }

func (p *planner) send(id model.ID, command *logpb.JobsCommand) error {
	data, err := state.EncodeJobs(id, command)
	p.must(err)
	return p.Apply(data).Err()
}

func (p *planner) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *planner) refused(err error, reason model.Reason, phrase string) {
	p.t.Helper()
	if r, ok := errors.AsType[*model.Refusal](err); !ok || r.Reason != reason || !strings.Contains(r.Message, phrase) {
		p.t.Errorf("got %v, want a refusal for %q that says %q", err, reason, phrase)
	}
}

func (p *planner) order(order *logpb.Order) error {
	return p.send(p.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: p.AsProposed(order)}})
}

func (p *planner) retain(table string, keep time.Duration) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(keep)}}})
}

func (p *planner) rollUp(table, into string, window time.Duration) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: into, Window: int64(window)}}})
}

func (p *planner) delete(table string, span model.Span) error {
	return p.order(&logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: p.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max}}})
}

// minuteAgo is the window of a minute that was that long ago.
func (p *planner) minuteAgo(age time.Duration) model.Span {
	return spans.Window(p.Now.Add(-age).UnixNano(), int64(time.Minute))
}

func (p *planner) add(table string, span model.Span) model.File {
	file := p.File(table, "0", span)
	file.Index = p.Commit([]model.File{file}, nil).Index
	return file
}

func (p *planner) job(kind jobs.Kind, table string, span model.Span) *logpb.Job {
	job := &logpb.Job{Kind: kind, Table: table, MinTime: span.Min, MaxTime: span.Max}
	switch work := p.jobs(); kind {
	case jobs.Retention:
		job.Cause = work.Table(table).Retention.GetIndex()
	case jobs.Rollup:
		job = work.NewRollupJob(work.Table(work.Table(table).Targets[0]).Rollup, span, model.Striping{})
		if p.State.Level() < level.Three { // whose jobs name no target
			job.Into = ""
		}
	}
	job.Id = p.ID().Bytes()
	return job
}

func (p *planner) intend(term uint64, batch ...*logpb.Job) error {
	return p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: term, Jobs: batch}}})
}

func (p *planner) open(job *logpb.Job) *logpb.Job {
	p.t.Helper()
	p.must(p.intend(p.Term, job))
	return job
}

func (p *planner) end(job *logpb.Job, result *logpb.JobResult) error {
	return p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
}

func dropping(files ...model.File) *logpb.JobResult {
	result := &logpb.JobResult{}
	for _, file := range files {
		result.Dropped = append(result.Dropped, jobs.InputOf(file))
	}
	return result
}

func TestAJobBelongsToItsTerm(t *testing.T) {
	p := newPlanner(t)
	old := p.add("raw", p.minuteAgo(2*time.Hour))
	p.must(p.retain("raw", time.Hour))
	job := p.open(p.job(jobs.Retention, "raw", old.Span))
	p.Term++
	p.refused(p.end(job, dropping(old)), model.Fenced, "term 2")
	p.refused(p.intend(p.Term-1), model.Fenced, "term 2")
	p.refused(p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: p.Term - 1, Reason: "x"}}}), model.Fenced, "term 2")
	p.must(p.end(job, nil))
	p.refused(p.end(job, dropping(old)), model.Fenced, "not open")
}

func TestAnotherNodeCannotActAsTheLeader(t *testing.T) {
	p := newPlanner(t)
	job := p.open(p.job(jobs.Sweep, "", model.Span{}))
	for _, command := range []*logpb.JobsCommand{
		{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{}}}},
		{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: p.Term}}},
		{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: p.Term, Reason: "x"}}},
	} {
		p.refused(p.send(p.ID(), command), model.Denied, "only the leader")
	}
}

func TestRetentionIsCheckedWhenItLands(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*planner, model.File) error
		phrase    string
	}{
		"lengthened": {func(p *planner, _ model.File) error { return p.retain("raw", 3*time.Hour) }, "has changed"},
		"paused": {func(p *planner, _ model.File) error {
			return p.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Pause{Pause: jobs.Retention}})
		}, "has changed"},
		"cleared": {func(p *planner, _ model.File) error {
			return p.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
		}, "has changed"},
		"a rollup is set": {func(p *planner, _ model.File) error { return p.rollUp("raw", "sums", time.Minute) }, "not current"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlanner(t)
			old, fresh := p.add("raw", p.minuteAgo(2*time.Hour)), p.add("raw", p.minuteAgo(0))
			p.must(p.retain("raw", time.Hour))
			job := p.open(p.job(jobs.Retention, "raw", old.Span))
			p.refused(p.end(job, dropping(old, fresh)), model.Conflict, "not expired")
			p.refused(p.end(job, dropping(old, old)), model.Invalid, "twice")
			p.must(c.meanwhile(p, old))
			p.refused(p.end(job, dropping(old)), model.Conflict, c.phrase)
			if n := p.State.View().Catalog().Len(); n != 2 {
				t.Errorf("%d files are left", n)
			}
		})
	}
}

func TestAWindowLandsOnceForItsInputs(t *testing.T) {
	atEachLevel(t, func(t *testing.T, p *planner) {
		p.must(p.rollUp("raw", "sums", time.Minute))
		window := p.minuteAgo(time.Hour)
		first := p.add("raw", window)
		job := p.job(jobs.Rollup, "raw", window)
		output := p.File("sums", model.RollupShard, window)
		job.Outputs = []string{output.Key}
		p.open(job)
		p.refused(p.intend(p.Term, p.job(jobs.Rollup, "raw", window)), model.Conflict, "is open")
		if p.Apply(p.Encode(model.Change{Add: []model.File{output}})).Err() == nil {
			t.Error("a client registered a reserved key")
		}

		result := func(key string, span model.Span) *logpb.JobResult {
			return &logpb.JobResult{InputIndex: first.Index, ReadIndex: p.index(), Outputs: []*logpb.JobResult_Output{{Key: key, Shard: model.RollupShard, MinTime: span.Min, MaxTime: span.Max}}}
		}
		p.refused(p.end(job, result(first.Key, window)), model.Invalid, "did not reserve")
		p.refused(p.end(job, result(output.Key, p.minuteAgo(0))), model.Invalid, "outside")
		p.refused(p.end(job, &logpb.JobResult{InputIndex: first.Index - 1}), model.Conflict, "input index")
		p.must(p.end(job, result(output.Key, window)))
		p.refused(p.intend(p.Term, p.job(jobs.Rollup, "raw", window)), model.Conflict, "already landed")
	})
}

func TestADeleteDropsOnlyWhatItCovers(t *testing.T) {
	atEachLevel(t, func(_ *testing.T, p *planner) {
		window := p.minuteAgo(0)
		covered, wider := p.add("raw", window), p.add("raw", model.Span{Min: window.Min - 1, Max: window.Max})
		p.must(p.delete("raw", window))
		job := p.job(jobs.Delete, "raw", window)
		job.Cause = p.State.Position().Index
		later := p.add("raw", window)
		p.open(job)
		p.refused(p.end(job, dropping(wider)), model.Invalid, "does not cover")
		p.refused(p.end(job, dropping(later)), model.Invalid, "does not cover")
		p.must(p.end(job, dropping(covered)))
	})
}

func TestNothingIsDeletedEarlyOrCondemnedWhileItCouldLive(t *testing.T) {
	p := newPlanner(t)
	file := p.add("raw", p.minuteAgo(0))
	p.Commit(nil, []model.File{file})
	collect := p.job(jobs.Collection, "", model.Span{})
	collect.CollectBelow = 1
	p.refused(p.intend(p.Term, collect), model.Conflict, "due")

	claim := p.job(jobs.Compaction, "raw", file.Span)
	claim.Outputs = []string{p.File("raw", "0", file.Span).Key}
	p.must(p.send(p.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}}))
	orphan := p.File("raw", "0", file.Span)
	p.Pass(roster.DefaultHorizon + time.Second)
	p.open(collect)

	sweep := p.open(p.job(jobs.Sweep, "", model.Span{}))
	for _, key := range []string{claim.Outputs[0], p.File("raw", "0", file.Span).Key, model.OwnPrefix + orphan.ID.String(), "notes.txt"} {
		p.refused(p.end(sweep, &logpb.JobResult{Orphans: []string{key}}), model.Invalid, "registered")
	}
	p.must(p.end(sweep, &logpb.JobResult{Orphans: []string{orphan.Key}}))
}

func TestAClientsSwapDoesNotUncoverExpiredRows(t *testing.T) {
	atEachLevel(t, func(_ *testing.T, p *planner) {
		old := p.minuteAgo(2 * time.Hour)
		stale, spare := p.add("raw", spans.Hull(old, p.minuteAgo(0))), p.add("raw", spans.Hull(old, p.minuteAgo(0)))
		correction := p.add("raw", old)
		p.must(p.retain("raw", time.Hour))
		p.must(p.end(p.open(p.job(jobs.Retention, "raw", old)), dropping(correction)))

		swap := func(listed model.File) error {
			return p.Apply(p.Encode(model.Change{Add: []model.File{p.File("raw", "0", listed.Span)}, Remove: []model.File{listed}})).Err()
		}
		p.refused(swap(stale), model.Conflict, "expired")
		p.Commit(nil, []model.File{spare}) // with no copy, nothing can return
		for _, listed := range slices.Collect(p.State.View().Files(model.Selection{Table: "raw", Span: model.AllTime()})) {
			p.must(swap(listed))
		}
	})
}

func TestARestoreAtLevel2KeepsTheRollupOfRawDataThatIsLost(t *testing.T) {
	p := plannerAt(t, level.Two)
	p.must(p.rollUp("raw", "sums", time.Minute))
	rolled, waiting := p.minuteAgo(time.Hour), p.minuteAgo(time.Minute)
	lost := []model.File{p.add("raw", rolled), p.add("raw", waiting)}
	job, output := p.job(jobs.Rollup, "raw", rolled), p.File("sums", model.RollupShard, rolled)
	job.Outputs = []string{output.Key}
	p.must(p.end(p.open(job), &logpb.JobResult{InputIndex: lost[0].Index, Outputs: []*logpb.JobResult_Output{
		{Key: output.Key, Shard: output.Shard, MinTime: rolled.Min, MaxTime: rolled.Max},
	}}))

	p.State.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1000, Term: p.Term}, Began: p.Now}, lost)
	p.Pass(time.Second)
	p.add("raw", rolled) // a late point, which is all that a revision would count
	p.refused(p.intend(p.Term, p.job(jobs.Rollup, "raw", rolled)), model.Conflict, "frozen")
	p.open(p.job(jobs.Rollup, "raw", waiting))
}

func TestNoKeyIsBothCondemnableAndRegistrable(t *testing.T) {
	p := newPlanner(t)
	file := p.File("raw", "0", p.minuteAgo(0))
	p.Pass(roster.DefaultHorizon + 500*time.Microsecond) // the horizon is within the id's millisecond
	condemned := p.end(p.open(p.job(jobs.Sweep, "", model.Span{})), &logpb.JobResult{Orphans: []string{file.Key}}) == nil
	registered := p.Apply(p.Encode(model.Change{Add: []model.File{file}})).Err() == nil
	if condemned == registered {
		t.Errorf("condemned: %t, registered: %t", condemned, registered)
	}
}

func TestRollupPoliciesThatWouldMiscountAreRefused(t *testing.T) {
	atEachLevel(t, func(_ *testing.T, p *planner) {
		p.must(p.rollUp("raw", "minutes", time.Minute))
		p.must(p.rollUp("minutes", "hours", time.Hour))
		p.refused(p.rollUp("raw", "raw", time.Minute), model.Invalid, "cycle")
		p.refused(p.rollUp("hours", "raw", 24*time.Hour), model.Invalid, "cycle")
		p.refused(p.rollUp("other", "minutes", time.Minute), model.Precondition, `rollups of "raw"`)
		p.refused(p.rollUp("minutes", "odd", 90*time.Second), model.Precondition, "not a multiple")
		p.refused(p.rollUp("raw", "minutes", 7*time.Minute), model.Precondition, "not a multiple")
	})
}

func TestLevel2WidensARollupInPlace(t *testing.T) {
	p := plannerAt(t, level.Two)
	p.must(p.rollUp("raw", "minutes", 30*time.Second))
	p.add("minutes", p.minuteAgo(0))
	p.refused(p.rollUp("raw", "minutes", 10*time.Second), model.Precondition, "cannot be split")
	p.must(p.rollUp("raw", "minutes", 2*time.Minute))
}

func TestPendingDeletesAreBounded(t *testing.T) {
	atEachLevel(t, func(_ *testing.T, p *planner) {
		for range tables.MaxDeletes {
			p.must(p.delete("raw", model.AllTime()))
		}
		p.refused(p.delete("raw", model.AllTime()), model.Overloaded, "limit")
		p.must(p.delete("other", model.AllTime()))
	})
}

func TestScatteredWindowsAreBoundedAndNoneIsLost(t *testing.T) {
	atEachLevel(t, func(t *testing.T, p *planner) {
		p.must(p.rollUp("raw", "sums", time.Minute))
		var files []model.File
		for i := range model.MaxChangeFiles {
			files = append(files, p.File("raw", "0", p.minuteAgo(time.Duration(1+i*7919%model.MaxChangeFiles)*2*time.Minute)))
		}
		p.Commit(files, nil)
		table := p.jobs().Table("sums").Rollup
		if n := len(p.due("sums")); n >= len(files) {
			t.Errorf("%d stretches are kept", n)
		}
		if slices.ContainsFunc(files, func(f model.File) bool { return table.InputIndex(f.Span) == 0 }) {
			t.Error("a window was lost")
		}
	})
}

func TestTheEndsOfTimeAreWindowsToo(t *testing.T) {
	atEachLevel(t, func(t *testing.T, p *planner) {
		p.must(p.rollUp("raw", "sums", 7*time.Second))
		p.add("raw", model.AllTime())
		p.must(p.retain("raw", math.MaxInt64))
		table, due := p.jobs().Table("sums").Rollup, p.due("sums")
		if len(due) != 1 || due[0].Min != math.MinInt64 || table.InputIndex(model.Span{Min: math.MaxInt64, Max: math.MaxInt64}) == 0 {
			t.Errorf("due: %v", due)
		}
		if late := p.jobs().RollupLate(table, p.Now); late > time.Second {
			t.Errorf("a file that has just arrived is %s late", late)
		}
	})
}

func encoded(v *tables.View) (parts [][]byte) {
	for _, part := range v.Parts() {
		parts = append(parts, slices.Clone(part.Data))
	}
	return parts
}

// busyState has something in every part of the state, and more tombstones than one chunk holds.
func busyState(p *planner, files int) {
	var old []model.File
	for i := range files {
		old = append(old, p.File("raw", fmt.Sprint(i%3), p.minuteAgo(2*time.Hour)))
	}
	p.Commit(old, nil)
	p.must(p.retain("raw", time.Hour))
	for batch := range slices.Chunk(old, jobs.MaxFiles) {
		p.must(p.end(p.open(p.job(jobs.Retention, "raw", old[0].Span)), dropping(batch...)))
	}
	p.must(p.rollUp("raw", "sums", time.Minute))
	window := p.add("raw", p.minuteAgo(time.Minute)).Span
	p.must(p.delete("raw", window))
	failed := p.open(p.job(jobs.Rollup, "raw", window))
	p.must(p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: failed.Id, Failure: "x"}}}))
	p.open(p.job(jobs.Rollup, "raw", window))
}

func TestAViewNeverChangesAndSurvivesStorage(t *testing.T) {
	atEachLevel(t, func(t *testing.T, p *planner) {
		busyState(p, 10_000)
		view := p.jobs()
		before := encoded(view)

		loaded, err := tables.Load(encoded(view))
		p.must(err)
		if !slices.EqualFunc(encoded(loaded.Freeze()), before, slices.Equal) {
			t.Error("the loaded state differs")
		}

		file := p.add("raw", p.minuteAgo(5*time.Minute))
		p.Commit(nil, []model.File{file})
		p.must(p.delete("raw", model.AllTime()))
		p.Pass(roster.DefaultGrace)
		collect := p.job(jobs.Collection, "", model.Span{})
		collect.CollectBelow = 9000
		p.must(p.end(p.open(collect), &logpb.JobResult{}))
		if !slices.EqualFunc(encoded(view), before, slices.Equal) {
			t.Error("the view has changed")
		}
		left := slices.Collect(p.jobs().Tombstones())
		if len(left) != 1001 || left[0].Number != 9000 || left[1000].Key != file.Key {
			t.Errorf("%d tombstones are left, from %v", len(left), left[0])
		}
	})
}

func FuzzLoad(f *testing.F) {
	between := []byte("--part--")
	for _, at := range []level.Level{level.Two, level.Three, level.Four} {
		p := plannerAt(f, at)
		busyState(p, 3)
		f.Add(bytes.Join(encoded(p.jobs()), between))
	}
	f.Fuzz(func(t *testing.T, parts []byte) {
		s, err := tables.Load(bytes.Split(parts, between))
		if err != nil {
			return
		}
		view := s.Freeze()
		if n := len(slices.Collect(view.Tombstones())); uint64(n) != view.TombstoneCount() {
			t.Errorf("%d tombstones of %d", n, view.TombstoneCount())
		}
		if _, err := tables.Load(encoded(view)); err != nil {
			t.Error(err)
		}
	})
}

// BenchmarkCommitHooks is what maintenance adds to one change of one file.
func BenchmarkCommitHooks(b *testing.B) {
	for _, perView := range []int{1, 64} {
		b.Run(fmt.Sprint(perView, " changes a view"), func(b *testing.B) {
			p := newPlanner(b)
			for i := range 1000 {
				table := fmt.Sprintf("table-%03d", i)
				p.must(errors.Join(p.retain(table, 100*365*24*time.Hour), p.rollUp(table, table+"-sums", time.Hour)))
			}
			s, err := tables.Load(encoded(p.jobs()))
			p.must(err)
			files, env := p.Traffic(1<<16), jobs.Env{Clock: jobs.Clock(p.State.View().Clock())}
			for i := 0; b.Loop(); i++ {
				add := files[i%len(files):][:1]
				if err := s.Admit(add, nil, env); err != nil {
					b.Fatal(err)
				}
				env.At.Index++
				if s.Record(add, nil, env); i%perView == 0 {
					s.Freeze()
				}
			}
		})
	}
}

// BenchmarkExpiry expires 3 million files, and reports the longest entry.
func BenchmarkExpiry(b *testing.B) {
	for b.Loop() {
		p := newPlanner(b)
		for i := range 3000 {
			files := make([]model.File, 1000)
			for j := range files {
				start := statetest.TrafficStart + int64(i*1000+j)*1e8
				files[j] = p.File("raw", fmt.Sprint(j%16), model.Span{Min: start, Max: start + 1e10})
			}
			p.Commit(files, nil)
			p.Pass(time.Minute)
		}
		p.must(p.retain("raw", time.Hour))
		var landings []time.Duration
		for view := p.State.View(); view.Catalog().Len() > 0; view = p.State.View() {
			var batch []model.File
			for _, file := range view.Jobs().Expirable(view.Jobs().Table("raw"), view, view.Clock().Now) {
				if batch = append(batch, file); len(batch) == jobs.MaxFiles {
					break
				}
			}
			job, result := p.open(p.job(jobs.Retention, "raw", jobs.HullOf(batch))), dropping(batch...)
			start := time.Now()
			p.must(p.end(job, result))
			landings = append(landings, time.Since(start))
		}
		slices.Sort(landings)
		b.ReportMetric(landings[len(landings)/2].Seconds()*1000, "median-ms")
		b.ReportMetric(landings[len(landings)-1].Seconds()*1000, "longest-ms")
		b.ReportMetric(float64(len(slices.Concat(encoded(p.jobs())...)))/3e6, "B/tombstone")
	}
}
