package admit

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasHungUp reports whether the other end has closed a connection, even if bytes before that are still unread.
func hasHungUp(conn net.Conn) (closed bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		for interrupted := true; interrupted; {
			_, err := unix.Poll(polled, 0)
			interrupted = errors.Is(err, unix.EINTR)
		}
		closed = polled[0].Revents&(unix.POLLRDHUP|unix.POLLHUP) != 0
	})
	return closed || err != nil // Control fails once this end has closed it.
}
