package log

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
)

// released returns a copy of a log that the first release's code wrote, and what it holds. That
// code appended three records, restarted, appended two more with a trim through 3, and never closed.
func released(t *testing.T) (Dir, []Record) {
	d := on(disk.OS{})
	d.Path = filepath.Join(t.TempDir(), "log")
	must(t, os.CopyFS(d.Path, os.DirFS("testdata/released")))
	return d, []Record{write(1, 4, 6, 100), write(2, 6, 7, 100), write(2, 8, 8, 100), write(3, 8, 9, 100)}
}

func expect(t *testing.T, d Dir, at level.Level, records []Record) *Store {
	t.Helper()
	s, got := open(t, d)
	if !holds(got, sum(records...), 0) || s.Level() != at {
		t.Fatalf("got %s at level %d, want %s at level %d", describe(got), s.Level(), describe(sum(records...)), at)
	}
	return s
}

func TestAReleasedLogOpensAndUpgradesWhole(t *testing.T) {
	d, records := released(t)
	s := expect(t, d, level.One, records)
	records = append(records, write(3, 10, 10, 100), write(3, 11, 11, 100))
	must(t, errors.Join(s.Append(records[4]), s.Upgrade(), s.Append(records[5]), s.Upgrade(), s.Close()))
	names, err := d.FS.List(d.Path)
	if must(t, err); !slices.Equal(names, []string{"0000000000000001.segment", "first"}) {
		t.Errorf("the upgrade left %q", names)
	}
	must(t, expect(t, d, level.Two, records).Close())
}

// appendAsReleased does what the first release does with a log, and returns the record's number.
func appendAsReleased(t *testing.T, d Dir, r Record) uint64 {
	db, err := pebble.Open(d.Path, &pebble.Options{FormatMajorVersion: pebble.FormatWALSyncChunks, ErrorIfNotExists: true})
	must(t, err)
	records, err := db.NewIter(nil)
	must(t, err)
	records.Last()
	number := binary.BigEndian.Uint64(records.Key()) + 1
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), r.LastIndex())
	value, err := r.AppendTo(nil)
	must(t, errors.Join(err, records.Close(), db.Set(key, value, pebble.Sync), db.Close()))
	return number
}

func TestALogOfLevel1RollsBackAndForth(t *testing.T) {
	d, records := released(t)
	for index := uint64(10); index < 16; index += 2 {
		s := expect(t, d, level.One, records)
		records = append(records, write(3, index, index, 100), write(3, index+1, index+1, 100))
		must(t, errors.Join(s.Append(records[len(records)-2]), s.Close()))
		// The first release compares this number with the one that it left in the bucket.
		if got, want := appendAsReleased(t, d, records[len(records)-1]), uint64(len(records)+1); got != want {
			t.Fatalf("record %d has the number %d", want, got)
		}
		if _, err := d.FS.Stat(filepath.Join(d.Path, "synced")); err != nil {
			t.Fatalf("the count did not survive: %v", err)
		}
	}
	must(t, expect(t, d, level.One, records).Close())
}

func TestAPowerCutAtAnyStepOfAnUpgradeLosesNothing(t *testing.T) {
	files, records := disk.NewMemory(), []Record{write(1, 1, 3, 4000), write(2, 3, 5, 4000)}
	var mu sync.Mutex
	var cuts []*disk.Memory
	random := rand.New(rand.NewPCG(1, 2))
	must(t, create(t, on(files), level.One, records...).Close())
	files.Before = func(disk.Op, string) error {
		mu.Lock()
		defer mu.Unlock()
		for range 5 {
			cuts = append(cuts, files.AfterPowerCut(random))
		}
		return nil
	}
	s, _ := open(t, on(files))
	must(t, errors.Join(s.Upgrade(), s.Close()))
	found := map[level.Level]int{}
	for _, cut := range cuts {
		s, _ := open(t, on(cut))
		found[s.Level()]++
		must(t, errors.Join(s.Upgrade(), s.Close()))
		must(t, expect(t, on(cut), level.Two, records).Close())
		if names, _ := cut.List("log"); slices.ContainsFunc(names, level1.Owns) {
			t.Fatalf("the upgrade left %q", names)
		}
	}
	if found[level.One] == 0 || found[level.Two] == 0 {
		t.Fatalf("the cuts left these levels: %v", found)
	}
}

func TestAppendsGoOnDuringAnUpgrade(t *testing.T) {
	files := disk.NewMemory()
	var s *Store
	records := []Record{write(1, 1, 5, 1<<20), write(1, 6, 6, 10)}
	// A record arrives during each sync before the last pass: the draft's first, two of the first
	// pass, and one of the second.
	waits := 4
	files.Before = func(op disk.Op, path string) error {
		if op != disk.OpSync || !strings.HasSuffix(path, ".segment") || waits == 0 {
			return nil
		}
		waits--
		next := uint64(len(records) + 5)
		records = append(records, write(1, next, next, 10))
		return s.Append(records[len(records)-1])
	}
	d := on(files)
	d.SegmentBytes = 0
	s = create(t, d, level.One, records...)
	must(t, errors.Join(s.Upgrade(), s.Close()))
	must(t, expect(t, d, level.Two, records).Close())
}

func TestAnUpgradeThatRacesAppendsKeepsThemAll(t *testing.T) {
	for range 20 {
		d := on(disk.NewMemory())
		s, upgraded := create(t, d, level.One), make(chan error, 1)
		var records []Record
		go func() { upgraded <- s.Upgrade() }()
		for index := uint64(1); len(upgraded) == 0 && index < 5000; index++ {
			records = append(records, write(1, index, index, 10))
			must(t, s.Append(records[index-1]))
		}
		must(t, errors.Join(<-upgraded, s.Close()))
		must(t, expect(t, d, level.Two, records).Close())
	}
}
