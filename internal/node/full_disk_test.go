package node_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriterOutlastsAFullDisk(t *testing.T) {
	c, files := newCluster(t, 1), disk.NewMemory()
	var full atomic.Bool
	files.Before = func(op disk.Op, name string) error {
		if full.Load() && op == disk.OpWrite && strings.Contains(name, "/log/") {
			return syscall.ENOSPC
		}
		return nil
	}
	c.disk = files
	writer := c.start("w2", model.Writer)
	c.awaitReady()
	full.Store(true)
	var ended error
	select {
	case ended = <-writer.ended:
		if !errors.Is(ended, syscall.ENOSPC) {
			t.Fatalf("it ended with %v", ended)
		}
	case <-time.After(time.Minute):
	}
	known.Bug(t, ended)
}
