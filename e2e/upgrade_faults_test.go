package e2e_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

var (
	rollSeed  = flag.Uint64("roll-seed", 1, "the seed of the random roll")
	rollSteps = flag.Int("roll-steps", 15, "the steps of the random roll")
)

// startWithPower starts a cluster whose power can be cut, and whose bucket can be made to fail.
func startWithPower(t *testing.T, config local.Config) (cluster, *fault.Rig) {
	t.Helper()
	rig := fault.Attach(&config, fault.Layers{Bucket: true, Disks: fault.DiskFaults})
	t.Cleanup(rig.Close)
	return start(t, config), rig
}

// cutPower kills every node at once, and drops what each had not synced.
func (c cluster) cutPower(rig *fault.Rig) {
	c.t.Helper()
	var cutting sync.WaitGroup
	for _, n := range c.Nodes() {
		cutting.Go(n.Kill)
	}
	cutting.Wait()
	for _, n := range c.Nodes() {
		if fault.DiskFaults {
			c.check(rig.Disk(n.Name).LoseUnsynced())
		}
	}
}

// Each step gives one node the other build, by a restart that a fault may replace or accompany.
func TestARollForwardAndBackSurvivesFaults(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, aRollForwardAndBackSurvivesFaults)
}

func aRollForwardAndBackSurvivesFaults(t *testing.T, b builds) {
	c, rig := startWithPower(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 1, Compactors: 1})
	b = c.rollToTheLastRelease(b)
	w := c.startWork(true)
	other := map[string]string{b.released: b.current, b.current: b.released}
	random := rand.New(rand.NewPCG(*rollSeed, 0))
	steps := []struct {
		name string
		do   func(n *local.Node)
	}{
		{"a crash", (*local.Node).Kill},
		{"an empty disk", func(n *local.Node) { c.check(n.Wipe()) }},
		{"a power cut of all", func(*local.Node) { c.cutPower(rig) }},
		{"a restart while the leader crashes", func(n *local.Node) {
			c.leader().Kill()
			c.check(n.Stop())
		}},
		{"a restart while the leader is frozen", func(n *local.Node) {
			leader := c.leader()
			leader.Freeze()
			defer leader.Thaw()
			c.check(n.Stop())
			c.check(n.Start())
			time.Sleep(time.Second)
		}},
	}
	// The writers come up twice as often, since they decide.
	candidates := slices.Concat(c.Nodes(), c.Nodes(model.Writer))
	var order []int
	for range *rollSteps {
		if len(order) == 0 {
			order = random.Perm(len(steps))
		}
		step, n := steps[order[0]], candidates[random.IntN(len(candidates))]
		order, n.Binary = order[1:], other[n.Binary]
		t.Logf("seed %d: %s changes its build by %s; it is now the release: %v", *rollSeed, n.Name, step.name, n.Binary == b.released)
		step.do(n)
		c.check(c.Start(c.ctx()))
		c.awaitVoters(c.Nodes(model.Writer)...)
		w.awaitRounds()
		c.checkSameState()
	}

	// A power cut right after the finish finds each directory at some point of its upgrade.
	for _, n := range c.Nodes() {
		n.Binary = b.current
	}
	c.cutPower(rig)
	c.check(c.Start(c.ctx()))
	c.keelson("upgrade", "finish", "--yes")
	time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
	c.cutPower(rig)
	c.check(c.Start(c.ctx()))
	c.awaitLevel(level.Newest)
	w.checkDone()
}

// The open jobs' uploads arrive late, when the other build has taken over.
func TestTheOtherBuildResumesAfterAPowerCutWithJobsOpen(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, theOtherBuildResumesAfterAPowerCutWithJobsOpen)
}

func theOtherBuildResumesAfterAPowerCutWithJobsOpen(t *testing.T, b builds) {
	c, rig := startWithPower(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 1, Compactors: 1})
	w := c.startWork(true)
	for _, next := range []string{b.current, b.released} {
		held := rig.Bucket.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
			return r.Method == http.MethodPut && (strings.Contains(r.Key, "data/wind_1m/") || r.Node == "compactor-1" && strings.Contains(r.Key, "data/"))
		}})
		c.awaitOpenJobs("rollup", "compaction")
		c.cutPower(rig)
		for _, n := range c.Nodes() {
			n.Binary = next
		}
		c.check(c.Start(c.ctx()))
		held.Lift()
		w.awaitRounds()
		c.checkSameState()
	}
	w.checkDone()
}

// awaitOpenJobs waits until a job of each kind is under way.
func (c cluster) awaitOpenJobs(kinds ...string) {
	c.t.Helper()
	cl := c.client()
	c.eventually("the jobs are open", func(ctx context.Context) error {
		listed, err := cl.Maintenance.ListJobs(ctx, connect.NewRequest(&api.ListJobsRequest{}))
		if err != nil {
			return err
		}
		for _, kind := range kinds {
			if !slices.ContainsFunc(listed.Msg.Jobs, func(j *api.Job) bool { return j.Kind == kind && j.State == "open" }) {
				return fmt.Errorf("no %s is among %v", kind, listed.Msg.Jobs)
			}
		}
		return nil
	})
}
