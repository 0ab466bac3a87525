package restore

import (
	"net"
	"net/url"
	"os"
	"syscall"
	"testing"
)

func TestOnlyARefusalOnLoopbackShowsThatNoWriterRuns(t *testing.T) {
	for _, tc := range []struct {
		host  string
		errno syscall.Errno
		want  bool
	}{
		{"127.0.0.1", syscall.ECONNREFUSED, true},
		{"::1", syscall.ECONNREFUSED, true},
		{"127.0.0.1", syscall.ETIMEDOUT, false},
		{"192.0.2.1", syscall.ECONNREFUSED, false},
	} {
		dial := &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.ParseIP(tc.host)}, Err: os.NewSyscallError("connect", tc.errno)}
		if got := refusedOnLoopback(&url.Error{Err: dial}); got != tc.want {
			t.Errorf("%v: got %v", dial, got)
		}
	}
}
