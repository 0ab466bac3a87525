package restore_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/recovery/copies"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// copyInto saves the copy of a table, with one row.
func (r ruin) copyInto(t *testing.T, source, into string) {
	note := &logpb.JobsCommand_Note{TableCopy: &logpb.TableCopy{Into: into, Sources: []string{source}}}
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: note}})
	r.Commit([]model.File{r.upload(t, into, at(1))}, nil)
}

func TestADeleteNamesTheCopiesThatMayHaveItsRows(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.copyInto(t, "wind", "january")
	r.copyInto(t, "january", "again")
	r.copyInto(t, "solar", "unrelated")
	r.copyInto(t, "wind", "dropped")
	r.drop(t, "dropped")
	index := r.erase(t, "wind", firstHour)
	r.copyInto(t, "wind", "afterwards")
	view := r.backUp(t).View()
	asked := slices.DeleteFunc(view.Deletes(), func(e *logpb.Erasure) bool { return e.Delete.Index != index })
	if got := health.DeletionsOf(view, asked, 0, true)[0].Copies; !slices.Equal(got, []string{"january", "again"}) {
		t.Errorf("it names %v", got)
	}
}

func TestACopyRepeatsADeleteFromANamesakeOnlyIfThatMayHaveItsRows(t *testing.T) {
	for name, c := range map[string]struct {
		refill  func(ruin)
		repeats int
	}{
		"is written":                {func(r ruin) { r.save(t, at(2)) }, 0},
		"has a row at another time": {func(r ruin) { r.save(t, at(2*hour)) }, 1},
		"has no row":                {func(ruin) {}, 1},
		"is a copy":                 {func(r ruin) { r.copyInto(t, "wind", "wind") }, 1},
		"has adopted":               {func(r ruin) { r.adopt(t, "first") }, 1},
	} {
		r := newRuin(t)
		r.save(t, at(1))
		source := r.sourceOf("wind")
		r.drop(t, "wind")
		c.refill(r)
		r.erase(t, "wind", firstHour)
		if got := must(source.LaterDeletes(r.State.View())); len(got) != c.repeats {
			t.Errorf("if the namesake %s, it repeats %v", name, got)
		}
		if got := source.PassesOverDeletes(r.State.View()); got != (c.repeats == 0) {
			t.Errorf("if the namesake %s, the delete would name the copy: %v", name, got)
		}
	}
}

func TestACopyHasTheHiddenRowsOfAnOrderThatWasUndoneOrIsNamed(t *testing.T) {
	eachMistake(t, func(t *testing.T, err func(ruin) uint64) {
		for _, word := range []string{"none", "undone", "named"} {
			r := newRuin(t)
			r.save(t, at(1))
			mistake := err(r.byMistake())
			backup, want := r.backUp(t), []int64{1}
			var named []uint64
			switch word {
			case "undone":
				r.undo(t, mistake)
			case "named":
				r.finalize(t, mistake)
				named = []uint64{mistake}
			default:
				want = nil
			}
			hidden := copies.HiddenIn(backup.View(), []string{"wind"})
			undone := copies.UndoneAmong([][]byte{hidden[0].Id}, backup.Position().Index, r.State.View())
			if rest := must(copies.Unhide(backup, hidden, undone, named)); len(rest) > 0 {
				t.Errorf("%v are left", rest)
			}
			r.State = backup
			r.shows(t, want...)
		}
	})
}

func TestACopyRefusesTheWindowsThatWereMadeWithoutAnUndoneDeletesRows(t *testing.T) {
	r, secondHour := newRuin(t), model.Span{Min: hour, Max: 2*hour - 1}
	r.save(t, firstHour)
	r.save(t, secondHour)
	r.rollUp(t, "hours", firstHour)
	r.land(t, "hours", secondHour)
	mistake := r.byMistake().erase(t, "wind", at(1))
	r.land(t, "hours", firstHour)
	backup := r.backUp(t)
	stored := backup.View()
	must(copies.Unhide(backup, copies.HiddenIn(stored, []string{"hours", "wind"}), nil, []uint64{mistake}))
	expectRefusal(t, copies.CheckUnhidden(stored, backup.View(), "hours", model.AllTime()), "has been undone")
	check(t, copies.CheckUnhidden(stored, backup.View(), "hours", secondHour))
	check(t, copies.CheckUnhidden(stored, backup.View(), "wind", model.AllTime()))
}

func TestADeleteNamesACopyWhosePointsAreOnlyInItsRollup(t *testing.T) {
	r := newRuin(t)
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Note_{Note: &logpb.JobsCommand_Note{TableCopy: &logpb.TableCopy{Into: "wind", Sources: []string{"solar"}}}}})
	copied := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, copied)
	r.Commit([]model.File{r.upload(t, "solar", at(1))}, nil)
	index := r.erase(t, "solar", at(1))
	view := r.State.View()
	asked := slices.DeleteFunc(view.Deletes(), func(e *logpb.Erasure) bool { return e.Delete.Index != index })
	if got := health.DeletionsOf(view, asked, 0, true)[0].Copies; !slices.Equal(got, []string{"wind"}) {
		t.Errorf("it names %v", got)
	}
}

func TestACopyRefusesTheBackupOfASecondCluster(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	own, drill := r.backUp(t).View(), r.onACopy(t).restore(t, toTheEnd).backUp(t).View()
	for range 3 { // After the first restore, both have an epoch 2.
		for _, backup := range []*state.View{own, r.backUp(t).View()} {
			check(t, copies.OriginOf(backup).Check(t.Context(), r.store, r.State.View()))
		}
		expectRefusal(t, copies.OriginOf(drill).Check(t.Context(), r.store, r.State.View()), "another history")
		r = r.restore(t, toTheEnd)
		r.Pass(0)
	}
}

// repeatsOfAHiddenDelete returns how many deletes a copy repeats, after a drop and a delete that can be undone.
func repeatsOfAHiddenDelete(t *testing.T, refilled bool) int {
	r := newRuin(t)
	r.save(t, at(1))
	source := r.sourceOf("wind")
	r.byMistake().drop(t, "wind")
	if refilled {
		r.save(t, at(2))
	}
	r.byMistake().erase(t, "wind", firstHour)
	return len(must(source.LaterDeletes(r.State.View())))
}

// Nothing shows yet whether it matches a row of the new file.
func TestACopyRepeatsAHiddenDeleteAfterADrop(t *testing.T) {
	for _, refilled := range []bool{false, true} {
		if got := repeatsOfAHiddenDelete(t, refilled); got != 1 {
			t.Errorf("with new rows %v, it repeats %d", refilled, got)
		}
	}
}

func TestACopyRepeatsNoHiddenDeleteOfANamesake(t *testing.T) {
	var wrong error
	if repeatsOfAHiddenDelete(t, true) > 0 {
		wrong = errors.New("the namesake's delete is repeated")
	}
	known.Bug(t, wrong, "is repeated")
}

func TestACopyRepeatsAnErasureUnderAHiddenDrop(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	source := r.sourceOf("wind")
	drop := r.byMistake().drop(t, "wind")
	r.erase(t, "wind", firstHour)
	for _, then := range []func(){func() {}, func() { r.finalize(t, drop) }} {
		then()
		if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
			t.Errorf("it repeats %v", got)
		}
	}
}
