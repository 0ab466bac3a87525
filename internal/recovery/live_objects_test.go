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
	return old, r.rewriteByMistake(t, old)
}

func (r ruin) rewriteByMistake(t *testing.T, old model.File) (mistake uint64) {
	r.checkpoint(t)
	mistake = r.erase(t, "wind", model.Span{Min: 2, Max: hour})
	rest := r.upload(t, "wind", at(1))
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: mistake, Outputs: []string{rest.Key}}, &logpb.JobResult{
		Rewritten: []*logpb.JobResult_Input{jobs.InputOf(old)},
		Outputs:   []*logpb.JobResult_Output{{Key: rest.Key, MinTime: 1, MaxTime: 1, Rows: 1, Bytes: 4}},
	})
	return mistake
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

func TestALostObjectOfWindowsThatCanBeMadeAgainStopsNoUndo(t *testing.T) {
	r := newRuin(t)
	window := model.Span{Max: hour - 1}
	old := r.save(t, model.Span{Min: 1, Max: 2})
	sums := r.rollUp(t, "hourly", window)
	mistake := r.rewriteByMistake(t, old)
	r.land(t, "hourly", window)
	r.lose(t, sums.Key)
	r.undo(t, mistake)
	r.shows(t, 1, 2)
}

func TestAnUndoReplacesNoFrozenWindowWithALostObject(t *testing.T) {
	r := newRuin(t)
	window := model.Span{Max: hour - 1}
	old := r.save(t, model.Span{Min: 1, Max: 2})
	sums := r.rollUp(t, "hourly", window)
	r.expire(t, old)
	r.checkpoint(t)
	mistake := r.order(t, &logpb.Order{Table: "hourly", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: r.ID().Bytes(), MaxTime: window.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "t1"}},
	}}})
	rest := r.upload(t, "hourly", at(0))
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "hourly", Cause: mistake, Shard: sums.Shard, Outputs: []string{rest.Key}}, &logpb.JobResult{
		Rewritten: []*logpb.JobResult_Input{jobs.InputOf(sums)},
		Outputs:   []*logpb.JobResult_Output{{Key: rest.Key, Shard: sums.Shard, Rows: 1, Bytes: 4}},
	})
	r.lose(t, sums.Key)
	r.refusesUndo(t, "lost or cut short", mistake)
}

func TestARestoreThatUndoesBringsBackNoObjectThatIsCutShort(t *testing.T) {
	r := newRuin(t)
	old, mistake := rewrittenByMistake(t, r)
	whole := r.overwrite(t, old.Key, func(body []byte) []byte { return body[:len(body)-1] })
	_, err := r.plan(t, undoing(mistake))
	expectRefusal(t, err, "lost or cut short")
	r.overwrite(t, old.Key, func([]byte) []byte { return whole })
	r.restore(t, undoing(mistake)).shows(t, 1, 2)
}
