package sim

import (
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// longestSnapshot is how long a snapshot may take to send, as if the catalog were large.
const longestSnapshot = 300 * time.Millisecond

// conn is one end of a peer.Conn. Each direction keeps its order, but for the Disorder between writers.
type conn struct {
	// fed unpacks what a feed sends, so that it can be checked.
	fed peerpb.Decompressor

	p      *process
	remote *Node
	kind   peer.Kind
	// other is the other end, once that has accepted.
	other *conn
	// The end that dialed knows who it is and whom it asked for.
	dialed bool
	from   peer.Identity
	to     uint64

	// closed is set by Close, and broken once the other end is known to have gone.
	closed, broken bool
	// last is when the last packet from here arrives.
	last    time.Duration
	written []byte
	// packed is the bytes of the packet that it is filling. Small messages share one, and wait for room together.
	packed int

	inbox   []packet
	readers waiters
	unread  []byte
	report  func()
}

// packet brings a message, bytes, or the end of the connection. An empty one is a part of a long message.
type packet struct {
	message proto.Message
	bytes   []byte
	last    bool
}

func (p *process) newConn(remote *Node, kind peer.Kind) *conn {
	end := &conn{p: p, remote: remote, kind: kind}
	p.conns = append(p.conns, end)
	return end
}

func (e *conn) betweenWriters() bool { return e.kind == peer.Control || e.kind == peer.Data }

func (e *conn) link() *link { return e.p.c.link(e.p.node, e.remote) }

func (e *conn) carry(arrive func()) { e.p.c.carry(e.link(), &e.last, arrive) }

func (e *conn) post(p packet) { e.carry(func() { e.other.arrive(p) }) }

// arrive is the work of the kernel, which goes on through a pause.
func (e *conn) arrive(p packet) {
	switch {
	case e.closed:
	case !e.p.dead:
		e.inbox, e.broken = append(e.inbox, p), e.broken || p.last
		e.p.handle(e.readers.wakeAll)
	case !e.p.node.dark: // The machine has come back, and knows nothing of this connection.
		e.Close()
	}
}

func (e *conn) hangUp() {
	if e.other != nil {
		e.post(packet{last: true})
	}
}

func (e *conn) Close() {
	if !e.closed {
		e.closed, e.p.conns = true, slices.DeleteFunc(e.p.conns, func(open *conn) bool { return open == e })
		e.hangUp()
		e.readers.wakeAll()
	}
}

func (e *conn) failure() error {
	if e.closed || e.broken || e.p.dead {
		return net.ErrClosed
	}
	return nil
}

func (e *conn) Send(m proto.Message) error {
	if err := e.failure(); err != nil {
		return err
	}
	switch batch := must(e.fed.Unpack(m)).(type) {
	case *peerpb.Entries:
		e.p.c.checkFeed(e.p.node, batch)
	case *logpb.Effects:
		e.p.c.checkEffects(e.p.node, batch)
		e.p.c.LargestFed = max(e.p.c.LargestFed, proto.Size(m))
	}
	_, keepalive := m.(*peerpb.Keepalive)
	if e.p.c.TraceMessages && !keepalive {
		e.p.c.tracef(e.p.node.Name, "to %s: %T %v", e.remote.Name, m, m)
	}
	if l := e.link(); e.betweenWriters() && (!keepalive && e.meddle(m) || l.cut && !l.patient) {
		return nil
	}
	size := 0
	if l := e.link(); l.bandwidth > 0 || l.bottleneck != nil {
		size = proto.Size(m)
	}
	return e.transmit(packet{message: m}, size)
}

// meddle shows a message between writers to the faults, and reports whether it is lost.
func (e *conn) meddle(m proto.Message) (lost bool) {
	c, n := e.p.c, e.p.node
	c.absorb(e.to)
	if c.Intercept != nil && c.Intercept(n, e.remote, m) || n.dropsData && e.kind == peer.Data {
		return true
	}
	if l := e.link(); l.cut && !l.patient || !c.chance(c.Disorder) {
		return false
	}
	if late := proto.Clone(m); c.chance(0.7) {
		c.After(c.between(time.Millisecond, 3*time.Second), func() {
			if far := e.other; !far.closed && !far.broken && !far.p.dead {
				far.arrive(packet{message: late})
			} else {
				e.remote.deliver(e.to, voter.Sender{Member: e.from.Member, Boot: e.from.Boot}, late)
			}
		})
	}
	switch m.(type) {
	case *peerpb.Forward, *peerpb.Answers:
		return true // A refusal is final only because no request is repeated.
	}
	return c.chance(0.7)
}

// transmit takes as long as the link's bandwidth demands, and sends a long packet in parts.
func (e *conn) transmit(p packet, size int) error {
	if err := e.queue(size); err != nil {
		return err
	}
	for l := e.link(); size > 0 && l.bandwidth > 0; {
		part := min(size, max(1, l.bandwidth/int(time.Second/peer.ProgressInterval)))
		e.p.busy(time.Duration(part) * time.Second / time.Duration(l.bandwidth))
		if err := e.failure(); err != nil {
			return err
		}
		if size -= part; size > 0 {
			e.post(packet{})
		}
	}
	e.post(p)
	return nil
}

// queue takes a packet through the link's bottleneck, for as long as it has one.
func (e *conn) queue(size int) error {
	for c, l := e.p.c, e.link(); size > 0 && l.bottleneck != nil; size -= packetBytes {
		crossed := l.bottleneck.enter(c.now, min(size, packetBytes))
		if e.packed += min(size, packetBytes); e.packed >= packetBytes {
			e.packed = 0
			e.p.busy(crossed - bottleneckQueue - c.now)
		}
		if err := e.failure(); err != nil {
			return err
		}
		if e.last = max(e.last, crossed+c.Delay+c.Latency); size > packetBytes {
			e.post(packet{})
		}
	}
	return nil
}

func (e *conn) Write(p []byte) (int, error) {
	e.written = append(e.written, p...)
	return len(p), nil
}

// Flush sends bytes, which are a snapshot, in two halves, so that a fault can come between them.
func (e *conn) Flush() error {
	data := e.written
	if e.written = nil; len(data) == 0 {
		return nil
	}
	e.p.node.Served++
	took := e.p.c.between(time.Millisecond, longestSnapshot)
	for half := range slices.Chunk(data, len(data)/2+1) {
		e.p.busy(took / 2)
		if e.remote.Role == model.Writer {
			e.remote.disk.fetching = true
			e.p.c.reach(atSnapshotFetch, e.p.node, e.remote, e.remote)
		}
		if err := e.failure(); err != nil {
			return err
		}
		if err := e.transmit(packet{bytes: half}, len(half)); err != nil {
			return err
		}
	}
	e.p.c.note(e.remote.Name, "a "+string(e.remote.Role)+" loads a snapshot")
	return nil
}

func (e *conn) OnProgress(report func()) { e.report = report }

// next waits for a packet.
func (e *conn) next() (packet, error) {
	e.p.c.wait(&e.readers, func() bool { return len(e.inbox) > 0 || e.closed })
	if e.closed {
		return packet{}, net.ErrClosed
	}
	p := e.inbox[0]
	if p.last {
		return p, io.EOF
	}
	e.inbox = slices.Delete(e.inbox, 0, 1)
	return p, nil
}

func (e *conn) Receive() (proto.Message, error) {
	for {
		p, err := e.next()
		if w := e.p.node.writer; w != nil && w.process == e.p {
			w.noteReceipt(p.message)
		}
		if err != nil || p.message != nil {
			return p.message, err
		}
		if e.report != nil {
			e.report()
		}
	}
}

func (e *conn) Read(into []byte) (int, error) {
	for len(e.unread) == 0 {
		p, err := e.next()
		if err != nil {
			return 0, err
		}
		e.unread = p.bytes
	}
	n := copy(into, e.unread)
	e.unread = e.unread[n:]
	return n, nil
}

// Place implements peer.Conn. Every node has the same.
func (*conn) Place() string { return "" }
