package s3server

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// versionBody is small or large by turns, so that a key moves between the index and a blob.
func versionBody(version int64) string {
	return strconv.FormatInt(version, 10) + " " + large[:version%2*int64(len(large))]
}

// Whatever a client was told, by a write's reply or by a read, must outlast a power loss.
func TestPowerLossKeepsWhatClientsSaw(t *testing.T) {
	fs := vfs.NewCrashableMem()
	slowSyncs := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	h := harnessOn(t, slowSyncs)
	var seen [4]atomic.Int64 // for each key, the newest version that any client knows of
	var stop atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop.Store(true)
	for key := range seen {
		path := fmt.Sprint("/bkt/", key)
		h.want("200", "PUT "+path, versionBody(0))
		clients.Go(func() {
			for version := int64(1); !stop.Load(); version++ {
				h.want("200", "PUT "+path, versionBody(version))
				seen[key].Store(version)
			}
		})
		clients.Go(func() {
			for !stop.Load() {
				seen[key].Store(h.readVersion(path))
			}
		})
	}
	for round := range 40 {
		t.Run(strconv.Itoa(round), func(t *testing.T) {
			var floor [len(seen)]int64
			for key := range seen {
				floor[key] = seen[key].Load()
			}
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: round % 2 * 50, RNG: rand.New(rand.NewPCG(1, uint64(round)))}
			after, blobs := harnessOn(t, fs.CrashClone(crash)), 0
			for key := range seen {
				version := after.readVersion(fmt.Sprint("/bkt/", key))
				if blobs += int(version % 2); version < floor[key] {
					t.Errorf("key %d went back from version %d to %d", key, floor[key], version)
				}
			}
			after.wantBlobs(blobs)
		})
	}
}

func (h harness) readVersion(path string) int64 {
	reply := h.do("GET "+path, "")
	number, _, _ := strings.Cut(reply.Body.String(), " ")
	version, _ := strconv.ParseInt(number, 10, 64)
	if reply.Code != http.StatusOK || reply.Body.String() != versionBody(version) {
		h.Errorf("%s: got %d %.60q, which is no whole version", path, reply.Code, reply.Body)
	}
	return version
}

func TestPowerLossKeepsDeletesAndBuckets(t *testing.T) {
	fs := vfs.NewCrashableMem()
	h := harnessOn(t, fs)
	h.want("200", "PUT /other", "")
	h.want("200", "PUT /other/k", large)
	h.want("204", "DELETE /other/k", "")
	after := harnessOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	after.want("404 NoSuchKey", "GET /other/k", "")
	after.wantBlobs(0)
}

func TestOpenRefusesADirectoryItCannotTrust(t *testing.T) {
	for reason, spoil := range map[string]func(dir string) error{
		"format 2":       func(dir string) error { return os.WriteFile(dir+"/FORMAT", []byte("keelson bucket format 2\n"), 0o600) },
		"no FORMAT":      func(dir string) error { return os.Remove(dir + "/FORMAT") },
		"does not exist": func(dir string) error { return os.RemoveAll(dir + "/index") },
	} {
		cfg := Config{Dir: t.TempDir(), Credentials: testKey, Buckets: []string{"bkt"}}
		server, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		h := harness{TB: t, Server: server}
		h.want("200", "PUT /bkt/k", large)
		if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("a second server got %v", err)
		}
		if err := server.Close(); err != nil || spoil(cfg.Dir) != nil {
			t.Fatal("cannot prepare the directory: ", err)
		}
		h.want("503", "GET /bkt/k", "")
		if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a refusal with %q", err, reason)
		}
		if blobs, _ := filepath.Glob(cfg.Dir + "/blobs/*"); len(blobs) != 1 {
			t.Errorf("%s: the refusal left %d blobs", reason, len(blobs))
		}
	}
}
