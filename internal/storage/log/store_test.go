package log

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

var quiet = slog.New(slog.DiscardHandler)

// record returns a write of the entries first to last, with a commit just behind them.
func record(term, first, last uint64) Record {
	r := Record{HardState: &raftpb.HardState{Term: &term, Commit: new(first - 1)}}
	for index := first; index <= last; index++ {
		r.Entries = append(r.Entries, &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Repeat([]byte{byte(index)}, 4000)})
	}
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, files vfs.FS, dir string) (*Store, Contents) {
	t.Helper()
	s, contents, err := Open(files, dir, quiet)
	must(t, err)
	return s, contents
}

func create(t *testing.T, files vfs.FS, dir string, records ...Record) *Store {
	t.Helper()
	must(t, Create(files, dir, quiet))
	s, _ := open(t, files, dir)
	for _, r := range records {
		must(t, s.Append(r))
	}
	return s
}

// terms returns the index of the first entry and the term of each.
func terms(c Contents) (first uint64, terms []uint64) {
	for _, e := range slices.Backward(c.Entries) {
		first, terms = e.GetIndex(), slices.Insert(terms, 0, e.GetTerm())
	}
	return first, terms
}

func TestAppendedRecordsSurvivePowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	s := create(t, files, "log", record(1, 2, 5), record(2, 4, 4), record(2, 5, 6))
	defer s.Close()
	for _, kept := range []int{0, 50, 100} {
		after, contents := open(t, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(1, 2))}), "log")
		first, got := terms(contents)
		if want := []uint64{1, 1, 2, 2, 2}; first != 2 || !slices.Equal(got, want) || contents.HardState.GetCommit() != 4 || after.Writes() != 3 {
			t.Fatalf("from %d: terms %v, %v, %d writes", first, got, contents.HardState, after.Writes())
		}
		must(t, after.Close())
	}
}

func TestARestoreEndsTheEarlierEntries(t *testing.T) {
	restored := Record{HardState: &raftpb.HardState{Term: new(uint64(3))}, Restored: true}
	files := vfs.NewMem()
	must(t, create(t, files, "log", record(1, 2, 9), restored, record(3, 6, 6)).Close())
	s, contents := open(t, files, "log")
	defer s.Close()
	if first, got := terms(contents); first != 6 || !slices.Equal(got, []uint64{3}) {
		t.Fatalf("from %d: terms %v", first, got)
	}
}

func TestTrimKeepsLaterEntriesAndTheCount(t *testing.T) {
	for through, wantFirst := range map[uint64]uint64{1: 2, 4: 4, 5: 6, 100: 6} {
		files := vfs.NewMem()
		s := create(t, files, "log", record(1, 2, 3), record(1, 4, 5), record(1, 6, 7))
		must(t, errors.Join(s.Trim(through), s.Close()))
		s, contents := open(t, files, "log")
		if first, _ := terms(contents); first != wantFirst || s.Writes() != 3 {
			t.Errorf("trimmed through %d: starts at %d after %d writes, want %d after 3", through, first, s.Writes(), wantFirst)
		}
		must(t, s.Close())
	}
}

// harmed returns a copy of a store that was never closed, with its write-ahead file changed.
func harmed(t *testing.T, harm func(wal []byte, lastWrite int) []byte) string {
	dir, crashed := filepath.Join(t.TempDir(), "log"), t.TempDir()
	s := create(t, vfs.Default, dir)
	defer s.Close()
	for index := uint64(2); index <= 40; index++ {
		must(t, s.Append(record(1, index, index)))
	}
	must(t, os.CopyFS(crashed, os.DirFS(dir)))
	wals, err := filepath.Glob(filepath.Join(crashed, "*.log"))
	must(t, err)
	path := slices.Max(wals)
	wal, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, harm(wal, bytes.LastIndex(wal, bytes.Repeat([]byte{40}, 100))), 0o600)))
	return crashed
}

func TestATornLastWriteIsDropped(t *testing.T) {
	s, contents := open(t, vfs.Default, harmed(t, func(wal []byte, lastWrite int) []byte { return wal[:lastWrite] }))
	defer s.Close()
	if first, got := terms(contents); first != 2 || len(got) != 38 || contents.HardState.GetCommit() != 38 {
		t.Fatalf("%d entries from %d with %v, want all but the last record", len(got), first, contents.HardState)
	}
}

func TestDamageToSyncedDataIsReported(t *testing.T) {
	dir := harmed(t, func(wal []byte, _ int) []byte {
		wal[10_000] ^= 1
		return wal
	})
	for _, dir := range []string{dir, filepath.Join(dir, "missing")} {
		if _, _, err := Open(vfs.Default, dir, quiet); !errors.Is(err, ErrDamaged) {
			t.Errorf("got %v, want ErrDamaged", err)
		}
	}
}

func FuzzRecords(f *testing.F) {
	seed := func(r Record) []byte {
		value, _ := r.encode()
		return value
	}
	f.Add(seed(record(1, 2, 3)), seed(record(2, 3, 4)))
	f.Add(seed(record(1, 5, 5)), seed(Record{Restored: true}))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var contents Contents
		for _, value := range [][]byte{a, b} {
			if r, err := decodeRecord(value); err != nil || contents.Add(r) != nil {
				return
			}
		}
		for i, e := range contents.Entries {
			if want := contents.Entries[0].GetIndex() + uint64(i); e.GetIndex() != want {
				t.Fatalf("entry %d stands where %d should", e.GetIndex(), want)
			}
		}
	})
}
