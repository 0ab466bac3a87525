package adoption

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

var firstHour = model.Span{Max: int64(time.Hour) - 1}

func (r *rig) orderOn(table string, order *logpb.Order) uint64 {
	order.Table = table
	return r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
}

func (r *rig) runJob(job *logpb.Job, result *logpb.JobResult) {
	job.Id = r.log.ID().Bytes()
	result.ReadIndex = r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.log.Term, Jobs: []*logpb.Job{job}}}})
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
}

// newRolledUpRig has adopted one original, and counts its row in the table hours.
func newRolledUpRig(t *testing.T, at level.Level) *rig {
	r := newRig(t, 1)
	r.log = statetest.NewAt(t, at)
	r.expect(false, 1, 0)
	r.order(&logpb.Order{Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: int64(time.Hour)}}})
	rollup, key := r.view().Jobs().Table("hours").Rollup, r.log.File("hours", model.RollupShard, model.Span{}).Key
	job := r.view().Jobs().NewRollupJob(rollup, firstHour, model.Striping{})
	job.Outputs = []string{key}
	output := &logpb.JobResult_Output{Key: key, Shard: model.RollupShard, Rows: 1, Bytes: 1}
	r.runJob(job, &logpb.JobResult{InputIndex: rollup.InputIndex(firstHour), Outputs: []*logpb.JobResult_Output{output}})
	return r
}

func (r *rig) leaveOnlyTheRollup() {
	r.order(&logpb.Order{Into: "hours", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
	r.drop()
}

// takeFromRollup gives an order on the table hours, which takes its files within a span, and carries it out.
func (r *rig) takeFromRollup(order *logpb.Order, span model.Span) {
	cause := r.orderOn("hours", order)
	result := &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: cause}}}
	for file := range r.view().Files(model.Selection{Table: "hours", Span: span}) {
		result.Dropped = append(result.Dropped, jobs.InputOf(file))
	}
	r.runJob(&logpb.Job{Kind: jobs.Delete, Table: "hours", Cause: cause}, result)
}

func (r *rig) eraseFromRollup(span model.Span) {
	r.takeFromRollup(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max}}}, span)
}

func (r *rig) dropRollup() {
	r.takeFromRollup(&logpb.Order{Action: &logpb.Order_Drop{Drop: r.log.ID().Bytes()}}, model.AllTime())
}

// forgetOrders gives as many on another table as a cluster remembers.
func (r *rig) forgetOrders() {
	for i := range int64(10_000) {
		r.orderOn("other", &logpb.Order{Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: (i + 1) * int64(time.Hour)}}})
	}
}

func atEachLevel(t *testing.T, test func(*rig)) {
	for _, at := range []level.Level{level.Five, level.Six, level.Newest} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { test(newRolledUpRig(t, at)) })
	}
}

func TestRowsThatWereErasedFromARollupDoNotReturnOnceItHasGone(t *testing.T) {
	atEachLevel(t, func(r *rig) {
		r.leaveOnlyTheRollup()
		r.eraseFromRollup(firstHour)
		if r.view().Jobs().Table("hours").Rollup != nil {
			r.t.Fatal("the cleared rollup is remembered, though it has no rows")
		}
		r.expect(false, 0, 0, "would return")
		r.dropRollup()
		r.expect(false, 0, 0, "would return")
	})
}

func TestTheDropOfARollupAndDeletesThatMissTheOriginalBarNoAdoption(t *testing.T) {
	atEachLevel(t, func(r *rig) {
		r.leaveOnlyTheRollup()
		r.eraseFromRollup(model.Span{Min: firstHour.Max + 1, Max: 2*firstHour.Max + 1})
		r.dropRollup()
		r.log.Commit([]model.File{r.log.File("hours", "s", model.Span{})}, nil)
		r.eraseFromRollup(firstHour) // That name is no rollup any more.
		r.expect(false, 1, 0)
	})
}

func eraseFromAForgottenRollup(t *testing.T, at level.Level) *rig {
	r := newRolledUpRig(t, at)
	r.forgetOrders()
	r.leaveOnlyTheRollup()
	r.eraseFromRollup(firstHour)
	r.dropRollup()
	return r
}

func TestRowsThatWereErasedFromARollupWhoseOrderIsForgottenDoNotReturn(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six, level.Newest} {
		r := eraseFromAForgottenRollup(t, at)
		r.log.Upgrade()
		r.expect(false, 0, 0, "would return")
	}
}

