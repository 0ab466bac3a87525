package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/model"
)

// maxNodes bounds the machines of a cluster.
const maxNodes = 32

// Network is how the nodes reach each other.
type Network struct {
	// Latency is one way.
	Latency time.Duration
	// Delay is added to it, on every link and with no jitter.
	Delay time.Duration
	// Disorder is the share of the messages between writers that is lost, repeated or held back.
	Disorder float64
	// Intercept, if set, sees each message that a writer puts on a connection to another, and drops
	// it by returning true.
	Intercept func(from, to *Node, m proto.Message) (drop bool)

	links [maxNodes][maxNodes]*link
}

// link is one direction between two machines.
type link struct {
	cut bool
	// patient is set if the writers' connections hold what is sent during the cut, and do not lose it.
	patient bool
	held    []func()
	// bandwidth is in bytes a second, or zero for no limit.
	bandwidth int
	// bottleneck, if set, is shared with other connections and links.
	bottleneck *bottleneck
}

// bottleneck carries packets one after another, whichever connection they are of. So a heartbeat
// waits behind the entries that others have queued.
type bottleneck struct {
	bytesPerSecond int
	freeAt         time.Duration
}

const (
	// A sender whose packet would be queued for longer than bottleneckQueue waits for room, as TCP would.
	bottleneckQueue = 100 * time.Millisecond
	packetBytes     = 4 << 10
)

// enter returns when a packet will have crossed.
func (b *bottleneck) enter(now time.Duration, size int) time.Duration {
	b.freeAt = max(b.freeAt, now) + time.Duration(size)*time.Second/time.Duration(b.bytesPerSecond)
	return b.freeAt
}

// Share sends all that some nodes send to some others through one link of so many bytes a second.
func (c *Cluster) Share(senders, receivers []*Node, bytesPerSecond int) {
	shared := &bottleneck{bytesPerSecond: bytesPerSecond}
	for _, from := range senders {
		for _, to := range receivers {
			c.link(from, to).bottleneck = shared
		}
	}
}

func (c *Cluster) link(from, to *Node) *link {
	l := &c.links[from.index][to.index]
	if *l == nil {
		*l = &link{}
	}
	return *l
}

// Throttle limits each connection from one node to another to so many bytes a second. Zero lifts the limit.
// It undoes Share.
func (c *Cluster) Throttle(from, to *Node, bytesPerSecond int) {
	l := c.link(from, to)
	l.bandwidth, l.bottleneck = bytesPerSecond, nil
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

// carry calls arrive at the other end once the link allows, and no sooner than the last arrival.
func (c *Cluster) carry(l *link, last *time.Duration, arrive func()) {
	if l.cut {
		l.held = append(l.held, func() { c.carry(l, last, arrive) })
		return
	}
	*last = max(*last, c.now+c.Delay+c.around(c.Latency))
	c.After(*last-c.now, arrive)
}

// Reset breaks the connections from one writer to another, which it then opens again.
func (c *Cluster) Reset(from, to *Node) {
	from.breakConns(func(end *conn) bool { return end.dialed && end.betweenWriters() && end.remote == to })
}

func (n *Node) breakConns(match func(*conn) bool) {
	if n.Up() {
		for _, end := range n.process.conns {
			if match(end) {
				end.hangUp()
				end.broken = true
				n.c.After(0, func() { end.arrive(packet{last: true}) })
			}
		}
	}
}

// Source returns the writer that feeds a running learner, or nil.
func (n *Node) Source() *Node {
	if n.learner != nil {
		for _, end := range n.process.conns {
			if end.kind == peer.Feed && end.other != nil {
				return end.remote
			}
		}
	}
	return nil
}

// Sender returns the identity of a running writer.
func (n *Node) Sender() voter.Sender {
	return voter.Sender{Member: n.writer.core.Self, Boot: n.writer.core.Boot}
}

// Deliver hands a writer a message, whoever claims to send it.
func (n *Node) Deliver(from voter.Sender, m proto.Message) {
	n.c.After(0, func() { n.deliver(n.ID(), from, m) })
}

// deliver uses a connection of its own, which no handshake guards and which never ends.
func (n *Node) deliver(id uint64, from voter.Sender, m proto.Message) {
	w := n.writer
	if w == nil || w.core.Self.ID != id {
		return
	}
	if w.sides[from] == nil {
		side := &conn{p: w.process}
		w.sides[from] = side
		w.handle(func() { w.spawn(func() { w.member.Serve(sideCall{side, from}) }) })
	}
	w.sides[from].arrive(packet{message: m})
}

// sideCall opens the connection for deliver.
type sideCall struct {
	*conn
	from voter.Sender
}

func (sideCall) Purpose() peer.Purpose { return peer.Purpose{Kind: peer.Control} }
func (sideCall) Decline(string)        {}

// Send echoes a keepalive, as a writer would.
func (s sideCall) Send(m proto.Message) error {
	s.p.c.After(0, func() { s.arrive(packet{message: m}) })
	return nil
}

func (s sideCall) Accept(peer.Identity, ...model.Role) (peer.Conn, peer.Identity, error) {
	return s, peer.Identity{Member: s.from.Member, Boot: s.from.Boot}, nil
}
