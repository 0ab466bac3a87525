package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which spares an overwrite the file system's journal.
func (f osFile) Sync() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}

// setLock uses a lock of the open file. Unlike flock, it excludes the POSIX lock that builds of
// level 1 take. Unlike a POSIX lock, it also excludes a second node in this process.
func setLock(f *os.File, held bool) error {
	lock := unix.Flock_t{Type: unix.F_UNLCK}
	if held {
		lock.Type = unix.F_WRLCK
	}
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &lock)
}
