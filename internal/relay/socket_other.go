//go:build !linux

package relay

import "net"

func inspect(*net.TCPConn) (_ socketState, known bool) { return socketState{}, false }
