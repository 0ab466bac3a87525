// Package level1 keeps a log as builds of level 1 do, in Pebble, so that they can still read it.
// Pebble has goroutines of its own, so the simulator cannot run this package.
package level1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// Dir is a directory that exists, and holds a log or is to hold one.
type Dir struct {
	FS     disk.FS
	Path   string
	Logger *slog.Logger
}

// Log is an open log. One goroutine appends, and one trims or scans. After an error it must only be closed.
type Log struct {
	db     *pebble.DB
	halter *halter
	count  *count
	// A record's key is its number, from 1, and then the highest entry index written up to it.
	last    atomic.Uint64
	highest uint64
}

var fileName = regexp.MustCompile(`^(\d+\.(log|sst)|(MANIFEST|OPTIONS)-\d+(\.tmp)?|marker\..+|.+\.dbtmp|LOCK|` + countFile + `(\.tmp)?)$`)

var manifestName = regexp.MustCompile(`^MANIFEST-\d+$`)

// Owns says whether a file of this name belongs to a log of level 1.
func Owns(name string) bool { return fileName.MatchString(name) }

// Create makes an empty log.
func (d Dir) Create() error {
	h := newHalter()
	defer h.release()
	opts := d.options(h)
	opts.ErrorIfExists = true
	return h.run(func() error {
		db, err := pebble.Open(d.Path, opts)
		if err != nil {
			return err
		}
		return db.Close()
	})
}

// Open plays every record, oldest first. When it returns, all that it played is durable.
func (d Dir) Open(play func(record.Record) error) (*Log, error) {
	l := &Log{halter: newHalter()}
	if err := l.open(d, play); err != nil {
		_ = l.Close() // The first error is the one that counts.
		return nil, classify(err)
	}
	return l, nil
}

func (l *Log) open(d Dir, play func(record.Record) error) error {
	if err := d.settle(); err != nil {
		return err
	}
	synced, err := readCount(d.FS, d.Path)
	if err != nil {
		return err
	}
	opts := d.options(l.halter)
	opts.ErrorIfNotExists = true
	var db *pebble.DB
	if err := l.halter.run(func() (err error) { db, err = pebble.Open(d.Path, opts); return err }); err != nil {
		return err
	}
	l.db = db
	last, err := l.Scan(0, func(records ...record.Record) error {
		for _, r := range records {
			l.highest = max(l.highest, r.LastIndex())
			if err := play(r); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if last < synced {
		return record.Damaged("it ends at record %d, but %d were synced", last, synced)
	}
	l.last.Store(last)
	l.count, err = createCount(d.FS, d.Path, l.halter, last)
	return err
}

// settle makes durable what Pebble is about to build on. The last process may have ended between a
// change and its sync, and Pebble deletes whatever the manifest that it reads does not name. A sync
// would not do for that file: after one has failed, Linux keeps the pages and never writes them.
func (d Dir) settle() error {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !manifestName.MatchString(name) {
			continue
		}
		path := filepath.Join(d.Path, name)
		data, err := disk.ReadFile(d.FS, path)
		if err == nil {
			err = disk.WriteFile(d.FS, path, bytes.NewReader(data))
		}
		if err != nil {
			return err
		}
	}
	return d.FS.SyncDir(d.Path)
}

func (d Dir) options(h *halter) *pebble.Options {
	opts := &pebble.Options{
		FS:                 pebbleFS{d.FS, h},
		Logger:             pebbleLogger{d.Logger, h},
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		MemTableSize:       16 << 20,
		BytesPerSync:       4 << 20,
		// Keys only rise and are read once, at start, so overlapping tables cost nothing.
		L0StopWritesThreshold:       1000,
		MemTableStopWritesThreshold: 8,
		// Corruption is returned to the reader. By default it is fatal.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return opts
}

// classify tells damage from a failure of the machine, such as a full disk, which may pass.
func classify(err error) error {
	_, system := errors.AsType[syscall.Errno](err)
	if errors.Is(err, record.ErrDamaged) || system && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", record.ErrDamaged, err)
}

// Scan hands over the records whose numbers are above after, a few MiB at a time, and returns the
// number that it reached.
func (l *Log) Scan(after uint64, use func(...record.Record) error) (last uint64, err error) {
	for {
		var run readRun
		if err := l.halter.run(func() error { return run.read(l.db, after) }); err != nil {
			return 0, err
		}
		if err := use(run.records...); err != nil {
			return 0, err
		}
		if after = max(after, run.last); run.bytes < scanBytes {
			return after, nil
		}
	}
}

// scanBytes is how much a scan reads at a time.
const scanBytes = 4 << 20

// readRun is a run of consecutive records.
type readRun struct {
	records []record.Record
	last    uint64
	bytes   int
}

func (run *readRun) read(db *pebble.DB, after uint64) (err error) {
	records, err := db.NewIter(&pebble.IterOptions{LowerBound: key(after+1, 0)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	for records.First(); records.Valid() && run.bytes < scanBytes; records.Next() {
		number, _ := parseKey(records.Key())
		if number == 0 || after != 0 && number != after+1 {
			return record.Damaged("record %d follows record %d", number, after)
		}
		r, err := record.Decode(records.Value())
		if err != nil {
			return fmt.Errorf("record %d: %w", number, err)
		}
		after = number
		run.records, run.last, run.bytes = append(run.records, r), number, run.bytes+len(records.Value())
	}
	return nil
}

// Append makes the records durable, all or none, with one sync.
func (l *Log) Append(records ...record.Record) error {
	batch, number := l.db.NewBatch(), l.last.Load()
	for _, r := range records {
		number, l.highest = number+1, max(l.highest, r.LastIndex())
		value, err := r.AppendTo(nil)
		if err == nil {
			err = batch.Set(key(number, l.highest), value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := l.halter.run(func() error { return errors.Join(batch.Commit(pebble.Sync), batch.Close()) }); err != nil {
		return err
	}
	l.last.Store(number)
	return l.count.set(number)
}

// Trim drops the oldest records that hold no entry after index. The newest always stays, for its
// hard state and its number.
func (l *Log) Trim(index uint64) error {
	return l.halter.run(func() error {
		records, err := l.db.NewIter(nil)
		if err != nil {
			return err
		}
		var keep uint64
		for records.First(); records.Valid(); records.Next() {
			number, highest := parseKey(records.Key())
			if keep = number; highest > index || number >= l.last.Load() {
				break
			}
		}
		if err := records.Close(); err != nil || keep == 0 {
			return err
		}
		return l.db.DeleteRange(key(0, 0), key(keep, 0), pebble.NoSync)
	})
}

// Close releases the log. Once it returns, nothing more is written to the directory.
func (l *Log) Close() error {
	defer l.halter.release()
	if l.db == nil || l.halter.err() != nil {
		return nil
	}
	if l.count != nil {
		l.count.sync()
	}
	return l.halter.run(l.db.Close)
}

func key(number, highest uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), highest)
}

func parseKey(key []byte) (number, highest uint64) {
	if len(key) != 16 {
		return 0, 0
	}
	return binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])
}
