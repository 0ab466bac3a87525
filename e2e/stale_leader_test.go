package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

const headKey = "_keelson/head"

// A step is a bucket request at which a leader can be caught.
type step struct {
	name  string
	match func(fault.Request) bool
}

var steps = []step{
	{"at the gate", func(r fault.Request) bool { return r.Method == http.MethodPut && r.Key == headKey }},
	{"between gate and rollup output", func(r fault.Request) bool {
		return r.Method == http.MethodPut && !strings.HasPrefix(r.Key, "_keelson/") && !strings.HasSuffix(r.Key, ".trial")
	}},
	{"between gate and retention delete", func(r fault.Request) bool {
		return slices.ContainsFunc(r.Deletes, func(key string) bool { return !strings.HasPrefix(key, "_keelson/") })
	}},
}

func TestAStaleLeaderTouchesNothingLive(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for _, s := range steps {
		t.Run(s.name, func(t *testing.T) { freezeLeaderAndBackfill(t, nil, s) })
	}
	t.Run("at the delete of an original", func(t *testing.T) { freezeLeaderAndUploadAgain(t, nil, func() {}) })
}

func TestAStaleLeaderTouchesNothingLiveOnSeaweedFS(t *testing.T) {
	need.Long(t)
	t.Parallel()
	seaweed := buckettest.SeaweedFS(t)
	under := func(prefix string) *local.Store { return storeAt(seaweed, prefix) }
	for i, s := range steps {
		t.Run(s.name, func(t *testing.T) { freezeLeaderAndBackfill(t, under(fmt.Sprint("cluster-", i)), s) })
	}
	t.Run("at the delete of an original that has versions", func(t *testing.T) {
		freezeLeaderAndUploadAgain(t, under("versions"), func() { buckettest.EnableVersions(t, seaweed) })
	})
}

// freezeLeaderAndUploadAgain has a user upload to an original's key while its DELETE is on the way. The
// store gets versions, unless it is nil. That waits until the nodes run, since SeaweedFS then lists the key that a page should start behind.
func freezeLeaderAndUploadAgain(t *testing.T, versioned *local.Store, enableVersions func()) {
	c, proxy := startBehindProxy(t, local.Config{Writers: 3, Flags: shortGrace, Store: versioned})
	enableVersions()
	points := readings(hoursAgo(50), 30)
	body, deleting := c.parquetOf(points), steps[2]
	c.upload("old/f.parquet", body)
	c.adopt("wind", "old", "--yes", "--delete-originals").expect(t, 0, "Adopted 1 file")
	originals := c.files("wind")

	hold := proxy.holdFirstNodeAt(deleting)
	defer hold.Lift()
	c.keelson("policy", "retention", "wind", "1d", "--yes")
	stale := c.freezeAt(hold)
	c.awaitGone(originals)
	successor := c.leader().URL()
	c.keelson("policy", "retention", "wind", "30d", "--yes", "--url", successor)
	if versioned == nil {
		c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(49), 30)))
		c.upload("old/g.parquet", body)
		c.adopt("wind", "old", "--yes", "--url", successor).expect(t, 3, "Adopted 1 file", "old/f.parquet: its key was handed over")
	} else {
		c.upload("old/f.parquet", body)
		c.adopt("wind", "old", "--yes", "--url", successor).expect(t, 0, "Adopted 1 file")
	}

	c.thawAt(deleting, stale, hold, proxy)
	c.checkPresent(c.files("wind"))
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	if !c.has("old/f.parquet") {
		t.Error("the late delete has taken the second upload")
	}
}

