package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
)

// refound gives a restored state its founder, and saves a change of members that the seed's would refuse. It returns the first members.
func refound(t *testing.T, r ruin) roster.Roster {
	old := r.State.View().Roster()
	founder := old.Members[0]
	founder.ID++
	r.State.Refound(roster.Found(old.Cluster, old.Epoch, founder, 1))
	founded := r.State.View().Roster()
	move := &logpb.RosterCommand_Move{Move: &logpb.Member{Id: founder.ID, Address: "127.0.0.1:1"}}
	check(t, r.Apply(state.EncodeRoster(&logpb.RosterCommand{Change: move})).Err())
	return founded
}

// archivedByItsFounder returns a restored cluster with a mistake and no checkpoint.
func archivedByItsFounder(t *testing.T) (r ruin, mistake uint64) {
	r = newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	r = r.restore(t, toTheEnd)
	r.recorder.Drop()
	r.State = must(checkpoint.LoadKey(t.Context(), machine.System(), r.store, r.report.Seed))
	r.recorder.Founded = new(refound(t, r))
	r.Pass(0)
	r.save(t, at(2))
	return r, r.byMistake().erase(t, "wind", at(1))
}

func TestARestoredEpochReplaysFromItsSeed(t *testing.T) {
	r, _ := archivedByItsFounder(t)
	r.restore(t, toTheEnd).shows(t, 2)
}

func TestAnUndoFollowsARestoredEpochFromItsSeed(t *testing.T) {
	r, mistake := archivedByItsFounder(t)
	r.restore(t, toTheEnd).undo(t, mistake).shows(t, 1, 2)
}

// mistakenAfterARestore returns a mistake from before an epoch's first checkpoint, as earlier releases took one. The epoch's archive lacks the first entries.
func mistakenAfterARestore(t *testing.T) (r ruin, mistake uint64) {
	r = newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	r = r.restore(t, toTheEnd)
	r.recorder.Drop()
	r.recorder.Unformed = true
	refound(t, r)
	r.save(t, at(2))
	mistake = r.byMistake().erase(t, "wind", at(1))
	r.checkpoint(t)
	return r, mistake
}

func TestAnOrderBeforeARestoredClustersFirstCheckpointCanBeUndone(t *testing.T) {
	r, mistake := mistakenAfterARestore(t)
	r.undo(t, mistake)
	r.shows(t, 1, 2)
}

func TestARestoreKeepsTheUndoOfAnOrderBeforeARestoredClustersFirstCheckpoint(t *testing.T) {
	r, mistake := mistakenAfterARestore(t)
	r.restore(t, toTheEnd).undo(t, mistake).shows(t, 1, 2)
}

func TestARestoreGoesBackToBeforeARestoredClustersFirstCheckpoint(t *testing.T) {
	r, mistake := archivedByItsFounder(t)
	r.checkpoint(t)
	back := r.restore(t, restore.Request{To: mistake - 1, Undo: []uint64{mistake}})
	back.shows(t, 1, 2)
}

func TestNoEntryOfAClustersFoundingIsUndone(t *testing.T) {
	r, _ := mistakenAfterARestore(t)
	if _, err := r.plan(t, undoing(r.report.SeedIndex+1)); err == nil {
		t.Error("the restore goes ahead, and undoes nothing")
	}
}
