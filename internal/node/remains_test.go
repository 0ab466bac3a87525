package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

func TestARestoreReadsADamagedLogAsFarAsTheDamage(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 1)
	name := c.leader()
	for range 10 {
		c.save(name)
	}
	c.stop(name)
	read := func() *node.Remains {
		remains, lock, err := node.ReadRemains(disk.OS{}, filepath.Join(c.dir, name))
		c.must(err)
		c.must(lock.Close())
		return remains
	}
	sound := read().Log
	victim := len(sound.Entries) - 5
	for len(sound.Entries[victim].Data) < 32 {
		victim--
	}
	segments, err := filepath.Glob(filepath.Join(c.dir, name, "log", "*.segment"))
	c.must(err)
	for _, path := range segments {
		segment, err := os.ReadFile(path)
		c.must(err)
		if at := bytes.Index(segment, sound.Entries[victim].Data); at >= 0 {
			segment[at] ^= 1
			c.must(os.WriteFile(path, segment, 0o600))
		}
	}
	if damaged := read(); !damaged.Spoiled || len(damaged.Log.Entries) == 0 || len(damaged.Log.Entries) > victim {
		t.Errorf("entry %d is damaged, and it reads %d, spoiled: %v", victim, len(damaged.Log.Entries), damaged.Spoiled)
	}
}
