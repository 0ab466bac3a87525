package log

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// write returns a record of the entries first to last, with a commit just behind them.
func write(term, first, last uint64, size int) Record {
	r := Record{HardState: &raftpb.HardState{Term: &term, Vote: new(term + 7), Commit: new(first - 1)}}
	for index := first; index <= last; index++ {
		r.Entries = append(r.Entries, &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Repeat([]byte{byte(index)}, size)})
	}
	return r
}

// failer is a *testing.T or a *rapid.T.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// on returns a directory whose segments fill after a few records.
func on(files disk.FS) Dir {
	return Dir{FS: files, Path: "log", SegmentBytes: 8 << 10, PageBytes: disk.SectorSize}
}

func open(t failer, d Dir) (*Store, Contents) {
	t.Helper()
	s, contents, err := d.Open()
	must(t, err)
	return s, contents
}

func read(d Dir) (Contents, error) {
	s, contents, err := d.Open()
	if err != nil {
		return contents, err
	}
	return contents, s.Close()
}

// create syncs each record by itself.
func create(t failer, d Dir, records ...Record) *Store {
	t.Helper()
	must(t, d.Create())
	s, _ := open(t, d)
	for _, r := range records {
		must(t, s.Append(r))
	}
	return s
}

func sum(records ...Record) (c Contents) {
	for _, r := range records {
		if err := c.Add(r); err != nil {
			panic(err)
		}
	}
	return c
}

// holds says whether got is want, less some of the entries up to trimmed.
func holds(got, want Contents, trimmed uint64) bool {
	lost := len(want.Entries) - len(got.Entries)
	return lost >= 0 && (lost == 0 || want.Entries[lost-1].GetIndex() <= trimmed) && proto.Equal(got.HardState, want.HardState) &&
		slices.EqualFunc(got.Entries, want.Entries[lost:], func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) })
}

// describe returns the commit, and each entry as index@term.
func describe(c Contents) string {
	text := fmt.Sprint("commit ", c.HardState.GetCommit(), ":")
	for _, e := range c.Entries {
		text += fmt.Sprint(" ", e.GetIndex(), "@", e.GetTerm())
	}
	return text
}

func TestRecordsAddUp(t *testing.T) {
	restored := Record{HardState: &raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(5))}, Restored: true}
	for want, records := range map[string][]Record{
		"commit 0:":                     nil,
		"commit 4: 2@1 3@1 4@2 5@2 6@2": {write(1, 2, 5, 10), write(2, 4, 4, 10), write(2, 5, 6, 10)},
		"commit 5:":                     {write(1, 2, 9, 10), restored},
		"commit 5: 6@3":                 {write(1, 2, 9, 10), restored, write(3, 6, 6, 10)},
		"commit 8: 9@1":                 {write(1, 2, 3, 10), write(1, 9, 9, 10)},
	} {
		d := on(disk.NewMemory())
		must(t, create(t, d, records...).Close())
		s, got := open(t, d)
		if describe(got) != want {
			t.Errorf("got %q, want %q", describe(got), want)
		}
		must(t, s.Close())
	}
}

func TestTrimKeepsLaterEntriesAndTheNewestRecord(t *testing.T) {
	for through, wantFirst := range map[uint64]uint64{1: 2, 4: 4, 5: 6, 100: 6} {
		d := on(disk.NewMemory())
		s := create(t, d, write(1, 2, 3, 4000), write(1, 4, 5, 4000), write(1, 6, 7, 4000))
		must(t, errors.Join(s.Trim(through), s.Close()))
		got, err := read(d)
		if must(t, err); got.Entries[0].GetIndex() != wantFirst {
			t.Errorf("trimmed through %d: %s, want it to start at %d", through, describe(got), wantFirst)
		}
	}
}

func TestCreateRefusesToReplaceALog(t *testing.T) {
	d := on(disk.NewMemory())
	must(t, d.Create())
	if err := d.Create(); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("got %v", err)
	}
}

func TestAnAppendCostsOneSync(t *testing.T) {
	files, syncs := disk.NewMemory(), 0
	s := create(t, Dir{FS: files, Path: "log"})
	files.Before = func(op disk.Op, _ string) error {
		if op == disk.OpSync || op == disk.OpSyncDir {
			syncs++
		}
		return nil
	}
	for i := range uint64(1000) {
		must(t, s.Append(write(1, 2*i+1, 2*i+1, 100), write(1, 2*i+2, 2*i+2, 100)))
	}
	if syncs != 1000 {
		t.Fatalf("1000 appends took %d syncs", syncs)
	}
}

func TestAnElectionWaitsForNoSeal(t *testing.T) {
	files, syncs := disk.NewMemory(), 0
	s := create(t, on(files), write(1, 1, 1, 9<<10))
	files.Before = func(op disk.Op, _ string) error {
		if op == disk.OpSync || op == disk.OpSyncDir {
			syncs++
		}
		return nil
	}
	must(t, s.Append(Record{HardState: write(2, 2, 2, 0).HardState}))
	must(t, s.Append(write(2, 2, 3, 10)))
	if syncs != 2 {
		t.Fatalf("a vote and a first append to a full segment took %d syncs", syncs)
	}
	if must(t, s.Append(write(2, 4, 4, 10))); syncs == 3 {
		t.Fatal("the full segment is still not sealed")
	}
}
