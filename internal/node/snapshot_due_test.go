package node

import "testing"

func TestNoSnapshotIsDueBeforeAJoiningWriterHasItsState(t *testing.T) {
	const fetched = 15
	if snapshotDue(0, 0, fetched+1, true) {
		t.Error("one is due while only the log has taken the fetched snapshot")
	}
	if !snapshotDue(0, fetched, fetched+1, false) {
		t.Error("none is due though the log has outrun the last")
	}
}
