package node

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// stirrer is for a node that watches witnesses for a sign of life, which a resting writer gives only every timers.RestingWrite.
// Its calls prove nothing by themselves: a writer that uses another bucket changes only that one. So even a node on a copy may make them.
type stirrer struct {
	node  *Node
	calls machine.Group
	next  time.Time
}

// newStirrer makes no call for a while. The caller must wait for the calls before it returns.
func (n *Node) newStirrer(patience time.Duration) *stirrer {
	return &stirrer{node: n, calls: n.cfg.Runtime.NewGroup(), next: n.cfg.Runtime.Now().Add(patience)}
}

// stir calls the writers of some witnesses, unless it has just done so. It does not block.
func (s *stirrer) stir(ctx context.Context, id identity, witnesses []discovery.Witness) {
	n := s.node
	now := n.cfg.Runtime.Now()
	if len(witnesses) == 0 || now.Before(s.next) {
		return
	}
	s.next = now.Add(timers.MaxSearch)
	if id.ID == 0 { // Its own record is damaged.
		id.ID = n.randomID()
	}
	self := n.newBoot(id)
	for _, w := range witnesses {
		s.calls.Go(func() {
			if conn, err := n.cfg.Network.Dial(ctx, self, w.Member(), peer.Purpose{Kind: peer.Stir}); err == nil {
				conn.Close()
			}
		})
	}
}

func (w *writer) serveStir(call peer.Call) {
	if conn, _, err := call.Accept(w.self, model.Writer, model.Reader, model.Compactor); err == nil {
		w.node.Stir()
		conn.Close()
	}
}
