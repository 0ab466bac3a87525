package log

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// withSharedSeals returns a log of three batches to a segment, and the most syncs that any of them took.
func withSharedSeals(t *testing.T, batches uint64) (files *disk.Memory, records []Record, mostSyncs int) {
	files = disk.NewMemory()
	d := on(files)
	d.SegmentBytes = 4096 + 2*disk.SectorSize
	s, syncs := create(t, d), 0
	s.ShareSeals()
	files.Before = func(op disk.Op, _ string) error {
		if op == disk.OpSync || op == disk.OpSyncDir {
			syncs++
		}
		return nil
	}
	for index := uint64(1); index <= batches; index++ {
		must(t, s.Prepare())
		records, syncs = append(records, write(1, index, index, 60)), 0
		must(t, s.Append(records[index-1]))
		mostSyncs = max(mostSyncs, syncs)
	}
	return files, records, mostSyncs
}

func TestTheEndOfASegmentCostsNoSync(t *testing.T) {
	files, records, mostSyncs := withSharedSeals(t, 10)
	if count := len(filesOf(t, files)); mostSyncs != 1 || count < 5 {
		t.Errorf("a batch took %d syncs, and there are %d files", mostSyncs, count)
	}
	got, err := read(on(files.AfterPowerCut(disk.KeepNothing{})))
	if err != nil || !holds(got, sum(records...), 0) {
		t.Errorf("got %s, %v", describe(got), err)
	}
}

func TestASharedSealLetsNoLossPassSilently(t *testing.T) {
	t.Run("the last batch has sealed a segment", func(t *testing.T) { loseEachBlock(t, 6) })
	t.Run("it has begun one", func(t *testing.T) { loseEachBlock(t, 7) })
}

func loseEachBlock(t *testing.T, batches uint64) {
	files, records, _ := withSharedSeals(t, batches)
	files = files.Clone()
	for file, data := range filesOf(t, files) {
		for loss, left := range losses(data, disk.SectorSize) {
			got, err := readWith(t, files, file, left)
			if !errors.Is(err, ErrDamaged) && (err != nil || !holds(got, sum(records...), 0)) {
				t.Errorf("%s, %s: got %s, %v", file, loss, describe(got), err)
			}
		}
	}
}
