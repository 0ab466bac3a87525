package log

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
	_ "github.com/tidewell-grid/keelson/pebblelog"
)

// createAtLevel1 leaves the log that a crash of a release at level 1 would, with the count that later releases keep.
func createAtLevel1(t *testing.T, files disk.FS, records ...Record) {
	dir := t.TempDir()
	db, err := pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatWALSyncChunks})
	must(t, err)
	defer db.Close()
	for i, r := range records {
		value, err := r.AppendTo(nil)
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(i+1)), r.LastIndex())
		must(t, errors.Join(err, db.Set(key, value, pebble.Sync)))
	}
	count := binary.BigEndian.AppendUint64(nil, uint64(len(records)))
	must(t, os.WriteFile(filepath.Join(dir, "synced"), binary.BigEndian.AppendUint32(count, crc32.ChecksumIEEE(count)), 0o600))
	written, err := os.ReadDir(dir)
	must(t, errors.Join(err, disk.MakeDir(files, "log")))
	for _, file := range written {
		data, err := os.ReadFile(filepath.Join(dir, file.Name()))
		must(t, errors.Join(err, disk.WriteFile(files, "log/"+file.Name(), bytes.NewReader(data))))
	}
}

func inEachForm(t *testing.T, test func(t *testing.T, old bool)) {
	t.Run("level 1", func(t *testing.T) { test(t, true) })
	t.Run("segments", func(t *testing.T) { test(t, false) })
}

// expectConverted opens a log, which must hold the records and have nothing of level 1 left.
func expectConverted(t *testing.T, d Dir, records []Record) *Store {
	t.Helper()
	s, got := open(t, d)
	if !holds(got, sum(records...), 0) {
		t.Fatalf("got %s, want %s", describe(got), describe(sum(records...)))
	}
	if names, _ := d.FS.List(d.Path); slices.ContainsFunc(names, level1.Owns) {
		t.Fatalf("the conversion left %q", names)
	}
	return s
}

// The first release's code appended three records, restarted, appended two more with a trim through 3, and never closed.
func TestAReleasedLogIsConvertedWhole(t *testing.T) {
	d := on(disk.OS{})
	d.Path = filepath.Join(t.TempDir(), "log")
	must(t, os.CopyFS(d.Path, os.DirFS("testdata/released")))
	records := []Record{write(1, 4, 6, 100), write(2, 6, 7, 100), write(2, 8, 8, 100), write(3, 8, 9, 100), write(3, 10, 10, 100)}
	s := expectConverted(t, d, records[:4])
	must(t, errors.Join(s.Append(records[4]), s.Close()))
	must(t, expectConverted(t, d, records).Close())
}

func TestAPowerCutOrAFailureAtAnyStepOfAConversionLosesNothing(t *testing.T) {
	old, records := disk.NewMemory(), []Record{write(1, 1, 3, 4000), write(2, 3, 5, 4000)}
	createAtLevel1(t, old, records...)
	random := rand.New(rand.NewPCG(1, 2))
	for failing := 1; ; failing++ {
		files, step := old.Clone(), 0
		var left []*disk.Memory
		files.Before = func(disk.Op, string) error {
			if step++; step != failing {
				return nil
			}
			for range 5 {
				left = append(left, files.AfterPowerCut(random))
			}
			return syscall.EIO
		}
		_, err := read(on(files))
		if step < failing {
			if must(t, err); failing < 10 {
				t.Fatalf("the conversion has only %d steps", step)
			}
			return
		}
		if errors.Is(err, ErrDamaged) {
			t.Fatalf("a fault of the disk gave %v", err)
		}
		for _, files := range append(left, files) {
			must(t, expectConverted(t, on(files), records).Close())
			must(t, expectConverted(t, on(files.AfterPowerCut(disk.KeepNothing{})), records).Close())
		}
	}
}

type tightDisk struct {
	disk.FS
	free int64
}

func (d *tightDisk) Free(string) (int64, error) { return d.free, nil }

func TestAConversionWithoutRoomChangesNothing(t *testing.T) {
	files, records := &tightDisk{disk.NewMemory(), convertReserve}, []Record{write(1, 1, 1, 60), write(1, 2, 2, 60)}
	createAtLevel1(t, files, records...)
	before := filesOf(t, files)
	if _, err := read(on(files)); !errors.Is(err, disk.ErrNoRoom) || !maps.EqualFunc(before, filesOf(t, files), bytes.Equal) {
		t.Fatalf("with no room: %v, or the files have changed", err)
	}
	files.free *= 2
	must(t, expectConverted(t, on(files), records).Close())
}
