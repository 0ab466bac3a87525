package feed

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// backlog holds an answer to every request that a learner may have in flight, and some news.
const backlog = learner.MaxRequests + 64

// Outbox is the sending half of a feed, at either end. It never blocks and never drops a message: if
// it overflows, the feed closes, and the learner opens another.
type Outbox struct {
	ctx   context.Context
	end   context.CancelFunc
	Queue *machine.Queue[proto.Message]
}

// NewOutbox returns an Outbox that is open until ctx ends.
func NewOutbox(ctx context.Context, runtime machine.Runtime) *Outbox {
	ctx, end := context.WithCancel(ctx)
	return &Outbox{ctx, end, machine.NewQueue[proto.Message](runtime, backlog)}
}

// Context ends when the feed should close.
func (o *Outbox) Context() context.Context { return o.ctx }

// Send implements learner.Feed.
func (o *Outbox) Send(m proto.Message) {
	if !o.Queue.Offer(m) {
		o.Close()
	}
}

// Close implements learner.Feed.
func (o *Outbox) Close() { o.end() }
