package adoption

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// rewrite replaces the table's files with one of the time 0, by a merge if it has any.
func (r *rig) rewrite() {
	merged, result := r.log.File("t", "s", model.Span{}), &logpb.JobResult{}
	if len(r.files()) == 0 {
		r.log.Commit([]model.File{merged}, nil)
		return
	}
	for _, file := range r.files() {
		result.Rewritten = append(result.Rewritten, jobs.InputOf(file))
	}
	result.Outputs = []*logpb.JobResult_Output{{Key: merged.Key, Shard: r.files()[0].Shard, Rows: 1, Bytes: 1}}
	job := &logpb.Job{Id: r.log.ID().Bytes(), Kind: jobs.Compaction, Table: "t", Shard: r.files()[0].Shard, MaxTime: 9, Outputs: []string{merged.Key}}
	result.ReadIndex = r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: job.Id, Result: result}}})
}

// takeAll gives an order that takes every file of the table, and carries it out.
func (r *rig) takeAll(order *logpb.Order) {
	r.order(order)
	r.carryOut(r.view().Position().Index)
}

// carryOut finishes the delete at an index, which takes every file of the table.
func (r *rig) carryOut(cause uint64) {
	result := &logpb.JobResult{}
	for _, file := range r.files() {
		result.Dropped = append(result.Dropped, jobs.InputOf(file))
	}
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
	r.erase() // It meets no file.
	r.rewrite()
	r.drop()
	r.expect(true, 1, 0)
}

func TestRowsThatOutlivedTheDropAndWereThenErasedDoNotReturn(t *testing.T) {
	r := newRig(t, 1)
	r.expect(false, 1, 0)
	r.drop()
	r.rewrite() // The catalog cannot tell this from a backup's copy of the original's rows.
	r.erase()
	r.rewrite()
	r.drop()
	r.expect(true, 0, 0, "would return")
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

func TestADeleteWhoseTagsAreHashedBarsJustTheOriginalOfItsRows(t *testing.T) {
	r := newRig(t, 3)
	r.expect(false, 3, 0)
	r.rewrite()
	tags := []*logpb.RowDelete_Tag{{Name: "turbine", Value: "1"}}
	r.order(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MaxTime: 5, Tags: tags}}})
	index := r.view().Position().Index
	passed := &logpb.JobResult{Unchanged: []*logpb.JobResult_Input{jobs.InputOf(r.files()[0])}, Passes: []*logpb.JobResult_Pass{{Delete: index}}}
	r.runJob(&logpb.Job{Kind: jobs.Delete, Table: "t", MaxTime: 5, Cause: index}, passed)
	hash := &logpb.JobsCommand_HashTags{Key: "a key", Indexes: []uint64{index}}
	r.maintain(&logpb.JobsCommand{Change: &logpb.JobsCommand_HashTags_{HashTags: hash}})
	if tag := r.view().Deletes()[0].Delete.Tags[0]; tag.Value != model.HashTag(hash.Key, "1") {
		t.Fatalf("the state has %v", tag)
	}
	r.drop()
	r.expect(false, 2, 0, "would return")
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
	r.expect(false, 0, 0, "adopted once")
}

func TestWhatACommitHasRemovedAfterARewriteWasNotAdoptedBefore(t *testing.T) {
	for owned, refusal := range map[bool]string{false: "adopted once", true: "not known to have its rows"} {
		r := newRig(t, 1)
		r.expect(owned, 1, 0)
		r.rewrite()
		rewritten, later := r.files(), r.log.File("t", "other", model.Span{Min: 5, Max: 6})
		r.log.Commit([]model.File{r.log.File("t", "other", model.Span{}), later}, nil)
		r.log.Commit(nil, []model.File{later})
		r.expect(owned, 0, 1)
		r.log.Commit(nil, rewritten)
		r.expect(owned, 0, 0, refusal)
		for at := range int64(200) { // More than are remembered one by one.
			file := r.log.File("t", "other", model.Span{Min: 10 + at, Max: 10 + at})
			r.log.Commit([]model.File{file}, nil)
			r.log.Commit(nil, []model.File{file})
		}
		r.expect(owned, 0, 0, refusal)
	}
}

func TestTheRowsOfADeleteOfAllTimeDoNotReturn(t *testing.T) {
	r, all := newRig(t, 1), model.AllTime()
	r.expect(false, 1, 0)
	r.takeAll(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MinTime: all.Min, MaxTime: all.Max}}})
	r.expect(false, 0, 0, "would return")
	r.drop()
	r.expect(false, 0, 0, "would return")
}

// A move of the bucket gives each object a new time, as putting its bytes back does here.
func TestACopyOfAMergedOriginalWasAdoptedBefore(t *testing.T) {
	r := newRig(t, 1)
	r.expect(true, 1, 0)
	r.rewrite()
	r.log.Pass(time.Minute)
	r.upload("old/0000", "0")
	r.expect(true, 0, 1)
	r.upload("old/0000", "1")
	r.expect(true, 0, 0, "if its rows are new")
}

func TestAnOriginalWasNotAdoptedBeforeWithAnotherFate(t *testing.T) {
	for owned, refusal := range map[bool]string{false: "as kept", true: "WILL BE DELETED"} {
		r := newRig(t, 1)
		r.expect(owned, 1, 0)
		r.expect(!owned, 0, 0, refusal)
		r.rewrite()
		r.expect(!owned, 0, 0, refusal)
		r.expect(owned, 0, 1)
	}
}
