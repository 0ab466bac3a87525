package roster_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func member(id uint64, role model.Role) roster.Member {
	return roster.Member{ID: id, Name: fmt.Sprint("node-", id), Role: role, Address: "host:1"}
}

func admit(m roster.Member) *logpb.RosterCommand {
	return &logpb.RosterCommand{Change: &logpb.RosterCommand_Admit{Admit: m.Proto()}}
}

func enrol(m roster.Member, remove ...uint64) *logpb.RosterCommand {
	return &logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: &logpb.Enrol{Add: []*logpb.Member{m.Proto()}, Remove: remove}}}
}

func swap(promote, remove uint64) *logpb.RosterCommand {
	return &logpb.RosterCommand{Change: &logpb.RosterCommand_Swap{Swap: &logpb.Swap{Promote: promote, Remove: remove}}}
}

var settle = &logpb.RosterCommand{Change: &logpb.RosterCommand_Settle{Settle: &logpb.Settle{}}}

func play(t *testing.T, r roster.Roster, commands ...*logpb.RosterCommand) roster.Roster {
	t.Helper()
	for i, cmd := range commands {
		var err error
		if r, err = r.Apply(cmd, model.Position{Index: uint64(i) + 2, Term: 1}, roster.Reconfigures(cmd)); err != nil {
			t.Fatalf("%v: %v", cmd, err)
		}
	}
	return r
}

func TestAWriterIsReplacedThroughAJointConfiguration(t *testing.T) {
	heir := member(3, model.Writer)
	heir.Name = "node-2"
	r := play(t, roster.Found("c", 1, member(1, model.Writer), 2), admit(member(2, model.Writer)), swap(2, 0))
	if r.Formed {
		t.Fatal("formed before the second writer's promotion settled")
	}
	r = play(t, r, settle, admit(heir), swap(3, 2))
	if want := (roster.Voters{New: []uint64{1, 3}, Old: []uint64{1, 2}}); !r.Formed || !reflect.DeepEqual(r.Voters(), want) {
		t.Fatalf("formed %v with voters %v, want %v", r.Formed, r.Voters(), want)
	}
	if r.Voters().Quorum(func(id uint64) bool { return id != 2 }) {
		t.Fatal("the new half alone is a quorum")
	}
	r = play(t, r, settle)
	if retired, ok := r.Retirement(2); !ok || !retired.Replaced || r.Voters().Joint() {
		t.Fatalf("after settling, the old id is %+v and the voters are %v", retired, r.Voters())
	}
}

func TestVetoes(t *testing.T) {
	voting := member(9, model.Reader)
	voting.Seat = roster.Voter
	r := play(t, roster.Found("c", 1, member(1, model.Writer), 1), enrol(member(2, model.Reader)))
	for name, cmd := range map[string]*logpb.RosterCommand{
		"promote a reader":          swap(2, 0),
		"admit a reader to Raft":    admit(member(9, model.Reader)),
		"enrol a reader that votes": enrol(voting),
		"enrol a writer":            enrol(member(9, model.Writer)),
		"admit a reader's id":       admit(member(2, model.Writer)),
		"remove the last voter":     swap(0, 1),
		"settle when not joint":     settle,
		"an empty command":          {},
	} {
		if after, err := r.Apply(cmd, model.Position{Index: 9}, roster.Reconfigures(cmd)); err == nil || !reflect.DeepEqual(after, r) {
			t.Errorf("%s: got %+v, %v; want a veto", name, after, err)
		}
	}
	if _, err := r.Apply(admit(member(9, model.Writer)), model.Position{Index: 9}, false); err == nil {
		t.Error("an ordinary entry changed Raft's configuration")
	}
}

func TestARestoredRosterIsChecked(t *testing.T) {
	stored := play(t, roster.Found("c", 1, member(1, model.Writer), 1), enrol(member(2, model.Compactor))).Proto()
	stored.Members[1].Seat = uint32(roster.Voter)
	if _, err := roster.FromProto(stored); err == nil {
		t.Fatal("restored a roster in which a compactor votes")
	}
}

func TestOnlyWritersVoteAfterAnyCommands(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.Uint64Range(0, 6)
		anyone := func() roster.Member {
			m := member(id.Draw(t, "id"), rapid.SampledFrom([]model.Role{model.Writer, model.Reader, model.Compactor}).Draw(t, "role"))
			m.Seat = rapid.SampledFrom([]roster.Seat{roster.Learner, roster.Learner, roster.Voter, roster.Incoming}).Draw(t, "seat")
			return m
		}
		r := roster.Found("c", 1, member(1, model.Writer), 3)
		for index := range uint64(60) {
			cmd := rapid.SampledFrom([]*logpb.RosterCommand{
				admit(anyone()), enrol(anyone(), id.Draw(t, "gone")), swap(id.Draw(t, "in"), id.Draw(t, "out")), settle,
			}).Draw(t, "command")
			before := r.Voters()
			r, _ = r.Apply(cmd, model.Position{Index: index + 2, Term: 1}, roster.Reconfigures(cmd))
			after := r.Voters()
			for _, voter := range slices.Concat(after.New, after.Old) {
				if m, _ := r.Member(voter); m.Role != model.Writer {
					t.Fatalf("%+v votes", m)
				}
			}
			if !slices.Equal(before.New, after.New) && !slices.Equal(before.New, after.Old) {
				t.Fatalf("the voters went from %v to %v with no joint step", before, after)
			}
			if restored, err := roster.FromProto(r.Proto()); err != nil || !reflect.DeepEqual(restored, r) {
				t.Fatalf("%+v was restored as %+v, %v", r, restored, err)
			}
		}
	})
}

func TestTheExpectedWritersChangeOnlyUntilTheClusterHasFormed(t *testing.T) {
	expect := func(writers uint32) *logpb.RosterCommand {
		return &logpb.RosterCommand{Change: &logpb.RosterCommand_Expect{Expect: writers}}
	}
	waiting := play(t, roster.Found("c", 1, member(1, model.Writer), 5), expect(3))
	formed := play(t, waiting, expect(1))
	if waiting.Formed || waiting.ExpectWriters != 3 || !formed.Formed {
		t.Fatalf("the roster went from %+v to %+v", waiting, formed)
	}
	for writers, r := range map[uint32]roster.Roster{0: waiting, roster.MaxWriters: waiting, 3: formed} {
		if _, err := r.Apply(expect(writers), model.Position{}, false); err == nil {
			t.Errorf("%+v came to expect %d writers", r, writers)
		}
	}
}
