package fault

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DiskFaults reports whether a [Disk] has any effect on this system.
const DiskFaults = true

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	notification struct {
		id            uint64
		thread, flags uint32
		call          int32
		arch          uint32
		pointer       uint64
		args          [6]uint64
	}
	response struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
)

func (n notification) syncs() bool { return n.call == unix.SYS_FSYNC || n.call == unix.SYS_FDATASYNC }

// Start starts the command, in place of cmd.Start, with its disk calls subject to d and its
// data in dir. It needs Linux 5.19 and no privileges.
//
// A seccomp filter belongs to a thread and passes to its children. So one thread takes the
// filter and starts the process, and the kernel then asks us about each of the process's calls.
func (d *Disk) Start(cmd *exec.Cmd, dir string) error {
	d.dir = dir
	if err := d.unsynced.reset(dir); err != nil {
		return err
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked: the thread ends with this goroutine
		listener, err := trap(unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_FALLOCATE, unix.SYS_PWRITE64)
		if err != nil {
			started <- fmt.Errorf("intercept disk calls: %w", err)
			return
		}
		go d.supervise(listener)
		if err := cmd.Start(); err != nil {
			started <- err
			return
		}
		pid := cmd.Process.Pid
		started <- nil
		// The thread must outlive the process, for its end would trigger the parent-death signal.
		for errors.Is(unix.Waitid(unix.P_PID, pid, nil, unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
			continue
		}
	}()
	return <-started
}

// trap makes the given system calls of this thread and its children wait for an answer on the
// descriptor that it returns.
func trap(calls ...uint32) (int, error) {
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // load the call's number
	for i, call := range calls {
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: call, Jt: uint8(len(calls) - i)})
	}
	program = append(program,
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&filter)))
	if errno != 0 {
		return 0, errno
	}
	return int(listener), nil
}

// supervise answers trapped calls until nothing is left that could make one.
func (d *Disk) supervise(listener int) {
	var answers sync.WaitGroup
	defer unix.Close(listener)
	defer answers.Wait()
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil {
			continue // interrupted by a signal
		}
		if ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var n notification
		if ready[0].Revents&unix.POLLIN == 0 || !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) {
			continue // The caller was interrupted or killed.
		}
		answers.Go(func() {
			answer := response{id: n.id}
			if n.call != unix.SYS_PWRITE64 {
				answer.errno = -int32(d.admit())
			}
			if answer.errno == 0 {
				d.unsynced.note(n)
				if !d.Detached || !n.syncs() {
					answer.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
				}
			}
			ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
		})
	}
}

// ioctl repeats a request that a signal has interrupted. An answer that is dropped leaves its caller waiting for
// good, which would look like a stalled disk.
func ioctl(fd int, request uintptr, argument unsafe.Pointer) (ok bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}
