package node_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// faultyDisk cannot read the files that were at some paths when it was made, until it is mended. Its log is a volume.
type faultyDisk struct {
	disk.OS
	bad    []fs.FileInfo
	mended atomic.Bool
}

func (c *cluster) spoil(name, pattern string) *faultyDisk {
	paths, err := filepath.Glob(filepath.Join(c.dir, name, pattern))
	c.must(err)
	d := &faultyDisk{}
	for _, path := range paths {
		info, err := os.Stat(path)
		c.must(err)
		d.bad = append(d.bad, info)
	}
	c.disk = d
	return d
}

func (d *faultyDisk) Open(path string) (disk.File, error) {
	file, err := d.OS.Open(path)
	info, _ := os.Stat(path)
	for _, bad := range d.bad {
		if err == nil && os.SameFile(info, bad) && !d.mended.Load() {
			return badFile{file, path}, nil
		}
	}
	return file, err
}

func (d *faultyDisk) Rename(from, to string) error {
	if info, err := os.Stat(from); err == nil && info.IsDir() && filepath.Base(from) == "log" {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EBUSY}
	}
	return d.OS.Rename(from, to)
}

type badFile struct {
	disk.File
	path string
}

func (f badFile) ReadAt([]byte, int64) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
}

func TestADirectoryThatCannotBeReadIsReplaced(t *testing.T) {
	need.Long(t)
	for kind, paths := range map[string]struct{ spoiled, kept string }{
		"a segment":             {"log/*.segment", "log/set-aside/*/*.segment"},
		"the snapshot":          {"snapshot/*", "set-aside/*/snapshot/manifest"},
		"the identity":          {"identity.json", "set-aside/*/identity.json"},
		"a file in place of it": {"", "set-aside/*/log"},
	} {
		t.Run(kind, func(t *testing.T) {
			spoiled, kept := paths.spoiled, paths.kept
			c := newCluster(t, 3)
			victim := c.follower()
			old := c.nodes[victim].Status().Self.ID
			c.save(victim)
			c.checkSaved()
			c.stop(victim)
			if log := filepath.Join(c.dir, victim, "log"); spoiled == "" {
				c.must(errors.Join(os.RemoveAll(log), os.WriteFile(log, nil, 0o600)))
			} else {
				c.spoil(victim, spoiled)
			}
			c.start(victim, model.Writer)
			c.awaitReplaced(victim, old)
			c.checkSaved()
			if aside, _ := filepath.Glob(filepath.Join(c.dir, victim, kept)); len(aside) == 0 {
				t.Errorf("nothing is kept at %s", kept)
			}
			c.stop(victim)
			c.start(victim, model.Writer)
			c.awaitReady()
		})
	}
}

func TestASoleWriterKeepsADirectoryThatItCannotReadAndReadsItAgain(t *testing.T) {
	need.Long(t)
	c := newCluster(t, 1)
	c.save("w1")
	c.stop("w1")
	faulty := c.spoil("w1", "log/*.segment")
	c.start("w1", model.Writer)
	c.awaitWaiting("w1", "stays in place")
	faulty.mended.Store(true)
	c.awaitReady()
	c.checkSaved()
}
