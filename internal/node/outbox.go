package node

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
)

// outbox is the sending half of a feed. It never blocks and never drops a message: if it overflows,
// the feed closes, and the learner opens another.
type outbox struct {
	ctx    context.Context
	cancel context.CancelFunc
	conn   *peer.Conn
	queue  chan proto.Message
}

func newOutbox(ctx context.Context, conn *peer.Conn, capacity int) *outbox {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, conn.Close)
	return &outbox{ctx, cancel, conn, make(chan proto.Message, capacity)}
}

// Send implements follow.Feed.
func (o *outbox) Send(m proto.Message) {
	select {
	case o.queue <- m:
	default:
		o.Close()
	}
}

// Close implements follow.Feed.
func (o *outbox) Close() { o.cancel() }

func (o *outbox) flushIfIdle() error {
	if len(o.queue) > 0 {
		return nil
	}
	return o.conn.Flush()
}
