package restore_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/model"
)

// byMistake returns the same cluster, for orders that can be undone.
func (r ruin) byMistake() ruin {
	r.errs = true
	return r
}

func (r ruin) tryUndo(indexes ...uint64) state.Outcome {
	order := &logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: slices.Sorted(slices.Values(indexes))}}}
	return r.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})))
}

func (r ruin) undo(t *testing.T, indexes ...uint64) ruin {
	t.Helper()
	check(t, r.tryUndo(indexes...).Err())
	check(t, r.State.View().CheckInvariants())
	return r
}

func (r ruin) refusesUndo(t *testing.T, why string, indexes ...uint64) {
	t.Helper()
	shown := r.shown()
	expectRefusal(t, r.tryUndo(indexes...).Err(), why)
	r.shows(t, shown...)
}

func (r ruin) finalize(t *testing.T, index uint64) {
	r.order(t, &logpb.Order{Action: &logpb.Order_Finalize{Finalize: index}})
}

// veil sets a retention by mistake, and hides what that is past.
func (r ruin) veil(t *testing.T, table string) (mistake uint64) {
	mistake = r.byMistake().retain(t, table, hour)
	r.run(t, &logpb.Job{Kind: jobs.Retention, Table: table, Cause: mistake}, &logpb.JobResult{})
	return mistake
}

// mistaken has rows at 1 and 2, and has deleted both by mistake. Then a row at 3 is saved, and another is saved and deleted.
func mistaken(t *testing.T) (r ruin, mistake uint64) {
	r = newRuin(t)
	r.checkpoint(t)
	r.save(t, model.Span{Min: 1, Max: 2})
	mistake = r.byMistake().erase(t, "wind", firstHour)
	r.save(t, model.Span{Min: 3, Max: 4})
	r.erase(t, "wind", at(4))
	r.checkpoint(t)
	return r, mistake
}

func TestAnUndoAfterARestoreKeepsAllThatCameLater(t *testing.T) {
	r, mistake := mistaken(t)
	hold, _ := r.hold(t, "later")
	r = r.restore(t, toTheEnd).undo(t, mistake)
	if r.shows(t, 1, 2, 3); !r.report.Lossless || !r.isHeld(hold) || r.State.View().Jobs().TombstoneCount() != 0 {
		t.Errorf("the report is %+v", r.report)
	}
}

// The window is in no checkpoint and no backup, and its raw rows are gone. The later one counts points that the earlier lacks.
func TestAnUndoBringsBackAWindowWhoseRawRowsAreGone(t *testing.T) {
	for name, mistake := range map[string]func(ruin) uint64{
		"a delete":    func(r ruin) uint64 { return r.byMistake().erase(t, "hours", firstHour) },
		"a drop":      func(r ruin) uint64 { return r.byMistake().drop(t, "hours") },
		"a retention": func(r ruin) uint64 { return r.veil(t, "hours") },
		"a reopen": func(r ruin) uint64 {
			r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
			index := r.byMistake().reopen(t)
			r.run(t, r.State.View().Jobs().NewRollupJob(r.State.View().Jobs().Table("hours").Rollup, firstHour, model.Striping{}), &logpb.JobResult{InputIndex: index})
			return index
		},
	} {
		r := newRuin(t)
		r.save(t, at(1))
		r.rollUp(t, "hours", firstHour)
		r.checkpoint(t)
		raw := r.save(t, firstHour)
		sums := r.land(t, "hours", firstHour)
		r.expire(t, raw)
		r.lose(t, raw.Key)
		index := mistake(r)
		if r.counted("hours") != 0 {
			t.Errorf("after %s the hour is counted", name)
		}
		r = r.restore(t, toTheEnd).undo(t, index)
		if _, live := r.State.View().Catalog().Lookup("hours", sums.ID, sums.Span); !live || r.counted("hours") != 1 || !r.isWhole("hours", firstHour) {
			t.Errorf("after %s the hour is counted %d times, and is whole: %v", name, r.counted("hours"), r.isWhole("hours", firstHour))
		}
	}
}

