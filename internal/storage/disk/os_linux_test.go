package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Builds of level 1 lock their directory with a POSIX lock.
func TestALockAndAPOSIXLockExcludeEachOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	f, err := os.Create(path)
	must(t, err)
	defer f.Close()
	posixLock := func() error { return unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) }

	lock, err := OS{}.Lock(path)
	must(t, err)
	if posixLock() == nil {
		t.Fatal("a POSIX lock was granted on a locked file")
	}
	must(t, errors.Join(lock.Close(), posixLock()))
	if _, err := (OS{}).Lock(path); !errors.Is(err, ErrLocked) {
		t.Fatalf("locking over a POSIX lock gave %v", err)
	}
}
