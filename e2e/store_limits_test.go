package e2e_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func startOnALimitedStore(t *testing.T) (cluster, *fault.Rig) {
	need.Long(t)
	t.Parallel()
	config := local.Config{Writers: 3}
	rig := fault.Attach(&config, fault.Layers{Bucket: true})
	t.Cleanup(rig.Close)
	return start(t, config), rig
}

func TestTheRunbookLeadsOutOfAFullBucket(t *testing.T) {
	c, rig := startOnALimitedStore(t)
	c.write("wind", readings(hoursAgo(20*24), 90))
	old, recent := c.files("wind"), readings(hoursAgo(2), 90)
	c.write("wind", recent)
	store := c.objects()
	rig.Bucket.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusInsufficientStorage, Match: func(r fault.Request) bool {
		_, err := store.GetRange(c.ctx(), old[0].Key, 0, 1)
		return r.Method == http.MethodPut && err == nil
	}})
	c.eventually("status names the cause", func(context.Context) error { return c.try("status").is(3, "The bucket is full.") })

	var keys []string
	for line := range strings.Lines(c.keelson("files", "wind", "--to", hoursAgo(10*24).Format(time.RFC3339))) {
		if key, _, _ := strings.Cut(line, " "); strings.Contains(key, "/") {
			keys = append(keys, key)
		}
	}
	c.check(store.Delete(c.ctx(), keys))
	c.eventually("writes are saved again", func(ctx context.Context) error { return c.postLines(ctx, c.leader(), lineProtocol("later", recent)) })
	c.keelson("policy", "retention", "wind", "10d", "--yes")
	c.eventually("the table is whole again", func(ctx context.Context) error {
		return holdsExactly(ctx, c.client(c.leader()), "wind", time.Second, recent)
	})
	c.eventually("status is green", func(context.Context) error { return c.try("status").is(0) })
}

func TestTheRunbookLeadsOutOfACapOnVersions(t *testing.T) {
	c, rig := startOnALimitedStore(t)
	var full atomic.Bool
	full.Store(true)
	rig.Bucket.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusInternalServerError, Match: func(r fault.Request) bool {
		rewrites := r.Method == http.MethodPut && (r.IfMatch != "" || strings.HasSuffix(r.Key, "_keelson/head")) // Such a store still serves reads.
		return full.Load() && rewrites && !strings.HasSuffix(r.Key, ".trial")
	}})
	points := readings(hoursAgo(2), 90)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.eventually("status names the cause", func(ctx context.Context) error {
		for _, writer := range c.Running() {
			c.check(c.postLines(ctx, writer, lineProtocol("wind", points)))
		}
		return c.try("status").is(3, "takes new objects, but no rewrite")
	})

	full.Store(false) // The old versions have been deleted.
	c.awaitRollups(c.client(c.leader()), "wind_1m", points)
	c.eventually("status is green", func(context.Context) error { return c.try("status").is(0) })
}
