package node_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

func TestARestoreToATimeKeepsJustWhatWasConfirmedByThen(t *testing.T) {
	c := newCluster(t, 1) // No follower can archive in the leader's place.
	c.await("an order is archived", func() bool { return c.order("w1") == nil })
	var times []time.Time
	for range 10 {
		c.save("w1")
		times = append(times, time.Now())
	}
	c.must(c.order("w1"))
	c.stopAll()
	c.uploadSaved()
	for i, when := range times {
		restore, err := restore.Plan(t.Context(), restore.Config{Runtime: machine.System(), Store: c.bucket}, restore.Request{ToTime: when})
		c.must(err)
		if restore.Files != i+1 {
			t.Errorf("it keeps %d files, and %d were confirmed", restore.Files, i+1)
		}
	}
}
