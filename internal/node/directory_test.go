package node

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
)

func TestWhatADeadProcessLeftInTheDirectoryIsSyncedBeforeItIsUsed(t *testing.T) {
	files := disk.NewMemory()
	if err := disk.MakeDir(files, "/data"); err != nil {
		t.Fatal(err)
	}
	if _, err := files.Create("/data/" + identityFile); err != nil {
		t.Fatal(err)
	}
	if _, err := openDirectory(files, "/data"); err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(20) {
		if _, err := files.AfterPowerCut(rand.New(rand.NewPCG(seed, 0))).Stat("/data/" + identityFile); err != nil {
			t.Fatal(err)
		}
	}
}
