package node

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// A link to a peer is two one-way connections, so that heartbeats and votes never queue behind data.
const (
	controlLane = "control"
	dataLane    = "data"
)

const (
	laneCapacity      = 2048
	redialInterval    = 40 * time.Millisecond
	keepaliveInterval = 250 * time.Millisecond
	// laneTimeout replaces a connection that has died silently, whose TCP would back off for minutes.
	laneTimeout = 2 * time.Second
	linkIdle    = 10 * time.Second
)

// links are the outgoing connections. Only the loop's goroutine calls its methods.
type links struct {
	endpoint peer.Endpoint
	rejected func(roster.Member, *peer.Rejection)
	open     map[linkKey]*link
}

type linkKey struct {
	id      uint64
	address string
}

type link struct {
	control, data lane
	used          bool
	close         context.CancelFunc
}

type lane struct {
	purpose string
	queue   chan proto.Message
	// redial cuts short the wait before the next attempt to connect.
	redial chan struct{}
}

func newLane(purpose string) lane {
	return lane{purpose, make(chan proto.Message, laneCapacity), make(chan struct{}, 1)}
}

// hurry connects at once to a peer that has just connected here. Otherwise a restarted writer could
// pass on changes over its own lanes while their answers waited for ours.
func (ls *links) hurry(to roster.Member) {
	if l := ls.open[linkKey{to.ID, to.Address}]; l != nil {
		signal(l.control.redial)
		signal(l.data.redial)
	}
}

// send drops the message if its lane is full. Raft sends again what matters.
func (ls *links) send(ctx context.Context, to roster.Member, m proto.Message) {
	key := linkKey{to.ID, to.Address}
	l := ls.open[key]
	if l == nil {
		ctx, cancel := context.WithCancel(ctx)
		l = &link{control: newLane(controlLane), data: newLane(dataLane), close: cancel}
		ls.open[key] = l
		go ls.keepLane(ctx, to, l.control)
		go ls.keepLane(ctx, to, l.data)
	}
	l.used = true
	queue := l.control.queue
	if carriesData(m) {
		queue = l.data.queue
	}
	select {
	case queue <- m:
	default:
	}
}

func carriesData(message proto.Message) bool {
	switch m := message.(type) {
	case *raftpb.Message:
		return m.GetType() == raftpb.MsgApp
	case *peerpb.Forward, *peerpb.Answers:
		return true
	}
	return false
}

// closeIdle closes the links that have carried nothing since the last call.
func (ls *links) closeIdle() {
	for key, l := range ls.open {
		if !l.used {
			l.close()
			delete(ls.open, key)
		}
		l.used = false
	}
}

func (ls *links) keepLane(ctx context.Context, to roster.Member, l lane) {
	for ctx.Err() == nil {
		conn, err := ls.endpoint.Dial(ctx, to, l.purpose)
		if err == nil {
			serveOutgoing(ctx, conn, l.queue)
		} else if rejection, ok := errors.AsType[*peer.Rejection](err); ok {
			ls.rejected(to, rejection)
		}
		select {
		case <-time.After(redialInterval):
		case <-l.redial:
		}
		for len(l.queue) > 0 {
			<-l.queue
		}
	}
}

// serveOutgoing carries a lane until the peer's keepalives stop.
func serveOutgoing(ctx context.Context, conn *peer.Conn, queue chan proto.Message) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	conn.ReadTimeout = laneTimeout
	go func() {
		defer cancel()
		for {
			keepalive, err := conn.Receive()
			if err != nil {
				return
			}
			select {
			case queue <- keepalive: // The echo keeps an idle lane open at the other end.
			default:
			}
		}
	}()
	pump(ctx, conn, queue)
}

// pump writes the queue to conn until that fails or ctx ends.
func pump(ctx context.Context, conn *peer.Conn, queue <-chan proto.Message) {
	for {
		select {
		case m := <-queue:
			if conn.Send(m) != nil || len(queue) == 0 && conn.Flush() != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// keepAlive answers an incoming lane until it closes.
func keepAlive(ctx context.Context, conn *peer.Conn) {
	defer conn.Close()
	for machine.Sleep(ctx, keepaliveInterval) && conn.Send(&peerpb.Keepalive{}) == nil {
		if conn.Flush() != nil {
			return
		}
	}
}
