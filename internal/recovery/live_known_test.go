package recovery_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// failureOf returns the error of an undo, and fails the test if that has another cause than the one expected.
func failureOf(t *testing.T, undo recovery.Undo, cause string) error {
	_, err := undo.Run(t.Context())
	if err != nil && !strings.Contains(err.Error(), cause) {
		t.Fatal(err)
	}
	return err
}

func TestAnUndoOutrunsAWriterThatIgnoresEveryDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo := r.undoOf(t, func(step *logpb.UndoStep) error {
			if step.GetSwitch() != nil {
				r.save(t, at(hour))
			}
			return nil
		}, mistake)
		undo.Writer = farWriter{undo.Writer}
		known.Bug(t, failureOf(t, undo, "cannot catch up"))
	})
}

// farWriter is a writer whose proposals take time.
type farWriter struct{ recovery.Writer }

func (d farWriter) Propose(ctx context.Context, command []byte) (model.Position, error) {
	time.Sleep(500 * time.Millisecond)
	return d.Writer.Propose(ctx, command)
}

func TestAnUndoMakesTheWindowsOfARollupThatHasSinceBeenCleared(t *testing.T) {
	r, mistake := mistaken(t)
	r.rollUp(t, "hours", firstHour)
	r.clearRollups(t)
	known.Bug(t, failureOf(t, r.undoOf(t, nil, mistake), "would lose its windows"))
}

func TestAnUndoPassesThousandsOfLargeDeletes(t *testing.T) {
	need.Long(t)
	r, mistake := mistaken(t)
	tags := []*logpb.RowDelete_Tag{{Name: "turbine", Value: strings.Repeat("t", 1000)}}
	for range 4200 {
		index := r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), Tags: tags}}})
		r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "wind", Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	}
	known.Bug(t, failureOf(t, r.undoOf(t, nil, mistake), "bytes in the log"))
}

func TestNoUndoIsOfferedAcrossAGapInTheArchive(t *testing.T) {
	r, mistake := mistaken(t)
	r.save(t, at(5))
	r.archive(t)
	segments, _, err := r.store.List(t.Context(), layout.LogPrefix, "")
	check(t, err)
	r.save(t, at(6))
	r.checkpoint(t)
	r.lose(t, segments[0].Key) // The newest sorts first.
	var wrong error
	if failureOf(t, r.undoOf(t, nil, mistake), "hole") != nil && r.State.View().OldestUndoable() == mistake {
		wrong = errors.New("the history offers an undo that is refused")
	}
	known.Bug(t, wrong)
}

func TestTheGraceStandsStillAtLevel5(t *testing.T) {
	r := newRuinAt(t, level.Five)
	file := r.save(t, at(1))
	mistake := r.erase(t, "wind", firstHour)
	r.purge(t, mistake, file)
	r.Pass(time.Second)
	r.Apply(state.Tick{Wall: r.Now.Add(time.Hour), Elapsed: time.Hour, BucketDown: true}.Encode(level.Five))
	var wrong error
	if !r.isInGrace(t, mistake) {
		wrong = errors.New("the outage has counted")
	}
	known.Bug(t, wrong)
}
