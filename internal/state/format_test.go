package state_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// The formats of commands at level 1, at the newest level, and at the one after that.
const (
	firstFormat  = 3
	newestFormat = firstFormat + uint32(level.Newest-level.One)
	laterFormat  = newestFormat + 1
)

// marshal encodes a command as another build might.
func marshal(t *testing.T, cmd *logpb.Command) []byte {
	t.Helper()
	data, err := proto.Marshal(cmd)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// withUnknownField adds a field that no build has.
func withUnknownField[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return m
}

func ordering(order *logpb.Order) *logpb.Command_Jobs {
	return &logpb.Command_Jobs{Jobs: &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}}}
}

func intending(job *logpb.Job) *logpb.Command_Jobs {
	return &logpb.Command_Jobs{Jobs: &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Jobs: []*logpb.Job{{}, job}}}}}
}

func TestWhatANewerBuildMayHaveAppliedHaltsAndIsNeverProposed(t *testing.T) {
	for name, data := range map[string][]byte{
		"a later format":       marshal(t, &logpb.Command{Version: laterFormat}),
		"a later change":       {0, byte(laterFormat)},
		"an unknown change":    {0, byte(newestFormat)},
		"a later level":        state.EncodeRaise(level.Newest + 1),
		"an unknown kind":      marshal(t, withUnknownField(&logpb.Command{Version: newestFormat})),
		"an unknown order":     marshal(t, &logpb.Command{Version: newestFormat, Kind: ordering(withUnknownField(&logpb.Order{}))}),
		"an unknown job field": marshal(t, &logpb.Command{Version: newestFormat, Kind: intending(withUnknownField(&logpb.Job{}))}),
		"an unknown job kind":  marshal(t, &logpb.Command{Version: newestFormat, Kind: intending(&logpb.Job{Kind: 999})}),
	} {
		if o := statetest.New(t).Apply(data); o.Halt == nil || o.Refusal != nil {
			t.Errorf("%s got %+v", name, o)
		}
		if state.CheckProposal(level.Newest, data) == nil {
			t.Errorf("%s may be proposed", name)
		}
	}
}

// The first release would ignore the part that it does not know, and a newer build would not.
func TestACommandThatHoldsMoreThanItsFormatIsNeverProposed(t *testing.T) {
	for _, cmd := range []*logpb.Command{
		{Version: firstFormat, Kind: &logpb.Command_Raise{Raise: &logpb.Raise{Level: uint32(level.Two)}}},
		{Version: firstFormat, Kind: ordering(withUnknownField(&logpb.Order{}))},
	} {
		if state.CheckProposal(level.Newest, marshal(t, cmd)) == nil {
			t.Errorf("%v may be proposed", cmd)
		}
	}
}

func TestACommandOfTheNextLevelWaitsForTheFinish(t *testing.T) {
	l := statetest.NewAt(t, level.One)
	mark := func() []byte {
		id := l.ID()
		return marshal(t, &logpb.Command{Version: firstFormat + 1, Id: id[:], Kind: &logpb.Command_Mark{Mark: &logpb.Mark{}}})
	}
	early := mark()
	for _, err := range []error{state.CheckProposal(l.State.Level(), early), l.Apply(early).Err()} {
		if refusal, ok := errors.AsType[*model.Refusal](err); !ok || !strings.Contains(refusal.Message, "keelson upgrade finish") {
			t.Errorf("at level 1: %v", err)
		}
	}
	mustSave(t, l.Apply(state.EncodeRaise(level.Two)))
	if err := errors.Join(state.CheckProposal(l.State.Level(), early), l.Apply(mark()).Err()); err != nil {
		t.Errorf("at level 2: %v", err)
	}
	if l.Apply(early).Refusal == nil {
		t.Error("a second copy was applied after the first had been refused")
	}
}

func TestTheLevelRisesOnceAndIsKept(t *testing.T) {
	l := statetest.NewAt(t, level.One)
	learner, raise := learnerOf(t, l), state.EncodeRaise(level.Two)
	var cmd logpb.Command
	if err := errors.Join(state.CheckProposal(level.One, raise), proto.Unmarshal(raise, &cmd)); err != nil || cmd.Version == firstFormat {
		t.Fatalf("the first release must halt at %v: %v", &cmd, err)
	}
	raised := l.Apply(raise).Index
	for _, again := range []level.Level{level.Two, level.One} {
		mustSave(t, l.Apply(state.EncodeRaise(again)))
	}
	for _, s := range []*state.State{l.State, learner, throughSnapshot(t, l.State)} {
		if r := s.View().Roster(); r.Level != level.Two || r.Raised != raised {
			t.Errorf("level %d since index %d, want 2 since %d", r.Level, r.Raised, raised)
		}
	}
}

