package node

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	routeCapacity = 2048
	linkIdle      = 10 * time.Second
)

type linkKey struct {
	id      uint64
	address string
}

// link is this writer's way to another. It has two routes, so that heartbeats and votes never queue
// behind data.
type link struct {
	control, data *route
	used          bool
	close         context.CancelFunc
}

// route is a queue of messages, and a one-way connection that is opened again whenever it fails.
type route struct {
	queue *machine.Queue[proto.Message]
	// redial cuts short the wait before the next attempt to connect.
	redial machine.Signal
	// dialing is the attempt that is under way, once an earlier one has shown how long those take.
	dialing atomic.Pointer[dialAttempt]
}

type dialAttempt struct {
	overdue time.Time
	abandon context.CancelFunc
}

// hurry also abandons an attempt that is overdue. One that began while the peer had no power would hang for seconds,
// and a peer that hears too few others by then leaps to a new term, which ends the leader's.
func (r *route) hurry(now time.Time) {
	if a := r.dialing.Load(); a != nil && now.After(a.overdue) {
		a.abandon()
	}
	r.redial.Raise()
}

// Send implements voter.World. It drops the message if its route is full: Raft sends again what matters.
func (w *writer) Send(to roster.Member, m proto.Message) {
	w.cfg.Observer.Sending(m)
	key := linkKey{to.ID, to.Address}
	l := w.links[key]
	if l == nil {
		ctx, cancel := context.WithCancel(w.ctx)
		l = &link{control: w.openRoute(ctx, to, peer.Control), data: w.openRoute(ctx, to, peer.Data), close: cancel}
		w.links[key] = l
	}
	if l.used = true; carriesData(m) {
		l.data.queue.Offer(m)
	} else {
		l.control.queue.Offer(m)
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

// hurry connects at once to a peer that has just connected here. Otherwise a restarted writer could
// pass on changes over its own link while their answers waited for ours.
func (w *writer) hurry(to roster.Member) {
	if l := w.links[linkKey{to.ID, to.Address}]; l != nil {
		l.control.hurry(w.cfg.Runtime.Now())
		l.data.hurry(w.cfg.Runtime.Now())
	}
}

// closeIdleLinks closes each link that has carried nothing for a whole round.
func (w *writer) closeIdleLinks(ctx context.Context) error {
	for w.cfg.Runtime.Sleep(ctx, linkIdle) == nil {
		w.tell(func(*voter.Core) {
			for key, l := range w.links {
				if !l.used {
					l.close()
					delete(w.links, key)
				}
				l.used = false
			}
		})
	}
	return nil
}

func (w *writer) openRoute(ctx context.Context, to roster.Member, kind peer.Kind) *route {
	runtime := w.cfg.Runtime
	r := &route{queue: machine.NewQueue[proto.Message](runtime, routeCapacity), redial: runtime.NewSignal()}
	w.group.Go(func() {
		for patience := time.Duration(0); ctx.Err() == nil; {
			attempt, abandon := context.WithCancel(ctx)
			began := runtime.Now()
			if patience != 0 {
				r.dialing.Store(&dialAttempt{began.Add(patience), abandon})
			}
			conn, err := w.node.dial(attempt, w.self, to, peer.Purpose{Kind: kind})
			if r.dialing.Store(nil); err == nil {
				patience = 2*runtime.Now().Sub(began) + timers.Redial
				w.connected(to.ID, kind)
				r.carry(ctx, conn, func(m proto.Message) { w.node.hearRevoked(m) })
			}
			abandon()
			_ = r.redial.WaitUntil(ctx, runtime.Now().Add(timers.Redial)) // The loop sees ctx end.
			r.queue.Take()                                                // What has waited is out of date.
		}
	})
	return r
}

// connected follows each new connection to or from a peer.
func (w *writer) connected(id uint64, kind peer.Kind) {
	if kind == peer.Data {
		w.tell(func(c *voter.Core) { c.Reconnected(id) })
	}
}

// carry sends the queue until the peer's keepalives stop. Their echo keeps an idle route open at the
// other end.
func (r *route) carry(ctx context.Context, conn *connection, hear func(proto.Message)) {
	echo := func(keepalive proto.Message) {
		hear(keepalive)
		r.queue.Offer(&peerpb.Keepalive{})
	}
	conn.converse(ctx, conn.sendAll(r.queue), conn.receiveAll(echo), conn.untilSilent(timers.DeadRoute))
}
