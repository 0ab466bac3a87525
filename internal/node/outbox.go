package node

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// feedBacklog holds an answer to every request that a learner may have in flight, and some news.
const feedBacklog = learner.MaxRequests + 64

// outbox is the sending half of a feed, at either end. It never blocks and never drops a message: if
// it overflows, the feed closes, and the learner opens another.
type outbox struct {
	// ctx ends when the feed should close.
	ctx   context.Context
	end   context.CancelFunc
	queue *machine.Queue[proto.Message]
}

func newOutbox(ctx context.Context, runtime machine.Runtime) *outbox {
	ctx, end := context.WithCancel(ctx)
	return &outbox{ctx, end, machine.NewQueue[proto.Message](runtime, feedBacklog)}
}

// Send implements learner.Feed.
func (o *outbox) Send(m proto.Message) {
	if !o.queue.Offer(m) {
		o.Close()
	}
}

// Close implements learner.Feed.
func (o *outbox) Close() { o.end() }
