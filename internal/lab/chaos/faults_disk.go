package chaos

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewell-grid/keelson/internal/lab/local"
)

// Faults that cost a node its disk. It counts as failed until it is ready again.
var (
	Wipe = Fault{"wiped disk", func(s *Stage, n *local.Node) func() {
		s.must(n.Wipe())
		return func() { s.revive(n) }
	}}
	Damage = Fault{"damaged disk", func(s *Stage, n *local.Node) func() {
		n.Kill()
		s.must(s.damage(n.Data))
		return func() { s.revive(n) }
	}}
	// RollBack lets the node work on, and then gives it back the disk that it had at first.
	RollBack = Fault{"rolled-back disk", func(s *Stage, n *local.Node) func() {
		restore := s.BackUp(n)
		return func() { restore(); s.revive(n) }
	}}
	// Twin runs a second process, with the same name, on a copy of the node's directory. Either
	// of the two may give way, or end.
	Twin = Fault{"second process on a copy", func(s *Stage, n *local.Node) func() {
		twin, err := s.NewNode(n.Role)
		if s.must(err); err != nil {
			return func() {}
		}
		twin.Flags = append(twin.Flags, "--name", n.Name)
		s.copyData(n, twin.Data)
		s.revive(twin)
		dismiss := s.Load.Include(twin.URL())
		return func() {
			dismiss()
			s.must(twin.Wipe())
			s.supervise(n)
		}
	}}
)

// BackUp copies a node's directory. Restore kills the node and puts the copy in its place.
func (s *Stage) BackUp(n *local.Node) (restore func()) {
	backup := n.Data + ".backup"
	s.copyData(n, backup)
	return func() { s.must(errors.Join(n.Wipe(), os.Rename(backup, n.Data))) }
}

// copyData copies a directory as a snapshot of its volume would.
func (s *Stage) copyData(n *local.Node, to string) {
	n.Freeze()
	defer n.Thaw()
	// A signal takes a moment to stop every thread, and a file may vanish in that moment.
	s.must(local.Poll(s.ctx, func(context.Context) error {
		return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(n.Data)))
	}))
}

// damage flips a bit of one file in a directory, cuts the file short, or removes it.
func (s *Stage) damage(dir string) error {
	var files []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "set-aside" { // which the node no longer reads
			return fs.SkipDir
		}
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		return err
	}
	path := pick(s.random, files)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Zeros at the end are space set aside, where damage would do no harm.
	used := len(bytes.TrimRight(data, "\x00"))
	if used == 0 || s.random.IntN(4) == 0 {
		s.say("removing %s", path)
		return os.Remove(path)
	}
	at := s.random.IntN(used)
	if s.random.IntN(3) == 0 {
		s.say("cutting %s from %d bytes to %d", path, used, at)
		return os.Truncate(path, int64(at))
	}
	s.say("flipping a bit at byte %d of %d in %s", at, used, path)
	data[at] ^= 1 << s.random.IntN(8)
	return os.WriteFile(path, data, 0o600)
}
