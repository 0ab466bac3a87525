// Package level1 knows the log of the first release, which is a Pebble database, so that it can be converted.
// Only a program that imports package pebblelog can read one, so no other links Pebble.
package level1

import (
	"errors"
	"io/fs"
	"regexp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/record"
)

// CountFile says how many records have been synced, if a later release has kept the log. Pebble takes damage near the
// end of its own log for a torn write, and silently drops the rest; the count shows that records are gone. It may be
// too low, but never too high.
const CountFile = "synced"

var fileName = regexp.MustCompile(`^(\d+\.(log|sst)|(MANIFEST|OPTIONS)-\d+(\.tmp)?|marker\..+|.+\.dbtmp|LOCK|` + CountFile + `(\.tmp)?)$`)

// Owns says whether a file of this name belongs to a log of level 1.
func Owns(name string) bool { return fileName.MatchString(name) }

// ErrNoReader is no damage: the log must stay as it is.
var ErrNoReader = errors.New(`this program cannot convert a log of level 1: build it with import _ "github.com/tidewell-grid/keelson/pebblelog"`)

// Reader returns every record of the named files of a directory, oldest first. Package pebblelog sets it as it is imported.
var Reader func(files disk.FS, dir string, names []string) ([]record.Record, error)

// Read returns every record of the log in a directory, oldest first. A missing log is record.ErrDamaged.
func Read(files disk.FS, dir string) ([]record.Record, error) {
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !Owns(name) })
	switch {
	case len(names) == 0:
		return nil, record.Damaged("%s holds no log", dir)
	case Reader == nil:
		return nil, ErrNoReader
	}
	return Reader(files, dir, names)
}
