package e2e_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func (c cluster) usage(ctx context.Context) (*api.GetUsageResponse, error) {
	res, err := c.client().Usage.GetUsage(ctx, connect.NewRequest(&api.GetUsageRequest{}))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}

func TestTheUsageHasTheBytesThatAListingOfTheBucketHas(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := cluster{localtest.NewAsShipped(t, local.Config{Writers: 1, Readers: 1, TLS: true}), t, new(atomic.Int64)}
	c.check(c.Start(c.ctx()))
	for _, table := range []string{"live", "dropped", "veiled", "thinned", "held"} {
		c.write(table, newYear)
	}
	c.keelson("backup", filepath.Join(t.TempDir(), "backup"))
	c.write("dead", newYear)
	c.keelson("drop", "dropped", "--yes")
	c.keelson("policy", "retention", "veiled", "1h", "--yes")
	c.keelson("delete", "thinned", "--tag", "turbine=t1", "--from", "2026-01-01", "--to", "2026-01-03", "--yes")
	c.keelson("drop", "held", "--erase", "--yes")
	c.keelson("drop", "dead", "--erase", "--yes")

	c.eventually("each class has its bytes", func(ctx context.Context) error {
		listed := map[string]uint64{}
		for object, err := range bucket.Objects(ctx, c.objects(), "") {
			if c.check(err); strings.HasPrefix(object.Key, model.OwnPrefix) {
				listed["own"] += uint64(object.Size)
			} else if object.Size > 0 {
				listed[path.Base(path.Dir(object.Key))] += uint64(object.Size)
			}
		}
		want := map[string][4]uint64{
			"live": {listed["live"]}, "thinned": {listed["thinned"]}, "dropped": {1: listed["dropped"]}, "veiled": {1: listed["veiled"]},
			"held": {2: listed["held"]}, "dead": {3: listed["dead"]}, "own": {listed["own"]},
		}
		usage, err := c.usage(ctx)
		got := map[string][4]uint64{"own": {usage.GetOwnBytes()}}
		for _, t := range usage.GetTables() {
			got[t.Table] = [4]uint64{t.LiveBytes, t.HiddenBytes, t.HeldBytes, t.DeadBytes}
		}
		if err != nil || !maps.Equal(got, want) || len(listed) != len(want) || len(usage.Requests) != 2 {
			return fmt.Errorf("got %v from %d nodes, and the bucket has %v (%w)", got, len(usage.GetRequests()), listed, err)
		}
		return nil
	})

	token := strings.TrimSpace(c.keelson("issue", "token", "viewer", "--right", "read", "--authority", c.Credentials("authority")))
	c.try("usage", "--token", token).expect(t, 1, "needs the admin right")
	c.Node("reader-1").Kill()
	c.try("usage").expect(t, 3, "dropped", "too low", "reader-1")
}

func TestTheUsageHasTheRequestsThatTheBucketGot(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var mu sync.Mutex
	seen := map[string]uint64{}
	config := local.Config{Writers: 3, Readers: 1, Compactors: 1, Flags: shortGrace}
	rig := fault.Attach(&config, fault.Layers{Bucket: true, Observe: func(e fault.Exchange) {
		kind := "put"
		switch {
		case len(e.Deletes) > 0:
			kind = "delete"
		case e.Method == http.MethodGet && e.Key == "":
			kind = "list"
		case e.Method == http.MethodGet || e.Method == http.MethodHead:
			kind = "get"
		}
		mu.Lock()
		defer mu.Unlock()
		seen[kind]++
	}})
	t.Cleanup(rig.Close)
	c := start(t, config)
	for range 20 {
		c.write("wind", newYear)
	}
	c.keelson("query", "SELECT count(power) FROM wind")
	files := c.files("wind")
	c.keelson("drop", "wind", "--erase", "--yes")
	c.awaitGone(files)

	// The nodes go on, so the count lies between two of the store's. Only a request with no answer may or may not have arrived.
	c.eventually("the counts agree", func(ctx context.Context) error {
		mu.Lock()
		before := maps.Clone(seen)
		mu.Unlock()
		usage, err := c.usage(ctx)
		counted := map[string]uint64{}
		for _, node := range usage.GetRequests() {
			for kind, count := range node.Counts {
				counted[kind] += count
			}
		}
		mu.Lock()
		defer mu.Unlock()
		var missing uint64
		for _, kind := range []string{"put", "get", "list", "delete"} {
			n := counted[kind]
			if missing += before[kind] - min(n, before[kind]); err != nil || n == 0 || n > seen[kind] || missing > counted["unanswered"] {
				return fmt.Errorf("the nodes count %v, and the store %v before and %v after (%w)", counted, before, seen, err)
			}
		}
		t.Logf("the nodes count %v, and the store %v before and %v after", counted, before, seen)
		return nil
	})
}
