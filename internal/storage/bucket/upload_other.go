//go:build !linux

package bucket

import "net"

func unacknowledged(*net.TCPConn) int64 { return 0 }
