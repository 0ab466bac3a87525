package restore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// saveUnderFastClocks saves a change while every clock is a day ahead, and returns it with a reader's state of that time.
func (r ruin) saveUnderFastClocks(t *testing.T) (change []byte, reader *state.State) {
	right := r.Now
	r.Now = right.Add(24 * time.Hour)
	change = r.Encode(model.Change{Add: []model.File{r.upload(t, "wind", at(1))}})
	check(t, r.Apply(change).Err())
	reader = r.backUp(t)
	reader.Follow()
	observe := r.Observe
	r.Observe = func(e state.Entry) { observe(e); reader.Apply(e) }
	r.Pass(time.Second)
	if r.Now, r.Observe = right.Add(2*time.Second), observe; reader.View().RememberedIDs() != 0 {
		t.Fatal("the reader has kept ids that were not ahead of the clocks")
	}
	return change, reader
}

func TestAReadersBackupFromUnderFastClocksTakesNewIDsAndKnowsOldOnes(t *testing.T) {
	r := newRuin(t)
	change, backup := r.saveUnderFastClocks(t)
	first := r.Apply(change)
	lost := state.EncodeMark(r.IDAt(r.Now.Add(time.Hour)))
	check(t, r.Apply(lost).Err())
	r.Pass(0)
	r.landCheckpoint(t)

	r = r.restore(t, from(backup))
	r.save(t, at(2))
	r.Pass(time.Hour)
	if again := r.Apply(lost); again.Position != r.State.Position() {
		t.Errorf("a request that the backup lacks was answered with %+v", again)
	}
	if again := r.Apply(change); again != first {
		t.Errorf("a retry was answered with %+v, and not %+v", again, first)
	}
	r.shows(t, 1, 2)
}

func TestARestoreSaysWhenASurvivingReaderPutsTheHorizonAhead(t *testing.T) {
	r := newRuin(t)
	r.landCheckpoint(t)
	r.archive(t)
	change, survivor := r.saveUnderFastClocks(t)
	r.recorder.Drop()
	r = r.restore(t, staleBackup(survivor))
	if !r.Apply(change).Expired || !slices.ContainsFunc(r.report.Caveats, func(c string) bool { return strings.Contains(c, "will be refused") }) {
		t.Errorf("a retry was judged afresh, or the caveats are %q", r.report.Caveats)
	}
}
