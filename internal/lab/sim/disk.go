package sim

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// dataDir is where each node keeps its directory.
const dataDir = "data"

// Directory is a copy of a data directory. The zero value is an empty one.
type Directory struct {
	files   *disk.Memory
	damaged bool
}

func (d Directory) id() uint64 { return node.StoredID(d.files, dataDir) }

// drive is a machine's disk.
type drive struct {
	files *disk.Memory
	// blocked are the tasks that wait for a stall to end, and syncing counts the syncs under way.
	stalled bool
	blocked waiters
	syncing int
	// synced, if set, is called as each sync ends.
	synced func()
	// fetching is set from when a snapshot is sent to it until the next one is written.
	fetching bool
	// backups are the earlier states to which a fault may roll it back.
	backups []Directory
	// lastWrite is the first index in the last write of the log, which was synced at lastSync.
	lastWrite uint64
	lastSync  time.Duration
	condition
}

// condition is what is wrong with a writer's disk. It is cleared once the writer votes with all that it needs.
type condition struct {
	// lacking holds while the cluster cannot count on the disk: it is new, being removed, or struck.
	lacking bool
	// struck is set if it has been wiped, rolledBack or damaged.
	struck, rolledBack, damaged bool
}

// mount gives the process the disk, with the time that its calls take.
func (p *process) mount() disk.FS {
	d := &p.node.disk
	d.files.ReleaseLocks()
	d.syncing, d.files.Before = 0, func(op disk.Op, name string) error {
		if op == disk.OpRename && strings.Contains(name, "snapshot") && p.node.writer != nil {
			point := atSnapshotWrite
			if d.fetching {
				point, d.fetching = atSnapshotInstall, false
			}
			p.c.reach(point, p.node)
		}
		if op == disk.OpSync || op == disk.OpSyncDir {
			d.syncing++
			defer func() { d.syncing-- }()
			p.busy(p.c.around(p.node.Sync))
		}
		p.c.wait(&d.blocked, func() bool { return !d.stalled && !p.dead })
		if d.synced != nil && (op == disk.OpSync || op == disk.OpSyncDir) {
			d.synced()
		}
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

func (n *Node) formerIDs() []uint64 { return node.FormerIDs(n.disk.files, dataDir) }

// Backup returns a copy of the node's directory.
func (n *Node) Backup() Directory { return Directory{n.disk.files.Clone(), n.disk.damaged} }

// Wipe crashes the node and empties its disk.
func (n *Node) Wipe() {
	n.Crash()
	n.c.note(n.Name, "wipe")
	n.replaceDirectory(Directory{})
	n.disk.struck = n.Role == model.Writer
}

// RollBack crashes the node and puts a backup in the place of its directory.
func (n *Node) RollBack(backup Directory) {
	n.Crash()
	n.c.note(n.Name, "rollback")
	n.replaceDirectory(backup)
	n.c.notePromises(n.storedID())
	n.disk.struck = n.Role == model.Writer
}

// FlipBit crashes a writer and flips one bit in its log or its snapshot. A flip in the last write looks
// like a torn one, so the disk may also have forgotten something.
func (n *Node) FlipBit() {
	n.Crash()
	files := n.disk.files.Clone()
	paths := filesUnder(files, path.Join(dataDir, pick(n.c, "log", "log", "snapshot")))
	if len(paths) == 0 {
		return
	}
	// Only the newest file can hold a torn write, so only there can damage pass for one.
	victim := pick(n.c, pick(n.c, paths...), slices.Max(paths), slices.Max(paths))
	content := must(disk.ReadFile(files, victim))
	written := max(1, len(bytes.TrimRight(content, "\x00")))
	at := max(n.c.dice.IntN(written), pick(n.c, 0, n.c.dice.IntN(written), n.c.dice.IntN(written)))
	content[at] ^= 1 << n.c.dice.IntN(8)
	must(0, disk.WriteFile(files, victim, bytes.NewReader(content)))
	n.c.note(n.Name, "a bit flips")
	n.c.tracef(n.Name, "at byte %d of %d in %s", at, written, victim)
	n.c.notePromises(n.storedID())
	n.disk.files, n.disk.lacking, n.disk.struck, n.disk.damaged = files, true, true, true
}

// SpoilLastBatch cuts a writer's power, which loses the mark of its log's last batch, and then overwrites a byte of that batch.
func (n *Node) SpoilLastBatch() {
	const page = 4096
	n.disk.files = n.disk.files.AfterPowerCut(disk.KeepNothing{})
	n.halt("power loss", true)
	files := n.disk.files.Clone()
	for _, name := range slices.Backward(slices.Sorted(slices.Values(filesUnder(files, path.Join(dataDir, "log"))))) {
		content := must(disk.ReadFile(files, name))
		if written := len(bytes.TrimRight(content, "\x00")); written > page {
			content[written-page+1+n.c.dice.IntN(disk.SectorSize-2)] ^= 0xFF
			must(0, disk.WriteFile(files, name, bytes.NewReader(content)))
			break
		}
	}
	n.c.note(n.Name, "the last batch is spoiled")
	n.c.notePromises(n.storedID())
	n.disk.files, n.disk.lacking, n.disk.struck = files.Clone(), true, true
}

// filesUnder returns the paths of the files below a directory that are not empty.
func filesUnder(files disk.FS, dir string) (paths []string) {
	names, _ := files.List(dir) // A new directory has neither a log nor a snapshot.
	for _, name := range names {
		name = path.Join(dir, name)
		if info := must(files.Stat(name)); info.IsDir {
			paths = append(paths, filesUnder(files, name)...)
		} else if info.Size > 0 {
			paths = append(paths, name)
		}
	}
	return paths
}

func (n *Node) replaceDirectory(with Directory) {
	n.disk.files, n.disk.lastWrite, n.Exit = cmp.Or(with.files, disk.NewMemory()).Clone(), 0, nil
	n.disk.condition = condition{lacking: n.Role == model.Writer, struck: n.disk.struck, rolledBack: n.storedID() != 0, damaged: with.damaged}
}
