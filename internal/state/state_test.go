package state_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

var minute = model.Span{Min: statetest.TrafficStart, Max: statetest.TrafficStart + 60e9}

func mustSave(t testing.TB, o state.Outcome) {
	if err := o.Err(); err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func mustRefuse(t *testing.T, o state.Outcome, reason model.Reason, cause string) {
	t.Helper()
	if o.Refusal == nil || o.Refusal.Reason != reason || !strings.Contains(o.Refusal.Message, cause) {
		t.Fatalf("got %v, want a refusal as %s that says %q", o.Err(), reason, cause)
	}
}

func files(f ...model.File) []model.File { return f }

func listAll(v *state.View, table string) []model.File {
	return slices.Collect(v.Files(model.Selection{Table: table, Span: model.AllTime()}))
}

func TestRetryAppliesOnceEvenAfterItsFileIsGone(t *testing.T) {
	l := statetest.New(t)
	f := l.File("t", "0", minute)
	data := l.Encode(model.Change{Add: files(f)})
	first := l.Apply(data)
	l.Commit(nil, files(f))
	l.Term++
	if again := l.Apply(data); again != first || len(listAll(l.State.View(), "t")) != 0 {
		t.Fatalf("the retry got %+v, the first attempt %+v", again, first)
	}
}

func TestSameIDWithAnotherBodyIsRefused(t *testing.T) {
	l := statetest.New(t)
	id := l.ID()
	data := l.Encode(model.Change{ID: id, Add: l.Traffic(1)})
	first := l.Apply(data)
	mustRefuse(t, l.Apply(l.Encode(model.Change{ID: id, Add: l.Traffic(1)})), model.Invalid, "another body")
	if again := l.Apply(data); again != first {
		t.Fatalf("the first answer %+v became %+v", first, again)
	}
}

func TestRefusalIsFinal(t *testing.T) {
	l := statetest.New(t)
	f := l.File("t", "0", minute)
	tooSoon := l.Encode(model.Change{Remove: files(f)})
	ahead := l.Encode(model.Change{ID: l.IDAt(l.Now.Add(state.MaxAhead + time.Second)), Add: l.Traffic(1)})
	first := l.Apply(tooSoon)
	mustRefuse(t, first, model.Conflict, "not live")
	mustRefuse(t, l.Apply(ahead), model.Invalid, "ahead of the cluster's clock")

	l.Commit(files(f), nil)
	l.Pass(time.Minute)
	if again := l.Apply(tooSoon); !reflect.DeepEqual(again, first) {
		t.Fatalf("a second copy got %+v", again)
	}
	mustRefuse(t, l.Apply(ahead), model.Invalid, "ahead of the cluster's clock")
}

func TestExpiredIDIsNotARefusal(t *testing.T) {
	l := statetest.New(t)
	data := l.Encode(model.Change{Add: l.Traffic(1)})
	first := l.Apply(data)
	if l.Pass(roster.DefaultHorizon - time.Second); l.Apply(data) != first {
		t.Fatal("the answer was forgotten before the horizon")
	}
	l.Pass(2 * time.Second)
	o := l.Apply(data)
	if o.Refusal != nil || !errors.Is(o.Err(), model.ErrOutcomeExpired) {
		t.Fatalf("got %+v", o)
	}
	if v := l.State.View(); v.RememberedIDs() != 0 || v.Catalog().Len() != 1 {
		t.Fatalf("%d ids and %d files remain", v.RememberedIDs(), v.Catalog().Len())
	}
}

func TestKeyIsNeverUsedTwice(t *testing.T) {
	l := statetest.New(t)
	f := l.File("t", "0", minute)
	l.Commit(files(f), nil)
	l.Commit(nil, files(f))
	f.Table = "other"
	mustRefuse(t, l.Apply(l.Encode(model.Change{Add: files(f)})), model.Conflict, "has been used")
	l.Pass(roster.DefaultHorizon + time.Second)
	mustRefuse(t, l.Apply(l.Encode(model.Change{Add: files(f)})), model.Invalid, "before the id horizon")

	// A longer horizon must not bring forgotten ids back.
	l.Apply(state.Tick{Wall: l.Now, Settings: roster.Settings{Horizon: 24 * time.Hour}}.Encode(level.Served))
	mustRefuse(t, l.Apply(l.Encode(model.Change{Add: files(f)})), model.Invalid, "before the id horizon")
}

func TestChangeIsRefusedWhole(t *testing.T) {
	l := statetest.New(t)
	live, added := l.File("t", "0", minute), l.File("t", "0", minute)
	l.Commit(files(live), nil)
	before := listAll(l.State.View(), "t")
	mustRefuse(t, l.Apply(l.Encode(model.Change{Add: files(added), Remove: files(live, l.File("t", "0", minute))})), model.Conflict, "not live")
	if after := listAll(l.State.View(), "t"); !reflect.DeepEqual(after, before) || len(l.State.Edits()) > 0 {
		t.Fatalf("a refused change left %+v", after)
	}
	l.Commit(files(added), files(live)) // and spent no file id
}

func TestChangesWaitForTheClusterToForm(t *testing.T) {
	l := statetest.New(t)
	members := l.State.View().Roster()
	members.Formed, members.ExpectWriters = false, 3
	l.State = state.New(members)
	l.Pass(time.Second)
	mustRefuse(t, l.Apply(l.Encode(model.Change{Add: l.Traffic(1)})), model.Precondition, "not formed")
	if now := l.State.View().Clock().Now; now != 0 {
		t.Fatalf("the founder alone set destructive time to %d", now)
	}
}

func confirmClock(l *statetest.Log, wall time.Time) []byte {
	order := &logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: wall.UnixNano()}}
	data, _ := state.EncodeJobs(l.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	return data
}

