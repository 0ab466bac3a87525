package fleet

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/known"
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
	var wrong error
	if w.Reports()[reader.ID].Silence == 0 {
		wrong = errors.New("it has no report, which the status takes for no silence")
	}
	known.Bug(t, wrong)
}

func TestAReaderThatIsReplacedAtOnceIsNotLost(t *testing.T) {
	w := watchAReader(t)
	w.pass(2*expireAfter, time.Hour, replacement)
	var wrong error
	if len(w.members.Lost) > 0 {
		wrong = errors.New("it counts as lost, though another has joined since it fell silent")
	}
	known.Bug(t, wrong)
}
