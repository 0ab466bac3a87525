package bucket

import (
	"net"

	"golang.org/x/sys/unix"
)

// unacknowledged returns how many of the bytes written to a socket its peer has yet to take, or zero if that is unknown.
func unacknowledged(socket *net.TCPConn) int64 {
	var queued int
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return int64(queued)
}
