//go:build unix && !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// setLock uses flock, which on macOS and the BSDs excludes the POSIX lock that builds of level 1 take.
func setLock(f *os.File, held bool) error {
	if held {
		return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	return unix.Flock(int(f.Fd()), unix.LOCK_UN)
}
