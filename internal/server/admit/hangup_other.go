//go:build !linux

package admit

import "net"

func hasHungUp(net.Conn) bool { return false }
