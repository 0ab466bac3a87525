package recovery_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/model"
)

// runningWriter is a ruin's cluster while it is still well.
type runningWriter struct {
	ruin
	t  *testing.T
	mu sync.Mutex
	// before sees each step of an undo, and may keep it from the log.
	before func(*logpb.UndoStep) error
}

func (w *runningWriter) Current(context.Context) (*state.View, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.State.View(), nil
}

func (w *runningWriter) AwaitArchived(context.Context, uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.archive(w.t)
	return nil
}

func (*runningWriter) Applied(uint64, uint64) []state.Entry { return nil }

func (w *runningWriter) Propose(_ context.Context, data []byte) (model.Position, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var command logpb.Command
	check(w.t, proto.Unmarshal(data, &command))
	if step := command.GetJobs().GetUndo(); w.before != nil && step.Step != nil {
		if err := w.before(step); err != nil {
			return model.Position{}, err
		}
	}
	outcome := w.Apply(data)
	return outcome.Position, outcome.Err()
}

func (r ruin) undoOf(t *testing.T, before func(*logpb.UndoStep) error, indexes ...uint64) recovery.Undo {
	return recovery.Undo{Runtime: machine.System(), Store: r.store, Writer: &runningWriter{ruin: r, t: t, before: before}, ID: r.ID(), Indexes: indexes}
}

func (r ruin) undo(t *testing.T, indexes ...uint64) *logpb.Order {
	t.Helper()
	order, err := r.undoOf(t, nil, indexes...).Run(t.Context())
	check(t, err)
	return order
}

func (r ruin) refusesUndo(t *testing.T, why string, indexes ...uint64) {
	t.Helper()
	shown, undo := r.shown(), r.undoOf(t, nil, indexes...)
	_, rehearsed := undo.Rehearse(t.Context())
	_, made := undo.Run(t.Context())
	for _, err := range []error{rehearsed, made} {
		if model.ReasonOf(err) == "" || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want a refusal with %q", err, why)
		}
	}
	if r.shows(t, shown...); r.State.View().Jobs().PreparesUndo() {
		t.Error("deletion is still held")
	}
}

func (r ruin) outlastUndo() {
	for r.State.View().Jobs().Undo() != nil {
		r.Pass(time.Second)
	}
}

// openCollection ends the grace, and returns the job for the first queue that is due, with the keys that it deletes.
func (r ruin) openCollection(t *testing.T) (job *logpb.Job, doomed []string) {
	r.outlastUndo()
	r.Pass(time.Hour)
	work, keys := r.State.View().Jobs(), map[string]bool{}
	batch := work.Collectable(jobs.Clock(r.State.Clock()))[0]
	for tombstone, stays := range work.Queued(batch) {
		if batch.Below = tombstone.Number + 1; !stays {
			keys[tombstone.Key] = true
		}
	}
	job = &logpb.Job{Kind: jobs.Collection, Collection: batch}
	r.open(t, job)
	return job, slices.Sorted(maps.Keys(keys))
}

func (r ruin) end(end *logpb.JobEnd) error {
	return r.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}}))).Err()
}

func (r ruin) collects(t *testing.T, files ...model.File) {
	t.Helper()
	job, doomed := r.openCollection(t)
	check(t, r.end(&logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{}}))
	var want []string
	for _, file := range files {
		want = append(want, file.Key)
	}
	if slices.Sort(want); !slices.Equal(doomed, want) {
		t.Errorf("the collection deletes %d objects, want %d", len(doomed), len(want))
	}
}

// claimMerge opens the merge of some files of wind, and returns its output and its end.
func (r ruin) claimMerge(t *testing.T, inputs ...model.File) (model.File, *logpb.JobEnd) {
	merged := r.upload(t, "wind", jobs.HullOf(inputs))
	job := &logpb.Job{Id: r.ID().Bytes(), Kind: jobs.Compaction, Table: "wind", MinTime: merged.Span.Min, MaxTime: merged.Span.Max, Outputs: []string{merged.Key}}
	result := &logpb.JobResult{Outputs: []*logpb.JobResult_Output{{Key: merged.Key, MinTime: job.MinTime, MaxTime: job.MaxTime, Rows: 2, Bytes: 4}}}
	result.ReadIndex = r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	for _, input := range inputs {
		result.Rewritten = append(result.Rewritten, jobs.InputOf(input))
	}
	return merged, &logpb.JobEnd{Id: job.Id, Result: result}
}

func (r ruin) merge(t *testing.T, inputs ...model.File) model.File {
	merged, end := r.claimMerge(t, inputs...)
	check(t, r.end(end))
	return merged
}

