package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// A follower feeds every learner, and the leader hears of them only from it.
func TestMadeUpReadersKeepNobodyOutOfTheRoster(t *testing.T) {
	type caller struct {
		roster.Member
		host string
	}
	var id uint64 = 100
	newCaller := func(role model.Role, host string) caller {
		id++
		return caller{roster.Member{ID: id, Name: fmt.Sprint("node-", id), Role: role, Address: "node:7401"}, host}
	}
	for _, hosts := range []int{1, 3, 60} {
		now, members := time.Hour, roster.Found("test", 1, roster.Member{ID: 1, Name: "writer", Role: model.Writer, Address: "writer:7401"}, 1)
		follower, leader := New(&now), New(&now)
		attend := func(callers []caller) {
			for range 3 {
				now += attendanceInterval
				for _, c := range callers {
					follower.Attend(members, c.Member, c.host, &peerpb.Ask{})
				}
				leader.Receive(members, follower.Attendance(members))
				if enrol := leader.Enrolment(members, now); enrol != nil {
					var err error
					members, err = members.Apply(&logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: enrol}}, model.Position{}, false)
					if err != nil {
						t.Fatal(err)
					}
				}
			}
		}
		var flood []caller
		for i := range 3 * roster.MaxMembers {
			flood = append(flood, newCaller(model.Reader, fmt.Sprint("10.0.0.", i%hosts)))
		}
		early, late := newCaller(model.Reader, "10.0.0.0"), []caller{newCaller(model.Reader, "10.0.1.1"), newCaller(model.Compactor, "10.0.0.0")}
		attend([]caller{early})
		attend(append(flood, early))
		attend(append(append(flood, early), late...))
		for _, c := range append(late, early) {
			if _, member := members.Member(c.ID); !member {
				t.Errorf("with a flood from %d hosts, the %s on %s is no member", hosts, c.Role, c.host)
			}
		}
		if size := len(members.Members); size > hosts*roster.MaxPerOrigin+3 {
			t.Errorf("%d hosts have filled the roster to %d", hosts, size)
		}
	}
}

func TestAFullReaderStopsHiddenDeletesOnceTheyAreMany(t *testing.T) {
	now, members := time.Hour, roster.Found("test", 1, roster.Member{ID: 1, Name: "writer", Role: model.Writer, Address: "writer:7401"}, 1)
	follower, leader, reader := New(&now), New(&now), roster.Member{ID: 101, Name: "small", Role: model.Reader, Address: "node:7401"}
	report := func(full bool) {
		for range 3 {
			now += attendanceInterval
			follower.Attend(members, reader, "10.0.0.1", &peerpb.Ask{Condition: peerpb.NewCondition(roster.Condition{Full: full})})
			leader.Receive(members, follower.Attendance(members))
			leader.Attendance(members)
			if enrol := leader.Enrolment(members, now); enrol != nil {
				members, _ = members.Apply(&logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: enrol}}, model.Position{}, false)
			}
		}
	}
	for _, c := range []struct {
		full, refused bool
		hidden        int
	}{{false, false, 100_000}, {true, false, 100}, {true, true, 100_000}, {false, false, 100_000}} {
		report(c.full)
		if err := leader.CheckRoomToHide(members, c.hidden); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
