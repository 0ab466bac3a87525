package lead

import (
	"testing"
	"time"
)

func TestABallotLastsAsLongAsASlowSyncOfItsVote(t *testing.T) {
	const voted, sync = time.Second, 400 * time.Millisecond
	var e Election
	e.Voted(voted, 0, 0)
	e.Synced(voted + sync)
	stands := func(at time.Duration) bool {
		return e.stand(at, 0, func(time.Duration) time.Duration { return 0 }, 0, 0)
	}
	if stands(voted+2*sync-time.Millisecond) || !stands(voted+2*sync) {
		t.Errorf("the next vote opens at %v", e.opens)
	}
}
