package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

func TestNoLaterRestoreRepeatsAnOrderWhoseRepeatWasUndone(t *testing.T) {
	for name, mistake := range map[string]func(ruin){
		"a delete": func(r ruin) { r.erase(t, "wind", firstHour) },
		"a drop":   func(r ruin) { r.drop(t, "wind") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			r.save(t, at(1))
			r.checkpoint(t)
			first, second, third := r.backUp(t), r.backUp(t), r.backUp(t) // A restore uses its backup up.
			mistake(r.byMistake())
			r = r.restore(t, from(first))
			r.undo(t, r.report.Deletes[0].RepeatedAt).shows(t, 1)
			r = r.restore(t, from(second))
			r.shows(t, 1)
			r.restore(t, from(third)).shows(t, 1)
		})
	}
}

// A restore has given up the undo, and the delete has then become final.
func TestADeleteThatWasOnceUndoneStaysFinal(t *testing.T) {
	for name, end := range map[string]func(ruin, uint64){
		"--erase":           func(r ruin, index uint64) { r.finalize(t, index) },
		"its window passes": func(r ruin, _ uint64) { r.Pass(0); r.Pass(undoWindow) },
	} {
		t.Run(name, func(t *testing.T) {
			r, mistake := mistaken(t)
			first, second := r.backUp(t), r.backUp(t)
			r = r.undo(t, mistake).restore(t, from(first))
			end(r, mistake)
			r = r.restore(t, from(second))
			r.refusesUndo(t, "too late", mistake)
		})
	}
}

func TestARestoreRepeatsADeleteThatWasUndoneAndThenErased(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	before := r.backUp(t)
	mistake := r.byMistake().erase(t, "wind", firstHour)
	r = r.undo(t, mistake).restore(t, restore.Request{To: mistake})
	r.finalize(t, mistake)
	r.restore(t, from(before)).shows(t)
}
