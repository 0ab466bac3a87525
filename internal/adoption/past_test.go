package adoption

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	open "github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// rewrite replaces the table's files with one of the time 0, as a merge would.
func (r *rig) rewrite() {
	r.log.Commit([]model.File{r.log.File("t", "s", model.Span{})}, r.files())
}

// takeAll gives an order that takes every file of the table, and carries it out.
func (r *rig) takeAll(order *logpb.Order) {
	result := &logpb.JobResult{}
	for _, file := range r.files() {
		result.Dropped = append(result.Dropped, jobs.InputOf(file))
	}
	r.order(order)
	cause := r.view().Position().Index
	job := &logpb.Job{Id: r.log.ID().Bytes(), Kind: jobs.Delete, Table: "t", Cause: cause}
	result.Passes = []*logpb.JobResult_Pass{{Delete: cause}}
	result.ReadIndex = r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.log.Term, Jobs: []*logpb.Job{job}}}})
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
}

func (r *rig) drop() { r.takeAll(&logpb.Order{Action: &logpb.Order_Drop{Drop: r.log.ID().Bytes()}}) }

func (r *rig) erase() {
	r.takeAll(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MaxTime: 5}}})
}

// forgetDeletes gives as many more, of another time, as it takes.
func (r *rig) forgetDeletes(count uint64) {
	for r.view().Jobs().ForgottenErasures() < count && !r.t.Failed() {
		r.takeAll(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MinTime: 8, MaxTime: 9}}})
	}
}

func TestADeleteAfterTheDropDoesNotTouchTheNextAdoption(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.drop()
	r.rewrite()
	r.erase()
	r.rewrite()
	r.drop()
	r.expect(true, 1, 0)
}

func TestADeleteBeforeTheDropBarsTheNextAdoption(t *testing.T) {
	r := newRig(t, 7)
	r.expect(false, 7, 0)
	r.rewrite()
	r.erase()
	r.rewrite()
	r.drop()
	const barred = "would return"
	r.expect(false, 1, 0, barred, barred, barred, barred, barred, barred) // The last file is later than the delete's span.
}

func TestWhatItsTableLacksWasNotAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.log.Commit(nil, r.files())
	r.expect(false, 0, 0, "adopted once")
	r.order(&logpb.Order{Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(time.Hour)}}})
	r.expect(false, 0, 1)
}

func TestWhatWasDeletedWholeWasAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.erase()
	r.expect(false, 0, 1)
}

func TestAForgottenDropGivesNoAdoptedBefore(t *testing.T) {
	need.Long(t)
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.drop()
	r.forgetDeletes(1)
	r.expect(false, 0, 0, "adopted once")
}

func TestTheRowsOfAForgottenDeleteDoNotReturn(t *testing.T) {
	need.Long(t)
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.erase()
	r.rewrite()
	r.drop()
	r.forgetDeletes(1)
	r.expect(false, 0, 0, "adopted once")
}

func TestWhatItsTableHasLostAmongOtherRowsWasNotAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.rewrite()
	merged := r.files()[0]
	r.log.Commit([]model.File{r.log.File("t", "other", model.Span{})}, nil)
	r.expect(false, 0, 1)
	r.order(&logpb.Order{Action: &logpb.Order_Lost{Lost: jobs.InputOf(merged)}})
	r.expect(false, 0, 0, "adopted once")
}

func TestWhatACommitHasRemovedAmongOtherRowsWasNotAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.log.Commit(nil, r.files())
	r.log.Commit([]model.File{r.log.File("t", "other", model.Span{})}, nil)
	var wrong error
	err := r.adoption(false).Run(t.Context(), func(batch *api.AdoptResponse) error {
		if batch.Known > 0 {
			wrong = errors.New("it counts as adopted before")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	open.Bug(t, wrong)
}
