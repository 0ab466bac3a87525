package state_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func adding(l *statetest.Log, table string) model.Change {
	return model.Change{ID: l.ID(), Add: []model.File{l.File(table, "s", model.Span{Min: 1, Max: 2})}}
}

func TestAChangeIsAppliedOnlyWithinItsLease(t *testing.T) {
	l := statetest.New(t)
	prompt, late := adding(l, "wind"), adding(l, "wind")
	prompt.NotAfter = l.Now.Add(2 * time.Second).UnixNano()
	late.NotAfter = prompt.NotAfter
	first := l.Apply(l.Encode(prompt))
	l.Pass(3 * time.Second)
	if again := l.Apply(l.Encode(prompt)); first.Refusal != nil || again.Index != first.Index || again.Refusal != nil {
		t.Errorf("it was answered %v, and after its lease %v", first, again)
	}
	if outcome := l.Apply(l.Encode(late)); outcome.Refusal == nil || outcome.Refusal.Reason != model.Precondition {
		t.Errorf("a late change was answered %v", outcome)
	}
	late.ID, late.NotAfter = l.ID(), l.Now.UnixNano()
	if outcome := l.Apply(l.Encode(late)); outcome.Refusal != nil {
		t.Errorf("its files cannot be committed under a new lease: %v", outcome.Refusal)
	}
}

func TestALeaseNeverReachesAnEarlierRelease(t *testing.T) {
	l := statetest.NewAt(t, level.Two)
	change := adding(l, "wind")
	change.NotAfter = l.Now.Add(time.Hour).UnixNano()
	if data := l.Encode(change); state.CheckProposal(level.Two, data) == nil || state.CheckProposal(level.Three, data) != nil {
		t.Error("it may be proposed at level 2, or not at level 3")
	}
}

func TestATableKeepsItsFirstOrigin(t *testing.T) {
	l := statetest.New(t)
	for i, c := range []struct {
		table, origin string
		saved         bool
	}{{"wind", "prod", true}, {"wind", "test", false}, {"solar", "test", true}, {"wind", "prod", true}} {
		change := adding(l, c.table)
		change.Origins = map[string]string{c.table: c.origin}
		if outcome := l.Apply(l.Encode(change)); (outcome.Refusal == nil) != c.saved {
			t.Errorf("change %d was answered %v", i, outcome)
		}
	}
}

func TestAnOriginIsNarrowedFromLevelFour(t *testing.T) {
	for at, want := range map[level.Level][]bool{level.Three: {true, false, true, false, false}, level.Four: {true, true, true, false, true}} {
		l := statetest.NewAt(t, at)
		for i, origin := range []string{"prod", "prod&a", "prod", "prod&b", "prod&a"} {
			change := adding(l, "wind")
			change.Origins = map[string]string{"wind": origin}
			if outcome := l.Apply(l.Encode(change)); (outcome.Refusal == nil) != want[i] {
				t.Errorf("at level %d, change %d was answered %v", at, i, outcome)
			}
		}
	}
}

func TestAnIndexIsReservedAndNamedOnlyFromLevelFour(t *testing.T) {
	l := statetest.New(t)
	reserve := state.EncodeReserve(l.ID())
	first, again := l.Apply(reserve), l.Apply(reserve)
	if first.Refusal != nil || again.Index != first.Index {
		t.Errorf("it was answered %v, and then %v", first, again)
	}
	change := adding(l, "wind")
	change.AsOf = first.Index
	for _, data := range [][]byte{reserve, l.Encode(change)} {
		if state.CheckProposal(level.Three, data) == nil || state.CheckProposal(level.Four, data) != nil {
			t.Error("it may be proposed at level 3, or not at level 4")
		}
	}
}

func TestAChangeCarriesTheStripesOfItsFiles(t *testing.T) {
	l := statetest.New(t)
	change := adding(l, "wind")
	change.Add = append(change.Add, l.File("wind", "s", model.Span{Min: 3, Max: 4}))
	change.Add[0].Striping = model.Striping{Tag: "turbine", Stripes: 1 << 63}
	data := l.Encode(change)
	if outcome := l.Apply(data); outcome.Refusal != nil || state.CheckProposal(level.Two, data) == nil {
		t.Fatalf("it was answered %v, or may be proposed at level 2", outcome)
	}
	for _, want := range change.Add {
		if got, _ := l.State.View().Catalog().Lookup("wind", want.ID, want.Span); got.Striping != want.Striping {
			t.Errorf("got %v, want %v", got.Striping, want.Striping)
		}
	}
}
