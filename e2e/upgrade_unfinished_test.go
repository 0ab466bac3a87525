package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// unfinished is a release's cluster in the middle of its maintenance. Of its chain of rollups, some
// windows have outlived their raw rows and some wait for late points. A delete is pending, and the
// jobs for all that are open, since the bucket holds their uploads.
type unfinished struct {
	cluster
	// expired are the points that only the rollups count, and raw those that the raw table shows.
	expired, raw []point
	// late are those of raw that have yet to be rolled up.
	late []point
	// deleted is the index of the pending delete.
	deleted uint64
	release func()
	// served is the level at which this build serves that data until the finish.
	served level.Level
	// unsealed is set if the release's files have no checksums, so that the finish must rewrite them.
	unsealed bool
	// sealsPass is set where a checkpoint is needed, since a cluster that changed its leader could otherwise never
	// write one. A restore ends the release's jobs anyway.
	sealsPass atomic.Bool
}

func leaveUnfinished(t *testing.T, b builds) *unfinished {
	t.Helper()
	config := local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 1}
	rig := fault.Attach(&config, fault.Layers{Bucket: true})
	t.Cleanup(rig.Close)
	u := &unfinished{cluster: start(t, config), expired: readings(hoursAgo(100), 90), raw: readings(hoursAgo(3), 90)}
	u.served, u.unsealed = max(b.level, level.Served), b.level < level.Three
	hold := func(part string) func() {
		return rig.Bucket.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
			passes := len(r.Body) == 0 && u.sealsPass.Load()
			return r.Method == http.MethodPut && strings.Contains(r.Key, part) && !passes
		}}).Lift
	}
	u.setChain()
	u.write("wind", u.expired)
	u.write("wind", u.raw)
	u.awaitChain(u.client(), slices.Concat(u.expired, u.raw))
	u.releasedCommand(b, "policy", "retention", "wind", "24h", "--yes")
	u.eventually("the old rows have expired", func(ctx context.Context) error { return holdsExactly(ctx, u.client(), "wind", time.Second, u.raw) })

	rollups, late := hold("data/wind_1m/"), readings(hoursAgo(3).Add(30*time.Minute), 5)
	u.write("wind", late)
	u.late = late
	rewrites := hold("data/wind/")
	u.release = func() { rollups(); rewrites() }
	u.raw = butFor("north", slices.Concat(u.raw, late))
	u.deleted = u.erase("north", hoursAgo(3))
	u.awaitOpenJobs("rollup", "delete")
	return u
}

// releasedCommand runs a command of the release's own program.
func (c cluster) releasedCommand(b builds, args ...string) {
	c.t.Helper()
	run(c.t, c.Environ(), slices.Concat([]string{b.released}, args, []string{"--url", c.leader().URL()})...).expect(c.t, 0)
}

func butFor(turbine string, points []point) []point {
	return slices.DeleteFunc(slices.Clone(points), func(p point) bool { return p.turbine == turbine })
}

// erase deletes a turbine's points of whole hours, up to the present one.
func (u *unfinished) erase(turbine string, from time.Time) uint64 {
	u.t.Helper()
	saved, err := u.client().Maintenance.Delete(u.ctx(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: "wind", Tags: map[string]string{"turbine": turbine},
		MinTime: api.TimeOf(from.UnixNano()), MaxTime: api.TimeOf(hoursAgo(0).UnixNano() - 1),
	}))
	u.check(err)
	return saved.Msg.Index
}

// awaitRemoved waits until a delete says that no live file holds its rows. No table may count them by then.
func (u *unfinished) awaitRemoved(index uint64) {
	u.t.Helper()
	cl := u.client()
	u.eventually("the delete has finished", func(ctx context.Context) error {
		listed, err := cl.Maintenance.ListDeletes(ctx, connect.NewRequest(&api.ListDeletesRequest{Index: index}))
		if err == nil && (len(listed.Msg.Deletes) != 1 || listed.Msg.Deletes[0].State == "pending") {
			err = fmt.Errorf("it is %v", listed.Msg.Deletes)
		}
		return err
	})
	all := slices.Concat(u.expired, u.raw)
	u.check(holdsExactly(u.ctx(), cl, "wind", time.Second, u.raw))
	u.check(holdsExactly(u.ctx(), cl, "wind_1m", time.Minute, all))
	// The delete may finish a moment before the late points of other series have climbed to the top of the chain.
	prompt := slices.DeleteFunc(slices.Clone(all), func(p point) bool { return slices.Contains(u.late, p) })
	if holdsExactly(u.ctx(), cl, "wind_1h", time.Hour, prompt) != nil {
		u.check(holdsExactly(u.ctx(), cl, "wind_1h", time.Hour, all))
	}
	u.awaitChain(cl, all)
	u.late = nil
}

