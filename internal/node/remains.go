package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// Remains is the directory of a writer that has stopped, as a restore reads it. Nothing in it is changed.
type Remains struct {
	ID      uint64
	Name    string
	Cluster discovery.Cluster
	// Kept is set if the writer had found that it holds changes which the others have lost.
	Kept bool
	// Log is zero if the writer had yet to receive a state.
	Log archive.Tail
	// Spoiled is set if the log may have lost its last batch, or ends at a damaged one.
	Spoiled bool

	dir directory
}

// UnreadError says that a writer's directory is there, and that its log could not be read.
type UnreadError struct {
	ID    uint64
	Cause error
}

func (e *UnreadError) Error() string { return e.Cause.Error() }

func (e *UnreadError) Unwrap() error { return e.Cause }

// ReadRemains reads a writer's directory. No writer can start on that until the lock is closed.
func ReadRemains(files disk.FS, path string) (_ *Remains, lock io.Closer, _ error) {
	dir := directory{files: files, path: path}
	id, err := dir.readAnyIdentity(model.Writer)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%s is no writer's data directory", path)
	}
	if err != nil {
		return nil, nil, err
	}
	lock, err = files.Lock(dir.join(lockFile))
	if err != nil {
		return nil, nil, &UnreadError{id.ID, fmt.Errorf("%s may be in use: %w", path, err)}
	}
	remains := &Remains{ID: id.ID, Name: id.Name, Cluster: id.Cluster, Kept: dir.has(keepFile), dir: dir}
	remains.Log, remains.Spoiled, err = dir.readLog()
	if err != nil {
		return nil, nil, errors.Join(&UnreadError{id.ID, fmt.Errorf("the log in %s cannot be read: %w", path, err)}, lock.Close())
	}
	return remains, lock, nil
}

// Snapshot loads the newest state in the directory, which Log reaches.
func (r *Remains) Snapshot() (*state.State, error) { return r.dir.snapshots().Load() }

// readLog returns the log as the writer would find it at its next start, or as far as it is undamaged.
func (d directory) readLog() (_ archive.Tail, spoiled bool, _ error) {
	manifest, err := d.snapshots().Manifest()
	if errors.Is(err, snapshot.ErrNone) {
		return archive.Tail{}, false, nil
	}
	if err != nil {
		return archive.Tail{}, false, err
	}
	contents, spoiled, err := log.Dir{FS: d.files, Path: d.join(logDir)}.Read()
	if errors.Is(err, record.ErrDamaged) && len(contents.Entries) > 0 {
		spoiled, err = true, nil
	}
	if err != nil {
		return archive.Tail{}, false, err
	}
	start, entries, _, err := voter.JoinLog(manifest.Position(), contents.Entries)
	return tailOf(start, entries), spoiled, err
}

func tailOf(start model.Position, entries []*raftpb.Entry) archive.Tail {
	tail := archive.Tail{Start: start, Entries: make([]state.Entry, len(entries))}
	for i, e := range entries {
		tail.Entries[i] = voter.StateEntry(e)
	}
	return tail
}
