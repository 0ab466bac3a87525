package node

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// silenceRounds is how many times within its limit a connection's silence is looked at.
const silenceRounds = 8

// connection is a peer.Conn that knows whether anything has arrived.
type connection struct {
	peer.Conn
	runtime machine.Runtime
	heard   atomic.Bool
	// receiving, if it is set before converse, is told while a long message arrives.
	receiving func()
}

func (n *Node) newConnection(conn peer.Conn) *connection {
	c := &connection{Conn: conn, runtime: n.cfg.Runtime}
	conn.OnProgress(func() {
		if c.heard.Store(true); c.receiving != nil {
			c.receiving()
		}
	})
	return c
}

// converse runs the parts until one of them returns or ctx ends. It then closes the connection, which
// frees a part that is blocked on it, and waits for them.
func (c *connection) converse(ctx context.Context, parts ...func(context.Context)) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	group := c.runtime.NewGroup()
	for _, part := range parts {
		group.Go(func() {
			defer end()
			part(ctx)
		})
	}
	_ = c.runtime.Await(ctx, nil) // It returns only when ctx ends.
	c.Close()
	group.Wait()
}

// untilSilent is a part that returns once nothing has arrived for the limit.
//
// It counts rounds and not time, so a pause of this process counts as one. With a deadline, writers
// that wake from a common pause would close their connections, and take that for the leader's death.
func (c *connection) untilSilent(limit time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		for quiet := 0; quiet < silenceRounds && c.runtime.Sleep(ctx, limit/silenceRounds) == nil; {
			if quiet++; c.heard.Swap(false) {
				quiet = 0
			}
		}
	}
}

// receiveAll is a part that passes each message on.
func (c *connection) receiveAll(receive func(proto.Message)) func(context.Context) {
	return func(context.Context) {
		for {
			m, err := c.Receive()
			if err != nil {
				return
			}
			c.heard.Store(true)
			receive(m)
		}
	}
}

// sendAll is a part that sends the queue.
func (c *connection) sendAll(queue *machine.Queue[proto.Message]) func(context.Context) {
	return func(ctx context.Context) {
		for queue.Wait(ctx) == nil {
			for _, m := range queue.Take() {
				if c.Send(m) != nil {
					return
				}
			}
			if c.Flush() != nil {
				return
			}
		}
	}
}

func (c *connection) Read(p []byte) (int, error) {
	defer c.heard.Store(true)
	return c.Conn.Read(p)
}