// Configuration management sets the rollup again before anybody has noticed, and that makes the hour from no rows.
func TestAnUndoBringsBackADroppedRollupThatWasSetAgain(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	drop := r.byMistake().drop(t, "hours")
	r.byMistake().rollUp(t, "hours", firstHour)
	set := r.State.View().Jobs().Table("hours").Rollup.Index
	r.refusesUndo(t, fmt.Sprintf("`keelson undo %d %d`", drop, set), drop)
	r.undo(t, drop, set)
	shown := slices.DeleteFunc(slices.Collect(r.State.View().Files(model.Selection{Table: "hours", Span: firstHour})), func(f model.File) bool { return f.Hides(0, nil) })
	if len(shown) != 1 || shown[0].ID != sums.ID || !r.isWhole("hours", firstHour) {
		t.Errorf("the rollup shows %v", shown)
	}
}

// The delete cuts a frozen window of the dropped rollup. So it is not called removed before that is, which cannot return.
func TestADeleteWaitsForTheDropOfARollupThatCountsItsRows(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	drop := r.byMistake().drop(t, "hours")
	erasure := r.eraseNothing(t, "wind", at(1))
	r.refusesUndo(t, fmt.Sprint("index ", erasure), drop)
	if open := r.State.View().Jobs().OpenErasures(); len(open) != 2 {
		t.Fatalf("the open deletes are %v", open)
	}
	r.finalize(t, drop)
	if r.purge(t, drop, sums); len(r.State.View().Jobs().OpenErasures()) != 0 {
		t.Errorf("the open deletes are %v", r.State.View().Jobs().OpenErasures())
	}
}

func TestAnUndoReachesThroughEarlierRestores(t *testing.T) {
	r, mistake := mistaken(t)
	for _, time := range []int64{5, 6} {
		r = r.restore(t, toTheEnd)
		r.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
		r.save(t, at(time))
		r.checkpoint(t)
	}
	r.undo(t, mistake).shows(t, 1, 2, 3, 5, 6)
}

func TestAnUndoNeedsNoArchive(t *testing.T) {
	r, mistake := mistaken(t)
	r.save(t, at(5))
	r.recorder.Drop()
	r.checkpoint(t)
	r.restore(t, toTheEnd).undo(t, mistake).shows(t, 1, 2, 3, 5)
}

func TestASecondUndoKeepsTheFirst(t *testing.T) {
	for _, first := range []int{0, 1} {
		r := newRuin(t).byMistake()
		r.save(t, model.Span{Min: 1, Max: 2})
		r.checkpoint(t)
		mistakes := []uint64{r.erase(t, "wind", at(1)), r.erase(t, "wind", at(2))}
		r.undo(t, mistakes[first]).shows(t, int64(first)+1)
		r.save(t, at(3))
		r.restore(t, toTheEnd).undo(t, mistakes[1-first]).shows(t, 1, 2, 3)
	}
}

func TestARestoreRepeatsAnOrderAsFinalAsItWas(t *testing.T) {
	for name, mistake := range map[string]func(ruin) uint64{
		"a delete": func(r ruin) uint64 { return r.erase(t, "wind", firstHour) },
		"a drop":   func(r ruin) uint64 { return r.drop(t, "wind") },
	} {
		for _, final := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", final: ", final), func(t *testing.T) {
				r := newRuin(t)
				r.save(t, model.Span{Min: 1, Max: 2})
				r.checkpoint(t)
				back := r.State.Position().Index
				r.save(t, at(3))
				r.erase(t, "wind", at(2))
				if index := mistake(r.byMistake()); final {
					r.finalize(t, index)
				}
				r = r.restore(t, restore.Request{To: back})
				r.save(t, at(4))
				if r.shows(t, 4); final {
					r.refusesUndo(t, "too late", r.report.Deletes[1].RepeatedAt)
				} else {
					r.undo(t, r.report.Deletes[1].RepeatedAt).shows(t, 1, 4)
				}
			})
		}
	}
}

