package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/log"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// Directory is what a data directory holds durably.
type Directory struct {
	id       uint64
	cluster  discovery.Cluster
	snapshot *state.View
	records  []record
	// writes counts the records ever made durable.
	writes uint64
}

type record struct {
	log.Record
	// highest is the highest entry index written up to this record.
	highest uint64
}

type disk struct {
	Directory
	// blocked is the write that waits for a stall to end.
	stalled bool
	blocked func()
	// backups are the earlier states to which a fault may roll it back.
	backups []Directory
	// lacking holds while the cluster cannot count on this disk: it is new, wiped or rolled back, and
	// its node does not yet vote with all that it needs. rolledBack holds in the last case.
	lacking, rolledBack bool
}

// Backup returns a copy of the node's directory.
func (n *Node) Backup() Directory {
	copied := n.disk.Directory
	copied.records = slices.Clip(copied.records)
	return copied
}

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
	n.c.tracef(n.Name, "from write %d of %x to write %d of %x", n.disk.writes, n.disk.id, backup.writes, backup.id)
	n.c.notePromises(n.disk.id)
	n.replaceDirectory(backup)
}

func (n *Node) replaceDirectory(with Directory) {
	n.disk.Directory, n.disk.lacking, n.disk.rolledBack, n.Exit = with, true, with.id != 0, nil
}

// StallDisk holds back every write, or lets them go on.
func (n *Node) StallDisk(stalled bool) {
	d := &n.disk
	if d.stalled = stalled; stalled {
		n.c.note(n.Name, "disk stall")
	} else if d.blocked != nil {
		n.c.After(0, d.blocked)
		d.blocked = nil
	}
}

// open reads the directory back as a process does at its start.
func (d *Directory) open() (stored voter.Stored, err error) {
	var contents log.Contents
	for _, r := range d.records {
		if err := contents.Add(r.Record); err != nil {
			return stored, err
		}
	}
	stored.HardState, stored.Entries = contents.HardState, contents.Entries
	if d.snapshot != nil {
		stored.State, err = thaw(d.snapshot)
	}
	return stored, err
}

// thaw takes a view through its stored form.
func thaw(view *state.View) (*state.State, error) {
	var stream bytes.Buffer
	if err := snapshot.Write(&stream, view); err != nil {
		return nil, err
	}
	return snapshot.Read(&stream)
}

func (d *Directory) save(view *state.View) {
	if d.snapshot == nil || view.Position().Index > d.snapshot.Position().Index {
		d.snapshot = view
	}
}

func (d *Directory) append(w voter.Write) {
	r := record{Record: log.Record{HardState: w.HardState, Restored: w.Snapshot != nil, Entries: slices.Clone(w.Entries)}}
	if n := len(d.records); n > 0 {
		r.highest = d.records[n-1].highest
	}
	if n := len(w.Entries); n > 0 {
		r.highest = max(r.highest, w.Entries[n-1].GetIndex())
	}
	d.records, d.writes = append(d.records, r), d.writes+1
}

func (d *Directory) trim(index uint64) {
	for len(d.records) > 1 && d.records[0].highest <= index {
		d.records = d.records[1:]
	}
}

// Write implements voter.World.
func (w *writer) Write(write voter.Write) {
	if w.queued = append(w.queued, write); w.syncing == nil {
		w.startSync()
	}
}

// startSync makes the queued writes durable as one batch. The disk works on through a pause.
func (w *writer) startSync() {
	w.syncing, w.queued, w.synced = w.queued, nil, false
	var finish func()
	finish = func() {
		switch d := &w.node.disk; {
		case w.dead:
		case d.stalled:
			d.blocked = finish
		default:
			w.persist(true)
			w.after(w.c.around(w.node.Sync/8), w.finishSync)
		}
	}
	w.c.After(w.c.around(w.node.Sync), finish)
}

// persist saves the snapshots of the batch, which are written first, and perhaps its records.
func (w *writer) persist(records bool) {
	w.synced = true
	for _, write := range w.syncing {
		if write.Snapshot != nil {
			w.node.disk.save(write.Snapshot)
		}
		if records {
			w.node.disk.append(write)
			w.c.noteDurable(w.self.ID, write.Entries)
		}
	}
}

func (w *writer) finishSync() {
	n := len(w.syncing)
	if w.syncing = nil; len(w.queued) > 0 {
		w.startSync()
	}
	w.tell(func(c *voter.Core) { c.Written(n) })
}

// interruptWrite decides how much of the batch in flight outlives the process.
func (w *writer) interruptWrite(powerLoss bool) {
	switch {
	case w.syncing == nil || w.synced:
	case !w.node.disk.stalled && (!powerLoss || w.c.chance(0.3)):
		w.persist(true)
	default:
		w.c.note(w.node.Name, "an unsynced write is lost")
		if w.c.chance(0.5) {
			w.persist(false)
		}
	}
}

// snapshotInterval is far below production's, so that short runs restart from snapshots too.
const snapshotInterval = 2 * time.Second

func (w *writer) keepSnapshot() {
	if d := &w.node.disk; w.hasState() && !d.stalled {
		d.save(w.View())
		d.trim(min(d.snapshot.Position().Index, w.core.Log().First()-1))
	}
}
