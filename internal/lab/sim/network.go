package sim

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// maxNodes bounds the machines of a cluster.
const maxNodes = 32

// Network is how the nodes reach each other.
type Network struct {
	// Latency is one way.
	Latency time.Duration
	// Disorder is the share of the messages between writers that is lost, repeated or held back.
	Disorder float64
	// Intercept, if set, sees each message between writers, and drops it by returning true.
	Intercept func(from, to *Node, m proto.Message) (drop bool)

	links [maxNodes][maxNodes]*link
}

// link is one direction between two machines.
type link struct {
	cut bool
	// patient is set if the writers' connections outlast the cut, and then deliver what they hold.
	patient bool
	held    []func()
	// Each lane keeps its order: these are the times of their last deliveries.
	control, data time.Duration
}

func (c *Cluster) link(from, to *Node) *link {
	l := &c.links[from.index][to.index]
	if *l == nil {
		*l = &link{}
	}
	return *l
}

// Cut stops what one node sends to another.
func (c *Cluster) Cut(from, to *Node) { c.link(from, to).cut = true }

// Isolate cuts a node off from all others, both ways.
func (c *Cluster) Isolate(n *Node) {
	for _, other := range c.Nodes {
		c.Cut(n, other)
		c.Cut(other, n)
	}
}

// Heal ends every cut.
func (c *Cluster) Heal() {
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.mend(from, to)
		}
	}
}

func (c *Cluster) mend(from, to *Node) {
	l := c.link(from, to)
	held := l.held
	l.cut, l.patient, l.held = false, false, nil
	for _, send := range held {
		send()
	}
}

// carry calls arrive at the other end, behind all else on that lane, once the link allows.
func (c *Cluster) carry(l *link, lane *time.Duration, arrive func()) {
	if l.cut {
		l.held = append(l.held, func() { c.carry(l, lane, arrive) })
		return
	}
	*lane = max(*lane, c.now+c.around(c.Latency))
	c.After(*lane-c.now, arrive)
}

// Send implements voter.World.
func (w *writer) Send(to roster.Member, m proto.Message) {
	c, target := w.c, w.c.named(to.Address)
	c.checkMessage(w, m)
	c.absorb(to.ID)
	if c.TraceMessages {
		c.tracef(w.node.Name, "to %s: %T %v", to.Name, m, m)
	}
	l := c.link(w.node, target)
	if c.Intercept != nil && c.Intercept(w.node, target, m) || l.cut && !l.patient {
		return
	}
	lane, repeatable := &l.control, true
	switch m := m.(type) {
	case *raftpb.Message:
		if m.GetType() == raftpb.MsgApp {
			lane = &l.data
		}
	case *peerpb.Forward, *peerpb.Answers:
		lane, repeatable = &l.data, false // A refusal is final only because no request is repeated.
	}
	if w.node.narrow && lane == &l.data {
		return
	}
	if c.chance(c.Disorder) {
		late := proto.Clone(m)
		if c.chance(0.7) {
			c.After(c.between(time.Millisecond, 3*time.Second), func() { target.deliver(to.ID, w.self, late) })
		}
		if !repeatable || c.chance(0.7) {
			return
		}
	}
	c.carry(l, lane, func() { target.deliver(to.ID, w.self, m) })
}

// Deliver hands a writer a message, whoever claims to send it.
func (n *Node) Deliver(from voter.Sender, m proto.Message) {
	n.c.After(0, func() { n.deliver(n.disk.id, from, m) })
}

// Sender returns the identity of a running writer.
func (n *Node) Sender() voter.Sender { return n.writer.self }

func (n *Node) deliver(id uint64, from voter.Sender, m proto.Message) {
	if w := n.writer; w != nil && w.self.ID == id {
		w.handle(func() { w.tell(func(c *voter.Core) { c.Receive(from, m) }) })
	}
}

// Reset closes the connections from one writer to another, which it opens again at once.
func (c *Cluster) Reset(from, to *Node) {
	if from.writer == nil || to.writer == nil || from == to {
		return
	}
	sender, w, l := from.writer.self, to.writer, c.link(from, to)
	closed := func() { w.handle(func() { w.tell(func(c *voter.Core) { c.Disconnected(sender) }) }) }
	c.carry(l, &l.control, closed)
	c.carry(l, &l.data, closed)
}

var errRefused = errors.New("connection refused")

// call runs serve as a task of another writer, on a connection of its own.
func (p *process) call(to roster.Member, patience time.Duration, serve func(context.Context, *writer) error) error {
	c, target := p.c, p.c.named(to.Address)
	ctx, cancel := p.WithTimeout(p.ctx, patience)
	defer cancel()
	return p.answer(ctx, func(done func(error)) {
		reply := func(err error) {
			c.carry(c.link(target, p.node), new(time.Duration), func() { p.handle(func() { done(err) }) })
		}
		c.carry(c.link(p.node, target), new(time.Duration), func() {
			switch w := target.writer; {
			case target.dark:
			case w == nil || w.self.ID != to.ID:
				reply(errRefused)
			default:
				w.handle(func() {
					w.spawn(func() {
						ctx, cancel := w.WithTimeout(w.ctx, patience)
						defer cancel()
						reply(serve(ctx, w))
					})
				})
			}
		})
	})
}
