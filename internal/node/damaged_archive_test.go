package node_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func TestWritersThatRestartGoOnBehindADamagedNewestSegment(t *testing.T) {
	c := newSettledCluster(t)
	c.await("an order is archived", func() bool { return c.order("w1") == nil })
	c.save("w1")
	c.must(c.order("w1"))
	c.stopAll()
	c.put(slices.Min(c.keys(layout.LogPrefix)), []byte("damaged"))
	c.startWriters(threeWriters...)
	c.await("an order is archived again", func() bool { return c.order("w1") == nil })
	c.stopAll()
	c.uploadSaved()
	restore, err := restore.Plan(t.Context(), restore.Config{Runtime: machine.System(), Store: c.bucket}, restore.Request{})
	if err != nil || !restore.Lossless || restore.Files != len(c.saved) {
		t.Errorf("a restore gives %+v, %v", restore, err)
	}
}
