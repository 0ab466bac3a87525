package restore_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// The backup has the mistake and not its undo.
func TestAnUndoOutlivesGoingBackAndForward(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		r := newRuin(t)
		r.save(t, at(1))
		r.checkpoint(t)
		mistake := err(r.byMistake())
		between := r.backUp(t)
		r.undo(t, mistake).save(t, at(2))
		last := r.State.Position().Index

		r = r.restore(t, from(between))
		r.outwait()
		if r.shows(t, 1); !slices.Equal(r.report.UndoneAgain, []uint64{mistake}) || len(r.report.Caveats) > 0 {
			t.Errorf("the report is %+v", r.report)
		}
		r.restore(t, restore.Request{To: last}).shows(t, 1, 2)
	})
}

// onlyInARollup has a whole first hour whose raw rows have expired, and no retention any more.
func onlyInARollup(t *testing.T) ruin {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
	r.checkpoint(t)
	return r
}

func TestAnUndoOfTheOnlyRecordOfAWindowOutlivesARestore(t *testing.T) {
	for name, mistakes := range map[string]func(ruin) []uint64{
		"a reopen": func(r ruin) []uint64 { return []uint64{r.reopen(t)} },
		"a drop":   func(r ruin) []uint64 { return []uint64{r.drop(t, "hours")} },
		"a drop, and the rollup is set again": func(r ruin) []uint64 {
			drop := r.drop(t, "hours")
			r.setRollup(t, "hours")
			return []uint64{drop, r.State.Position().Index}
		},
	} {
		r := onlyInARollup(t)
		indexes := mistakes(r.byMistake())
		between := r.backUp(t)
		r = r.undo(t, indexes...).restore(t, from(between))
		if r.outwait(); r.counted("hours") != 1 || !r.isWhole("hours", firstHour) {
			t.Errorf("after %s the hour is counted %d times, and is whole: %v", name, r.counted("hours"), r.isWhole("hours", firstHour))
		}
	}
}

// The old cluster had to set the rollup again before it took the undo.
func TestAClearedRollupStopsNoUndoInARestore(t *testing.T) {
	r := newRuin(t)
	r.save(t, model.Span{Min: 1, Max: 2})
	r.checkpoint(t)
	mistake := r.byMistake().erase(t, "wind", at(1))
	r.rollUp(t, "hours", firstHour)
	r.clearRollups(t)
	between := r.backUp(t)
	r.setRollup(t, "hours")
	r = r.undo(t, mistake).restore(t, from(between))
	if r.shows(t, 1, 2); r.isWhole("hours", firstHour) {
		t.Error("the hour that was made without the row is whole")
	}
}

func TestTheRetentionThatAnUndoBringsBackIsEased(t *testing.T) {
	r := newRuin(t)
	r.retain(t, "wind", hour)
	r.checkpoint(t)
	mistake := r.byMistake().drop(t, "wind")
	between := r.backUp(t)
	r.undo(t, mistake).retain(t, "wind", 5*hour)
	r = r.restore(t, from(between))
	if keep := r.State.View().Jobs().Table("wind").Retention.GetKeep(); keep != 5*hour {
		t.Errorf("the table keeps %d ns after %+v", keep, r.report)
	}
}

// undoneInAnotherHistory has undone a drop. The backup is of a history in which a later command depends on that drop.
func undoneInAnotherHistory(t *testing.T) (r ruin, mistake uint64, backup *state.State) {
	r = onlyInARollup(t)
	mistake = r.byMistake().drop(t, "hours")
	first := r.backUp(t)
	r.setRollup(t, "hours")
	backup = r.backUp(t)
	return r.restore(t, from(first)).undo(t, mistake), mistake, backup
}

func TestARestoreNamesTheUndoThatItsSourceRefuses(t *testing.T) {
	r, mistake, backup := undoneInAnotherHistory(t)
	request := from(backup)
	request.GiveUp = []uint64{mistake}
	plan := must(r.plan(t, request))
	if len(plan.Caveats) != 1 || !strings.Contains(plan.Caveats[0], fmt.Sprintf("go back to before index %d, or to", mistake)) {
		t.Errorf("the report says %q", plan.Caveats)
	}
}

func TestAnEarlierDropCanBeUndoneAfterGoingBack(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	mistake := r.byMistake().drop(t, "wind")
	backup := r.backUp(t)
	r.save(t, at(2))
	r.restore(t, from(backup)).undo(t, mistake).shows(t, 1)
}

// The restore gives up a point of the second hour, which the rollup called whole before the order.
func TestNoUndoEndsTheDoubtOfARestore(t *testing.T) {
	for name, mistake := range map[string]func(ruin) uint64{
		"the rollup is dropped":    func(r ruin) uint64 { return r.byMistake().drop(t, "hours") },
		"the raw table is dropped": func(r ruin) uint64 { r.clearRollups(t); return r.byMistake().drop(t, "wind") },
	} {
		r := newRuin(t)
		r.save(t, at(1))
		r.save(t, at(hour))
		r.rollUp(t, "hours", firstHour)
		r.land(t, "hours", secondHour)
		r.checkpoint(t)
		index := mistake(r)
		backup := r.backUp(t)
		r.save(t, at(hour+1))
		r = r.restore(t, from(backup)).undo(t, index)
		if first, second := r.isWhole("hours", firstHour), r.isWhole("hours", secondHour); !first || second {
			t.Errorf("if %s, the first hour is whole: %v, and the second: %v", name, first, second)
		}
	}
}

func TestTheLossOfAFileEndsNoUndoOfADrop(t *testing.T) {
	r := newRuin(t)
	lost := r.save(t, at(1))
	r.save(t, at(2))
	mistake := r.byMistake().drop(t, "wind")
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Lost{Lost: jobs.InputOf(lost)}})
	r.undo(t, mistake).shows(t, 2)
	if r.rollUp(t, "hours", firstHour); r.isWhole("hours", firstHour) {
		t.Error("the undo has forgotten the loss")
	}
}

func TestTheVouchAfterARestoreEndsNoUndo(t *testing.T) {
	r := onlyInARollup(t)
	backup := r.backUp(t)
	r.byMistake().drop(t, "hours")
	r = r.restore(t, from(backup))
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: hour, MaxTime: r.Now.UnixNano()}}})
	if r.undo(t, r.report.Deletes[0].RepeatedAt); r.counted("hours") != 1 {
		t.Errorf("the hour is counted %d times", r.counted("hours"))
	}
}
