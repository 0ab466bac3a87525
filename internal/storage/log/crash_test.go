package log

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

// history drives a log through faults, and knows what it must hold.
type history struct {
	t     *rapid.T
	files *disk.Memory
	store *Store
	// pageBytes is that of the next process, so that one log has batches of each layout.
	pageBytes int
	// saved were acknowledged or read back. The batch in doubt may be there too.
	saved, inDoubt []Record
	trimmed        uint64

	random *rand.Rand
	// fuse counts the changes of the disk down to the one that fails.
	fuse   int
	cut    bool
	frozen *disk.Memory // what a power cut left
}

func (h *history) before(disk.Op, string) error {
	if h.fuse--; h.fuse == 0 {
		if h.cut {
			h.frozen = h.files.AfterPowerCut(h.random)
		}
		return syscall.EIO
	}
	if h.frozen != nil {
		return syscall.EIO
	}
	return nil
}

// arm draws the next fault: a power cut, or one failed call after which the process restarts.
func (h *history) arm() {
	fuse, cut := rapid.IntRange(1, 60).Draw(h.t, "fuse"), rapid.Bool().Draw(h.t, "cut")
	h.pageBytes = rapid.SampledFrom([]int{disk.SectorSize, defaultPageBytes}).Draw(h.t, "page")
	if h.frozen != nil {
		h.files = h.frozen
	}
	h.files.Before, h.fuse, h.cut, h.frozen = h.before, fuse, cut, nil
}

// failed checks that an error is the one that was planted.
func (h *history) failed(err error) bool {
	if err != nil && (!errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged)) {
		h.t.Fatalf("a fault of the disk gave %v", err)
	}
	return err != nil
}

// reopen checks what the log holds, and that all of it would survive a power cut.
func (h *history) reopen() (opened bool) {
	d := on(h.files)
	d.PageBytes = h.pageBytes
	peeked, spoiled, unread := d.Read()
	store, got, err := d.Open()
	if h.failed(err) {
		return false
	}
	if unread != nil || spoiled || describe(peeked) != describe(got) {
		h.t.Fatalf("Read gives %s, spoiled: %v, %v, and Open %s", describe(peeked), spoiled, unread, describe(got))
	}
	if store.Spoiled() {
		h.t.Fatal("a torn write is taken for a spoiled one")
	}
	if with := slices.Concat(h.saved, h.inDoubt); holds(got, sum(with...), h.trimmed) {
		h.saved = with
	}
	h.store, h.inDoubt = store, nil
	if rapid.Bool().Draw(h.t, "shares seals") {
		store.ShareSeals()
	}
	if want := sum(h.saved...); !holds(got, want, h.trimmed) {
		h.t.Fatalf("got %s, want %s trimmed through %d", describe(got), describe(want), h.trimmed)
	}
	if after, err := read(on(h.files.AfterPowerCut(disk.KeepNothing{}))); err != nil || !holds(after, got, h.trimmed) {
		h.t.Fatalf("Open returned %s, but a power cut left %s, %v", describe(got), describe(after), err)
	}
	return true
}

// drawBatch returns what Raft might write next. Each record has a term of its own.
func (h *history) drawBatch() (batch []Record) {
	for range rapid.IntRange(1, 3).Draw(h.t, "records") {
		all := slices.Concat(h.saved, batch)
		next := h.trimmed + 1
		if entries := sum(all...).Entries; len(entries) > 0 {
			last := entries[len(entries)-1].GetIndex()
			next = max(next, entries[0].GetIndex(), last+1-min(last, rapid.Uint64Range(0, 2).Draw(h.t, "replaced")))
		}
		size := rapid.SampledFrom([]int{0, 50, 480, 3000}).Draw(h.t, "size")
		r := write(uint64(len(all)+1), next, next+rapid.Uint64Range(0, 3).Draw(h.t, "entries")-1, size)
		r.Restored = rapid.IntRange(0, 30).Draw(h.t, "restored") == 30
		batch = append(batch, r)
	}
	return batch
}

func (h *history) step() error {
	switch choice := rapid.IntRange(0, 10).Draw(h.t, "step"); {
	case choice == 10:
		return h.store.Prepare()
	case choice >= 7:
		h.trimmed = max(h.trimmed, sum(h.saved...).HardState.GetCommit())
		return h.store.Trim(h.trimmed)
	}
	h.inDoubt = h.drawBatch()
	err := h.store.Append(h.inDoubt...)
	if err == nil {
		h.saved, h.inDoubt = append(h.saved, h.inDoubt...), nil
	}
	return err
}

func TestFaultsLoseNothingThatWasSaved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := &history{t: t, files: disk.NewMemory(), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		must(t, on(h.files).Create())
		h.files = h.files.AfterPowerCut(h.random)
		for range 8 {
			if h.arm(); !h.reopen() {
				continue
			}
			for range 30 {
				if h.failed(h.step()) {
					break
				}
			}
			h.failed(h.store.Close())
		}
		h.arm()
		h.files.Before = nil
		h.reopen()
		must(t, h.store.Close())
	})
}

func TestAfterOneFailureEveryCallFails(t *testing.T) {
	for _, failing := range []disk.Op{disk.OpWrite, disk.OpSync} {
		files := disk.NewMemory()
		var armed atomic.Bool
		files.Before = func(op disk.Op, _ string) error {
			if op == failing && armed.Swap(false) {
				return syscall.ENOSPC
			}
			return nil
		}
		s := create(t, on(files))
		armed.Store(true)
		for i, err := range []error{s.Append(write(1, 1, 1, 10)), s.Append(write(1, 2, 2, 10)), s.Trim(1), s.Prepare()} {
			if !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("call %d after a failed %s gave %v", i, failing, err)
			}
		}
		must(t, s.Close())
	}
}

// A crash can leave the last segment empty, and the only hard state in the one before it.
func TestTrimKeepsTheNewestRecordBeforeAnEmptySegment(t *testing.T) {
	files, newest := disk.NewMemory(), write(1, 1, 3, 4000)
	s := create(t, on(files), newest)
	var crashed *disk.Memory
	files.Before = func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			crashed = files.AfterPowerCut(disk.KeepNothing{})
		}
		return nil
	}
	must(t, s.Append(write(1, 4, 4, 10)))
	s, _ = open(t, on(crashed))
	must(t, errors.Join(s.Trim(3), s.Close()))
	if got, err := read(on(crashed)); err != nil || !holds(got, sum(newest), 0) {
		t.Fatalf("got %s, %v", describe(got), err)
	}
}

// The second batch is as long as the first, and gets as far as the sector that the first one lost.
func TestTwoTornBatchesDoNotAddUpToOne(t *testing.T) {
	const file, start = "log/0000000000000001.segment", 4096
	files := disk.NewMemory()
	must(t, on(files).Create())
	for _, lost := range []int{0, 1} {
		s, _ := open(t, on(files))
		old := slices.Concat(filesOf(t, files)[file], make([]byte, 2*disk.SectorSize))
		must(t, errors.Join(s.Append(write(uint64(lost+1), 1, 1, 700)), s.Close()))
		kept := start + (1-lost)*disk.SectorSize
		copy(old[kept:], filesOf(t, files)[file][kept:][:disk.SectorSize])
		must(t, disk.WriteFile(files, file, bytes.NewReader(old)))
	}
	if got, err := read(on(files)); err != nil || len(got.Entries) > 0 {
		t.Fatalf("got %s, %v", describe(got), err)
	}
}