func TestMarksShowAReplicaThatDiverged(t *testing.T) {
	a, b := statetest.New(t), statetest.New(t)
	agreeAfter := func(extraRows uint64) bool {
		planted := b.Traffic(1)
		planted[0].Rows += extraRows
		a.Commit(a.Traffic(1), nil)
		b.Commit(planted, nil)
		index := a.Apply(state.EncodeMark(a.ID())).Index
		b.Apply(state.EncodeMark(b.ID()))
		return a.State.View().MarkAt(index).Hash == b.State.View().MarkAt(index).Hash
	}
	if !agreeAfter(0) || agreeAfter(1) {
		t.Fatal("the hashes must be equal until one row differs")
	}
}

func TestConfirmingTheClockAfterARestoreExpiresNoNewID(t *testing.T) {
	l := statetest.New(t)
	l.Now = l.Now.Add(24 * time.Hour)
	l.State.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1e9, Term: l.Term}, Began: l.Now}, nil)
	l.Pass(time.Second)
	mustSave(t, l.Apply(confirmClock(l, l.Now)))
	l.Commit(l.Traffic(1), nil)
}

func TestConfirmingTheClockKeepsTheHorizonsDistance(t *testing.T) {
	l := statetest.New(t)
	l.Now = l.Now.Add(24 * time.Hour)
	l.Pass(time.Second)
	mustSave(t, l.Apply(confirmClock(l, l.Now)))
	if clock := l.State.View().Clock(); time.Duration(clock.Now-clock.Horizon) != roster.DefaultHorizon {
		t.Errorf("the horizon is %v back", time.Duration(clock.Now-clock.Horizon))
	}
}

func TestARefusalThatIsNotRememberedHasNoPosition(t *testing.T) {
	l := statetest.New(t)
	outcome := l.Apply(l.Encode(model.Change{ID: l.IDAt(l.Now.Add(48 * time.Hour)), Add: l.Traffic(1)}))
	if mustRefuse(t, outcome, model.Invalid, "ahead of the cluster's clock"); outcome.Index != 0 {
		t.Errorf("it has index %d, and so would speak for copies that are still on their way", outcome.Index)
	}
}

func TestPagesAreOfOneView(t *testing.T) {
	l := statetest.New(t)
	l.Fill(5000)
	view := l.State.View()
	want := listAll(view, "table-000")
	var got []model.File
	for cursor := (catalog.Cursor{}); len(got) < len(want); cursor = catalog.CursorAt(got[len(got)-1]) {
		rest := slices.Collect(view.FilesAfter(model.Selection{Table: "table-000", Span: model.AllTime()}, cursor))
		got = append(got, rest[:min(len(rest), 100)]...)
		l.Commit(l.Traffic(500), want[len(want)-len(got):][:1])
	}
	if len(want) < 500 || !reflect.DeepEqual(got, want) {
		t.Fatalf("the pages hold %d files, the view %d", len(got), len(want))
	}
}

func TestOnlyTheRosterReconfigures(t *testing.T) {
	l := statetest.New(t)
	for _, data := range [][]byte{nil, l.Encode(model.Change{Add: l.Traffic(1)}), statetest.Tick(level.Newest, l.Now, 0)} {
		if o := l.State.Apply(state.Entry{Index: l.State.Position().Index + 1, Term: 2, Data: data, Reconfigures: true}); o.Refusal == nil {
			t.Fatalf("%q was not vetoed", data)
		}
	}
}

// Whatever the data, two writers and a learner agree, and a command that is not applied edits no file.
func FuzzApply(f *testing.F) {
	prepare := func(t testing.TB) (*statetest.Log, []model.File) {
		l := statetest.New(t)
		live := l.Traffic(3)
		l.Commit(live, nil)
		return l, live
	}
	l, live := prepare(f)
	f.Add(l.Encode(model.Change{Add: l.Traffic(2), Remove: live[:2]}), statetest.Tick(level.Newest, l.Now, time.Second))
	f.Add(confirmClock(l, l.Now), state.EncodeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Dismiss{Dismiss: 1}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		a, _ := prepare(t)
		b, _ := prepare(t)
		learner := learnerOf(t, a)
		for _, data := range [][]byte{first, second, first} {
			outcome := a.Apply(data)
			if !reflect.DeepEqual(outcome, b.Apply(data)) || a.State.View().Hash() != b.State.View().Hash() {
				t.Fatal("the replicas disagree")
			}
			if learner.View().Hash() != a.State.View().Hash() {
				t.Fatal("the learner disagrees")
			}
			if outcome.Err() != nil && len(a.State.Edits()) > 0 {
				t.Fatalf("files changed despite %v", outcome.Err())
			}
		}
	})
}
