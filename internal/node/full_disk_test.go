package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// shortage fails one kind of call on a writer's log, while it is on.
type shortage struct {
	on       atomic.Bool
	failures atomic.Int64
}

func (s *shortage) startWriter(c *cluster, failing disk.Op, errno syscall.Errno) *member {
	files := disk.NewMemory()
	files.Before = func(op disk.Op, name string) error {
		if s.on.Load() && op == failing && strings.Contains(name, "/log/") {
			s.failures.Add(1)
			return errno
		}
		return nil
	}
	c.disk = files
	writer := c.start("w2", model.Writer)
	c.awaitReady()
	return writer
}

// Of two writers, both must have a change for it to be saved.
func checkOutlastsShortage(t *testing.T, failing disk.Op, errno syscall.Errno) {
	c, full := newCluster(t, 1), new(shortage)
	writer := full.startWriter(c, failing, errno)
	full.on.Store(true)
	c.await("it tries again, or ends", func() bool { return full.failures.Load() > 3 || len(writer.ended) > 0 })
	if len(writer.ended) > 0 {
		t.Fatalf("it ended with %v", <-writer.ended)
	}
	full.on.Store(false)
	c.save("w2")
	c.checkSaved()
}

func TestAWriterOutlastsAFullDisk(t *testing.T) {
	need.Long(t)
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		t.Run(errno.Error(), func(t *testing.T) { checkOutlastsShortage(t, disk.OpWrite, errno) })
	}
}

// NFS and thin volumes take the write, and say only then that it did not fit.
func TestAWriterOutlastsADiskThatIsFoundFullAtASync(t *testing.T) {
	need.Long(t)
	checkOutlastsShortage(t, disk.OpSync, syscall.ENOSPC)
}
