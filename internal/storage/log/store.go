// Package log keeps a writer's Raft log on disk, as a sequence of atomic records in Pebble.
// Pebble checksums every block and tells a torn last write, which it drops, from damage to synced data.
package log

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged says that the store has lost something that it had made durable.
var ErrDamaged = errors.New("the log is damaged")

// Store is an open log. One goroutine appends; any may trim.
type Store struct {
	db *pebble.DB
	// A record's key is its number, from 1, and then the highest entry index written up to it.
	writes  atomic.Uint64
	highest uint64
}

// Create makes an empty store.
func Create(files vfs.FS, dir string, logger *slog.Logger) error {
	opts := options(files, logger)
	opts.ErrorIfExists = true
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return err
	}
	return db.Close()
}

// Open reads a store back.
func Open(files vfs.FS, dir string, logger *slog.Logger) (*Store, Contents, error) {
	opts := options(files, logger)
	opts.ErrorIfNotExists = true
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, Contents{}, classify(err)
	}
	s := &Store{db: db}
	contents, err := s.replay()
	if err != nil {
		return nil, Contents{}, errors.Join(classify(err), db.Close())
	}
	return s, contents, nil
}

func options(files vfs.FS, logger *slog.Logger) *pebble.Options {
	opts := &pebble.Options{
		FS:                 files,
		Logger:             pebbleLogger{logger},
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		MemTableSize:       16 << 20,
		// Keys only rise and are read once, at start, so overlapping tables cost nothing.
		L0StopWritesThreshold:       1000,
		MemTableStopWritesThreshold: 8,
		// Corruption is returned to the reader. By default it would end the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return opts
}

// classify tells damage from a failure of the machine, such as a full disk, which may pass.
func classify(err error) error {
	if _, system := errors.AsType[syscall.Errno](err); system && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (s *Store) replay() (contents Contents, err error) {
	records, err := s.db.NewIter(nil)
	if err != nil {
		return contents, err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	for records.First(); records.Valid(); records.Next() {
		number, highest := parseKey(records.Key())
		if previous := s.writes.Swap(number); number == 0 || previous != 0 && number != previous+1 {
			return contents, fmt.Errorf("record %d follows record %d", number, previous)
		}
		s.highest = highest
		record, err := decodeRecord(records.Value())
		if err == nil {
			err = contents.Add(record)
		}
		if err != nil {
			return contents, fmt.Errorf("record %d: %w", number, err)
		}
	}
	return contents, nil
}

// Append makes the records durable with one sync.
func (s *Store) Append(records ...Record) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	number := s.writes.Load()
	for _, r := range records {
		if n := len(r.Entries); n > 0 {
			s.highest = max(s.highest, r.Entries[n-1].GetIndex())
		}
		number++
		value, err := r.encode()
		if err == nil {
			err = batch.Set(key(number, s.highest), value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	s.writes.Store(number)
	return nil
}

// Writes counts the records ever made durable. An older copy of the store has a lower count.
func (s *Store) Writes() uint64 { return s.writes.Load() }

// Trim drops the oldest records that hold no entry after index. The newest always stays, for its
// hard state and its number.
func (s *Store) Trim(index uint64) error {
	records, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	var keep uint64
	for records.First(); records.Valid(); records.Next() {
		number, highest := parseKey(records.Key())
		if keep = number; highest > index || number >= s.Writes() {
			break
		}
	}
	if err := records.Close(); err != nil || keep == 0 {
		return err
	}
	return s.db.DeleteRange(key(0, 0), key(keep, 0), pebble.NoSync)
}

// Close releases the store.
func (s *Store) Close() error { return s.db.Close() }

func key(number, highest uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), highest)
}

func parseKey(key []byte) (number, highest uint64) {
	if len(key) != 16 {
		return 0, 0
	}
	return binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf follows a failed sync. What the disk holds is then unknown, so no write may follow it.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Error("the disk failed a write to the log", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}
