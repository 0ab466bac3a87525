package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// A snapshot writes only what changed, and bounds the log that a restart applies again.
const (
	snapshotInterval = 15 * time.Second
	snapshotEntries  = 200_000
)

// storage is a writer's log and snapshot.
type storage struct {
	log *log.Store

	// mu guards queue, which Raft's flow control bounds.
	mu    sync.Mutex
	queue []voter.Write
	wake  chan struct{}

	// saving guards snapshots and saved.
	saving    sync.Mutex
	snapshots snapshot.Dir
	saved     uint64
}

func openStorage(dir directory, logger *slog.Logger) (*storage, voter.Stored, error) {
	s := &storage{wake: make(chan struct{}, 1), snapshots: snapshot.Dir{FS: disk.OS{}, Path: dir.join(snapshotDir)}}
	loaded, err := s.snapshots.Load()
	if err == nil {
		s.saved = loaded.Position().Index
	}
	var contents log.Contents
	if err == nil || errors.Is(err, snapshot.ErrNone) {
		s.log, contents, err = log.Dir{FS: disk.OS{}, Path: dir.join(logDir), Logger: logger}.Open()
	}
	if errors.Is(err, snapshot.ErrDamaged) || errors.Is(err, log.ErrDamaged) {
		err = fmt.Errorf("%w: %w", voter.ErrStartOver, err)
	}
	return s, voter.Stored{State: loaded, HardState: contents.HardState, Entries: contents.Entries}, err
}

// Write implements voter.World.
func (s *storage) Write(w voter.Write) {
	s.mu.Lock()
	s.queue = append(s.queue, w)
	s.mu.Unlock()
	signal(s.wake)
}

// writeAll makes the queued writes durable, as many to a sync as have gathered.
func (s *storage) writeAll(ctx context.Context, written func(n int)) error {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil
		}
		s.mu.Lock()
		writes := s.queue
		s.queue = nil
		s.mu.Unlock()
		if len(writes) == 0 {
			continue
		}
		if err := s.persist(writes); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		written(len(writes))
	}
}

func (s *storage) persist(writes []voter.Write) error {
	records := make([]log.Record, len(writes))
	for i, w := range writes {
		records[i] = log.Record{HardState: w.HardState, Restored: w.Snapshot != nil, Entries: w.Entries}
		if w.Snapshot != nil {
			if _, err := s.save(w.Snapshot); err != nil {
				return err
			}
		}
	}
	return s.log.Append(records...)
}

// save stores the view unless a newer one is stored, and returns the index of the one that is.
func (s *storage) save(view *state.View) (uint64, error) {
	s.saving.Lock()
	defer s.saving.Unlock()
	if index := view.Position().Index; index > s.saved {
		if err := s.snapshots.Save(view); err != nil {
			return 0, fmt.Errorf("save a snapshot: %w", err)
		}
		s.saved = index
	}
	return s.saved, nil
}

// keepSnapshots saves the state from time to time, and trims the log on disk as it is in memory.
func (w *writer) keepSnapshots() error {
	saved, savedAt := w.progress().Commit.Index, time.Now()
	for machine.Sleep(w.ctx, time.Second) {
		applied := w.progress().Commit.Index
		due := applied >= saved+snapshotEntries || applied > saved && time.Since(savedAt) >= snapshotInterval
		if !due {
			continue
		}
		var err error
		if saved, err = w.save(w.cfg.Replica.View()); err != nil {
			return err
		}
		savedAt = time.Now()
		if err := w.log.Trim(min(saved, w.raftLog.First()-1)); err != nil {
			return fmt.Errorf("trim the log: %w", err)
		}
	}
	return nil
}
