package disk

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Op names a call that changes a disk.
type Op string

// The calls that [Memory.Before] hears of.
const (
	OpCreate   Op = "create"
	OpMkdir    Op = "mkdir"
	OpRename   Op = "rename"
	OpRemove   Op = "remove"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
	OpSyncDir  Op = "syncdir"
)

// Memory is a deterministic file system that knows what has been synced. It is safe for concurrent
// use. Relative paths start at its root.
type Memory struct {
	// Before, if set, is called before each change, with no lock held. It may wait, and an error
	// from it fails the call. Copies of the disk do not inherit it.
	Before func(op Op, path string) error

	mu   sync.Mutex
	root *inode
	// moves are the changes of names that no SyncDir has covered, oldest first.
	moves []move
}

// inode is a file or a directory, as it is now and as it was last synced.
type inode struct {
	content, syncedContent content
	names, syncedNames     map[string]*inode // nil in a file
	// abandoned are the pages that the file had when a sync last failed.
	abandoned []*page
	locked    bool
}

func newDir() *inode { return &inode{names: map[string]*inode{}, syncedNames: map[string]*inode{}} }

func (n *inode) isDir() bool { return n.names != nil }

// place is a name in a directory.
type place struct {
	dir  *inode
	name string
}

// move is one atomic change of names. A creation has no from, and a removal no to.
type move struct {
	node     *inode
	from, to place
}

// apply makes the move in one version of the directories. It does nothing if the node is not where
// the move found it, as when a power cut has dropped an earlier move.
func (v move) apply(names func(dir *inode) map[string]*inode) {
	if v.from.dir != nil {
		if names(v.from.dir)[v.from.name] != v.node {
			return
		}
		delete(names(v.from.dir), v.from.name)
	}
	if v.to.dir != nil {
		names(v.to.dir)[v.to.name] = v.node
	}
}

// NewMemory returns an empty disk.
func NewMemory() *Memory { return &Memory{root: newDir()} }

// find returns the place that a path names, and what is there, if anything.
func (m *Memory) find(path string) (at place, node *inode, err error) {
	node = m.root
	for name := range strings.SplitSeq(filepath.ToSlash(filepath.Clean(path)), "/") {
		switch {
		case name == "" || name == ".":
		case node == nil:
			return place{}, nil, syscall.ENOENT
		case !node.isDir():
			return place{}, nil, syscall.ENOTDIR
		default:
			at, node = place{node, name}, node.names[name]
		}
	}
	return at, node, nil
}

func (m *Memory) existing(path string) (place, *inode, error) {
	at, node, err := m.find(path)
	if err == nil && node == nil {
		err = syscall.ENOENT
	}
	return at, node, err
}

func (m *Memory) move(v move) {
	v.apply(func(dir *inode) map[string]*inode { return dir.names })
	m.moves = append(m.moves, v)
}

// locked runs one call.
func (m *Memory) locked(op Op, path string, call func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return pathError(op, path, call())
}

// change runs one call that changes the disk.
func (m *Memory) change(op Op, path string, call func() error) error {
	if m.Before != nil {
		if err := m.Before(op, path); err != nil {
			return pathError(op, path, err)
		}
	}
	return m.locked(op, path, call)
}

func pathError(op Op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: path, Err: err}
}

// touch returns the file at a path, which it creates if there is none.
func (m *Memory) touch(path string) (*inode, error) {
	at, node, err := m.find(path)
	switch {
	case err != nil:
		return nil, err
	case node == nil:
		node = &inode{}
		m.move(move{node: node, to: at})
	case node.isDir():
		return nil, syscall.EISDIR
	}
	return node, nil
}

// Create implements FS.
func (m *Memory) Create(path string) (f File, err error) {
	err = m.change(OpCreate, path, func() error {
		node, err := m.touch(path)
		if err == nil {
			node.content, f = content{}, &memoryFile{disk: m, path: path, node: node}
		}
		return err
	})
	return f, err
}

// Open implements FS.
func (m *Memory) Open(path string) (f File, err error) {
	err = m.locked("open", path, func() error {
		_, node, err := m.existing(path)
		if err != nil {
			return err
		}
		if node.isDir() {
			return syscall.EISDIR
		}
		f = &memoryFile{disk: m, path: path, node: node}
		return nil
	})
	return f, err
}

// Stat implements FS.
func (m *Memory) Stat(path string) (info Info, err error) {
	err = m.locked("stat", path, func() error {
		_, node, err := m.existing(path)
		if err == nil {
			info = Info{Size: node.content.size, IsDir: node.isDir()}
		}
		return err
	})
	return info, err
}

// Mkdir implements FS.
func (m *Memory) Mkdir(path string) error {
	return m.change(OpMkdir, path, func() error {
		at, node, err := m.find(path)
		if node != nil {
			return syscall.EEXIST
		}
		if err == nil {
			m.move(move{node: newDir(), to: at})
		}
		return err
	})
}

// List implements FS.
func (m *Memory) List(path string) (names []string, err error) {
	err = m.locked("list", path, func() error {
		_, node, err := m.existing(path)
		if err != nil {
			return err
		}
		if !node.isDir() {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(node.names))
		return nil
	})
	return names, err
}

// Rename implements FS.
func (m *Memory) Rename(from, to string) error {
	return m.change(OpRename, from, func() error {
		source, node, err := m.existing(from)
		if err != nil {
			return err
		}
		target, replaced, err := m.find(to)
		if replaced != nil && (replaced.isDir() || node.isDir()) {
			return syscall.EEXIST
		}
		if err == nil {
			m.move(move{node, source, target})
		}
		return err
	})
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	return m.change(OpRemove, path, func() error {
		at, node, err := m.existing(path)
		if err != nil {
			return err
		}
		if len(node.names) > 0 {
			return syscall.ENOTEMPTY
		}
		m.move(move{node: node, from: at})
		return nil
	})
}

// SyncDir implements FS. A rename between two directories is atomic, so a sync of either makes it
// durable, along with what came before it in the other.
func (m *Memory) SyncDir(path string) error {
	return m.change(OpSyncDir, path, func() error {
		_, dir, err := m.existing(path)
		if err != nil {
			return err
		}
		dirs := []*inode{dir}
		covered := func(p place) bool { return p.dir != nil && slices.Contains(dirs, p.dir) }
		var synced []move
		for i, v := range slices.Backward(m.moves) {
			if covered(v.from) || covered(v.to) {
				dirs, synced = append(dirs, v.from.dir, v.to.dir), append(synced, v)
				m.moves = slices.Delete(m.moves, i, i+1)
			}
		}
		for _, v := range slices.Backward(synced) {
			v.apply(func(dir *inode) map[string]*inode { return dir.syncedNames })
		}
		return nil
	})
}

// Free implements FS. The disk has no end.
func (*Memory) Free(string) (int64, error) { return math.MaxInt64, nil }

// Lock implements FS.
func (m *Memory) Lock(path string) (lock io.Closer, err error) {
	err = m.locked("lock", path, func() error {
		node, err := m.touch(path)
		if err != nil {
			return err
		}
		if node.locked {
			return ErrLocked
		}
		node.locked, lock = true, &memoryFile{disk: m, path: path, node: node, holdsLock: true}
		return nil
	})
	return lock, err
}