func freezeLeaderAndBackfill(t *testing.T, store *local.Store, at step) {
	c, proxy := startBehindProxy(t, local.Config{Writers: 3, Readers: 1, Flags: shortGrace, Store: store})
	reader := c.client(c.Nodes(model.Reader)...)
	window := hoursAgo(50)
	first := readings(window, 30)
	c.write("wind", first)
	expiring := c.files("wind")

	// The leader sets about rolling the window up and expiring it, and is frozen at the step.
	hold := proxy.holdFirstNodeAt(at)
	defer hold.Lift()
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.keelson("policy", "retention", "wind", "1d", "--yes")
	stale := c.freezeAt(hold)

	// Its successor finishes that work. Then retention is lengthened, and the window is reopened and filled again.
	c.awaitGone(expiring)
	successor := c.leader()
	c.keelson("policy", "retention", "wind", "30d", "--yes", "--url", successor.URL())
	c.check(holdsExactly(c.ctx(), reader, "wind_1m", time.Minute, first)) // It froze when its raw data expired.
	c.keelson("policy", "reopen", "wind", "--yes", "--url", successor.URL(),
		"--from", window.Format(time.RFC3339Nano), "--to", window.Add(time.Hour-1).Format(time.RFC3339Nano))
	backfill := readings(window, 30)
	c.write("wind", backfill)
	c.eventually("the backfill is rolled up", func(ctx context.Context) error { return holdsExactly(ctx, reader, "wind_1m", time.Minute, backfill) })
	live := slices.Concat(c.files("wind", successor), c.files("wind_1m", successor))

	thawed := c.thawAt(at, stale, hold, proxy)
	for _, e := range proxy.since(thawed, stale) {
		if (steps[0].match(e.Request) || steps[1].match(e.Request)) && e.Status != http.StatusPreconditionFailed {
			t.Errorf("the bucket answered %d to the old term's write of %s, want 412", e.Status, e.Key)
		}
		if slices.ContainsFunc(live, func(f model.File) bool { return slices.Contains(e.Deletes, f.Key) }) {
			t.Errorf("the old term deleted a live file among %q", e.Deletes)
		}
	}
	c.checkPresent(live)
	c.check(holdsExactly(c.ctx(), reader, "wind", time.Second, backfill))
	c.check(holdsExactly(c.ctx(), reader, "wind_1m", time.Minute, backfill))
	c.checkRunsOnce()
}

// freezeAt freezes the node whose request is held.
func (c cluster) freezeAt(hold *fault.Injection) *local.Node {
	var held fault.Request
	select {
	case held = <-hold.Hit:
	case <-c.ctx().Done():
		c.t.Fatal("the leader never reached the step")
	}
	stale := c.Node(held.Node)
	stale.Freeze()
	return stale
}

// thawAt lets a frozen leader and its held request go, and returns when that was.
func (c cluster) thawAt(at step, stale *local.Node, hold *fault.Injection, proxy *bucketProxy) time.Time {
	thawed := time.Now()
	stale.Thaw()
	hold.Lift()
	c.eventually("the held request is answered and its sender follows", func(ctx context.Context) error {
		if !slices.ContainsFunc(proxy.since(thawed, stale), func(e fault.Exchange) bool { return e.Arrived.Before(thawed) && at.match(e.Request) }) {
			return errors.New("it has not reached the bucket")
		}
		if status, err := stale.Status(ctx); status.GetLeader() == "" || status.Leader == stale.Name {
			return errors.Join(errors.New("it names no other leader"), err)
		}
		return nil
	})
	return thawed
}

// bucketProxy stands between the nodes and the bucket, and records the bucket's own answers.
type bucketProxy struct {
	*fault.Bucket
	prefix string

	mu  sync.Mutex
	log []fault.Exchange
}

func startBehindProxy(t *testing.T, config local.Config) (cluster, *bucketProxy) {
	p := &bucketProxy{}
	if config.Store != nil {
		p.prefix = config.Store.Prefix + "/"
	}
	rig := fault.Attach(&config, fault.Layers{Bucket: true, Observe: func(e fault.Exchange) {
		p.mu.Lock()
		defer p.mu.Unlock()
		e.Request = p.relative(e.Request)
		p.log = append(p.log, e)
	}})
	t.Cleanup(rig.Close)
	p.Bucket = rig.Bucket
	return cluster{localtest.Start(t, config), t, new(atomic.Int64)}, p
}

// relative strips the cluster's prefix from a request's keys.
func (p *bucketProxy) relative(r fault.Request) fault.Request {
	r.Key, r.Deletes = strings.TrimPrefix(r.Key, p.prefix), slices.Clone(r.Deletes)
	for i, key := range r.Deletes {
		r.Deletes[i] = strings.TrimPrefix(key, p.prefix)
	}
	return r
}

// holdFirstNodeAt holds the step's requests of whichever node reaches it first.
func (p *bucketProxy) holdFirstNodeAt(at step) *fault.Injection {
	var caught string
	return p.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
		if !at.match(p.relative(r)) || (caught != "" && caught != r.Node) {
			return false
		}
		caught = r.Node
		return true
	}})
}

// since returns the node's requests that reached the bucket after an instant.
func (p *bucketProxy) since(instant time.Time, n *local.Node) []fault.Exchange {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.log), func(e fault.Exchange) bool {
		return e.Node != n.Name || e.Forwarded.Before(instant)
	})
}
