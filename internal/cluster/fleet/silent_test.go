package fleet

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

var (
	reader      = roster.Member{ID: 2, Name: "reader", Role: model.Reader, Address: "reader:7401"}
	replacement = roster.Member{ID: 3, Name: "replacement", Role: model.Reader, Address: "replacement:7401"}
)

// watcher is a leader that feeds the learners itself.
type watcher struct {
	*Fleet
	t       *testing.T
	members roster.Roster
}

func watchAReader(t *testing.T) *watcher {
	w := &watcher{New(new(time.Hour)), t, roster.Found("test", 1, roster.Member{ID: 1, Name: "writer", Role: model.Writer, Address: "writer:7401"}, 1)}
	w.pass(time.Second, time.Hour, reader)
	return w
}

// pass lets time go by in terms that are never older than led, while some learners attend.
func (w *watcher) pass(length, led time.Duration, running ...roster.Member) {
	for range length / attendanceInterval {
		*w.now += attendanceInterval
		for _, m := range running {
			w.Attend(w.members, m, "10.0.0.1", &peerpb.Ask{})
		}
		w.Attendance(w.members)
		if enrol := w.Enrolment(w.members, led); enrol != nil {
			command := &logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: enrol}}
			next, err := w.members.Apply(command, model.Position{}, false)
			if err != nil {
				w.t.Fatal(err)
			}
			w.members = next.Note(w.members, command, 1, time.Unix(1, 0))
		}
	}
}

func TestADeadReaderIsReportedSilentForAsLongAsItIsAMember(t *testing.T) {
	w := watchAReader(t)
	w.pass(10*time.Minute, expireAfter/2)
	if silence := w.Reports()[reader.ID].Silence; silence != 10*time.Minute {
		t.Errorf("while no term is long enough to remove it, its silence is %v", silence)
	}
	w.pass(3*time.Second, time.Hour)
	if len(w.Reports()) != 0 || len(w.members.Lost) != 1 {
		t.Errorf("after a long term the reports are %v, and the lost are %v", w.Reports(), w.members.Lost)
	}
}

func TestAWriterThatHasRestartedReportsADeadReaderSilent(t *testing.T) {
	w := watchAReader(t)
	w.Fleet = New(w.now)
	w.pass(10*time.Minute, expireAfter/2)
	if report := w.Reports()[reader.ID]; report.Live || report.Silence != 10*time.Minute-attendanceInterval {
		t.Errorf("its report is %+v", report)
	}
	if w.pass(time.Second, expireAfter/2, reader); !w.Reports()[reader.ID].Live {
		t.Errorf("once it is back, its report is %+v", w.Reports()[reader.ID])
	}
}

func TestAReaderThatIsReplacedAtOnceIsNotLost(t *testing.T) {
	w := watchAReader(t)
	w.pass(2*expireAfter, time.Hour, replacement)
	if len(w.members.Lost) > 0 {
		t.Error("it counts as lost, though another has joined since it fell silent")
	}
}

func TestAReaderThatIsReplacedAtOnceIsNotLostThoughTheLeaderRestarts(t *testing.T) {
	w := watchAReader(t)
	w.pass(5*time.Second, time.Hour, replacement)
	w.Fleet = New(w.now)
	w.pass(expireAfter, expireAfter/2, replacement)
	w.pass(expireAfter, time.Hour, replacement)
	if len(w.members.Lost) > 0 {
		t.Error("it counts as lost, though another has joined since it fell silent")
	}
}

func TestAJoinMakesUpForOneLossOfItsRoleBeforeIt(t *testing.T) {
	second := roster.Member{ID: 4, Name: "second", Role: model.Reader, Address: "second:7401"}
	namesake := roster.Member{ID: 5, Name: second.Name, Role: model.Reader, Address: second.Address}
	compactor := roster.Member{ID: 6, Name: "compactor", Role: model.Compactor, Address: "compactor:7401"}
	// In each, the reader dies, and the last learner to join must not count as its replacement too.
	for name, happen := range map[string]func(*watcher) (last roster.Member){
		"two die":       func(w *watcher) roster.Member { w.pass(time.Second, time.Hour, reader, second); return replacement },
		"one restarts":  func(w *watcher) roster.Member { w.pass(time.Second, time.Hour, reader, second); return namesake },
		"another role":  func(*watcher) roster.Member { return compactor },
		"joined before": func(w *watcher) roster.Member { w.pass(5*time.Second, time.Hour, reader, second); return second },
		"one was lost": func(w *watcher) roster.Member {
			w.pass(time.Second, time.Hour, reader, second)
			w.pass(2*expireAfter, time.Hour, reader)
			return replacement
		},
	} {
		w := watchAReader(t)
		if w.pass(2*expireAfter, time.Hour, happen(w)); len(w.members.Lost) != 1 {
			t.Errorf("%s: the lost are %v", name, w.members.Lost)
		}
	}
}

// It would otherwise leave the balancer to the process that it has replaced.
func TestOnlyTheLatestReaderOfANameIsInTheCensus(t *testing.T) {
	w, restarted := watchAReader(t), reader
	restarted.ID++
	w.pass(2*time.Second, time.Hour, restarted)
	w.Attend(w.members, reader, "10.0.0.1", &peerpb.Ask{Condition: peerpb.NewCondition(roster.Condition{Bucket: roster.Reading})})
	w.pass(time.Second, time.Hour, restarted)
	if census := w.Census()[model.Reader]; census.Reading != 0 {
		t.Errorf("the census is %+v", census)
	}
}
