package restore_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// writeLog is a ruin's cluster as a txn.Log.
type writeLog struct{ r ruin }

func (l writeLog) Now() time.Time { return l.r.Now }
func (l writeLog) Level() int     { return int(l.r.State.Level()) }

func (l writeLog) Reserve(context.Context) (uint64, error) {
	return l.r.Apply(state.EncodeReserve(l.r.ID())).Index, nil
}

func (l writeLog) Commit(_ context.Context, change model.Change) (model.Position, error) {
	outcome := l.r.Apply(must(state.EncodeCommit(change)))
	return outcome.Position, outcome.Err()
}

func (l writeLog) DeletesAfter(_ context.Context, index uint64) (map[string][]model.Delete, uint64, error) {
	return l.r.State.View().Jobs().DeletesAfter(index), l.r.State.Position().Index, nil
}

// writeAcross writes rows at 5 and 6 to wind and to gear. After each upload it plays one of some events.
func (r ruin) writeAcross(t *testing.T, events ...func()) error {
	return txn.Begin(writeLog{r}, txn.Client{Context: t.Context(), Arrived: r.Now}).Commit(func(_ context.Context, draft txn.Draft) (change model.Change, _ error) {
		for _, table := range []string{"gear", "wind"} {
			times := slices.DeleteFunc([]int64{5, 6}, func(time int64) bool { return draft.Hides(table, "", time, nil) })
			if len(times) > 0 {
				change.Add = append(change.Add, r.upload(t, table, model.Span{Min: times[0], Max: slices.Max(times)}))
			}
		}
		if len(events) > 0 {
			events[0]()
			events = events[1:]
		}
		return change, nil
	})
}

// eraseNothing orders and finishes a delete that meets no file.
func (r ruin) eraseNothing(t *testing.T, table string, span model.Span) uint64 {
	index := r.erase(t, table, span)
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: table, Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	return index
}

func TestAnUndoBringsBackTheRowsOfAWriteThatItsDeleteOvertook(t *testing.T) {
	type erasure struct {
		table string
		span  model.Span
	}
	for name, c := range map[string]struct {
		deletes []erasure
		// undone holds places among the deletes, one for each undo.
		undone []int
		want   []int64
	}{
		"some of its rows":           {[]erasure{{"wind", at(5)}}, []int{0}, []int64{5, 6}},
		"all of its rows":            {[]erasure{{"wind", firstHour}, {"gear", firstHour}}, []int{0}, []int64{5, 6}},
		"after a delete that stays":  {[]erasure{{"wind", at(5)}, {"wind", at(6)}}, []int{1}, []int64{6}},
		"before a delete that stays": {[]erasure{{"wind", at(5)}, {"wind", at(6)}}, []int{0}, []int64{5}},
		"after one that takes all":   {[]erasure{{"wind", firstHour}, {"wind", at(6)}}, []int{1}, nil},
		"two, the earlier first":     {[]erasure{{"wind", at(5)}, {"wind", at(6)}}, []int{0, 1}, []int64{5, 6}},
		"two, the later first":       {[]erasure{{"wind", at(5)}, {"wind", at(6)}}, []int{1, 0}, []int64{5, 6}},
		"two tables":                 {[]erasure{{"wind", at(5)}, {"gear", at(6)}}, []int{1, 0}, []int64{5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin(t)
			var indexes []uint64
			check(t, r.writeAcross(t, func() {
				for _, d := range c.deletes {
					indexes = append(indexes, r.byMistake().erase(t, d.table, d.span))
				}
			}))
			for _, place := range c.undone {
				r.undo(t, indexes[place])
			}
			r.shows(t, c.want...)
			if left := slices.Collect(r.State.View().Jobs().Erasures()); len(left) != len(c.deletes)-len(c.undone) {
				t.Errorf("the deletes are %v", left)
			}
		})
	}
}

func TestAWriteLeavesOutNoRowForADeleteThatCanBeUndone(t *testing.T) {
	r := newRuin(t)
	err := r.writeAcross(t, func() {
		r.byMistake().erase(t, "wind", at(5))
		r.eraseNothing(t, "gear", at(6))
	})
	if r.shows(t); !errors.Is(err, txn.ErrOvertaken) {
		t.Errorf("the write got %v", err)
	}
}
