package e2e_test

import (
	"context"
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
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// addStandby starts one in a second store.
func (c cluster) addStandby() *local.Standby {
	c.t.Helper()
	standby, err := c.NewStandby()
	c.check(err)
	c.check(c.StartStandby(c.ctx()))
	c.awaitStandby()
	return standby
}

// awaitStandby waits until the standby has all that is saved now.
func (c cluster) awaitStandby() {
	c.t.Helper()
	before, err := c.leader().Status(c.ctx())
	c.check(err)
	c.eventually("the standby has caught up", func(ctx context.Context) error {
		status, err := c.leader().Status(ctx)
		if err == nil && (len(status.Standbys) == 0 || status.Standbys[0].Index < before.AppliedIndex) {
			return fmt.Errorf("it is at %v, and not at %d", status.Standbys, before.AppliedIndex)
		}
		return err
	})
}

func (c cluster) promote(flags ...string) outcome {
	c.t.Helper()
	store := c.Standby.Store
	return c.try(append([]string{"promote", "--bucket", store.Location(), "--s3-endpoint", store.URL, "--yes"}, flags...)...)
}

// onStandby lays a cluster out there, and starts nothing.
func (c cluster) onStandby(config local.Config) cluster {
	config.Store = &c.Standby.Store
	return cluster{localtest.New(c.t, config), c.t, new(atomic.Int64)}
}

func (c cluster) keysIn(store bucket.Store, prefix string) (keys []string) {
	c.t.Helper()
	for o, err := range bucket.Objects(c.ctx(), store, prefix) {
		c.check(err)
		keys = append(keys, o.Key)
	}
	return keys
}

func (c cluster) empty(store bucket.Store) {
	c.t.Helper()
	for keys := range slices.Chunk(c.keysIn(store, ""), bucket.MaxBatch) {
		c.check(store.Delete(c.ctx(), keys))
	}
}

// expectTotal waits for the count and the sum of the table wind.
func (c cluster) expectTotal(count, sum int) {
	c.t.Helper()
	c.eventually("the points are there", func(context.Context) error {
		return c.try("query", "--json", "SELECT count(power), sum(power) FROM wind").is(0, fmt.Sprintf(",%d,%d]", count, sum))
	})
}

func TestAMoveUnderLoadLosesNoConfirmedPoint(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Compactors: 1, Flags: shortGrace})
	standby := c.addStandby()
	north := c.onStandby(local.Config{Writers: 3})
	north.startStopped()

	const senders = 4
	var confirmed [senders]atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range senders {
		writer, path := c.Nodes(model.Writer)[i%3], fmt.Sprint("/api/v2/write?no_sync=", i%2 == 1)
		go func() {
			for ctx.Err() == nil {
				n := confirmed[i].Load()
				if c.postLinesTo(ctx, writer, path, fmt.Sprintf("wind,turbine=t%d power=1 %d", i, newYear[0].at.UnixNano()+n*1000)) == nil {
					confirmed[i].Add(1)
				} else {
					time.Sleep(50 * time.Millisecond)
				}
			}
		}()
	}
	c.eventually("points flow", func(context.Context) error {
		if confirmed[0].Load() < 20 {
			return errors.New("too few are confirmed")
		}
		return nil
	})
	c.promote().expect(t, 0, "has every point, delete and policy that it confirmed")
	if err := c.postLines(c.ctx(), c.Nodes()[0], "other power=1"); err == nil {
		t.Error("the old cluster has confirmed a write after the promotion")
	}
	stop()
	if err := standby.Mirror.Wait(); err != nil {
		t.Errorf("the mirror has ended with %v:\n%s", err, standby.Mirror.LogTail())
	}

	for _, writer := range c.Nodes(model.Writer) {
		c.awaitPage(writer.URL()+"/readyz", http.StatusServiceUnavailable, "a promotion has ended this cluster, which goes on in "+standby.Store.Location())
	}
	c.eventually("a refusal says so too", func(context.Context) error { // That order reads nothing first, which would need a leader.
		return c.try("standby", "remove", local.StandbyName, "--yes", "--timeout", "2s", "--url", c.Nodes(model.Writer)[0].URL()).is(1, "a promotion has ended this cluster")
	})

	north.check(north.WaitReady(north.ctx()))
	for i := range senders {
		n := confirmed[i].Load()
		last := newYear[0].at.UnixNano() + n*1000
		query := fmt.Sprintf("SELECT count(power) FROM wind WHERE turbine = 't%d' AND time < %d", i, last)
		if n > 0 { // Nothing writes there, so no wait can bring a lost point back.
			north.eventually("the points are there", func(context.Context) error { return north.try("query", "--json", query).is(0, fmt.Sprintf(",%d]", n)) })
		}
	}
	north.try("audit").expect(t, 0, "Files with no object: 0")
	if listed := north.keelson("standby"); strings.Contains(listed, local.StandbyName) {
		t.Errorf("the promoted cluster is its own standby:\n%s", listed)
	}
}

