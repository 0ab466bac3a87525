package node

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Revocations is identity.Revocations.
type Revocations interface {
	Own() []string
	All() []string
	Hear(writer string, id uint64, names []string)
	Forget(hasLeft func(writer string, id uint64) bool)
}

// anyFeed stands for whichever writer feeds a learner. Each tells it the names of all.
var anyFeed roster.Member

// newsOfRevoked returns a function for one connection, which gives the picked names unless those are the last that it gave.
func (n *Node) newsOfRevoked(pick func(Revocations) []string) func() *peerpb.Keepalive_Revoked {
	var told *peerpb.Keepalive_Revoked
	return func() *peerpb.Keepalive_Revoked {
		if n.cfg.Revocations == nil {
			return nil
		}
		names := pick(n.cfg.Revocations)
		if told != nil && slices.Equal(names, told.Names) {
			return nil
		}
		told = &peerpb.Keepalive_Revoked{Names: names}
		return told
	}
}

// hearRevoked takes the names in a writer's message, and reports whether it had any such news.
func (n *Node) hearRevoked(writer roster.Member, m proto.Message) bool {
	keepalive, _ := m.(*peerpb.Keepalive)
	if keepalive.GetRevoked() == nil || n.cfg.Revocations == nil {
		return false
	}
	n.cfg.Revocations.Hear(writer.Name, writer.ID, keepalive.Revoked.Names)
	return true
}

// forgetRemovedWriters keeps the files of writers that have left the cluster from counting.
func (n *Node) forgetRemovedWriters(ctx context.Context) error {
	for n.cfg.Runtime.Sleep(ctx, time.Second) == nil {
		n.cfg.Revocations.Forget(n.hasLeft)
	}
	return nil
}

// hasLeft needs a retirement, since a roster that is behind also lacks a new writer, which tells its names only once.
// The names of a writer that was replaced count until its successor has told its own.
func (n *Node) hasLeft(writer string, id uint64) bool {
	members := n.cfg.Replica.Roster()
	_, retired := members.Retirement(id)
	successor, found := members.Named(writer)
	return retired && (!found || successor.Role != model.Writer)
}
