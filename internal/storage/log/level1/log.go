// Package level1 reads the log of the first release, which is a Pebble database, so that it can be converted.
// Pebble has goroutines of its own, so the simulator cannot run this package.
package level1

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"regexp"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// countFile says how many records have been synced, if a later release has kept the log. Pebble takes damage near the
// end of its own log for a torn write, and silently drops the rest; the count shows that records are gone. It may be
// too low, but never too high.
const countFile = "synced"

var fileName = regexp.MustCompile(`^(\d+\.(log|sst)|(MANIFEST|OPTIONS)-\d+(\.tmp)?|marker\..+|.+\.dbtmp|LOCK|` + countFile + `(\.tmp)?)$`)

// Owns says whether a file of this name belongs to a log of level 1.
func Owns(name string) bool { return fileName.MatchString(name) }

// Read returns every record of the log in a directory, oldest first. Pebble is given a copy in memory, so the directory
// stays as it is, and any error of Pebble's is damage and no failure of the machine.
func Read(files disk.FS, dir string) ([]record.Record, error) {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	inMemory, synced := vfs.NewMem(), uint64(0)
	for _, name := range names {
		if !Owns(name) {
			continue
		}
		data, err := disk.ReadFile(files, filepath.Join(dir, name))
		if err == nil {
			err = put(inMemory, name, data)
		}
		if err != nil {
			return nil, err
		}
		if name == countFile {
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
