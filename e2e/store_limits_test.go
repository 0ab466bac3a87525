package e2e_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

func startOnALimitedStore(t *testing.T) (cluster, *fault.Rig) {
	need.Long(t)
	t.Parallel()
	config := local.Config{Writers: 3}
	rig := fault.Attach(&config, fault.Layers{Bucket: true})
	t.Cleanup(rig.Close)
	return start(t, config), rig
}

// fillBucket has the store refuse every upload for as long as an object exists.
func (c cluster) fillBucket(rig *fault.Rig, key string) {
	store := c.objects()
	rig.Bucket.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusInsufficientStorage, Match: func(r fault.Request) bool {
		_, err := store.GetRange(c.ctx(), key, 0, 1)
		return r.Method == http.MethodPut && err == nil
	}})
	c.eventually("status names the cause", func(context.Context) error { return c.try("status").is(3, "The bucket is full.") })
}

// soon returns the last error of a check that has not passed in several times what a landing takes.
func (c cluster) soon(check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.ctx(), 10*time.Second)
	defer cancel()
	return local.Poll(ctx, check)
}

func TestRetentionGoesOnInAFullBucket(t *testing.T) {
	c, rig := startOnALimitedStore(t)
	c.write("wind", readings(hoursAgo(20*24), 90))
	old := c.files("wind")[0]
	c.write("wind", readings(hoursAgo(2), 90))
	c.fillBucket(rig, old.Key)
	if o := c.try("policy", "retention", "wind", "10d", "--yes", "--timeout", "10s"); o.code != 0 { // It waits for the archive too.
		c.check(o.is(1, "it is saved at index"))
	}
	known.Bug(t, c.soon(func(context.Context) error {
		if slices.ContainsFunc(c.files("wind"), func(f model.File) bool { return f.ID == old.ID }) {
			return errors.New("the old file has not expired")
		}
		return nil
	}), "has not expired")
}

func TestRetentionMakesRoomUnderAStatedQuota(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const quota = 8 << 20
	c := start(t, local.Config{Writers: 3, Flags: []string{"--bucket-quota", "8MiB", "--delete-grace", "1s"}})
	post := func(ctx context.Context, at time.Time, bytes int) error {
		var lines []byte
		for len(lines) < bytes {
			lines = fmt.Appendf(lines, "wind note=%q %d\n", rand.Text(), at.UnixNano()+int64(len(lines)))
		}
		return c.postLines(ctx, c.leader(), string(lines))
	}
	var month time.Duration
	c.eventually("points are refused", func(ctx context.Context) error {
		month++ // Each write has its own, so none is merged.
		if err := post(ctx, hoursAgo(month*32*24), quota/8); err == nil || !strings.Contains(err.Error(), "quota") {
			return fmt.Errorf("a write got %w", err)
		}
		return c.try("status").is(3, "No point is written")
	})
	c.keelson("policy", "retention", "wind", "10d", "--yes")
	c.eventually("points are saved again", func(ctx context.Context) error { return post(ctx, time.Now(), 1) })
	c.eventually("status is green", func(context.Context) error { return c.try("status").is(0) })
}

func TestTheRunbookLeadsOutOfAFullBucket(t *testing.T) {
	c, rig := startOnALimitedStore(t)
	c.write("wind", readings(hoursAgo(20*24), 90))
	old, recent := c.files("wind"), readings(hoursAgo(2), 90)
	c.write("wind", recent)
	c.fillBucket(rig, old[0].Key)

	var keys []string
	for line := range strings.Lines(c.keelson("files", "wind", "--to", hoursAgo(10*24).Format(time.RFC3339))) {
		if key, _, _ := strings.Cut(line, " "); strings.Contains(key, "/") {
			keys = append(keys, key)
		}
	}
	c.check(c.objects().Delete(c.ctx(), keys))
	c.eventually("writes are saved again", func(ctx context.Context) error { return c.postLines(ctx, c.leader(), lineProtocol("later", recent)) })
	c.keelson("policy", "retention", "wind", "10d", "--yes")
	c.eventually("the table is whole again", func(ctx context.Context) error {
		return holdsExactly(ctx, c.client(c.leader()), "wind", time.Second, recent)
	})
	c.eventually("status is green", func(context.Context) error { return c.try("status").is(0) })
}

// capVersions has the store refuse every rewrite of a key.
func capVersions(rig *fault.Rig) (deleteOldVersions func()) {
	var full atomic.Bool
	full.Store(true)
	rig.Bucket.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusInternalServerError, Match: func(r fault.Request) bool {
		rewrites := r.Method == http.MethodPut && (r.IfMatch != "" || strings.HasSuffix(r.Key, "_keelson/head")) // Such a store still serves reads.
		return full.Load() && rewrites && !strings.HasSuffix(r.Key, ".trial")
	}})
	return func() { full.Store(false) }
}

func TestRollupsGoOnAtACapOnVersions(t *testing.T) {
	const mostVersions = 3
	need.Long(t)
	t.Parallel()
	config, _ := buckettest.Capped(t, mostVersions)
	c := start(t, local.Config{Writers: 3, Store: &local.Store{
		URL: config.Endpoint, Name: "keelson", AccessKey: config.Credentials.AccessKeyID, SecretKey: config.Credentials.SecretAccessKey, Region: "us-east-1",
	}})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	for round := range 3 * mostVersions {
		if round == mostVersions { // A bare majority also rewrites the ledger.
			c.check(c.writersBut(c.leader())[0].Stop())
		}
		// Only a job that opens after this write can cover its hour, so each round takes a version of the head.
		from := hoursAgo(time.Duration(4*mostVersions - round))
		c.eventually("the points are saved", func(ctx context.Context) error {
			return c.postLines(ctx, c.leader(), lineProtocol("wind", readings(from, 90)))
		})
		c.eventually(fmt.Sprint("rollup ", round, " lands"), func(ctx context.Context) error {
			listing, err := c.client(c.leader()).List(ctx, model.Selection{Table: "wind_1m"}, model.Freshness{})
			if err == nil && !slices.ContainsFunc(listing.Files, func(f model.File) bool { return f.Span.Max >= from.UnixNano() }) {
				return errors.New("no file covers its hour")
			}
			return err
		})
	}
}

func TestRollupsGoOnAtACapOnVersionsThatCannotBeDeleted(t *testing.T) {
	c, rig := startOnALimitedStore(t)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	rig.Bucket.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusInternalServerError, Match: func(r fault.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.Key, "_keelson/head") // Any other key still has room.
	}})
	c.write("wind", readings(hoursAgo(2), 90))
	known.Bug(t, c.soon(func(context.Context) error {
		if len(c.files("wind_1m")) == 0 {
			return errors.New("no rollup has landed")
		}
		return nil
	}), "no rollup has landed")
}

func TestTheRunbookLeadsOutOfACapOnVersions(t *testing.T) {
	c, rig := startOnALimitedStore(t)
	deleteOldVersions := capVersions(rig)
	points := readings(hoursAgo(2), 90)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.eventually("status names the cause", func(ctx context.Context) error {
		for _, writer := range c.Running() {
			c.check(c.postLines(ctx, writer, lineProtocol("wind", points)))
		}
		return c.try("status").is(3, "takes new objects, but no rewrite")
	})

	deleteOldVersions()
	c.awaitRollups(c.client(c.leader()), "wind_1m", points)
	c.eventually("status is green", func(context.Context) error { return c.try("status").is(0) })
}