func TestARestoredStateKeepsItsLevel(t *testing.T) {
	for _, at := range []level.Level{level.One, level.Two} {
		restored := throughSnapshot(t, statetest.GenesisAt(at))
		restored.Refound(roster.Found("test", 2, restored.View().Roster().Members[0], 1))
		if restored.Level() != at {
			t.Errorf("a state of level %d is refounded at level %d", at, restored.Level())
		}
	}
}

// The checksums are what the first release gives for the same calls. If this fails, a change needs
// a gate: see package level.
func TestLevel1HasTheBytesOfTheFirstRelease(t *testing.T) {
	l, log := statetest.NewAt(t, level.One), xxhash.New()
	l.Observe = func(e state.Entry) { _, _ = log.Write(e.Data) }
	l.Fill(3000)
	for _, order := range []*logpb.Order{
		{Table: "table-000", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: logpb.JobKind_JOB_KIND_ROLLUP, Into: "minutes", Window: int64(time.Minute)}}},
		{Table: "table-000", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: logpb.JobKind_JOB_KIND_ROLLUP, Into: "hours", Window: int64(time.Hour)}}},
		{Table: "table-001", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: logpb.JobKind_JOB_KIND_RETENTION, Keep: int64(time.Hour)}}},
		{Table: "table-002", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: l.ID().Bytes(), MaxTime: l.Now.UnixNano()}}},
		{Table: "table-003", Action: &logpb.Order_Pause{Pause: logpb.JobKind_JOB_KIND_ROLLUP}},
	} {
		data, err := state.EncodeJobs(l.ID(), ordering(order).Jobs)
		if err != nil {
			t.Fatal(err)
		}
		l.Apply(data)
	}
	for range 50 {
		l.Apply(l.Encode(model.Change{Add: l.Traffic(1)}))
	}
	l.Apply(state.EncodeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Term{Term: &logpb.Term{Leader: "writer-1", Since: 1}}}))
	l.Apply(state.EncodeMark(l.ID()))

	var stored bytes.Buffer
	if err := snapshot.Write(&stored, l.State.View()); err != nil {
		t.Fatal(err)
	}
	got, want := [2]uint64{log.Sum64(), xxhash.Sum64(stored.Bytes())}, [2]uint64{0x2c970b8c3fcd633a, 0xf83cb734bb0961c3}
	if got != want {
		t.Errorf("the log and the snapshot have the checksums %#x, want %#x", got, want)
	}
}

// BenchmarkCheckProposal checks the largest landing, on the writer's one loop.
func BenchmarkCheckProposal(b *testing.B) {
	l, result := statetest.New(b), &logpb.JobResult{}
	for range jobs.MaxFiles {
		result.Dropped = append(result.Dropped, &logpb.JobResult_Input{Id: l.ID().Bytes(), MinTime: l.Now.UnixNano(), Length: 1})
	}
	data, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Result: result}}})
	for err == nil && b.Loop() {
		err = state.CheckProposal(level.One, data)
	}
	if err != nil {
		b.Fatal(err)
	}
}

// An undo and the archive's first segment go by this, and a raise from level 5 interrupts neither.
func TestOnlyTheRaiseThatBringsTheArchiveMarksItsStart(t *testing.T) {
	for name, c := range map[string]struct {
		levels []level.Level
		raise  uint64
	}{
		"founded at 5": {[]level.Level{level.Five, level.Six}, 0},
		"step by step": {[]level.Level{level.Four, level.Five, level.Six}, 1},
		"at once":      {[]level.Level{level.Four, level.Six, level.Six}, 1},
	} {
		s, indexes := statetest.GenesisAt(c.levels[0]), []uint64{0}
		for _, to := range c.levels[1:] {
			entry := state.Entry{Index: s.Position().Index + 1, Term: 1, Data: state.EncodeRaise(to)}
			s.Apply(entry)
			s, indexes = throughSnapshot(t, s), append(indexes, entry.Index)
			if got := s.View().Roster().ArchivedAfter(); got != indexes[c.raise] {
				t.Errorf("%s: at level %d the archive begins after %d, want %d", name, to, got, indexes[c.raise])
			}
		}
	}
}
