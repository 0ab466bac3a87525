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

func TestAnOutageThatTheMachineRanThroughIsMadeUp(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const outage = time.Second
	c := newSite(t, bucket.NewMemory(time.Now), 1)
	c.uptime = func() (string, time.Duration) { return "boot", 0 }
	c.start("w1", model.Writer)
	c.await("it has noted when the machine booted", func() bool {
		_, err := os.Stat(filepath.Join(c.dir, "w1", "boot.json"))
		return err == nil
	})
	c.stop("w1")
	time.Sleep(outage)
	c.uptime = func() (string, time.Duration) { return "boot", time.Hour }
	restarted, n := time.Now(), c.start("w1", model.Writer)
	c.await("destructive time has caught up", func() bool {
		view := n.replica.View()
		return view != nil && view.Clock().Wall > restarted.UnixNano() && view.Clock().Lag() < outage/2
	})
}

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
