package snapshot

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func largestTable(v *state.View) []model.File {
	return slices.Collect(v.Files(model.Selection{Table: "table-000", Span: model.AllTime()}))
}

// busy returns a log whose state has files, remembered ids and tombstones.
func busy(t testing.TB, files int) *statetest.Log {
	l := statetest.New(t)
	l.Fill(files)
	doomed := largestTable(l.State.View())
	l.Commit(l.Traffic(3), doomed[:min(len(doomed)/2, model.MaxChangeFiles)])
	return l
}

func streamOf(t testing.TB, v *state.View) []byte {
	var stream bytes.Buffer
	check(t, Write(&stream, v))
	return stream.Bytes()
}

func mustHold(t *testing.T, dir Dir, want *state.View) {
	t.Helper()
	loaded, err := dir.Load()
	check(t, err)
	if got := loaded.View(); got.Hash() != want.Hash() || !reflect.DeepEqual(largestTable(got), largestTable(want)) {
		t.Fatalf("loaded index %d, which differs from what was saved at %d", got.Position().Index, want.Position().Index)
	}
}

func size(packs []*logpb.Pack) (total int) {
	for _, pack := range packs {
		total += int(pack.Bytes)
	}
	return total
}

func TestSavesAreIncrementalAndStayBounded(t *testing.T) {
	need.Long(t)
	l := busy(t, 300_000)
	dir := Dir{FS: disk.OS{}, Path: filepath.Join(t.TempDir(), "snapshot")}
	if _, err := dir.Load(); !errors.Is(err, ErrNone) {
		t.Fatalf("an absent directory gave %v", err)
	}
	check(t, dir.Save(l.State.View()))
	for round := range 40 {
		base, err := dir.Manifest()
		check(t, err)
		l.Commit(l.Traffic(1+round*round*5), nil)
		if _, packs := Plan(l.State.View(), base); round == 0 && (len(packs) != 1 || int(packs[0].entry.Bytes) > size(base.packs)/50) {
			t.Fatalf("one new file makes %d packs, the first of %d bytes", len(packs), packs[0].entry.Bytes)
		}
		check(t, dir.Save(l.State.View()))
	}
	mustHold(t, dir, l.State.View())

	saved, err := dir.Manifest()
	check(t, err)
	whole, _ := Plan(l.State.View(), nil)
	entries, err := os.ReadDir(dir.Path)
	check(t, err)
	if size(saved.packs) > size(whole.packs)*3/2 || len(entries) != len(saved.packs)+1 || len(saved.packs) > 2*maxSmallPacks {
		t.Fatalf("%d files and %d packs hold %d bytes, for a state of %d", len(entries), len(saved.packs), size(saved.packs), size(whole.packs))
	}
}

func TestLoadedStateSharesPartsWithItsSource(t *testing.T) {
	l := busy(t, 20_000)
	follower, err := Read(bytes.NewReader(streamOf(t, l.State.View())))
	check(t, err)
	l.Observe = func(e state.Entry) { follower.Apply(e) }
	l.Fill(20_000)
	base, _ := Plan(l.State.View(), nil)
	if _, packs := Plan(follower.View(), base); len(packs) != 0 {
		t.Fatalf("the follower would write %d packs of its own", len(packs))
	}
}

func TestFailedSaveKeepsTheOldSnapshot(t *testing.T) {
	l := busy(t, 2000)
	dir, old := Dir{FS: disk.OS{}, Path: t.TempDir()}, l.State.View()
	check(t, dir.Save(old))
	l.Fill(20_000)
	check(t, os.Mkdir(dir.file(manifestName+".tmp"), 0o700))
	if dir.Save(l.State.View()) == nil {
		t.Fatal("the save did not fail")
	}
	mustHold(t, dir, old)
}

func TestMissingPackIsDamageAndTheNextSaveMendsIt(t *testing.T) {
	view, dir := busy(t, 2000).State.View(), Dir{FS: disk.OS{}, Path: t.TempDir()}
	check(t, dir.Save(view))
	check(t, os.Remove(dir.file(dir.base().Packs()[0])))
	if _, err := dir.Load(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	check(t, dir.Save(view))
	mustHold(t, dir, view)
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	stream := streamOf(t, busy(t, 20).State.View())
	for i := range stream {
		want := ErrDamaged
		if len(magic) <= i && i < len(magic)+4 {
			want = ErrVersion
		}
		flipped := bytes.Clone(stream)
		flipped[i] ^= 0x10
		if _, err := Read(bytes.NewReader(flipped)); !errors.Is(err, want) {
			t.Fatalf("flipping byte %d gave %v", i, err)
		}
		if _, err := Read(bytes.NewReader(stream[:i])); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cutting at byte %d gave %v", i, err)
		}
	}
}

