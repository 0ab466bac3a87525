package node_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

type nearlyFullDisk struct{ disk.OS }

func (nearlyFullDisk) Free(string) (int64, error) { return 3 << 20, nil }

func TestAWriterWithNoRoomLeavesTheFoundingToAnother(t *testing.T) {
	c := newSettledCluster(t)
	backup := c.backUp()
	c.stopAll()
	c.restore(backup, 2)
	c.disk = nearlyFullDisk{}
	c.startWriters("w1")
	c.awaitWaiting("w1", disk.ErrNoRoom.Error())
	c.stop("w1")
	c.disk = nil
	c.startWriters("w2", "w3")
	c.awaitReady()
}