func TestRowsThatALostHistoryErasedFromARollupDoNotReturn(t *testing.T) {
	atEachLevel(t, func(r *rig) {
		expiry := r.orderOn("t", &logpb.Order{Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Hour)}}})
		r.runJob(&logpb.Job{Kind: jobs.Retention, Table: "t", Cause: expiry}, &logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(r.files()[0])}})
		r.eraseFromRollup(firstHour)

		lost, backup := r.view(), statetest.GenesisAt(r.view().Level())
		start := model.Position{Index: 1000, Term: r.log.Term}
		backup.BeginEpoch(state.Epoch{Number: 2, Position: start, Began: r.log.Now}, nil)
		r.log.State = backup
		r.beginErasure() // With no rollup to take the delete, a restore repeats it on the raw table.
		backup.ExtendFork(start.Index)
		backup.InheritHolds(1, lost)
		r.log.Pass(time.Second)
		r.expect(false, 0, 0, "would return")
	})
}

func (r *rig) expireTheOriginal() {
	expiry := r.orderOn("t", &logpb.Order{Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Hour)}}})
	r.runJob(&logpb.Job{Kind: jobs.Retention, Table: "t", Cause: expiry}, &logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(r.files()[0])}})
}

// adoptAfterGoingBack restores a state from before the adoption, and fails if a new one brings the erased row back.
// If reported is set, it hands on the chain of the delete on the table hours, as package recovery does from its report.
func (r *rig) adoptAfterGoingBack(reported bool) error {
	lost, backup := r.view(), statetest.GenesisAt(r.view().Level())
	start := model.Position{Index: 1000, Term: r.log.Term}
	backup.BeginEpoch(state.Epoch{Number: 2, Position: start, Began: r.log.Now}, nil)
	r.log.State = backup
	r.beginErasure()
	backup.ExtendFork(start.Index)
	backup.InheritHolds(1, lost)
	if reported {
		d := &logpb.RowDelete{Index: lost.Position().Index, MaxTime: firstHour.Max}
		backup.InheritErased(lost, slices.Values([]*logpb.Erasure{{Table: "hours", Delete: d, Below: []string{"t"}, Window: int64(time.Hour)}}))
	}
	r.log.Pass(time.Second)
	if err := r.adoption(false).Run(r.t.Context(), func(*api.AdoptResponse) error { return nil }); err != nil {
		r.t.Fatal(err)
	}
	if len(r.files()) > 0 {
		return errors.New("the erased row is back")
	}
	return nil
}

func eraseFromARollupThatALostHistoryDrops(t *testing.T, at level.Level) error {
	r := newRolledUpRig(t, at)
	r.expireTheOriginal()
	r.eraseFromRollup(firstHour)
	r.dropRollup()
	return r.adoptAfterGoingBack(at < level.Six) // From level 6 the erasure names it too.
}

func TestRowsThatALostHistoryErasedFromADroppedRollupDoNotReturn(t *testing.T) {
	for _, at := range []level.Level{level.Six, level.Newest} {
		if err := eraseFromARollupThatALostHistoryDrops(t, at); err != nil {
			t.Error(err)
		}
	}
}

func TestRowsThatALostHistoryErasedFromADroppedRollupDoNotReturnAtLevel5(t *testing.T) {
	if err := eraseFromARollupThatALostHistoryDrops(t, level.Five); err != nil {
		t.Error(err)
	}
}

func TestRowsUnderAStandingDeleteDoNotReturnAfterASecondRestore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	order := &logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MaxTime: firstHour.Max}}}
	r.log.State.Repeat(func() {
		if !r.log.State.Stand(order, time.Hour, []string{"t"}) {
			t.Fatal("the delete does not stand")
		}
	})
	r.expireTheOriginal()
	if err := r.adoptAfterGoingBack(true); err != nil {
		t.Error(err)
	}
}

// awaitedAboveTheDrop returns the originals that a delete on the rollup of a dropped table waits for.
func awaitedAboveTheDrop(t *testing.T, at level.Level, span model.Span) []string {
	r := newRolledUpRig(t, at)
	r.leaveOnlyTheRollup()
	r.eraseFromRollup(span)
	r.log.Upgrade()
	newest := slices.Collect(r.view().Jobs().Erasures())[:1]
	return r.view().Jobs().KeptFor(newest, 10)[newest[0]].Unused
}

func TestADeleteFromARollupWaitsForTheOriginalsOfItsWindows(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six, level.Newest} {
		if got := awaitedAboveTheDrop(t, at, firstHour); len(got) != 1 {
			t.Errorf("a delete of level %d waits for %q", at, got)
		}
		if got := awaitedAboveTheDrop(t, at, model.Span{Min: firstHour.Max + 1, Max: 2*firstHour.Max + 1}); len(got) != 0 {
			t.Errorf("that of another window waits for %q", got)
		}
	}
}
