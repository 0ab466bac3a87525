package log

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

func opensSpoiled(t *testing.T, files *disk.Memory) bool {
	s, _ := open(t, on(files))
	must(t, s.Close())
	return s.Spoiled()
}

func TestASpoiledLastBatchIsADoubtAfterAPowerCut(t *testing.T) {
	const last = "log/0000000000000003.segment"
	sound, _ := threeSegments(t)
	sound = sound.AfterPowerCut(disk.KeepNothing{})
	for name, spoil := range map[string]func(batch []byte){
		"a byte":                func(batch []byte) { batch[100] ^= 0xFF },
		"a guard":               func(batch []byte) { batch[0] ^= 0x0F },
		"noise":                 func(batch []byte) { _, _ = rand.NewChaCha8([32]byte{}).Read(batch) },
		"zeros inside a sector": func(batch []byte) { clear(batch[1:400]) },
		"a byte behind a blank": func(batch []byte) { clear(batch[:disk.SectorSize]); batch[disk.SectorSize+100] ^= 0xFF },
	} {
		files, data := sound.Clone(), filesOf(t, sound)[last]
		spoil(data[4096:])
		must(t, disk.WriteFile(files, last, bytes.NewReader(data)))
		for range 2 {
			if !opensSpoiled(t, files) {
				t.Errorf("%s: the batch is dropped with no doubt", name)
			}
			files = files.AfterPowerCut(disk.KeepNothing{})
		}
		s, _ := open(t, on(files))
		must(t, s.Settle())
		if opensSpoiled(t, files.AfterPowerCut(disk.KeepNothing{})) {
			t.Errorf("%s: the doubt has come back", name)
		}
	}
}

// The power fails at each step of the Open that finds the batch.
func TestNoPowerCutLosesTheDoubtOfASpoiledBatch(t *testing.T) {
	const last = "log/0000000000000003.segment"
	files, _ := threeSegments(t)
	files = files.AfterPowerCut(disk.KeepNothing{})
	data, random := filesOf(t, files)[last], rand.New(rand.NewPCG(1, 2))
	data[4096+100] ^= 0xFF
	must(t, disk.WriteFile(files, last, bytes.NewReader(data)))
	files.Before = func(op disk.Op, name string) error {
		for range 20 {
			if !opensSpoiled(t, files.AfterPowerCut(random)) {
				t.Fatalf("it is lost by a power cut before %s of %s", op, name)
			}
		}
		return nil
	}
	opensSpoiled(t, files)
}