// finish raises the level with the work still undone, and checks that it all lands under the new rules.
func (u *unfinished) finish() {
	u.t.Helper()
	u.awaitLevel(u.served)
	u.check(holdsExactly(u.ctx(), u.client(), "wind", time.Second, u.raw))
	u.awaitOpenJobs("rollup", "delete")
	if u.unsealed { // The conversion has met the work undone. The finish waits for uploads of its own.
		u.eventually("the finish says that it waits", func(ctx context.Context) error {
			_, answer, err := u.post(ctx, u.leader().URL()+api.ClusterServiceFinishUpgradeProcedure, "application/json", strings.NewReader("{}"))
			if err == nil && !strings.Contains(answer, "is checking the files of earlier releases") {
				err = fmt.Errorf("it says %s", answer)
			}
			return err
		})
		u.awaitLevel(u.served)
		u.release()
	}
	u.eventually("the level has risen", func(context.Context) error {
		u.try("upgrade", "finish", "--yes", "--timeout", "6s")
		return u.try("upgrade").is(0, fmt.Sprint("is at level ", level.Newest))
	})
	u.awaitLevel(level.Newest)
	u.checkSameState()
	u.release()
	u.eventually("the upgrade is finished", func(context.Context) error { return u.try("upgrade", "finish", "--yes").is(0) })
	u.awaitRemoved(u.deleted)

	u.keelson("policy", "retention", "wind", "30d")
	if u.postLines(u.ctx(), u.leader(), lineProtocol("wind", readings(hoursAgo(100), 1))) == nil {
		u.t.Error("a window that had lost its raw rows took more")
	}
	late := readings(hoursAgo(3).Add(45*time.Minute), 1)
	u.write("wind", late)
	u.raw = append(u.raw, late...)
	u.awaitChain(u.client(), slices.Concat(u.expired, u.raw))

	u.expired, u.raw = butFor("east", u.expired), butFor("east", u.raw)
	u.awaitRemoved(u.erase("east", hoursAgo(200)))
	u.checkSameState()
}

// restore loses every disk, and starts this build on what it restores.
func (u *unfinished) restore(b builds, args ...string) {
	u.t.Helper()
	for _, n := range u.Nodes() {
		n.Kill()
	}
	for _, n := range u.Nodes() {
		u.check(n.Wipe())
		n.Binary = b.current
	}
	u.sealsPass.Store(true)
	argv := []string{b.current, "restore", "--bucket", u.Store.Location(), "--s3-endpoint", u.Store.URL, "--yes"}
	run(u.t, u.Environ(), slices.Concat(argv, args, u.lostWriters())...).expect(u.t, 0)
	u.check(u.Start(u.ctx()))
}

func TestUnfinishedMaintenanceSurvivesARoll(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, unfinishedMaintenanceSurvivesARoll)
}

func unfinishedMaintenanceSurvivesARoll(t *testing.T, b builds) {
	t.Parallel()
	u := leaveUnfinished(t, b)
	u.rollToTheLastRelease(b)
	u.switchTo(b.current, u.Nodes()...)
	u.finish()
}

func TestUnfinishedMaintenanceOpensFromAReleasesDirectories(t *testing.T) {
	t.Parallel()
	fromEachRelease(t, anyLevel, func(t *testing.T, b builds) {
		t.Parallel()
		u := leaveUnfinished(t, b)
		for _, n := range u.Nodes() {
			n.Kill()
		}
		toConvert(b, u.Nodes()...)
		u.sealsPass.Store(b.level < level.Five) // No writer is ready before the checkpoint that begins the archive.
		u.check(u.Start(u.ctx()))
		u.finish()
	})
}

func TestUnfinishedMaintenanceOpensFromAReleasesBackup(t *testing.T) {
	t.Parallel()
	fromEachRelease(t, anyLevel, func(t *testing.T, b builds) {
		t.Parallel()
		u, backup := leaveUnfinished(t, b), filepath.Join(t.TempDir(), "backup")
		u.releasedCommand(b, "backup", backup)
		u.restore(b, "--from", backup)
		u.finish()
	})
}

func TestUnfinishedMaintenanceOpensFromAReleasesCheckpoint(t *testing.T) {
	t.Parallel()
	fromEachRelease(t, anyLevel, func(t *testing.T, b builds) {
		t.Parallel()
		u := leaveUnfinished(t, b)
		u.sealsPass.Store(true)
		u.eventually("a checkpoint holds the delete", func(ctx context.Context) error {
			manifest, err := checkpoint.Newest(ctx, u.objects(), checkpoint.AnyEpoch)
			if err == nil && manifest.Position().Index < u.deleted {
				err = fmt.Errorf("the newest is of index %d", manifest.Position().Index)
			}
			return err
		})
		u.removeStrays()
		u.restore(b)
		u.finish()
	})
}

// removeStrays deletes the uploads of writes that failed and were sent again, as on a busy machine. Where there is
// no archive, a restore cannot tell them from confirmed points, and rightly refuses.
func (u *unfinished) removeStrays() {
	u.t.Helper()
	newest, err := checkpoint.Load(u.ctx(), machine.System(), u.objects(), checkpoint.AnyEpoch)
	u.check(err)
	dead, _ := newest.View().Jobs().DeadKeys()
	known := slices.Collect(dead)
	for _, file := range u.files("wind") {
		known = append(known, file.Key)
	}
	for o, err := range bucket.Objects(u.ctx(), u.objects(), "") {
		u.check(err)
		if strings.Contains(o.Key, "data/wind/") && o.Size > 0 && !slices.Contains(known, o.Key) {
			u.check(u.objects().Delete(u.ctx(), []string{o.Key}))
		}
	}
}