func TestADeleteIsErasedOnlyOnceTheStandbyHasErasedIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: quickErasure})
	standby := c.addStandby()
	c.write("wind", newYear)
	c.awaitStandby()
	old, there := c.files("wind"), c.onStandby(local.Config{Writers: 1})
	there.checkPresent(old)

	standby.Mirror.Kill()
	c.keelson("delete", "wind", "--tag", "turbine=t2", "--from", "2026-01-01", "--to", "2026-01-02", "--yes")
	c.eventually("only the standby holds it up", func(context.Context) error {
		return c.try("job", "deletes").is(0, "removed", "the mirror's sweep of the standby north")
	})
	c.check(standby.Mirror.Start())
	c.eventually("it is erased", func(context.Context) error { return c.try("job", "deletes").is(0, " erased ", "mirror --once") })
	if _, _, err := there.objects().Get(c.ctx(), old[0].Key); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("the delete is erased, and the standby has its old object: %v", err)
	}

	c.keelson("standby", "remove", local.StandbyName, "--yes")
	if err := standby.Mirror.Wait(); err == nil || !strings.Contains(standby.Mirror.LogTail(), "has been removed") {
		t.Errorf("the mirror has ended with %v:\n%s", err, standby.Mirror.LogTail())
	}
	c.promote().expect(t, 1, "has removed this standby", "add --lose-the-rest")
	c.promote("--lose-the-rest").expect(t, 0, "is left alone")
	c.write("wind", newYear[:1])
}

func TestAnErasureThatABackupHoldsKeepsNoLaterOneWaitingForTheStandby(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: quickErasure})
	c.addStandby()
	c.write("wind", newYear)
	c.keelson("backup", t.TempDir()+"/backup")
	erase := func(table string) {
		c.keelson("delete", table, "--tag", "turbine=t2", "--from", "2026-01-01", "--to", "2026-01-02", "--erase", "--wait", "--yes")
	}
	erase("wind")
	c.write("sun", newYear)
	erase("sun")
	c.eventually("only the later one is erased", func(context.Context) error { return c.try("job", "deletes").is(0, " erased ", " removed ") })
}

func TestMendAsksForAHeldOriginalByItsFilesKey(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: quickErasure})
	const key = "old/wind/2026.parquet"
	c.upload(key, c.parquetOf(newYear))
	c.keelson("adopt", "wind", "old/wind/", "--time", "at", "--tag", "turbine", "--yes")
	c.keelson("backup", t.TempDir()+"/backup")
	c.addStandby()
	c.keelson("delete", "wind", "--tag", "turbine=t2", "--from", "2026-01-01", "--to", "2026-01-02", "--erase", "--wait", "--yes")
	c.check(c.objects().Delete(c.ctx(), []string{key}))
	c.try("audit").expect(t, 3, "held backups need", key)
	c.try("audit", "--mend").expect(t, 0, "Put back 1 object")
}

// A request from another account must be allowed both by its role and by the bucket.
func TestTheBucketAllowsAnotherAccountAllThatItsRolesDoThere(t *testing.T) {
	t.Parallel()
	ofBucket := readPolicy(t, "bucket-with-mirror")
	for _, role := range []string{"mirror", "promoter", "read-originals"} {
		for _, s := range readPolicy(t, role).Statement {
			if s.Effect != "Allow" || !strings.Contains(s.Resource[0], "example-bucket") {
				continue
			}
			for _, action := range s.Action {
				if err := ofBucket.allows(action, s.Resource[0], fault.Request{IfNoneMatch: "*"}); err != nil {
					t.Errorf("%s.json: %v", role, err)
				}
			}
		}
	}
}

