package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestADamagedBootTimeVouchesForNothing(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := newSite(t, bucket.NewMemory(time.Now), 1)
	c.uptime = func() (string, time.Duration) { return "boot", 0 }
	c.start("w1", model.Writer)
	path, sound := filepath.Join(c.dir, "w1", "boot.json"), []byte(nil)
	c.await("it has noted when the machine booted", func() bool { sound, _ = os.ReadFile(path); return sound != nil })
	c.stop("w1")
	damaged := bytes.Replace(sound, []byte(`"began":"1`), []byte(`"began":"3`), 1)
	c.must(os.WriteFile(path, damaged, 0o600))
	c.start("w1", model.Writer)
	c.await("it has noted that again", func() bool { now, _ := os.ReadFile(path); return !bytes.Equal(now, damaged) })
}
