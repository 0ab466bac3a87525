package adoption

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

func (r *rig) beginErasure() {
	r.order(&logpb.Order{Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.log.ID().Bytes(), MaxTime: 5}}})
}

// awaited returns the originals that the deletes wait for.
func (r *rig) awaited() (keys []string) {
	work := r.view().Jobs()
	for _, holders := range work.KeptFor(slices.Collect(work.Erasures()), 10) {
		for _, alias := range holders.Unused {
			keys = append(keys, model.ObjectKey(alias))
		}
	}
	return keys
}

func TestARepeatedDeleteWaitsForWhatALostHistoryHandedOver(t *testing.T) {
	for _, at := range []level.Level{level.Five, level.Six} {
		for refusal, erase := range map[string]func(*rig){"would return": (*rig).beginErasure, "may yet be deleted": (*rig).erase} {
			r := newRig(t, 1)
			r.log = statetest.NewAt(t, at)
			r.expect(true, 1, 0)
			erase(r)
			r.goBack(at)
			r.rewrite()
			r.beginErasure()
			if got := r.awaited(); len(got) != 1 {
				t.Errorf("level %d: the delete waits for %q", at, got)
			}
			r.expect(true, 0, 0, refusal)
		}
	}
}

func TestNoOperatorIsToldToDeleteAnOriginalThatBothHistoriesAdopted(t *testing.T) {
	for _, table := range []string{"t", "other"} {
		r := newRig(t, 2)
		r.expect(false, 2, 0)
		r.beginErasure()
		lost := r.view()

		r.log = statetest.New(t)
		a := r.adoption(false)
		a.Table, a.Prefix = table, "old/0000"
		r.expectOf(a, 1, 0)
		r.log.Commit([]model.File{r.log.File("t", "s", model.Span{})}, nil)
		r.log.State.InheritHolds(1, lost)
		r.beginErasure()

		deletion := &api.Deletion{Originals: r.awaited()}
		if waits := slices.Contains(deletion.Originals, "old/0000"); waits != (table == "other") {
			t.Errorf("with the first live in %q, the delete waits for %q", table, deletion.Originals)
		}
		health.WithholdLive(r.view(), deletion)
		if !slices.Equal(deletion.Originals, []string{"old/0001"}) {
			t.Errorf("with the first live in %q, the operator is to delete %q", table, deletion.Originals)
		}
	}
}

// misdated reads every object as one of a time that no delete here reaches.
type misdated struct{ *rig }

func (m misdated) DescribeOriginal(ctx context.Context, objects model.Objects, task model.OriginalTask) (model.Original, error) {
	found, err := m.rig.DescribeOriginal(ctx, objects, task)
	found.Span = model.Span{Min: 9, Max: 9}
	return found, err
}

func (r *rig) backUp() *state.State {
	var stream bytes.Buffer
	written := snapshot.Write(&stream, r.view())
	backup, err := snapshot.Read(&stream)
	if err := errors.Join(written, err); err != nil {
		r.t.Fatal(err)
	}
	return backup
}

// restoreWithRepeats goes back to a backup, repeats a drop and then a delete, and lets both finish.
func (r *rig) restoreWithRepeats(backup *state.State) {
	lost, index := r.view(), backup.Position().Index
	start := model.Position{Index: 1000, Term: r.log.Term}
	backup.BeginEpoch(state.Epoch{Number: 2, Position: start, Began: r.log.Now}, nil)
	r.log.State = backup
	r.order(&logpb.Order{Action: &logpb.Order_Drop{Drop: r.log.ID().Bytes()}})
	drop := backup.Position().Index
	r.beginErasure()
	backup.ExtendFork(start.Index)
	backup.InheritHolds(index, lost)
	r.log.Pass(time.Second)
	r.carryOut(drop)
}

func TestNoErasedRowReturnsOnceARestoreHasRepeatedADropAndADelete(t *testing.T) {
	for _, first := range []string{"after the backup", "before the backup", "misdated"} {
		t.Run(first, func(t *testing.T) {
			r := newRig(t, 1)
			r.rewrite()
			backup, a := r.backUp(), r.adoption(false)
			r.log.Commit(nil, r.files())
			if first == "misdated" {
				a.Executor = misdated{r}
			}
			r.expectOf(a, 1, 0)
			if first != "after the backup" {
				backup = r.backUp()
			}
			r.drop()
			r.expect(false, 1, 0)
			r.erase()
			r.restoreWithRepeats(backup)
			r.expect(false, 0, 0, "would return")
		})
	}
}
