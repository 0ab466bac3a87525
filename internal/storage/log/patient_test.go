package log

import (
	"syscall"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// Each call that needs space or a file descriptor fails once, as segments are made, sealed and trimmed.
func TestALogOnAPatientDiskOutlastsEveryShortage(t *testing.T) {
	files, repeating := disk.NewMemory(), false
	shortages := map[disk.Op]error{disk.OpCreate: syscall.EMFILE, disk.OpWrite: syscall.ENOSPC, disk.OpSync: syscall.ENOSPC, disk.OpRename: syscall.ENOSPC, disk.OpSyncDir: syscall.ENFILE}
	files.Before = func(op disk.Op, _ string) error {
		if repeating {
			return nil
		}
		return shortages[op]
	}
	s := create(t, on(disk.Patient{FS: files, Persist: func(call func() error) error {
		err := call()
		if disk.Lacking(err) {
			repeating = true
			err = call()
			repeating = false
		}
		return err
	}}))
	var records []Record
	for index := uint64(1); index <= 10; index++ {
		records = append(records, write(1, index, index, 3000))
		must(t, s.Append(records[index-1]))
	}
	must(t, s.Trim(5))
	got, err := read(on(files.AfterPowerCut(disk.KeepNothing{})))
	if err != nil || !holds(got, sum(records...), 5) {
		t.Errorf("got %s, %v", describe(got), err)
	}
}