func TestAFlippedFormatIsToldFromANewerOne(t *testing.T) {
	for at, want := range map[level.Level]error{level.One: ErrDamaged, level.Newest: ErrDamaged, level.Newest + 1: ErrVersion} {
		manifest, _ := Plan(statetest.GenesisAt(at).View(), nil)
		for bit := range 32 {
			data, err := manifest.Encode()
			check(t, err)
			if at <= level.Newest {
				data[len(magic)+bit/8] ^= 1 << (bit % 8)
			}
			if _, err := ParseManifest(data); !errors.Is(err, want) {
				t.Fatalf("level %d, bit %d: %v", at, bit, err)
			}
			data[len(data)-1] ^= 1
			if _, err := ParseManifest(data); !errors.Is(err, ErrDamaged) {
				t.Fatalf("level %d, bit %d and one of the body: %v", at, bit, err)
			}
		}
	}
}

func TestAStateThatIsLoadedBesideAnOlderOneSharesItsBlocks(t *testing.T) {
	l := busy(t, 50_000)
	held, err := Read(bytes.NewReader(streamOf(t, l.State.View())))
	check(t, err)
	held.Follow()
	before := streamOf(t, held.View())
	l.Commit(l.Traffic(100), largestTable(l.State.View())[:10])
	loaded, err := ReadBeside(bytes.NewReader(streamOf(t, l.State.View())), held.View(), math.MaxUint64)
	check(t, err)
	if !bytes.Equal(streamOf(t, loaded.View()), streamOf(t, l.State.View())) || !bytes.Equal(before, streamOf(t, held.View())) {
		t.Fatal("the new state is not the one that was sent, or the old one has changed")
	}
	old, all, copied := map[*byte]bool{}, 0, 0
	for outline := range held.View().Catalog().Records().Outlines() {
		run := outline.Stored()
		old[&run.Block.Data[0]] = true
	}
	for outline := range loaded.View().Catalog().Records().Outlines() {
		run := outline.Stored()
		if all += len(run.Block.Data); !old[&run.Block.Data[0]] {
			copied += len(run.Block.Data)
		}
	}
	if copied > all/10 {
		t.Errorf("%d of %d bytes are held twice", copied, all)
	}
}

func TestReadStopsAtTheEndOfTheSnapshot(t *testing.T) {
	r := bytes.NewReader(append(streamOf(t, statetest.Genesis().View()), "more"...))
	if _, err := Read(r); err != nil || r.Len() != len("more") {
		t.Fatalf("%d bytes are left: %v", r.Len(), err)
	}
}

func TestSnapshotWithAVotingReaderIsRefused(t *testing.T) {
	members := statetest.Genesis().View().Roster()
	members.Members = append(members.Members, roster.Member{ID: 2, Name: "reader-1", Role: model.Reader, Address: "127.0.0.1:7402", Seat: roster.Voter})
	if _, err := Read(bytes.NewReader(streamOf(t, state.New(members).View()))); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(streamOf(f, busy(f, 20).State.View()))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if s, err := Read(bytes.NewReader(stream)); err == nil {
			streamOf(t, s.View())
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrVersion) {
			t.Fatalf("an unnamed error: %v", err)
		}
	})
}

// FuzzLoad mends the checksums, to reach the decoders behind them.
func FuzzLoad(f *testing.F) {
	manifest, packs := Plan(busy(f, 20).State.View(), nil)
	data, err := manifest.Encode()
	check(f, err)
	f.Add(data[headerBytes:], packs[0].Bytes())
	f.Fuzz(func(t *testing.T, body, content []byte) {
		manifest, err := ParseManifest(frame(formatOf(level.Newest), body))
		if err == nil {
			for _, pack := range manifest.packs {
				pack.Checksum = xxhash.Sum64(content)
			}
			_, err = manifest.Load(t.Context(), machine.System(), 1, func(context.Context, *logpb.Pack, []byte) ([]byte, error) { return content, nil })
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("an unnamed error: %v", err)
		}
	})
}

func TestTheHeaderGivesTheLevel(t *testing.T) {
	for at, want := range map[level.Level]byte{level.One: 4, level.Two: 5, level.Three: 6, level.Four: 7, level.Five: 8, level.Six: 9} {
		stream := streamOf(t, statetest.GenesisAt(at).View())
		if format := stream[len(magic)]; format != want {
			t.Errorf("level %d has format %d, want %d", at, format, want)
		}
		stream[len(magic)] = 4 + (want-3)%3 // another level's
		if _, err := Read(bytes.NewReader(stream)); !errors.Is(err, ErrDamaged) {
			t.Errorf("level %d under the other format gave %v", at, err)
		}
	}
	if _, err := Read(bytes.NewReader(streamOf(t, statetest.GenesisAt(level.Newest+1).View()))); !errors.Is(err, ErrVersion) {
		t.Errorf("a later level gave %v", err)
	}
}

type fullDisk struct{ disk.FS }

func (fullDisk) Free(string) (int64, error) { return logReserve, nil }

func TestASnapshotThatWouldFillTheDiskIsNotBegun(t *testing.T) {
	files := disk.NewMemory()
	err := Dir{FS: fullDisk{files}, Path: "snapshot"}.Save(statetest.Genesis().View())
	if !errors.Is(err, disk.ErrNoRoom) || disk.Holds(files, "snapshot") {
		t.Errorf("got %v, or something was written", err)
	}
}
