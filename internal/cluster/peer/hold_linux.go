package peer

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const canHold = true

// hold keeps a socket open until ctx ends, in a thread that has a table of descriptors of its own.
//
// When a process dies, the last thread to leave its memory frees all of it, and only then lets go of its
// table. The other threads are gone at once. So every held socket closes at once, except one at most.
func hold(ctx context.Context, conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var held error
	err = raw.Control(func(fd uintptr) {
		isolated := make(chan error)
		go inOwnThread(func() {
			err := keepOnly(int(fd))
			if isolated <- err; err == nil {
				discard(ctx, int(fd))
			}
		})
		held = <-isolated
	})
	return errors.Join(err, held)
}

// discard takes the beats off a held socket until ctx ends. The socket does not block.
func discard(ctx context.Context, socket int) {
	for beats := make([]byte, 4<<10); machine.Sleep(ctx, 10*lifelineBeat); {
		_, _ = unix.Read(socket, beats)
	}
}

// inOwnThread runs f in a thread that runs nothing else, and ends with it.
func inOwnThread(f func()) {
	if runtime.LockOSThread(); unix.Gettid() != os.Getpid() {
		f()
		return
	}
	// The first thread cannot end. While it is locked here, another must take f.
	defer runtime.UnlockOSThread()
	taken := make(chan struct{})
	go inOwnThread(func() { close(taken); f() })
	<-taken
}

// keepOnly gives this thread its own table, with the one socket. A container's usual filter of system
// calls allows close_range, and would refuse unshare.
func keepOnly(socket int) error {
	if err := unix.CloseRange(math.MaxInt32, math.MaxInt32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return err
	}
	const table = "/proc/thread-self/fd/"
	open, err := os.ReadDir(table)
	for _, entry := range open {
		// The runtime may use its poller, and standard error, from any thread.
		target, _ := os.Readlink(table + entry.Name())
		if fd, _ := strconv.Atoi(entry.Name()); fd != socket && fd != unix.Stderr && !strings.HasPrefix(target, "anon_inode:[event") {
			_ = unix.Close(fd) // It fails for the one that listed the table.
		}
	}
	return err
}