// The node that runs the undo stops before each of its steps in turn. The files take several entries to stage.
func TestALiveUndoLeavesOneWholeHistoryWhereverItStops(t *testing.T) {
	need.Long(t)
	const files = 3 * jobs.MaxFiles
	for steps, done := 0, false; !done; steps++ {
		r := newRuin(t)
		var all []model.File
		for i := range int64(files) {
			all = append(all, r.File("wind", "0", at(i)))
		}
		r.Commit(all, nil)
		r.checkpoint(t)
		mistake := r.erase(t, "wind", firstHour)
		for batch := range slices.Chunk(all, jobs.MaxFiles) {
			result := &logpb.JobResult{}
			for _, file := range batch {
				result.Dropped = append(result.Dropped, jobs.InputOf(file))
			}
			r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: mistake}, result)
		}
		later := r.save(t, at(hour))
		merged, hash := r.merge(t, later), r.State.View().Catalog().Hash()

		left, stages := steps, 0
		_, err := r.undoOf(t, func(step *logpb.UndoStep) error {
			if r.shows(t, hour); step.GetStage() != nil {
				stages++
			}
			if left--; left < 0 {
				return model.Refuse(model.Denied, "the node has stopped")
			}
			return nil
		}, mistake).Run(t.Context())
		r.State = r.backUp(t)
		if done = err == nil; done {
			if len(r.shown()) != files+1 || stages < 2 {
				t.Fatalf("the table shows %d rows, after %d stages", len(r.shown()), stages)
			}
			r.collects(t, merged)
			continue
		}
		r.shows(t, hour)
		if r.collects(t, append(all, later)...); r.State.View().Catalog().Len() != 2 || stages < 2 && r.State.View().Catalog().Hash() != hash {
			t.Errorf("after %d steps, the catalog has %d records", steps, r.State.View().Catalog().Len())
		}
	}
}

func TestALiveUndoDeletesExactlyTheObjectsThatItsHistoryLacks(t *testing.T) {
	r, mistake := mistaken(t)
	first, removed := r.save(t, at(5)), r.save(t, at(6))
	r.Commit(nil, []model.File{removed})
	between := r.merge(t, first)
	last := r.merge(t, between)
	void, end := r.claimMerge(t, r.save(t, at(7)))
	r.undo(t, mistake)
	if err := r.end(end); model.ReasonOf(err) != model.Conflict {
		t.Errorf("a merge from before the switch got %v", err)
	}
	check(t, r.end(&logpb.JobEnd{Id: end.Id, Written: []string{void.Key}}))
	r.shows(t, 1, 2, 3, 5, 7)
	r.collects(t, removed, between, last, void)
	r.Commit(nil, []model.File{first})
	r.collects(t, first)
}

func TestALiveUndoSparesWhatLiesBesideAFileThatReturns(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, at(1))
	r.Pass(48 * time.Hour)
	r.checkpoint(t)
	mistake := r.erase(t, "wind", firstHour)
	r.purge(t, mistake, file)
	found := &logpb.JobResult{Orphans: []string{file.Key + ".index"}, Horizon: r.State.Clock().Horizon}
	r.run(t, &logpb.Job{Kind: jobs.Sweep}, found)
	late := &logpb.Job{Kind: jobs.Sweep}
	r.open(t, late)
	r.undo(t, mistake)
	if r.end(&logpb.JobEnd{Id: late.Id, Result: found}) == nil || len(r.State.View().Jobs().Sweep().Passes) > 0 {
		t.Error("what the sweep found in the old history still counts")
	}
	r.collects(t)
}

func TestALiveUndoKeepsTheObjectsOfABackupWhoseHoldComesLate(t *testing.T) {
	r, mistake := mistaken(t)
	between := r.merge(t, r.save(t, at(5)))
	view := r.State.View()
	hold := view.Jobs().HoldOf(r.ID(), "late", 24*time.Hour, view.Position().Index, jobs.Clock(view.Clock()))
	last := r.merge(t, between)
	must(r.undoOf(t, func(step *logpb.UndoStep) error {
		if step.GetStage() != nil && !r.isHeld(hold.Id) {
			r.order(t, &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}})
		}
		return nil
	}, mistake).Run(t.Context()))
	r.collects(t, last)
}

// A leader that froze with such a job may send its DELETE at any time.
func TestALiveUndoIsRefusedIfAnyCollectionHasCoveredItsObjects(t *testing.T) {
	for name, failures := range map[string]int{"an open one": 0, "one that was closed": 1, "one that went to the back of the queue": 5} {
		t.Run(name, func(t *testing.T) {
			r, mistake := mistaken(t)
			job, _ := r.openCollection(t)
			for i := range failures {
				if check(t, r.end(&logpb.JobEnd{Id: job.Id, Failure: "no answer"})); i < failures-1 {
					r.open(t, job)
				}
			}
			r.refusesUndo(t, "too late", mistake)
		})
	}
}

