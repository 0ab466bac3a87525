package recovery_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// rewrittenByMistake returns a file, and the delete that has put another with only its first row in its place.
func rewrittenByMistake(t *testing.T, r ruin) (old model.File, mistake uint64) {
	old = r.save(t, model.Span{Min: 1, Max: 2})
	r.checkpoint(t)
	mistake = r.erase(t, "wind", model.Span{Min: 2, Max: hour})
	rest := r.upload(t, "wind", at(1))
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: mistake, Outputs: []string{rest.Key}}, &logpb.JobResult{
		Rewritten: []*logpb.JobResult_Input{jobs.InputOf(old)},
		Outputs:   []*logpb.JobResult_Output{{Key: rest.Key, MinTime: 1, MaxTime: 1, Rows: 1, Bytes: 4}},
	})
	return old, mistake
}

func TestAnUndoReplacesNoSoundFileWithALostObject(t *testing.T) {
	for name, left := range map[string]string{"lost": "", "cut short": "row"} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			old, mistake := rewrittenByMistake(t, r)
			r.lose(t, old.Key)
			if left != "" {
				must(r.store.Create(t.Context(), old.Key, []byte(left)))
			}
			r.refusesUndo(t, "lost or cut short", mistake)
			r.lose(t, old.Key)
			must(r.store.Create(t.Context(), old.Key, []byte("rows")))
			r.undo(t, mistake)
			r.shows(t, 1, 2)
		})
	}
}

func TestALostObjectThatReplacesNothingStopsNoUndo(t *testing.T) {
	r := newRuin(t)
	lost := r.save(t, at(9))
	_, mistake := rewrittenByMistake(t, r)
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: mistake}, &logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(lost)}})
	r.lose(t, lost.Key)
	r.undo(t, mistake)
	r.shows(t, 1, 2, 9)
}
