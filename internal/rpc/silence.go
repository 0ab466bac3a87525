package rpc

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

var errSilent = errors.New("the node has not answered a ping")

// watched is a connection that gives a ping pingTimeout for its answer, or longer if the node is far away.
// HTTP/2 has only one such limit for all nodes.
type watched struct {
	net.Conn
	// trip is the longer of the times that the dial and the first reply took.
	trip    time.Duration
	replied bool
}

func watching(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &watched{Conn: conn, trip: time.Since(began)}, nil
	}
}

// Read waits in two steps, so that a pause of this process before the ping is not held against the node.
func (c *watched) Read(p []byte) (int, error) {
	began := time.Now()
	for _, wait := range []time.Duration{pingAfter, min(max(pingTimeout, c.trip*3/2), farPingTimeout)} {
		if err := c.SetReadDeadline(time.Now().Add(wait)); err != nil {
			return 0, err
		}
		if n, err := c.Conn.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			if !c.replied {
				c.trip, c.replied = max(c.trip, time.Since(began)), true
			}
			return n, err
		}
	}
	return 0, errSilent
}