func TestALiveUndoHoldsDeletionFromItsFirstStep(t *testing.T) {
	r, mistake := mistaken(t)
	r.Pass(time.Hour)
	must(r.undoOf(t, func(step *logpb.UndoStep) error {
		job := &logpb.Job{Id: r.ID().Bytes(), Kind: jobs.Collection, Collection: &logpb.Collection{Below: 1}}
		intent := &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: r.Term, Jobs: []*logpb.Job{job}}}}
		if !step.GetBegin() && r.Apply(must(state.EncodeJobs(model.ID{}, intent))).Err() == nil {
			t.Errorf("a collection opened before %v", step)
		}
		return nil
	}, mistake).Run(t.Context()))
	r.collects(t)
}

func TestALiveUndoTakesObjectsBackFromABackupsHold(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, at(1))
	r.checkpoint(t)
	r.hold(t, "weekly")
	mistake := r.erase(t, "wind", firstHour)
	r.purge(t, mistake, file)
	r.collects(t)
	r.undo(t, mistake)
	other := r.save(t, at(2))
	r.Commit(nil, []model.File{other})
	r.collects(t, other)
	r.Pass(8 * 24 * time.Hour)
	r.collects(t)
	r.shows(t, 1)
}

func TestALiveUndoKeepsAWriteThatIgnoresItsDrain(t *testing.T) {
	r, mistake := mistaken(t)
	r.setRollup(t, "hours")
	late := []int64{5 * hour, 9 * hour}
	must(r.undoOf(t, func(step *logpb.UndoStep) error {
		if step.GetSwitch() != nil && len(late) > 0 {
			r.save(t, at(late[0]))
			late = late[1:]
		}
		return nil
	}, mistake).Run(t.Context()))
	if r.shows(t, 1, 2, 3, 5*hour, 9*hour); r.isWhole("hours", at(5*hour)) || r.isWhole("hours", at(9*hour)) {
		t.Error("the rollup does not wait for the writes")
	}
}

// The client has listed the file, and left the mistake's rows out of its copy, before the undo.
func TestNoSwapMakesAnUndoneMistakeLast(t *testing.T) {
	for _, way := range []string{"a delete", "an expiry", "a delete that a restore undoes"} {
		t.Run(way, func(t *testing.T) {
			r := newRuin(t)
			short, listed := r.save(t, at(1)), r.save(t, model.Span{Min: 1, Max: r.Now.UnixNano()})
			r.checkpoint(t)
			mistake := r.State.Position().Index + 1
			if way == "an expiry" {
				r.expire(t, short)
			} else {
				r.erase(t, "wind", at(1))
			}
			if r.State.View().Jobs().Table("wind").Annotate(&listed); strings.Contains(way, "restore") {
				r = r.restore(t, undoing(mistake))
			} else {
				r.undo(t, mistake)
			}
			r.Commit(nil, []model.File{short})
			if err := r.Apply(r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", at(listed.Span.Max))}, Remove: []model.File{listed}})).Err(); model.ReasonOf(err) != model.Conflict {
				t.Fatalf("the swap got %v", err)
			}
			r.State.View().Jobs().Table("wind").Annotate(&listed)
			r.Commit([]model.File{r.upload(t, "wind", listed.Span)}, []model.File{listed})
		})
	}
}

func TestALiveUndoLeavesAloneATableWhoseJobWasRefusedInABatch(t *testing.T) {
	r, mistake := mistaken(t)
	job := &logpb.Job{Kind: jobs.Retention, Table: "solar", Cause: r.retain(t, "solar", hour)}
	r.open(t, job)
	r.retain(t, "solar", 2*hour)
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Ends_{Ends: &logpb.JobsCommand_Ends{Ends: []*logpb.JobEnd{{Id: job.Id, Result: &logpb.JobResult{}}}}}})
	if switched := r.undo(t, mistake).GetUndo().Tables; len(switched) != 1 {
		t.Errorf("it has switched %v", switched)
	}
}

func TestALiveUndoMakesALaterDeletePendingAgain(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, model.Span{Min: 1, Max: 2})
	r.checkpoint(t)
	mistake := r.erase(t, "wind", firstHour)
	r.purge(t, mistake, file)
	meant := r.erase(t, "wind", at(2))
	r.purge(t, meant, file)
	r.undo(t, mistake)
	erasures := slices.Collect(r.State.View().Jobs().Erasures())
	if r.shows(t, 1); len(erasures) != 1 || erasures[0].Delete.Index != meant || erasures[0].Finished != 0 {
		t.Errorf("the deletes are %v", erasures)
	}
}

