package node

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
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
	Hear(writer string, id uint64, version int64, names []string)
	Each(give func(writer string, id uint64, version int64, names []string))
	Forget(hasLeft func(writer string, id uint64) bool)
	SetDoubt(bool)
	InDoubt() bool
}

// ownList gives versions to the names in a writer's own file. They follow its clock, and pass any that it has heard of,
// so neither a lost disk nor a clock that was set back keeps a new list from counting.
type ownList struct {
	mu      sync.Mutex
	current *peerpb.Keepalive_List
	highest int64
}

func (o *ownList) of(self roster.Member, names []string, now time.Time) *peerpb.Keepalive_List {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.current == nil || o.current.Id != self.ID || !slices.Equal(o.current.Names, names) {
		o.highest = max(o.highest+1, now.UnixNano())
		o.current = &peerpb.Keepalive_List{Writer: self.Name, Id: self.ID, Version: o.highest, Names: names}
	}
	return o.current
}

// outdo takes a list that an earlier process may have told under this writer's name.
func (o *ownList) outdo(list *peerpb.Keepalive_List) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if list.Version >= o.highest && !proto.Equal(list, o.current) {
		o.current, o.highest = nil, list.Version
	}
}

func (n *Node) revokedLists() (lists []*peerpb.Keepalive_List) {
	if n.cfg.Role == model.Writer {
		lists = append(lists, n.ownRevoked.of(n.Status().Self, n.cfg.Revocations.Own(), n.cfg.Runtime.Wall()))
	}
	n.cfg.Revocations.Each(func(writer string, id uint64, version int64, names []string) {
		lists = append(lists, &peerpb.Keepalive_List{Writer: writer, Id: id, Version: version, Names: names})
	})
	return lists
}

func sameLists(a, b []*peerpb.Keepalive_List) bool {
	return slices.EqualFunc(a, b, func(a, b *peerpb.Keepalive_List) bool { return a.Writer == b.Writer && a.Version == b.Version })
}

// newsOfRevoked returns a function for one connection, which gives the lists unless those are the last that it gave.
func (n *Node) newsOfRevoked() func() *peerpb.Keepalive_Revoked {
	var told []*peerpb.Keepalive_List
	return func() *peerpb.Keepalive_Revoked {
		if n.cfg.Revocations == nil || n.Status().Self.ID == 0 { // No removal would end a list that has no id.
			return nil
		}
		lists := n.revokedLists()
		if sameLists(lists, told) {
			return nil
		}
		told = lists
		return &peerpb.Keepalive_Revoked{Lists: lists}
	}
}

// hearRevoked takes the names in a writer's message, and reports whether it had any such news.
func (n *Node) hearRevoked(m proto.Message) bool {
	keepalive, _ := m.(*peerpb.Keepalive)
	if keepalive.GetRevoked() == nil || n.cfg.Revocations == nil {
		return false
	}
	n.takeRevoked(keepalive.Revoked.Lists)
	if n.cfg.Role != model.Writer { // The writers of a new epoch may all be new, so each asks the bucket.
		n.cfg.Revocations.SetDoubt(false)
	}
	return true
}

func (n *Node) takeRevoked(lists []*peerpb.Keepalive_List) {
	for _, list := range lists {
		if n.cfg.Role == model.Writer && list.Writer == n.cfg.Name {
			n.ownRevoked.outdo(list)
		} else if !n.hasLeft(list.Writer, list.Id) {
			n.cfg.Revocations.Hear(list.Writer, list.Id, list.Version, list.Names)
		}
	}
	n.heardRevoked.Raise()
}

// heardRecord is the content of revokedFile.
type heardRecord struct {
	Lists []*peerpb.Keepalive_List `json:"lists"`
}

// loadRevoked must come before the node takes a request. Without the file, the node is in doubt until the bucket or a writer has told it the names.
func (n *Node) loadRevoked() {
	n.heardRevoked = n.cfg.Runtime.NewSignal()
	var stored heardRecord
	data, err := disk.ReadFile(n.dir.files, n.dir.join(revokedFile))
	if err == nil {
		err = bucket.UnmarshalRecord(data, &stored)
	}
	if n.cfg.Revocations.SetDoubt(err != nil); err == nil {
		n.takeRevoked(stored.Lists)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.cfg.Logger.Error("until it reaches the bucket or a writer, this node does not know which names are revoked", "file", revokedFile, "error", err)
	}
}

// keepRevoked stores what the node has heard, and forgets the lists of writers that have left the cluster.
func (n *Node) keepRevoked(ctx context.Context) error {
	var stored []*peerpb.Keepalive_List
	for current, running := false, true; running; {
		running = n.heardRevoked.WaitUntil(ctx, n.cfg.Runtime.Now().Add(time.Second)) == nil
		n.cfg.Revocations.Forget(n.hasLeft)
		if lists := n.revokedLists(); !n.cfg.Revocations.InDoubt() && (!current || !sameLists(lists, stored)) {
			data, _ := bucket.MarshalRecord(heardRecord{lists}) // Strings and numbers cannot fail.
			stored = lists
			current = disk.WriteFile(n.dir.files, n.dir.join(revokedFile), bytes.NewReader(data)) == nil
		}
	}
	return nil
}

// forgetFormerWriters is for a node that joins anew, and hears every list again as it does. After a restore, the roster
// has no retirement for a writer that does not come back, so nothing else would end its list. Its names stay in the bucket's.
func (n *Node) forgetFormerWriters() {
	if n.cfg.Revocations != nil {
		n.cfg.Revocations.Forget(func(writer string, _ uint64) bool { return writer != bucketsList })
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