func TestALostObjectHoldsTheStandbyUpAndIsMendedFromIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	standby := c.addStandby()
	c.write("wind", newYear)
	c.awaitStandby()
	c.check(c.objects().Delete(c.ctx(), []string{c.files("wind")[0].Key}))
	c.try("audit").expect(t, 3, "Files with no object: 1", "audit --mend")
	c.try("audit", "--mend").expect(t, 0, "Put back 1 object from the standby north", "Files with no object: 0")
	c.expectTotal(3, 6)

	standby.Mirror.Kill()
	c.write("sun", newYear)
	damaged := c.files("sun")[0]
	object, etag, err := c.objects().Get(c.ctx(), damaged.Key)
	c.check(err)
	object[10]++
	_, err = c.objects().Swap(c.ctx(), damaged.Key, object, etag)
	c.check(err)
	c.check(standby.Mirror.Start())
	c.eventually("the mirror names it", func(context.Context) error {
		return c.try("standby").is(0, "lacks the object of a live file", damaged.Key)
	})
	c.promote().expect(t, 1, "was not promoted", damaged.Key, "--lose-the-rest")
	c.keelson("drop-file", "sun", damaged.Key, "--damaged")
	c.awaitStandby()
}

func TestAPromotedClusterReadsAndErasesWhatWasAdopted(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.upload("old/wind/2026.parquet", c.parquetOf(newYear))
	c.keelson("adopt", "wind", "old/wind/", "--time", "at", "--tag", "turbine", "--yes")
	c.addStandby()
	c.Nodes()[0].Kill()
	c.Bucket.Kill()
	c.promote().expect(t, 1, "THE OLD BUCKET CANNOT BE FENCED", "add --lose-the-rest")
	c.try("restore", "--bucket", c.Standby.Store.Location(), "--s3-endpoint", c.Standby.Store.URL, "--yes").expect(t, 1, "use `keelson promote`")
	c.promote("--lose-the-rest", "--confirm-time", "now").expect(t, 0, "ARE LOST")

	north := c.onStandby(local.Config{Writers: 1, Flags: quickErasure})
	north.check(north.Start(north.ctx()))
	north.expectTotal(3, 6)
	north.try("audit").expect(t, 0, "Files with no object: 0")
	north.keelson("job", "release-sweep", "--yes")
	north.keelson("delete", "wind", "--tag", "turbine=t2", "--from", "2026-01-01", "--to", "2026-01-02", "--yes")
	north.eventually("it is erased", func(context.Context) error { return north.try("job", "deletes").is(0, " erased ") })
	north.expectTotal(2, 3)
	if left := north.keysIn(north.objects(), bucket.CarriedPrefix); len(left) > 0 {
		t.Errorf("the delete is erased, and %v is left", left)
	}
}

func TestAMirrorRefusesAPlaceThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, BucketFlags: []string{"--create", "keelson,second"}})
	c.write("wind", newYear)
	mirror := func(from, to string, flags ...string) outcome {
		return c.try(append([]string{"mirror", "--bucket", from, "--to", to, "--s3-endpoint", c.Store.URL}, flags...)...)
	}
	first := c.Store.Location()
	mirror(first, "s3://second/a").expect(t, 1, "keelson standby add NAME s3://second/a/")
	mirror(first, first+"/within", "--once").expect(t, 1, "overlap")
	mirror("s3://second/nothing", "s3://second/a", "--once").expect(t, 1, "holds no cluster")
	mirror(first, "s3://second/a", "--once").expect(t, 0, "with 1 file")
	mirror(first, "s3://second", "--once").expect(t, 1, "needs an empty prefix")
	mirror("s3://second/a", first, "--once").expect(t, 1, "is no standby")
	mirror("s3://second/a", "s3://second/b", "--once").expect(t, 0, "with 1 file")
	c.try("promote", "--bucket", first, "--s3-endpoint", c.Store.URL, "--yes").expect(t, 1, "is no standby")
	c.try("restore", "--bucket", "s3://second/b", "--s3-endpoint", c.Store.URL, "--yes").expect(t, 0, "This bucket is a copy")
	c.try("standby", "add", "north", "s3://second/a").expect(t, 1, "--yes")
	c.try("standby", "add", "../north", "s3://second/a", "--yes").expect(t, 1, "letters, digits")
	c.write("wind", newYear)
}

func TestWritersThatComeBeforeTheMirrorLeaveTheStandbyToIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, BucketFlags: []string{"--create", "keelson,second"}})
	c.write("wind", newYear)
	second := c.Store
	second.Name = "second"
	c.try("standby", "add", "north", second.Location(), "--yes").expect(t, 0)
	start(t, local.Config{Writers: 1, Store: &second})
	copied := c.try("mirror", "--bucket", c.Store.Location(), "--to", second.Location(), "--s3-endpoint", c.Store.URL, "--once")
	known.Bug(t, copied.is(0, "with 1 file"), "got 1")
}
