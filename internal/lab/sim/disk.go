package sim

import (
	"cmp"

	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// dataDir is where each node keeps its directory.
const dataDir = "data"

// Directory is a copy of a data directory. The zero value is an empty one.
type Directory struct{ files *disk.Memory }

// drive is a machine's disk.
type drive struct {
	files *disk.Memory
	// blocked are the tasks that wait for a stall to end, and syncing counts the syncs under way.
	stalled bool
	blocked waiters
	syncing int
	// backups are the earlier states to which a fault may roll it back.
	backups []Directory
	// lacking holds while the cluster cannot count on this disk: it is new, wiped or rolled back, and
	// its node does not yet vote with all that it needs. rolledBack holds in the last case.
	lacking, rolledBack bool
}

// mount gives the process the disk, with the time that its calls take.
func (p *process) mount() disk.FS {
	d := &p.node.disk
	d.files.ReleaseLocks()
	d.syncing, d.files.Before = 0, func(op disk.Op, _ string) error {
		if op == disk.OpSync || op == disk.OpSyncDir {
			d.syncing++
			defer func() { d.syncing-- }()
			p.busy(p.c.around(p.node.Sync))
		}
		p.c.wait(&d.blocked, func() bool { return !d.stalled && !p.dead })
		return nil
	}
	return d.files
}

// StallDisk holds back every write, or lets them go on.
func (n *Node) StallDisk(stalled bool) {
	if n.disk.stalled = stalled; stalled {
		n.c.note(n.Name, "disk stall")
	} else if n.Up() {
		n.process.after(0, n.disk.blocked.wakeAll)
	}
}

// cutPower keeps, drops or tears each write that has not been synced.
func (n *Node) cutPower() {
	if n.Up() && n.disk.syncing > 0 {
		n.c.note(n.Name, "the power fails during a sync")
	}
	n.disk.files = n.disk.files.AfterPowerCut(n.c.dice)
}

// storedID returns the id of the node's directory, or zero.
func (n *Node) storedID() uint64 { return node.StoredID(n.disk.files, dataDir) }

// Backup returns a copy of the node's directory.
func (n *Node) Backup() Directory { return Directory{n.disk.files.Clone()} }

// Wipe crashes the node and empties its disk.
func (n *Node) Wipe() {
	n.Crash()
	n.c.note(n.Name, "wipe")
	n.replaceDirectory(Directory{})
}

// RollBack crashes the node and puts a backup in the place of its directory.
func (n *Node) RollBack(backup Directory) {
	n.Crash()
	n.c.note(n.Name, "rollback")
	n.c.notePromises(n.storedID())
	n.replaceDirectory(backup)
}

func (n *Node) replaceDirectory(with Directory) {
	n.disk.files = cmp.Or(with.files, disk.NewMemory()).Clone()
	n.disk.lacking, n.disk.rolledBack, n.Exit = n.Role == model.Writer, n.storedID() != 0, nil
}
