package rpc

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

var errSilent = errors.New("the node has not answered a ping")

// patience is the silence after which a ping is sent, and the least time that the node then has to say anything.
type patience struct{ idle, answer time.Duration }

var (
	ofClients = patience{pingAfter, pingTimeout}
	ofNodes   = patience{pingAfter / 2, farPingTimeout}
)

// watched is a connection that fails once its node is silent. Any byte is a sign of life, and a far node gets longer.
// HTTP/2 has one limit for all nodes, and accepts only the answer to a ping, which may be queued behind a large body.
type watched struct {
	net.Conn
	patience
	// excused is set during a handshake that has a limit of its own.
	excused bool
	// trip is the longer of the times that the dial and the first reply took.
	trip    time.Duration
	replied bool
}

func (p patience) watching(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &watched{Conn: conn, patience: p, trip: time.Since(began)}, nil
	}
}

// Read waits in two steps, so that a pause of this process before the ping is not held against the node.
func (c *watched) Read(p []byte) (int, error) {
	if c.excused {
		return c.Conn.Read(p)
	}
	began := time.Now()
	for _, wait := range []time.Duration{c.idle, min(max(c.answer, c.trip*3/2), farPingTimeout)} {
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
