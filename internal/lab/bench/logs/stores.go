package main

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/hashicorp/go-hclog"
	hraft "github.com/hashicorp/raft"
	raftwal "github.com/hashicorp/raft-wal"
	"go.etcd.io/bbolt"
	etcdwal "go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// store numbers its records from 1. trim is told both a record's number and its last entry.
type store struct {
	append func(number uint64, r log.Record) error
	trim   func(number, index uint64) error
	close  func() error
}

type candidate struct {
	name string
	open func(dir string, create bool, into *log.Contents) (store, error)
	// late says that an append writes to a place only after the sync of its data.
	late func(file string, offset int) bool
}

// segmentBytes is lowered where files are copied thousands of times.
var segmentBytes = 16 << 20

func never(string, int) bool { return false }

var candidates = []candidate{
	{"pebble", openPebble, never},
	{"bbolt", openBolt, func(_ string, offset int) bool { return offset < 8192 }},
	{"etcd-wal", openEtcd, never},
	{"raft-wal", openRaftWAL, never},
	{"segments", ours(level.Two), func(_ string, offset int) bool { return offset < 4096 }},
	{"level1", ours(level.One), func(file string, _ int) bool { return file == "synced" }},
}

func ours(at level.Level) func(string, bool, *log.Contents) (store, error) {
	return func(dir string, create bool, into *log.Contents) (store, error) {
		d := log.Dir{FS: disk.OS{}, Path: dir, Logger: slog.New(slog.DiscardHandler), SegmentBytes: segmentBytes}
		if create {
			check(d.Create(at))
		}
		s, contents, err := d.Open()
		*into = contents
		return store{
			func(_ uint64, r log.Record) error { return s.Append(r) },
			func(_, index uint64) error { return s.Trim(index) },
			func() error { return s.Close() },
		}, err
	}
}

func key(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func encode(r log.Record) []byte { return must(r.AppendTo(nil)) }

func play(value []byte, into *log.Contents) error {
	r, err := record.Decode(value)
	if err != nil {
		return err
	}
	return into.Add(r)
}

type quiet struct{}

func (quiet) Infof(string, ...any)           {}
func (quiet) Errorf(string, ...any)          {}
func (quiet) Fatalf(format string, _ ...any) { panic(format) }

// openPebble has the first release's options.
func openPebble(dir string, create bool, into *log.Contents) (store, error) {
	opts := &pebble.Options{
		Logger: quiet{}, FormatMajorVersion: pebble.FormatWALSyncChunks, MemTableSize: 16 << 20,
		L0StopWritesThreshold: 1000, MemTableStopWritesThreshold: 8, ErrorIfNotExists: !create,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return store{}, err
	}
	records := must(db.NewIter(nil))
	for records.First(); records.Valid() && err == nil; records.Next() {
		err = play(records.Value(), into)
	}
	return store{
		func(n uint64, r log.Record) error { return db.Set(key(n), encode(r), pebble.Sync) },
		func(n, _ uint64) error { return db.DeleteRange(key(0), key(n+1), pebble.NoSync) },
		db.Close,
	}, errors.Join(err, records.Close())
}

// openBolt adds a checksum to each value, since bbolt has none.
func openBolt(dir string, create bool, into *log.Contents) (store, error) {
	check(os.MkdirAll(dir, 0o700))
	db, err := bbolt.Open(filepath.Join(dir, "db"), 0o600, &bbolt.Options{FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return store{}, err
	}
	name, table := []byte("log"), crc32.MakeTable(crc32.Castagnoli)
	if create {
		check(db.Update(func(tx *bbolt.Tx) error { _, err := tx.CreateBucket(name); return err }))
	}
	err = db.View(func(tx *bbolt.Tx) error {
		if tx.Bucket(name) == nil {
			return errors.New("no bucket")
		}
		return tx.Bucket(name).ForEach(func(_, value []byte) error {
			n := len(value) - 4
			if n < 0 || n > 2<<20 || crc32.Checksum(value[:n], table) != binary.BigEndian.Uint32(value[n:]) {
				return errors.New("bad checksum")
			}
			return play(value[:n], into)
		})
	})
	return store{
		func(n uint64, r log.Record) error {
			value := encode(r)
			value = binary.BigEndian.AppendUint32(value, crc32.Checksum(value, table))
			return db.Update(func(tx *bbolt.Tx) error { return tx.Bucket(name).Put(key(n), value) })
		},
		func(n, _ uint64) error {
			return db.Update(func(tx *bbolt.Tx) (err error) {
				for i := uint64(1); i <= n && err == nil; i++ {
					err = tx.Bucket(name).Delete(key(i))
				}
				return err
			})
		},
		db.Close,
	}, err
}

func openEtcd(dir string, create bool, into *log.Contents) (s store, err error) {
	etcdwal.SegmentSizeBytes = int64(segmentBytes)
	var w *etcdwal.WAL
	if create {
		w = must(etcdwal.Create(zap.NewNop(), dir, nil))
	} else {
		for tries := range 2 { // etcd's own way: repair a torn tail once
			if w, err = etcdwal.Open(zap.NewNop(), dir, &walpb.Snapshot{Index: new(uint64), Term: new(uint64)}); err != nil {
				return s, err
			}
			if _, into.HardState, into.Entries, err = w.ReadAll(); err == nil {
				break
			}
			if w.Close(); tries > 0 || !errors.Is(err, io.ErrUnexpectedEOF) || !etcdwal.Repair(zap.NewNop(), dir) {
				return s, err
			}
		}
	}
	return store{
		func(_ uint64, r log.Record) error { return w.Save(r.HardState, r.Entries) },
		func(_, index uint64) error { return w.ReleaseLockTo(index) }, // the caller removes the files
		w.Close,
	}, nil
}

func openRaftWAL(dir string, _ bool, into *log.Contents) (store, error) {
	check(os.MkdirAll(dir, 0o700))
	w, err := raftwal.Open(dir, raftwal.WithSegmentSize(segmentBytes), raftwal.WithLogger(hclog.NewNullLogger()))
	if err != nil {
		return store{}, err
	}
	for i, last := must(w.FirstIndex()), must(w.LastIndex()); i > 0 && i <= last && err == nil; i++ {
		var l hraft.Log
		if err = w.GetLog(i, &l); err == nil {
			err = play(l.Data, into)
		}
	}
	return store{
		func(n uint64, r log.Record) error { return w.StoreLog(&hraft.Log{Index: n, Data: encode(r)}) },
		func(n, _ uint64) error { return w.DeleteRange(1, n) },
		w.Close,
	}, err
}
