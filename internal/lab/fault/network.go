package fault

import (
	"context"
	"sync"
	"time"
)

// Network carries the traffic between nodes. Each node advertises the address of its front, and
// each connection names its source in the Keelson-From header of its first request. One that
// does not, such as any under TLS, is only delayed.
type Network struct {
	ctx    context.Context
	cancel context.CancelFunc
	fronts sync.WaitGroup

	mu      sync.Mutex
	delay   time.Duration
	links   map[Link]condition
	changed chan struct{} // closed and replaced when a link heals
}

// Link is one direction between two nodes, on every connection between them, whichever dialled.
type Link struct{ From, To string }

// condition adds up the faults in force on a link, so that they may overlap.
type condition struct {
	cuts  int
	delay time.Duration
	// perMiB is how long a connection takes to carry a mebibyte.
	perMiB time.Duration
}

// NewNetwork returns a network with no faults and no delay.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, links: map[Link]condition{}, changed: make(chan struct{})}
}

// Close closes every front and every connection.
func (n *Network) Close() {
	n.cancel()
	n.fronts.Wait()
}

// SetDelay delays all traffic by d in each direction.
func (n *Network) SetDelay(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delay = d
}

// Cut silences the links. As under TCP, nothing sent meanwhile is lost from a connection that
// outlives the cut: it arrives after heal, and so does a close.
func (n *Network) Cut(links ...Link) (heal func()) {
	return n.impair(links, condition{cuts: 1})
}

// Slow adds d to the delay of the links.
func (n *Network) Slow(d time.Duration, links ...Link) (heal func()) {
	return n.impair(links, condition{delay: d})
}

// Narrow limits each connection on the links to a number of bytes a second.
func (n *Network) Narrow(bytesPerSecond int, links ...Link) (heal func()) {
	return n.impair(links, condition{perMiB: time.Second << 20 / time.Duration(bytesPerSecond)})
}

// transmission returns how long some bytes occupy a connection on the link.
func (n *Network) transmission(link Link, bytes int) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.links[link].perMiB * time.Duration(bytes) >> 20
}

// Between returns both directions between a node and each of the others.
func Between(node string, others ...string) []Link {
	var links []Link
	for _, other := range others {
		links = append(links, Link{node, other}, Link{other, node})
	}
	return links
}

func (n *Network) impair(links []Link, c condition) (heal func()) {
	add := func(sign int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, link := range links {
			was := n.links[link]
			n.links[link] = condition{was.cuts + sign*c.cuts, was.delay + time.Duration(sign)*c.delay, was.perMiB + time.Duration(sign)*c.perMiB}
		}
		close(n.changed)
		n.changed = make(chan struct{})
	}
	add(+1)
	return sync.OnceFunc(func() { add(-1) })
}

// await blocks until something sent on the link at the given time is due. It reports false if
// the network was closed.
func (n *Network) await(link Link, sent time.Time) bool {
	for {
		n.mu.Lock()
		c, changed := n.links[link], n.changed
		left := n.delay + c.delay - time.Since(sent)
		n.mu.Unlock()
		var due <-chan time.Time
		if c.cuts == 0 {
			if left <= 0 {
				return true
			}
			due = time.After(left)
		}
		select {
		case <-due:
		case <-changed:
		case <-n.ctx.Done():
			return false
		}
	}
}