// The backup could undo the delete. What became of that later decides.
func TestNoRestoreLetsAFinalDeleteBeUndone(t *testing.T) {
	for name, c := range map[string]struct {
		later func(ruin, uint64)
		final bool
	}{
		"nothing":           {func(r ruin, _ uint64) { r.save(t, at(5)) }, false},
		"--erase":           {func(r ruin, index uint64) { r.finalize(t, index) }, true},
		"its window passes": {func(r ruin, _ uint64) { r.Pass(0); r.Pass(undoWindow) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, mistake := mistaken(t)
			backup := r.backUp(t)
			c.later(r, mistake)
			if r = r.restore(t, from(backup)); c.final {
				r.refusesUndo(t, "too late", mistake)
			} else {
				r.undo(t, mistake).shows(t, 1, 2, 3)
			}
		})
	}
}

func TestARestoreLeavesOutOnlyALaterDelete(t *testing.T) {
	r, mistake := mistaken(t)
	_, err := r.plan(t, undoing(mistake))
	expectRefusal(t, err, fmt.Sprintf("`keelson undo %d`", mistake))
	r.finalize(t, mistake)
	_, err = r.plan(t, undoing(mistake))
	expectRefusal(t, err, "--to or --from")
	r.restore(t, restore.Request{To: mistake - 1, Undo: []uint64{mistake}}).shows(t, 1, 2)
}

func TestNoLaterRestoreRepeatsAnUndoneDelete(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	before := r.backUp(t)
	mistake := r.byMistake().erase(t, "wind", firstHour)
	after := r.backUp(t)
	r = r.undo(t, mistake).restore(t, toTheEnd)
	r.shows(t, 1)
	r = r.restore(t, from(before))
	r.shows(t, 1)
	if _, err := r.plan(t, restore.Request{From: &past.Backup{State: after}, Undo: []uint64{mistake}}); err == nil {
		t.Error("a backup that has obeyed the delete was to undo it")
	}
	r.restore(t, from(after)).shows(t, 1)
}

func TestALongerWindowOffersNoUndoThatIsTooLate(t *testing.T) {
	r, mistake := mistaken(t)
	r.Pass(0)
	if r.Pass(undoWindow - time.Second); r.State.View().Jobs().Revocable(mistake) == nil {
		t.Fatal("it is final early")
	}
	r.Pass(time.Second)
	r.UndoWindow *= 2
	r.Pass(0)
	r.refusesUndo(t, "too late", mistake)
}

func TestADeadlineStandsAfterTheWindowIsShortened(t *testing.T) {
	r, mistake := mistaken(t)
	r.UndoWindow = 0
	r.Pass(0)
	r.Pass(undoWindow - time.Second)
	r.undo(t, mistake).shows(t, 1, 2, 3)
}

// Each returns the mistake and the order that depends on it.
func TestAnUndoNamesTheOrdersThatDependOnIt(t *testing.T) {
	for name, history := range map[string]func(r ruin) (mistake, later uint64){
		"a reopen that a middle tier would not keep": func(r ruin) (uint64, uint64) {
			r.setRollup(t, "hours")
			r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "days", Window: 24 * hour}}})
			r.finalize(t, r.retain(t, "hours", 48*hour))
			mistake := r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
			return mistake, r.reopen(t)
		},
		"the clearing of a rollup that has landed since": func(r ruin) (uint64, uint64) {
			mistake := r.erase(t, "wind", at(1))
			r.rollUp(t, "hours", firstHour)
			return mistake, r.clearRollups(t)
		},
		"another retention": func(r ruin) (uint64, uint64) {
			return r.retain(t, "wind", hour), r.retain(t, "wind", 2*hour)
		},
		"the pausing of the retention": func(r ruin) (uint64, uint64) {
			return r.retain(t, "wind", hour), r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Pause{Pause: jobs.Retention}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t).byMistake()
			r.save(t, model.Span{Min: 1, Max: 2})
			mistake, later := history(r)
			r.refusesUndo(t, fmt.Sprintf("`keelson undo %d %d`", mistake, later), mistake)
			r.undo(t, mistake, later).shows(t, 1, 2)
		})
	}
}

