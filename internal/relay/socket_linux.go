package relay

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// inspect also sends any acknowledgement that the kernel has put off, since a hang-up may be waiting for it.
func inspect(conn *net.TCPConn) (socket socketState, known bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return socket, false
	}
	err = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // That only hurries it.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		known = true
		socket = socketState{
			quiet:     time.Duration(info.Last_data_recv) * time.Millisecond,
			roundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		}
	})
	return socket, known && err == nil
}
