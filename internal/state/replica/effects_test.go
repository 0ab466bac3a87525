package replica_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// readerOf returns a reader at the beginning of a writer's log, and the effects that it lacks.
func readerOf(t *testing.T, writer *replica.Replica) (*replica.Replica, *logpb.Effects) {
	reader, first := replica.New(), statetest.New(t).State
	first.Follow()
	reader.Restore(first)
	at := reader.Position().Index
	effects, err := writer.Effects(replica.Reader{Edited: at, Patched: at}, writer.View(), math.MaxUint64, math.MaxInt)
	if err != nil {
		t.Fatal(err)
	}
	effects.Term = writer.Position().Term
	return reader, effects
}

func TestAReaderShowsNothingOfEffectsThatLeadToAnotherHash(t *testing.T) {
	for complaint, damage := range map[string]func(*logpb.Effects){
		"the catalog has the hash": func(e *logpb.Effects) { e.Edits = nil },
		"the state has the hash":   func(e *logpb.Effects) { e.Patch.Summary = nil },
	} {
		l, writer := follow(t)
		l.Commit(l.Traffic(10), nil)
		l.Pass(time.Second)
		l.Apply(state.EncodeMark(l.ID()))
		reader, effects := readerOf(t, writer)
		before := reader.View()
		damage(effects)
		if err := reader.ApplyEffects(effects); err == nil || !strings.Contains(err.Error(), complaint) || reader.View() != before {
			t.Errorf("got %v at %v, want %q and no new view", err, reader.Position(), complaint)
		}
	}
}

func TestEffectsBringTheMarksAndOnlyTheIDsThatAreAhead(t *testing.T) {
	l, writer := follow(t)
	l.Now = l.Now.Add(time.Second)
	l.Apply(statetest.Tick(l.State.Level(), l.Now, 0)) // Destructive time now lags by that second.
	l.Commit(l.Traffic(10), nil)
	ahead := l.IDAt(l.Now.Add(time.Minute))
	l.Apply(l.Encode(model.Change{ID: ahead, Add: l.Traffic(1)}))
	mark := l.Apply(state.EncodeMark(l.ID())).Index
	reader, effects := readerOf(t, writer)
	if err := reader.ApplyEffects(effects); err != nil {
		t.Fatal(err)
	}
	view := reader.View()
	if view.RememberedIDs() != 1 || !view.Answered(ahead) {
		t.Errorf("the reader keeps %d ids, want the one that is ahead", view.RememberedIDs())
	}
	if got := view.MarkAt(mark); got.GetHash() != writer.View().MarkAt(mark).GetHash() || got.VerdictHash != nil {
		t.Errorf("the reader has the mark %v", got)
	}
}