// The first order stands in the way of the mistake, and the second only in the way of the first.
func TestARefusedUndoNamesAllThatMustGoWithIt(t *testing.T) {
	for _, final := range []bool{false, true} {
		r := newRuin(t).byMistake()
		r.save(t, at(1))
		r.setRollup(t, "hours")
		mistake := r.State.Position().Index
		first := r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "days", Window: 24 * hour}}})
		second := r.retain(t, "days", 48*hour)
		if final {
			r.finalize(t, second)
			r.refusesUndo(t, "Not all of those can be undone", mistake)
			continue
		}
		r.refusesUndo(t, fmt.Sprintf("`keelson undo %d %d %d`", mistake, first, second), mistake)
		r.undo(t, mistake, first, second).shows(t, 1)
	}
}

func TestAnUndoNamesTheWritesThatDependOnIt(t *testing.T) {
	for name, history := range map[string]func(r ruin) (mistake, later uint64){
		"a second adoption": func(r ruin) (uint64, uint64) {
			r.adopt(t, "first")
			mistake := r.byMistake().drop(t, "wind")
			_, again := r.adopt(t, "first")
			return mistake, again
		},
		"a copy from a backup": func(r ruin) (uint64, uint64) {
			r.save(t, at(1))
			mistake := r.byMistake().drop(t, "wind")
			return mistake, r.Apply(must(state.EncodeCopy(model.Change{ID: r.ID(), Add: []model.File{r.upload(t, "wind", at(2))}}, state.FirstOfCopy))).Index
		},
		"rows that were loaded after a reopen": func(r ruin) (uint64, uint64) {
			raw := r.save(t, firstHour)
			r.rollUp(t, "hours", firstHour)
			r.expire(t, raw)
			r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
			mistake := r.byMistake().reopen(t)
			r.save(t, at(1))
			return mistake, r.State.Position().Index
		},
		"rows that only a longer retention took": func(r ruin) (uint64, uint64) {
			r.retain(t, "wind", hour)
			mistake := r.byMistake().retain(t, "wind", 1_000_000*hour)
			r.save(t, at(1))
			return mistake, r.State.Position().Index
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			mistake, later := history(r)
			r.refusesUndo(t, fmt.Sprint("index ", later), mistake)
			r.refusesUndo(t, "keelson backups copy", mistake)
		})
	}
}

func TestALongerRetentionShowsTheRowsThatAreOnlyVeiled(t *testing.T) {
	r := newRuin(t)
	r.save(t, model.Span{Min: 1, Max: 2})
	r.veil(t, "wind")
	r.shows(t)
	r.byMistake().order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	r.shows(t, 1, 2)
}

