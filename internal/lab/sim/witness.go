package sim

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/log"
)

// noteWitness sees each write that the bucket has taken.
func (p *process) noteWitness(key string) {
	if w := p.node.writer; w != nil && w.process == p && strings.HasPrefix(key, "_keelson/writers/") {
		w.witnessed = true
	}
}

// behindWitness reports whether the bucket shows that an earlier process got further than the disk.
func (n *Node) behindWitness() bool {
	if !n.disk.rolledBack {
		return false
	}
	id, claim := n.storedID(), must(discovery.ReadClaim(context.Background(), n.c.store))
	_, found, err := log.Dir{FS: n.disk.files.Clone(), Path: path.Join(dataDir, "log")}.Open()
	return err == nil && slices.ContainsFunc(must(discovery.Witnesses(context.Background(), n.c.store, claim.Cluster)), func(w discovery.Witness) bool {
		return w.Writer == id && w.Writes > 1<<62+found.HardState.GetTerm()+found.HardState.GetCommit()
	})
}

// checkWitnessed sees a writer take part on the word of the witnesses.
//
// A witness cannot tell a copy made since its last write from the real disk. The run stays within
// that stated limit by going on as if the copy had been older.
func (n *Node) checkWitnessed() {
	switch {
	case !n.disk.rolledBack:
	case n.disk.behind:
		n.c.violate(Disks, "the witnesses passed %s, whose disk is behind its own", n.Name)
	default:
		n.c.note(n.Name, "the witnesses would have passed an old copy")
		n.Wipe()
		n.Start()
	}
}
