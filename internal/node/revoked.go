package node

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// revokedFile, in the data directory, holds the names that the node has heard.
const revokedFile = "revoked.json"

// Revocations is identity.Revocations.
type Revocations interface {
	Own() []string
	All() []string
	Hear(writer string, id uint64, names []string)
	Recall(writer string, id uint64, names []string)
	Each(give func(writer string, id uint64, names []string))
	Forget(hasLeft func(writer string, id uint64) bool)
}

// anyFeed stands for whichever writer feeds a learner. Each tells it the names of all.
var anyFeed roster.Member

// newsOfRevoked returns a function for one connection, which gives what there is to tell unless that is the last that it gave.
func (n *Node) newsOfRevoked(tell func(Revocations) *peerpb.Keepalive_Revoked) func() *peerpb.Keepalive_Revoked {
	var told *peerpb.Keepalive_Revoked
	return func() *peerpb.Keepalive_Revoked {
		if n.cfg.Revocations == nil {
			return nil
		}
		news := tell(n.cfg.Revocations)
		if told != nil && slices.Equal(news.Names, told.Names) && sameHearsay(news.Hearsay, told.Hearsay) {
			return nil
		}
		told = news
		return told
	}
}

func revokedForLearners(r Revocations) *peerpb.Keepalive_Revoked {
	return &peerpb.Keepalive_Revoked{Names: r.All()}
}

func revokedForWriters(r Revocations) *peerpb.Keepalive_Revoked {
	return &peerpb.Keepalive_Revoked{Names: r.Own(), Hearsay: hearsayOf(r)}
}

func hearsayOf(r Revocations) (lists []*peerpb.Keepalive_Hearsay) {
	r.Each(func(writer string, id uint64, names []string) {
		lists = append(lists, &peerpb.Keepalive_Hearsay{Writer: writer, Id: id, Names: names})
	})
	return lists
}

func sameHearsay(a, b []*peerpb.Keepalive_Hearsay) bool {
	return slices.EqualFunc(a, b, func(a, b *peerpb.Keepalive_Hearsay) bool { return proto.Equal(a, b) })
}

// hearRevoked takes the names in a writer's message, and reports whether it had any such news.
func (n *Node) hearRevoked(writer roster.Member, m proto.Message) bool {
	keepalive, _ := m.(*peerpb.Keepalive)
	if keepalive.GetRevoked() == nil || n.cfg.Revocations == nil {
		return false
	}
	n.cfg.Revocations.Hear(writer.Name, writer.ID, keepalive.Revoked.Names)
	n.recallRevoked(keepalive.Revoked.Hearsay)
	n.heardRevoked.Raise()
	return true
}

// recallRevoked leaves out what is said of this node, which has its own file to go by.
func (n *Node) recallRevoked(lists []*peerpb.Keepalive_Hearsay) {
	for _, list := range lists {
		if list.Writer != n.cfg.Name && !n.hasLeft(list.Writer, list.Id) {
			n.cfg.Revocations.Recall(list.Writer, list.Id, list.Names)
		}
	}
}

// heardRecord is the content of revokedFile.
type heardRecord struct {
	Lists []*peerpb.Keepalive_Hearsay `json:"lists"`
}

// loadRevoked must come before the node takes a request. A damaged file stops nothing, since the writers tell its names again.
func (n *Node) loadRevoked() {
	n.heardRevoked = n.cfg.Runtime.NewSignal()
	var stored heardRecord
	data, err := disk.ReadFile(n.dir.files, n.dir.join(revokedFile))
	if err == nil {
		err = bucket.UnmarshalRecord(data, &stored)
	}
	if err == nil {
		n.recallRevoked(stored.Lists)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.cfg.Logger.Error("until it reaches a writer, this node knows only the revoked names in its own file", "file", revokedFile, "error", err)
	}
}

// keepRevoked stores what the node has heard, and forgets the lists of writers that have left the cluster.
func (n *Node) keepRevoked(ctx context.Context) error {
	var stored []*peerpb.Keepalive_Hearsay
	for current, running := false, true; running; {
		running = n.heardRevoked.WaitUntil(ctx, n.cfg.Runtime.Now().Add(time.Second)) == nil
		n.cfg.Revocations.Forget(n.hasLeft)
		if lists := hearsayOf(n.cfg.Revocations); !current || !sameHearsay(lists, stored) {
			data, _ := bucket.MarshalRecord(heardRecord{lists}) // Strings and numbers cannot fail.
			stored = lists
			current = disk.WriteFile(n.dir.files, n.dir.join(revokedFile), bytes.NewReader(data)) == nil
		}
	}
	return nil
}

// forgetFormerWriters is for a writer that joins anew, and hears every list again as it does. After a restore, the roster
// has no retirement for a writer that does not come back, so nothing else would end its list.
func (n *Node) forgetFormerWriters() {
	if n.cfg.Revocations != nil && n.cfg.Role == model.Writer {
		n.cfg.Revocations.Forget(func(string, uint64) bool { return true })
		n.heardRevoked.Raise()
	}
}

// hasLeft needs a retirement, since a roster that is behind also lacks a new writer, which tells its names only once.
// The names of a writer that was replaced count until its successor has told its own.
func (n *Node) hasLeft(writer string, id uint64) bool {
	members := n.cfg.Replica.Roster()
	_, retired := members.Retirement(id)
	successor, found := members.Named(writer)
	return retired && (!found || successor.Role != model.Writer)
}