// The client has listed the file, and left the mistake's rows out of its copy.
func TestNoSwapMakesAMistakeLast(t *testing.T) {
	for name, err := range map[string]func(ruin) uint64{
		"a delete":  func(r ruin) uint64 { return r.byMistake().erase(t, "wind", at(1)) },
		"an expiry": func(r ruin) uint64 { return r.veil(t, "wind") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			listed := r.save(t, model.Span{Min: 1, Max: r.Now.UnixNano()})
			mistake := err(r)
			swap := func() model.Reason {
				return model.ReasonOf(r.Apply(r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", at(listed.Span.Max))}, Remove: []model.File{listed}})).Err())
			}
			listed = slices.Collect(r.State.View().ForClients().Files(model.Selection{Table: "wind", Span: listed.Span}))[0]
			before := swap()
			r.undo(t, mistake)
			if after := swap(); before != model.Precondition || after != model.Conflict {
				t.Fatalf("the swap got %q before the undo, and %q after it", before, after)
			}
			listed = slices.Collect(r.State.View().ForClients().Files(model.Selection{Table: "wind", Span: listed.Span}))[0]
			r.Commit([]model.File{r.upload(t, "wind", listed.Span)}, []model.File{listed})
		})
	}
}

// claimMerge opens the merge of some files of one table and shard, and returns its end.
func (r ruin) claimMerge(t *testing.T, inputs ...model.File) *logpb.JobEnd {
	table, shard := inputs[0].Table, inputs[0].Shard
	merged := r.upload(t, table, jobs.HullOf(inputs))
	job := &logpb.Job{Id: r.ID().Bytes(), Kind: jobs.Compaction, Table: table, Shard: shard, MinTime: merged.Span.Min, MaxTime: merged.Span.Max, Outputs: []string{merged.Key}}
	result := &logpb.JobResult{Outputs: []*logpb.JobResult_Output{{Key: merged.Key, Shard: shard, MinTime: job.MinTime, MaxTime: job.MaxTime, Rows: 2, Bytes: 4}}}
	result.ReadIndex = r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	for _, input := range inputs {
		result.Rewritten = append(result.Rewritten, jobs.InputOf(input))
	}
	return &logpb.JobEnd{Id: job.Id, Result: result}
}

// The merge reads while the delete can be undone, and lands at any later time.
func TestAMergeCarriesHiddenRows(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		for _, final := range []bool{false, true} {
			r := newRuin(t)
			inputs := []model.File{r.save(t, at(1)), r.save(t, at(hour))}
			mistake := r.byMistake().erase(t, "wind", firstHour)
			inputs = append(inputs, r.save(t, at(2*hour)))
			end := r.claimMerge(t, inputs...)
			if when == "before" {
				check(t, r.end(end))
			}
			want := []int64{2 * hour}
			if final {
				r.finalize(t, mistake)
			} else {
				r.undo(t, mistake)
				want = []int64{1, 2 * hour}
			}
			if when == "after" {
				check(t, r.end(end))
			}
			r.shows(t, want...)
		}
	}
}

// The job reads the only record of an hour behind its shield. The undo then withdraws what the rollup has made since the
// order, and must not take the job's work for that.
func TestAJobThatLandsAfterAnUndoKeepsTheRowsBehindAShield(t *testing.T) {
	mistakes := map[string]func(*testing.T, ruin) []uint64{
		"a reopen": func(t *testing.T, r ruin) []uint64 {
			r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
			return []uint64{r.byMistake().reopen(t)}
		},
		"a drop, and the rollup is set again": func(t *testing.T, r ruin) []uint64 {
			drop := r.byMistake().drop(t, "hours")
			r.byMistake().setRollup(t, "hours")
			return []uint64{drop, r.State.Position().Index}
		},
	}
	begin := map[string]func(*testing.T, ruin, model.File) *logpb.JobEnd{
		"a merge": func(t *testing.T, r ruin, sums model.File) *logpb.JobEnd { return r.claimMerge(t, sums) },
		"an erasure that finds no row": func(t *testing.T, r ruin, sums model.File) *logpb.JobEnd {
			job := &logpb.Job{Kind: jobs.Delete, Table: "hours", Cause: r.State.View().Jobs().Table("hours").Deletes[0].Index, MaxTime: firstHour.Max}
			r.open(t, job)
			return &logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{ReadIndex: r.State.Position().Index, Unchanged: []*logpb.JobResult_Input{jobs.InputOf(sums)}}}
		},
	}
	for mistake, err := range mistakes {
		for job, begin := range begin {
			t.Run(mistake+", "+job, func(t *testing.T) {
				r := newRuin(t)
				raw := r.save(t, firstHour)
				sums := r.rollUp(t, "hours", firstHour)
				r.expire(t, raw)
				tags := []*logpb.RowDelete_Tag{{Name: "turbine", Value: "absent"}}
				r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max, Tags: tags}}})
				orders := err(t, r)
				end := begin(t, r, sums)
				r.undo(t, orders...)
				check(t, r.end(end))
				if times := r.counted("hours"); times != 1 {
					t.Errorf("the hour is counted %d times", times)
				}
			})
		}
	}
}

