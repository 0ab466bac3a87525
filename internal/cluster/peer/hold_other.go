//go:build !linux

package peer

import (
	"context"
	"errors"
	"net"
)

const canHold = false

func hold(context.Context, *net.TCPConn) error { return errors.ErrUnsupported }
