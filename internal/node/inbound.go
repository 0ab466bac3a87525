package node

import (
	"net/http"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/model"
)

// Handler serves other nodes. Mount it at peer.PathPrefix. Only a writer may open a lane, so no
// message from a reader or compactor ever reaches Raft.
func (n *Node) Handler() http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		w := n.writer.Load()
		switch purpose := peer.Purpose(request); {
		case w == nil:
			http.Error(response, n.cfg.Name+" is not a running writer", http.StatusServiceUnavailable)
		case purpose == controlLane || purpose == dataLane:
			w.serveLane(response, request)
		case purpose == feedPurpose:
			w.serveFeed(response, request)
		case purpose == snapshotPurpose:
			w.serveSnapshot(response, request)
		default:
			http.NotFound(response, request)
		}
	})
}

func (w *writer) serveLane(response http.ResponseWriter, request *http.Request) {
	conn, from, err := w.endpoint.Accept(response, request, model.Writer)
	if err != nil {
		return
	}
	defer conn.Close()
	go keepAlive(w.ctx, conn)
	w.tell(func(*voter.Core) { w.links.hurry(from.Member) })
	// A lane that has gone silent is closed, or TCP would deliver what it holds a partition later.
	conn.ReadTimeout = laneTimeout
	sender := voter.Sender{Member: from.Member, Boot: from.Boot}
	for {
		m, err := conn.Receive()
		if err != nil {
			break
		}
		if _, keepalive := m.(*peerpb.Keepalive); !keepalive {
			w.tell(func(c *voter.Core) { c.Receive(sender, m) })
		}
	}
	// Each lane says so, because the other may still deliver a dead leader's last words.
	w.tell(func(c *voter.Core) { c.Disconnected(sender) })
}