func TestNoMergeJoinsHiddenRowsWithLaterOnesThatMatch(t *testing.T) {
	r := newRuin(t)
	hidden := r.save(t, at(1))
	r.byMistake().erase(t, "wind", firstHour)
	end := r.claimMerge(t, hidden, r.save(t, at(2)))
	expectRefusal(t, r.end(end), "can still be undone")
}

func TestNoJobDropsAFileThatAnUndoNeeds(t *testing.T) {
	r := newRuin(t)
	file := r.save(t, at(1))
	for _, job := range []*logpb.Job{
		{Kind: jobs.Delete, Table: "wind", Cause: r.byMistake().erase(t, "wind", firstHour)},
		{Kind: jobs.Retention, Table: "wind", Cause: r.byMistake().retain(t, "wind", hour), MaxTime: 1},
	} {
		r.open(t, job)
		if r.end(&logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{ReadIndex: r.State.Position().Index, Dropped: []*logpb.JobResult_Input{jobs.InputOf(file)}}}) == nil {
			t.Errorf("a %v has dropped it", job.Kind)
		}
	}
}

func TestAnUndoEndsOnlyTheWatchesOfItsTables(t *testing.T) {
	r, mistake := mistaken(t)
	follower, record, began := replica.New(), r.Observe, r.State.Position().Index
	follower.Restore(r.backUp(t))
	r.Observe = func(e state.Entry) {
		record(e)
		follower.Apply([]state.Entry{e})
	}
	undone := r.undo(t, mistake).State.Position().Index
	if events, through, err := follower.Watch("wind", began); len(events) > 0 || model.ReasonOf(err) != model.OutOfRange {
		t.Errorf("a watch from before got %v through %d, and %v", events, through, err)
	}
	for table, after := range map[string]uint64{"wind": undone, "solar": began} {
		if events, _, err := follower.Watch(table, after); len(events) > 0 || err != nil {
			t.Errorf("a watch of %s got %v, and %v", table, events, err)
		}
	}
}

func TestRetriesKeepTheirAnswersAcrossAnUndo(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	encode := func(order *logpb.Order) []byte {
		return must(state.EncodeJobs(r.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: r.AsProposed(order)}}))
	}
	drop := encode(&logpb.Order{Table: "wind", Revocable: true, Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
	mistake := r.Apply(drop).Index
	r.save(t, at(2))
	undo := encode(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: []uint64{mistake}}}})
	first, second := r.Apply(undo), r.Apply(undo)
	if again := r.Apply(drop); again.Index != mistake || cmp.Or(again.Err(), first.Err(), second.Err()) != nil || first.Index != second.Index {
		t.Errorf("the drop got %+v, and the undo got %v and then %v", again, first, second)
	}
	r.shows(t, 1, 2)
	r.refusesUndo(t, "undone already", mistake)
	r.refusesUndo(t, "give the order again", first.Index)
}

func TestAnUndoPassesThousandsOfLargeDeletes(t *testing.T) {
	need.Long(t)
	r, mistake := mistaken(t)
	tags := []*logpb.RowDelete_Tag{{Name: "turbine", Value: strings.Repeat("t", 1000)}}
	for range 4000 {
		r.byMistake().order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MinTime: hour, MaxTime: hour, Tags: tags}}})
	}
	r.undo(t, mistake).shows(t, 1, 2, 3)
}
