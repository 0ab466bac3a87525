package client

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/retry"
)

const (
	// maxNamedWriters bounds what one answer can add to a route. No cluster has more.
	maxNamedWriters = 15
	// followEvery is how often a leader that this program cannot reach costs it one delay.
	followEvery = 15 * time.Second
)

// route is the nodes that a call may go to.
type route struct {
	nodes []*node
	// writers is the header from which the nodes after the given ones were made.
	writers string
	// preferred is the index of the node at which a call starts.
	preferred atomic.Int32
	followed  atomic.Pointer[following]
}

// following says when the leader of a term was last preferred.
type following struct {
	term uint64
	at   time.Time
}

// follow makes later calls start at a term's leader, if it is on the route. It does so again after followEvery,
// since one slow save is enough to move them to another node.
func (r *route) follow(leader string, term uint64) {
	if leader == "" {
		return
	}
	if last := r.followed.Load(); last == nil || term > last.term || term == last.term && time.Since(last.at) >= followEvery {
		i := slices.IndexFunc(r.nodes, func(n *node) bool { return strings.EqualFold(n.url.Host, leader) })
		if i >= 0 && r.followed.CompareAndSwap(last, &following{term, time.Now()}) {
			r.preferred.Store(int32(i))
		}
	}
}

// addWriters puts the named writers on the route of changes. They come after the given nodes, since
// the addresses at which nodes reach each other may be closed to this program.
func (c *Client) addWriters(addresses string) {
	old := c.changes.Load()
	if old.writers == addresses {
		return
	}
	next := &route{nodes: slices.Clone(c.given.nodes), writers: addresses}
	for address := range strings.SplitSeq(addresses, ",") {
		u, err := parseURL(address, true)
		if err == nil && len(next.nodes) < len(c.given.nodes)+maxNamedWriters &&
			!slices.ContainsFunc(next.nodes, func(n *node) bool { return n.url.Host == u.Host }) {
			next.nodes = append(next.nodes, &node{url: u, catalog: c.catalog})
		}
	}
	next.preferred.Store(c.given.preferred.Load())
	c.changes.CompareAndSwap(old, next)
}

// turns is one call's way round a route.
type turns struct {
	retry.Tally
	route *route
	// change is set if an attempt may be applied.
	change bool
	// first is the node at which the call started.
	first, next int
	// latest is where a longer route may appear. It is nil for a read, and once the call has taken
	// one: nodes that named different writers would otherwise keep the call going for ever.
	latest *atomic.Pointer[route]
}

func (c *Client) beginTurns(change bool) *turns {
	t := &turns{route: c.given, change: change}
	if change {
		t.route, t.latest = c.changes.Load(), &c.changes
	}
	t.first = int(t.route.preferred.Load())
	t.Tally, t.next = retry.Begin(len(t.route.nodes)), t.first
	return t
}

// take returns the node to try next.
func (t *turns) take() *node {
	n := t.route.nodes[t.next]
	t.next = (t.next + 1) % len(t.route.nodes)
	return n
}

// failed records a failed attempt, and starts a new round if its answer named the writers.
// A definite refusal is an answer too: a repeat that began at the failing node again would be in doubt again.
func (t *turns) failed(n *node, err error) {
	t.Add(err)
	if retry.Definite(err) {
		t.answered(n)
	}
	if t.latest != nil && t.latest.Load() != t.route {
		t.route, t.latest = t.latest.Load(), nil
		t.next %= len(t.route.nodes)
		t.Restart(len(t.route.nodes))
	}
}

// answered makes later calls start at a node that has stood in for the first.
func (t *turns) answered(n *node) {
	if i := slices.Index(t.route.nodes, n); i >= 0 && i != t.first {
		t.route.preferred.Store(int32(i))
	}
}
