package node_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
	"github.com/tidewell-grid/keelson/model"
)

// oldSite has a bucket that a release has claimed at a level. Package e2e converts what the releases really left.
func oldSite(t *testing.T, at level.Level) *cluster {
	t.Parallel()
	store := bucket.NewMemory(time.Now)
	c := newSite(t, store, 3)
	c.must(discovery.Replace(t.Context(), store, discovery.Claim{Cluster: discovery.Cluster{ID: "old", Epoch: 1}, ExpectWriters: 3, Level: at}, ""))
	return c
}

func TestAnOldClusterServesOnlyOnceItsWritersHaveConvertedIt(t *testing.T) {
	need.Long(t)
	for at := level.Oldest; at < level.Served; at++ {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) {
			c := oldSite(t, at)
			reader := c.start("r1", model.Reader)
			c.await("the reader says what to do", func() bool { return strings.Contains(reader.Status().Waiting, "--convert") })
			unasked, err := c.open("w1", model.Writer, filepath.Join(c.dir, "w1"))
			c.must(err)
			if err := <-unasked.ended; !strings.Contains(fmt.Sprint(err), "--convert") {
				t.Fatalf("a writer that was not asked to convert ended with %v", err)
			}
			unasked.stop()

			c.converts = true
			for _, name := range []string{"w1", "w2", "w3"} {
				c.start(name, model.Writer)
			}
			c.awaitReady()
			c.save(c.leader())
			c.checkSaved()
			if members := reader.replica.Roster(); members.Level != level.Six || members.Raised != 3 {
				t.Errorf("the cluster reached level %d at index %d, and not by its first command", members.Level, members.Raised)
			}
		})
	}
}

func TestTheFlagToConvertFinishesNoRoll(t *testing.T) {
	c := oldSite(t, level.Served)
	c.converts = true
	for range 2 {
		for _, name := range []string{"w1", "w2", "w3"} {
			c.start(name, model.Writer)
		}
		c.awaitReady()
		c.save(c.leader())
		if at := c.nodes[c.leader()].replica.Roster().Level; at != level.Served {
			t.Fatalf("the cluster is at level %d", at)
		}
		for _, name := range []string{"w1", "w2", "w3"} {
			c.stop(name)
		}
	}
}

// tightDisk has room for small files, and not for the copy of a log.
type tightDisk struct{ disk.OS }

func (tightDisk) Free(string) (int64, error) { return 16 << 20, nil }

// This test's program does not import pebblelog.
func TestAConversionThatLacksItsReaderLeavesTheDirectoryToTheFirstRelease(t *testing.T) {
	refusesToConvertLevel1(t, disk.OS{}, level1.ErrNoReader)
}

func TestAConversionThatLacksRoomLeavesTheDirectoryToTheFirstRelease(t *testing.T) {
	refusesToConvertLevel1(t, tightDisk{}, disk.ErrNoRoom)
}

func refusesToConvertLevel1(t *testing.T, files disk.FS, want error) {
	c := newSettledCluster(t)
	c.stopAll()
	dir := filepath.Join(c.dir, "w1")
	path, log := filepath.Join(dir, "identity.json"), filepath.Join(dir, "log")
	stored, err := os.ReadFile(path)
	c.must(err)
	var sealed struct{ Identity json.RawMessage }
	c.must(json.Unmarshal(stored, &sealed))
	identity := regexp.MustCompile(`"version":\d+`).ReplaceAll(sealed.Identity, []byte(`"version":1`))
	stored = fmt.Appendf(nil, `{"identity":%s,"crc32":%d}`, identity, crc32.ChecksumIEEE(identity))
	c.must(errors.Join(os.WriteFile(path, stored, 0o600), os.RemoveAll(log), os.Mkdir(log, 0o700)))

	c.disk, c.converts = files, true
	writer := c.start("w1", model.Writer)
	c.await("it stops", func() bool { return len(writer.ended) > 0 })
	err = <-writer.ended
	if left, _ := os.ReadFile(path); !errors.Is(err, want) || !bytes.Equal(left, stored) {
		t.Errorf("it ended with %v, and left %s", err, left)
	}
}

func TestNoConversionStrandsThePointsThatAwaitATakeBack(t *testing.T) {
	t.Parallel()
	c := newSite(t, bucket.NewMemory(time.Now), 1)
	c.must(discovery.Replace(t.Context(), c.bucket, discovery.Claim{Cluster: discovery.Cluster{ID: "old", Epoch: 2}, ExpectWriters: 1, Level: level.Three}, ""))
	c.put("_keelson/restores/2.json", []byte(`{"start": {"epoch": 2}, "unlisted": [{"key": "rows"}]}`))
	c.put("rows", []byte("rows"))
	c.converts = true
	writer := c.start("w1", model.Writer)
	if c.serves(writer) {
		t.Fatal("it has converted the cluster")
	}
	if err := <-writer.ended; !strings.Contains(fmt.Sprint(err), "take-back") {
		t.Errorf("it ended with %v", err)
	}
	c.stopAll()
	c.must(c.bucket.Delete(t.Context(), []string{"rows"}))
	if !c.serves(c.start("w1", model.Writer)) {
		t.Error("it refuses, though nothing is left to take back")
	}
}
