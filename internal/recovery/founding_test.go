package recovery_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// refound gives a restored state its founder, and saves a change of members that the seed's would refuse.
func refound(t *testing.T, r ruin) {
	old := r.State.View().Roster()
	founder := old.Members[0]
	founder.ID++
	r.State.Refound(roster.Found(old.Cluster, old.Epoch, founder, 1))
	move := &logpb.RosterCommand_Move{Move: &logpb.Member{Id: founder.ID, Address: "127.0.0.1:1"}}
	check(t, r.Apply(state.EncodeRoster(&logpb.RosterCommand{Change: move})).Err())
}

// mistakenAfterARestore returns a mistake from before an epoch's first checkpoint. The epoch's archive lacks the first entries.
func mistakenAfterARestore(t *testing.T, unformed bool) (r ruin, mistake uint64) {
	r = newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	r = r.restore(t, toTheEnd)
	r.recorder.Drop()
	r.recorder.Unformed = unformed
	refound(t, r)
	r.save(t, at(2))
	mistake = r.erase(t, "wind", at(1))
	r.checkpoint(t)
	return r, mistake
}

func TestAnOrderBeforeARestoredClustersFirstCheckpointCanBeUndone(t *testing.T) {
	r, mistake := mistakenAfterARestore(t, true)
	r.undo(t, mistake)
	r.shows(t, 1, 2)
}

func TestARestoreUndoesAnOrderBeforeARestoredClustersFirstCheckpoint(t *testing.T) {
	r, mistake := mistakenAfterARestore(t, true)
	r.restore(t, undoing(mistake)).shows(t, 1, 2)
}

func TestARestoreGoesBackToBeforeARestoredClustersFirstCheckpoint(t *testing.T) {
	r, mistake := mistakenAfterARestore(t, true)
	_, err := r.plan(t, recovery.Request{To: mistake - 1})
	if _, broken := errors.AsType[*recovery.BrokenError](err); err != nil && !broken {
		t.Fatal(err)
	}
	known.Bug(t, err)
}

func TestNoEntryOfAClustersFoundingIsUndone(t *testing.T) {
	r, _ := mistakenAfterARestore(t, true)
	if _, err := r.plan(t, undoing(r.report.SeedIndex+1)); err == nil {
		t.Error("the restore goes ahead, and undoes nothing")
	}
}

// The writer that begins the archive has loaded a snapshot from after the cluster formed.
func TestAnOrderCanBeUndoneThoughTheArchiveBeginsAfterTheFounding(t *testing.T) {
	r, mistake := mistakenAfterARestore(t, false)
	known.Bug(t, failureOf(t, r.undoOf(t, nil, mistake), "hole"))
}
