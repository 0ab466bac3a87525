// Package pebblelog lets a program convert a writer's directory of level 1, whose log is a Pebble database:
//
//	import _ "github.com/tidewell-grid/keelson/pebblelog"
//
// No other directory needs it, and package keelson does not link Pebble.
package pebblelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

func init() { level1.Reader = read }

// read gives Pebble a copy in memory, so the directory stays as it is, and any error of Pebble's is damage and no
// failure of the machine.
func read(files disk.FS, dir string, names []string) ([]record.Record, error) {
	inMemory, synced := vfs.NewMem(), uint64(0)
	for _, name := range names {
		data, err := disk.ReadFile(files, filepath.Join(dir, name))
		if err == nil {
			err = put(inMemory, name, data)
		}
		if err != nil {
			return nil, err
		}
		if name == level1.CountFile {
			synced = parseCount(data)
		}
	}
	records, last, err := scan(inMemory)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	case last < synced:
		return nil, record.Damaged("it ends at record %d, but %d were synced", last, synced)
	}
	return records, nil
}

func put(files vfs.FS, name string, data []byte) error {
	file, err := files.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// parseCount returns zero for a count that a power cut has torn.
func parseCount(data []byte) uint64 {
	if len(data) != 12 || crc32.ChecksumIEEE(data[:8]) != binary.BigEndian.Uint32(data[8:]) {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

// scan returns the records and the number of the last. A record's key is its number, from 1, and then eight more bytes.
func scan(files vfs.FS) (records []record.Record, last uint64, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("pebble: %v", cause)
		}
	}()
	db, err := pebble.Open("", &pebble.Options{
		FS: files, ReadOnly: true, Logger: quiet{},
		// Corruption is returned to the reader. By default it is fatal.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	stored, err := db.NewIter(nil)
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	for stored.First(); stored.Valid(); stored.Next() {
		if len(stored.Key()) != 16 || last != 0 && binary.BigEndian.Uint64(stored.Key()) != last+1 {
			return nil, 0, fmt.Errorf("key %x follows record %d", stored.Key(), last)
		}
		last = binary.BigEndian.Uint64(stored.Key())
		r, err := record.Decode(stored.Value())
		if err != nil {
			return nil, 0, fmt.Errorf("record %d: %w", last, err)
		}
		records = append(records, r)
	}
	return records, last, nil
}

// quiet is Pebble's logger. All that matters is returned as an error.
type quiet struct{}

func (quiet) Infof(string, ...any)              {}
func (quiet) Errorf(string, ...any)             {}
func (quiet) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
