package log

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// paged is a log as a node has it, but for the size of its segments.
func paged(files disk.FS) Dir {
	d := on(files)
	d.SegmentBytes, d.PageBytes = 8*defaultPageBytes, 0
	return d
}

// At each sync, the power fails and spoils one of the pages that were being written, with zeros, with
// noise, or with what the disk held for another segment. The log must open, and go on working.
func TestAPowerCutThatSpoilsAPageLosesNothingSynced(t *testing.T) {
	t.Run("a seal has its own sync", func(t *testing.T) { spoilEachPage(t, false) })
	t.Run("it shares one", func(t *testing.T) { spoilEachPage(t, true) })
}

func spoilEachPage(t *testing.T, sharesSeals bool) {
	files, noise := disk.NewMemory(), make([]byte, defaultPageBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	first := write(1, 1, 1, 60)
	s, saved, spoiled := create(t, paged(files), first), []Record{first}, 0
	stale := filesOf(t, files)["log/0000000000000001.segment"][defaultPageBytes:][:defaultPageBytes]
	var writing Record
	files.Before = func(op disk.Op, file string) error {
		if op != disk.OpSync {
			return nil
		}
		durable := files.AfterPowerCut(disk.KeepNothing{})
		before, after := filesOf(t, durable)[file], filesOf(t, files)[file]
		for at := 0; len(before) > 0 && at+defaultPageBytes <= len(after); at += defaultPageBytes {
			if at+defaultPageBytes <= len(before) && bytes.Equal(before[at:][:defaultPageBytes], after[at:][:defaultPageBytes]) {
				continue
			}
			for _, page := range [][]byte{make([]byte, defaultPageBytes), noise, stale} {
				cut := durable.Clone()
				must(t, disk.WriteFile(cut, file, bytes.NewReader(slices.Concat(after[:at], page, after[at+defaultPageBytes:]))))
				reopened, got := open(t, paged(cut))
				if !holds(got, sum(saved...), 0) && !holds(got, sum(append(slices.Clip(saved), writing)...), 0) {
					t.Fatalf("with byte %d of %s spoiled, got %s", at, file, describe(got))
				}
				must(t, errors.Join(reopened.Append(writing), reopened.Close()))
				if got, err := read(paged(cut)); err != nil || !holds(got, sum(append(slices.Clip(saved), writing)...), 0) {
					t.Fatalf("after byte %d of %s was spoiled, got %s, %v", at, file, describe(got), err)
				}
				spoiled++
			}
		}
		return nil
	}
	for index := uint64(2); index < 20; index++ {
		if sharesSeals {
			s.ShareSeals()
			must(t, s.Prepare())
		}
		writing = write(1, index, index, []int{60, 600, 5000}[index%3])
		must(t, s.Append(writing))
		saved = append(saved, writing)
	}
	if spoiled < 100 {
		t.Fatalf("only %d pages were spoiled", spoiled)
	}
}

func TestTheSurplusBoundsALogOfSmallBatches(t *testing.T) {
	files := disk.NewMemory()
	s := create(t, paged(files))
	for index := uint64(1); index <= 200; index++ {
		must(t, errors.Join(s.Append(write(1, index, index, 10)), s.Trim(s.Surplus())))
	}
	if segments := len(filesOf(t, files)) - 1; segments != keptSegments {
		t.Errorf("the log has %d segments", segments)
	}
}

// The first cut loses the mark of the last batch. The second comes as the log opens, and spoils all that is being written.
func TestASecondPowerCutSpoilsNoSyncedBatch(t *testing.T) {
	files, records := disk.NewMemory(), []Record{write(1, 1, 1, 60), write(1, 2, 2, 60)}
	create(t, paged(files), records...)
	files = files.AfterPowerCut(disk.KeepNothing{})
	if _, err := read(paged(spoilingDisk{files})); err == nil {
		t.Fatal("the log has opened with no sync")
	}
	got, err := read(paged(files.Clone()))
	if err != nil || !holds(got, sum(records...), 0) {
		t.Errorf("got %s, %v", describe(got), err)
	}
}

// spoilingDisk writes noise, and loses its power at the first sync of a file.
type spoilingDisk struct{ disk.FS }

type spoilingFile struct{ disk.File }

func (d spoilingDisk) Create(path string) (disk.File, error) {
	file, err := d.FS.Create(path)
	return spoilingFile{file}, err
}

func (d spoilingDisk) Open(path string) (disk.File, error) {
	file, err := d.FS.Open(path)
	return spoilingFile{file}, err
}

func (f spoilingFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.File.WriteAt(bytes.Repeat([]byte{0xA5}, len(data)), offset)
}

func (spoilingFile) Sync() error { return errors.New("the power has failed") }
