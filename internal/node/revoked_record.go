package node

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/level"
)

const (
	// bucketsList stands for the bucket's record among the writers' lists, and is passed on as they are. No member has that name.
	bucketsList = "(bucket)"
	// recordEvery is how often the leader compares the record with the lists, and a node tries again to read it.
	recordEvery = 250 * time.Millisecond
	// recordTimeout bounds one request for the record.
	recordTimeout = 5 * time.Second
)

// revokedRecord is the bucket's record, as this node has last read or written it.
type revokedRecord struct {
	discovery.Revoked
	etag string
	// term is that in which it was read, or zero.
	term uint64
}

// keepRevokedRecord reads the bucket's record at the start, and again until this node knows the revoked names. It keeps it current while the node leads.
// It writes none below level 8, since after a rollback no leader would take a name off it.
func (n *Node) keepRevokedRecord(ctx context.Context) error {
	var record revokedRecord
	for failed, first := false, true; ; first = false {
		var err error
		switch status := n.Status(); {
		case first || n.cfg.Revocations.InDoubt():
			err = n.readRevoked(ctx, &record, 0)
		case !status.Leading || n.cfg.Replica.Roster().Level < level.Eight:
		case record.term != status.Term:
			err = n.readRevoked(ctx, &record, status.Term)
		default:
			err = n.recordRevoked(ctx, &record)
		}
		pause := recordEvery
		if err != nil {
			pause = time.Second
		}
		if err != nil && !failed && ctx.Err() == nil {
			n.cfg.Logger.Warn("cannot use the bucket's record of the revoked names", "error", err)
		}
		if failed = err != nil; n.cfg.Runtime.Sleep(ctx, pause) != nil {
			return nil
		}
	}
}

func (n *Node) readRevoked(ctx context.Context, record *revokedRecord, term uint64) error {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, recordTimeout)
	defer cancel()
	stored, etag, err := discovery.ReadRevoked(ctx, n.records)
	if err != nil {
		return err
	}
	*record = revokedRecord{stored, etag, term}
	n.hearRecord(stored)
	n.cfg.Revocations.SetDoubt(false)
	return nil
}

func (n *Node) hearRecord(record discovery.Revoked) {
	n.takeRevoked([]*peerpb.Keepalive_List{{Writer: bucketsList, Version: record.Version, Names: record.Names()}})
}

// recordRevoked writes the record if the writers' lists have changed, or if the nodes have heard a later one, as after its loss.
func (n *Node) recordRevoked(ctx context.Context, record *revokedRecord) (err error) {
	var listed []string
	var heard *peerpb.Keepalive_List
	for _, list := range n.revokedLists() {
		if list.Writer == bucketsList {
			heard = list
		} else {
			listed = append(listed, list.Names...)
		}
	}
	slices.Sort(listed)
	last, members := record.Revoked, n.cfg.Replica.Roster()
	if last.Version == 0 {
		last.Inherited = heard.GetNames()
	}
	next, differs := last.Following(discovery.Cluster{ID: members.Cluster, Epoch: members.Epoch}, slices.Compact(listed))
	if !differs && heard.GetVersion() <= last.Version {
		return nil
	}
	next.Version = max(last.Version+1, heard.GetVersion()+1, n.cfg.Runtime.Wall().UnixNano())
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, recordTimeout)
	defer cancel()
	if record.etag, err = next.Write(ctx, n.records, record.etag); err != nil {
		record.term = 0
		return err
	}
	record.Revoked = next
	n.hearRecord(next)
	return nil
}
