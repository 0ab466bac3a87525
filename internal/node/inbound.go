package node

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Serve answers another node's call, and returns when the connection ends. Only a writer may open a
// route, so no message from a reader or compactor ever reaches Raft.
func (n *Node) Serve(call peer.Call) {
	switch w, kind := n.writer.Load(), call.Purpose().Kind; {
	case w == nil:
		call.Decline(n.cfg.Name + " is not a running writer")
	case kind == peer.Control || kind == peer.Data:
		w.serveRoute(call)
	case kind == peer.Feed:
		w.serveFeed(call)
	case kind == peer.Snapshot:
		w.serveSnapshot(call)
	case kind == peer.Files:
		w.serveFiles(call)
	case kind == peer.Errand:
		w.serveErrand(call)
	case kind == peer.Stir:
		w.serveStir(call)
	default:
		call.Decline(n.cfg.Name + " knows no such kind of connection")
	}
}

func (w *writer) accept(call peer.Call, roles ...model.Role) (*connection, peer.Identity, error) {
	self := w.self
	self.Converting = w.converting()
	conn, from, err := call.Accept(self, roles...)
	if err != nil {
		return nil, from, err
	}
	return w.node.newConnection(conn), from, nil
}

// acceptWriter takes a call only from a writer that this node may talk to.
func (w *writer) acceptWriter(call peer.Call) (*connection, peer.Identity, error) {
	conn, from, err := w.accept(call, model.Writer)
	if err == nil && !w.node.mayTalkTo(from.Member) {
		conn.Close()
		return nil, from, errNotShown
	}
	return conn, from, err
}

func (w *writer) serveRoute(call peer.Call) {
	conn, from, err := w.acceptWriter(call)
	if err != nil {
		return
	}
	w.tell(func(*voter.Core) { w.hurry(from.Member) })
	w.connected(from.ID, call.Purpose().Kind)
	w.helpers.met(from.Member)
	sender := voter.Sender{Member: from.Member, Boot: from.Boot}
	receive := func(m proto.Message) {
		if _, keepalive := m.(*peerpb.Keepalive); !keepalive {
			w.tell(func(c *voter.Core) { c.Receive(sender, m) })
		}
	}
	conn.receiving = func() { w.tell(func(c *voter.Core) { c.Receiving(sender) }) }
	// A route that has gone silent is closed, or TCP would deliver what it holds a partition later.
	conn.converse(w.ctx, conn.receiveAll(receive), conn.keepAlive(w.node.newsOfRevoked()), conn.untilSilent(timers.DeadRoute))
	// Each route says so, because the other may still deliver a dead leader's last words.
	w.tell(func(c *voter.Core) { c.Disconnected(sender) })
}

func (c *connection) keepAlive(revoked func() *peerpb.Keepalive_Revoked) func(context.Context) {
	return func(ctx context.Context) {
		for c.runtime.Sleep(ctx, timers.Keepalive) == nil {
			if c.Send(&peerpb.Keepalive{Revoked: revoked()}) != nil || c.Flush() != nil {
				return
			}
		}
	}
}