func TestALiveUndoNamesAWriteThatTheDeleteOvertook(t *testing.T) {
	r, mistake := mistaken(t)
	var refused uint64
	order := must(r.undoOf(t, func(step *logpb.UndoStep) error {
		if step.GetSwitch() != nil && refused == 0 {
			refused = r.Apply(r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", at(7))}, AsOf: mistake - 1})).Index
		}
		return nil
	}, mistake).Run(t.Context()))
	if named := order.GetUndo().Overtaken; len(named) != 1 || named[0].Index != refused || named[0].Span.MinTime != 7 {
		t.Errorf("it names %v, and the write was at index %d", named, refused)
	}
}

func TestALiveUndoEndsOnlyTheWatchesOfItsTables(t *testing.T) {
	r, mistake := mistaken(t)
	follower, record, began := replica.New(), r.Observe, r.State.Position().Index
	follower.Restore(r.backUp(t))
	r.Observe = func(e state.Entry) {
		record(e)
		follower.Apply([]state.Entry{e})
	}
	switched := r.undo(t, mistake).Index
	r.outlastUndo()
	if events, through, err := follower.Watch("wind", began); len(events) > 0 || model.ReasonOf(err) != model.OutOfRange {
		t.Errorf("a watch from before got %v through %d, and %v", events, through, err)
	}
	for table, after := range map[string]uint64{"wind": switched, "solar": began} {
		if events, _, err := follower.Watch(table, after); len(events) > 0 || err != nil {
			t.Errorf("a watch of %s got %v, and %v", table, events, err)
		}
	}
}

func TestRetriesKeepTheirAnswersAcrossALiveUndo(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	drop := must(state.EncodeJobs(r.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}}}}))
	mistake := r.Apply(drop).Index
	r.save(t, at(2))
	undo := r.undoOf(t, nil, mistake)
	first, second := must(undo.Run(t.Context())), must(undo.Run(t.Context()))
	if again := r.Apply(drop); again.Index != mistake || again.Err() != nil || first.Index != second.Index || !proto.Equal(first.GetUndo(), second.GetUndo()) {
		t.Errorf("the drop got %+v, and the undo got %v and then %v", again, first, second)
	}
	r.shows(t, 1, 2)
	r.refusesUndo(t, "undone already", mistake)
	r.refusesUndo(t, "give the order again", first.Index)
}

func TestALiveUndoSaysWhatToDoInstead(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, model.Span{Min: 1, Max: 2})
	r.checkpoint(t)
	mistake := r.erase(t, "wind", at(1))
	r.State.View().Jobs().Table("wind").Annotate(&file)
	swap := r.Commit([]model.File{r.upload(t, "wind", at(2))}, []model.File{file}).Index
	r.refusesUndo(t, "restore --undo", mistake)
	r.refusesUndo(t, fmt.Sprint("took effect at index ", swap), mistake, swap)

	once, twice := r.retain(t, "solar", hour), r.retain(t, "solar", hour)
	r.order(t, &logpb.Order{Table: "solar", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	r.refusesUndo(t, fmt.Sprintf("`keelson undo %d %d`", once, twice), once)
	r.undo(t, once, twice)
}

func TestALiveUndoReachesBackOnlyAcrossARestoreThatLostNothing(t *testing.T) {
	for _, forks := range []bool{false, true} {
		r, mistake := mistaken(t)
		request := toTheEnd
		if forks {
			request = undoing(r.retain(t, "solar", hour))
		}
		r = r.restore(t, request)
		for order, standing := range r.State.View().Standings() {
			if order.Index == mistake && forks != (standing.Until == 0) {
				t.Errorf("after %+v, the history says %+v", request, standing)
			}
		}
		if forks {
			r.refusesUndo(t, "restore --undo", mistake)
		} else {
			r.undo(t, mistake)
			r.shows(t, 1, 2, 3)
		}
	}
}

func TestEveryRestoreKeepsALiveUndo(t *testing.T) {
	for _, way := range []string{"to the end", "from a backup", "with an undo of an earlier delete", "with an undo of a later delete"} {
		t.Run(way, func(t *testing.T) {
			r := newRuin(t)
			files := []model.File{r.save(t, at(1)), r.save(t, at(2)), r.save(t, at(3))}
			r.checkpoint(t)
			backup := r.backUp(t)
			var deletes []uint64
			for _, file := range files {
				deletes = append(deletes, r.erase(t, "wind", file.Span))
				r.purge(t, deletes[len(deletes)-1], file)
			}
			switch r.undo(t, deletes[1]); way {
			case "to the end":
				r.restore(t, toTheEnd).shows(t, 2)
			case "from a backup":
				r.restore(t, from(backup)).shows(t, 2)
			case "with an undo of an earlier delete":
				r.restore(t, undoing(deletes[0])).shows(t, 1, 2)
			default:
				r.restore(t, undoing(deletes[2])).shows(t, 2, 3)
			}
		})
	}
}
