package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsynced knows how to undo the writes that no sync has covered: appends, by each file's synced
// size, and overwrites made with pwrite, by the bytes that they replaced. It does not undo the
// creation, renaming or removal of a file.
type unsynced struct {
	mu    sync.Mutex
	files map[uint64]*pending // by inode
}

type pending struct {
	syncedSize int64
	replaced   []extent
}

type extent struct {
	offset int64
	data   []byte
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// reset takes everything under dir to be durable.
func (u *unsynced) reset(dir string) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.files = map[uint64]*pending{}
	return eachFile(dir, func(_ string, info fs.FileInfo) error {
		u.files[inode(info)] = &pending{syncedSize: info.Size()}
		return nil
	})
}

// note is told of a call that is about to go through. If its caller has died there is no file to
// open, and the call will not happen.
func (u *unsynced) note(n notification) {
	u.mu.Lock()
	defer u.mu.Unlock()
	file, err := os.Open(fmt.Sprintf("/proc/%d/fd/%d", n.thread, n.args[0]))
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	switch p := u.files[inode(info)]; {
	case n.syncs():
		u.files[inode(info)] = &pending{syncedSize: info.Size()}
	case n.call == unix.SYS_PWRITE64 && p != nil:
		old := extent{int64(n.args[3]), make([]byte, n.args[2])}
		read, _ := file.ReadAt(old.data, old.offset) // short at the end of the file
		p.replaced = append(p.replaced, extent{old.offset, old.data[:read]})
	}
}

// lose undoes all that is unsynced in a file, or now and then only the later part, as in a torn write.
func (u *unsynced) lose(dir string) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	survivors := func(length int64) int64 { return min(length, max(0, rand.Int64N(2*max(length, 1))-length)) }
	return eachFile(dir, func(path string, info fs.FileInfo) error {
		p := u.files[inode(info)]
		if p == nil {
			p = &pending{}
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		var errs []error
		for _, old := range slices.Backward(p.replaced) {
			kept := survivors(int64(len(old.data)))
			_, err := file.WriteAt(old.data[kept:], old.offset+kept)
			errs = append(errs, err)
		}
		if grown := info.Size() - p.syncedSize; grown > 0 {
			errs = append(errs, file.Truncate(p.syncedSize+survivors(grown)))
		}
		return errors.Join(append(errs, file.Close())...)
	})
}

// eachFile visits the regular files under dir, which need not exist.
func eachFile(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
			return nil
		}
		if err != nil {
			return err
		}
		return visit(path, info)
	})
}

// LoseUnsynced does to the directory of the last Start what a loss of power would. The process
// must be dead.
func (d *Disk) LoseUnsynced() error { return d.unsynced.lose(d.dir) }
