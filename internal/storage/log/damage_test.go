package log

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// filesOf returns the log's files by path.
func filesOf(t *testing.T, files disk.FS) map[string][]byte {
	names, err := files.List("log")
	must(t, err)
	all := map[string][]byte{}
	for _, name := range names {
		all[path.Join("log", name)], err = disk.ReadFile(files, path.Join("log", name))
		must(t, err)
	}
	return all
}

// readWith reads a copy of the log in which one file is replaced, or removed if data is nil.
func readWith(t *testing.T, files *disk.Memory, file string, data []byte) (Contents, error) {
	files = files.Clone()
	if data == nil {
		must(t, files.Remove(file))
	} else {
		must(t, disk.WriteFile(files, file, bytes.NewReader(data)))
	}
	return read(on(files))
}

// threeSegments returns a log that was never closed, whose last batch takes two sectors.
func threeSegments(t *testing.T) (*disk.Memory, Contents) {
	files := disk.NewMemory()
	d := on(files)
	d.SegmentBytes = 4096 + 2*disk.SectorSize
	records := []Record{write(1, 1, 1, 60), write(1, 2, 2, 60), write(1, 3, 4, 300), write(2, 4, 4, 60), write(2, 5, 6, 300)}
	create(t, d, records...)
	return files, sum(records...)
}

// The power is cut right after the last sync, so nothing written since can vouch for the last batch.
func TestEveryFlippedBitInABatchIsDamage(t *testing.T) {
	need.Long(t)
	files, want := threeSegments(t)
	files = files.AfterPowerCut(disk.KeepNothing{})
	for file, data := range filesOf(t, files) {
		for bit := range 8 * len(data) {
			// The header holds no record: its spare mark and its padding may change without harm.
			inHeader := strings.HasSuffix(file, ".segment") && bit/8 < 4096
			if inHeader && bit/8 >= 2*disk.SectorSize && bit%64 != 0 {
				continue
			}
			data[bit/8] ^= 1 << (bit % 8)
			got, err := readWith(t, files, file, data)
			data[bit/8] ^= 1 << (bit % 8)
			if harmless := inHeader && err == nil && holds(got, want, 0); !harmless && !errors.Is(err, ErrDamaged) {
				t.Fatalf("bit %d of byte %d of %s: got %s, %v", bit%8, bit/8, file, describe(got), err)
			}
		}
	}
}

// losses returns each way in which a file can lose blocks, by name.
func losses(data []byte, step int) map[string][]byte {
	all := map[string][]byte{"removed": nil}
	for at := 0; at < len(data); at += step {
		all[fmt.Sprint("cut at ", at)] = data[:at]
		for _, length := range []int{disk.SectorSize, 4096, len(data)} {
			zeroed := bytes.Clone(data)
			clear(zeroed[at:min(at+length, len(data))])
			all[fmt.Sprint(length, " zeros at ", at)] = zeroed
		}
	}
	return all
}

func TestNoLostBlockOrFileLosesARecordSilently(t *testing.T) {
	inEachForm(t, func(t *testing.T, old bool) {
		files, want := threeSegments(t)
		if old {
			files = disk.NewMemory()
			createAtLevel1(t, files, Record{HardState: want.HardState, Entries: want.Entries})
		}
		files = files.Clone()
		for file, data := range filesOf(t, files) {
			for loss, left := range losses(data, disk.SectorSize) {
				if got, err := readWith(t, files, file, left); !errors.Is(err, ErrDamaged) && (err != nil || !holds(got, want, 0)) {
					t.Errorf("%s, %s: got %s, %v", file, loss, describe(got), err)
				}
			}
		}
		if _, err := read(on(disk.NewMemory())); !errors.Is(err, ErrDamaged) {
			t.Errorf("a missing directory: got %v", err)
		}
	})
}

// A last batch that is blank right after a power cut may never have been written.
func TestAPowerCutHidesTheLossOfOnlyTheLastBatch(t *testing.T) {
	files, want := threeSegments(t)
	files = files.AfterPowerCut(disk.KeepNothing{})
	for file, data := range filesOf(t, files) {
		for loss, left := range losses(data, disk.SectorSize) {
			got, err := readWith(t, files, file, left)
			if !errors.Is(err, ErrDamaged) && !holds(got, want, 0) && describe(got) != "commit 3: 1@1 2@1 3@1 4@2" {
				t.Errorf("%s, %s: got %s, %v", file, loss, describe(got), err)
			}
		}
	}
}

// Each record is synced alone. One bit of the file is flipped, as a crash left it.
func TestAFlippedBitDropsNoSyncedRecordSilently(t *testing.T) {
	need.Long(t)
	inEachForm(t, func(t *testing.T, old bool) {
		var records []Record
		for i := range uint64(700) {
			records = append(records, write(1, i+1, i+1, 60))
		}
		files := disk.NewMemory()
		d := on(files)
		d.SegmentBytes = 0
		if old {
			createAtLevel1(t, files, records...)
		} else {
			defer create(t, d, records...).Close()
		}
		crashed := files.Clone()
		all := filesOf(t, crashed)
		file := slices.MaxFunc(slices.Collect(maps.Keys(all)), func(a, b string) int { return len(all[a]) - len(all[b]) })
		data, noticed := all[file], 0
		for i := 50; i < len(bytes.TrimRight(data, "\x00")); i += 997 {
			data[i] ^= 1
			got, err := readWith(t, crashed, file, data)
			data[i] ^= 1
			if errors.Is(err, ErrDamaged) {
				noticed++
			} else if !holds(got, sum(records...), 0) {
				t.Errorf("byte %d of %s: got %d entries, %v", i, file, len(got.Entries), err)
			}
		}
		if noticed < 50 {
			t.Fatalf("only %d flips hit a record", noticed)
		}
	})
}

func TestEveryTornLastBatchIsDropped(t *testing.T) {
	need.Long(t)
	const sectors = 6
	files, kept := disk.NewMemory(), write(1, 1, 1, 60)
	s := create(t, on(files), kept)
	var during *disk.Memory
	files.Before = func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			during = files.Clone()
		}
		return nil
	}
	must(t, s.Append(write(1, 2, 2, 1400), write(1, 3, 3, 1400)))
	const file, start = "log/0000000000000001.segment", 4096 + disk.SectorSize
	data := filesOf(t, during)[file]
	if len(data) != start+sectors*disk.SectorSize {
		t.Fatalf("the segment has %d bytes", len(data))
	}
	check := func(what string, torn []byte) {
		if got, err := readWith(t, during, file, torn); err != nil || !holds(got, sum(kept), 0) {
			t.Fatalf("%s: got %s, %v", what, describe(got), err)
		}
	}
	for missing := 1; missing < 1<<sectors; missing++ {
		torn := bytes.Clone(data)
		for i := range sectors {
			if missing&(1<<i) != 0 {
				clear(torn[start+i*disk.SectorSize:][:disk.SectorSize])
			}
		}
		check(fmt.Sprintf("without sectors %06b", missing), torn)
	}
	for at := start; at < len(data); at++ {
		check(fmt.Sprint("cut at ", at), data[:at])
		check(fmt.Sprint("written up to ", at), append(bytes.Clone(data[:at]), make([]byte, len(data)-at)...))
		check(fmt.Sprint("written after ", at), slices.Concat(data[:start], make([]byte, at+1-start), data[at+1:]))
	}
}
