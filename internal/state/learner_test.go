package state_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// fed returns an entry as a learner gets it.
func fed(source *state.View, e state.Entry) state.Entry {
	data := [][]byte{e.Data}
	source.BlankVoids(e.Index, data)
	e.Data = data[0]
	return e
}

func learnerOf(t testing.TB, l *statetest.Log) *state.State {
	learner := throughSnapshot(t, l.State)
	learner.Follow()
	l.Observe = func(e state.Entry) { learner.Apply(fed(l.State.View(), e)) }
	return learner
}

func TestLearnerKeepsOnlyIDsThatAreAhead(t *testing.T) {
	l := statetest.New(t)
	l.Commit(l.Traffic(100), nil)
	learner := learnerOf(t, l)
	l.Commit(l.Traffic(100), nil)
	mustSave(t, l.Apply(l.Encode(model.Change{ID: l.IDAt(l.Now.Add(time.Minute)), Add: l.Traffic(1)})))
	for _, want := range []int{1, 0} {
		if l.Pass(40 * time.Second); learner.View().RememberedIDs() != want {
			t.Fatalf("the learner keeps %d ids, want %d", learner.View().RememberedIDs(), want)
		}
	}
}

func TestAReaderKeepsNoOrdinaryIDsAfterAnOutage(t *testing.T) {
	keptAfter := func(outage time.Duration) int {
		l := statetest.New(t)
		reader, base := throughSnapshot(t, l.State), l.State.View()
		reader.Follow()
		l.Now = l.Now.Add(outage)
		l.Pass(0)
		for range 100 {
			mustSave(t, l.Apply(state.EncodeMark(l.ID())))
			l.Pass(time.Second)
		}
		if err := reader.Patch(l.State.Position(), l.State.View().PatchFrom(base)); err != nil {
			t.Fatal(err)
		}
		return reader.View().RememberedIDs()
	}
	if usual, lagging := keptAfter(0), keptAfter(time.Hour); lagging > usual {
		t.Errorf("it keeps %d ids, and %d if there was no outage", lagging, usual)
	}
}

func TestRestoreFromALearnerAppliesNothingTwice(t *testing.T) {
	for _, ahead := range []time.Duration{0, 100 * time.Millisecond, time.Minute} {
		l := statetest.New(t)
		learner := learnerOf(t, l)
		f := model.File{ID: l.IDAt(l.Now.Add(ahead)), Table: "t", Span: minute}
		f.Key = f.ID.String()
		data := l.Encode(model.Change{ID: l.IDAt(l.Now.Add(ahead)), Add: files(f)})
		mustSave(t, l.Apply(data))

		l.State, l.Observe = throughSnapshot(t, learner), nil
		l.State.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1e9, Term: l.Term}, Began: l.Now}, nil)
		l.Pass(time.Second)
		l.Apply(data)
		l.Apply(l.Encode(model.Change{Add: files(f)}))
		fresh := l.Encode(model.Change{Add: l.Traffic(1)})
		if first := l.Apply(fresh); l.Apply(fresh) != first || l.State.View().Catalog().Len() != 2 {
			t.Fatalf("with ids %v ahead there are %d files, want 2", ahead, l.State.View().Catalog().Len())
		}
	}
}

func TestOldVoidsAreForgottenAndNotGuessed(t *testing.T) {
	l := statetest.New(t)
	void := l.Apply([]byte("nonsense")).Index
	l.State.Apply(state.Entry{Index: 1e9, Term: l.Term})
	l.Pass(time.Second)
	if view := l.State.View(); view.BlankVoids(void, make([][]byte, 1)) || view.VerdictHash() != 0 {
		t.Fatal("an entry of long ago is vouched for, or still kept")
	}
}
