// Package disk is the seam between a node and its file system. [OS] is the machine's own, and
// [Memory] is one whose power can be cut.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
)

// ErrLocked says that somebody else holds a lock.
var ErrLocked = errors.New("the lock is held")

// ErrNoRoom says that a large write was not begun, since it could have filled the disk.
var ErrNoRoom = errors.New("too little free space")

// FS is a file system. No change is durable before a sync: [File.Sync] for a file's content, and
// SyncDir for the names in a directory. Errors match [fs.ErrNotExist] and [fs.ErrExist].
type FS interface {
	// Create makes an empty file, or empties the one that is there.
	Create(path string) (File, error)
	// Open opens a file that exists, to read and to write.
	Open(path string) (File, error)
	Stat(path string) (Info, error)
	Mkdir(path string) error
	// List returns the names in a directory, sorted.
	List(path string) ([]string, error)
	// Rename moves a file or a directory in one step. It replaces a file at the new path.
	Rename(from, to string) error
	// Remove removes a file or an empty directory.
	Remove(path string) error
	SyncDir(path string) error
	// Free returns the bytes that may yet be written to the volume of a path.
	Free(path string) (int64, error)
	// Lock creates a file if need be, and holds it against every other Lock, in this process or
	// another, until it is closed or the process ends. It does not wait: the error is ErrLocked.
	Lock(path string) (io.Closer, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
	// Sync makes the content and the size durable.
	Sync() error
	io.Closer
}

// Info describes a file or a directory.
type Info struct {
	Size  int64
	IsDir bool
}

// CheckRoom returns ErrNoRoom unless the volume of a path has that many bytes free.
func CheckRoom(files FS, path string, needed int64) error {
	free, err := files.Free(path)
	if err == nil && free < needed {
		err = fmt.Errorf("%w: %s needs %d MiB, and has %d", ErrNoRoom, path, needed>>20, free>>20)
	}
	return err
}

// Unreadable reports whether an error says that something which was stored cannot be got back: a bad sector, a failed
// checksum of the file system, or a file where a directory was. A failure to write is not that.
func Unreadable(err error) bool {
	const needsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux names
	failure, ok := errors.AsType[*fs.PathError](err)
	if !ok {
		return false
	}
	errno, _ := errors.AsType[syscall.Errno](failure)
	return slices.Contains([]syscall.Errno{syscall.EBADMSG, needsCleaning, syscall.ENOTDIR, syscall.EISDIR}, errno) ||
		errno == syscall.EIO && (failure.Op == "read" || failure.Op == "stat")
}

// IsVolume reports whether an error of Rename says that the path is a mount point.
func IsVolume(err error) bool { return errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EXDEV) }

// SetAsideDir is where what was damaged is kept. A volume has its own, since nothing can be renamed out of one.
const SetAsideDir = "set-aside"

// InUse reports whether a name in a directory is neither what a new volume has, nor what was set aside.
func InUse(name string) bool { return name != "lost+found" && name != SetAsideDir }

// Holds reports whether a path may hold anything. It does not if it is absent, or is a directory with
// nothing in use.
func Holds(files FS, path string) bool {
	names, err := files.List(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(names, InUse)
}

// ReadFile returns the content of a file.
func ReadFile(files FS, path string) ([]byte, error) {
	info, err := files.Stat(path)
	if err != nil {
		return nil, err
	}
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, info.Size), data)
	return data, errors.Join(err, f.Close())
}

// WriteFile replaces the file at path, durably. After a crash the old file or the new one is
// whole, and path + ".tmp" may be left behind.
func WriteFile(files FS, path string, content io.Reader) error {
	temporary := path + ".tmp"
	f, err := files.Create(temporary)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.NewOffsetWriter(f, 0), content); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = files.Rename(temporary, path)
	}
	if err != nil {
		return errors.Join(err, files.Remove(temporary))
	}
	return files.SyncDir(filepath.Dir(path))
}

// MakeDir makes a directory and its missing parents, durably. It syncs the name of a directory
// that exists too, because the process that made it may have died before it could.
func MakeDir(files FS, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	err := files.Mkdir(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = MakeDir(files, parent); err == nil {
			err = files.Mkdir(path)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return files.SyncDir(parent)
}
