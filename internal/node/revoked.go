package node

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
)

// Revocations is identity.Revocations.
type Revocations interface {
	Own() []string
	All() []string
	Hear(writer string, names []string)
}

// anyFeed stands for whichever writer feeds a learner. Each tells it the names of all.
const anyFeed = ""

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
func (n *Node) hearRevoked(writer string, m proto.Message) bool {
	keepalive, _ := m.(*peerpb.Keepalive)
	if keepalive.GetRevoked() == nil || n.cfg.Revocations == nil {
		return false
	}
	n.cfg.Revocations.Hear(writer, keepalive.Revoked.Names)
	return true
}
