package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func (c *cluster) put(key, body string) string {
	_, err := c.store.Create(c.ctx, key, []byte(body))
	c.check(err)
	return key
}

// expiredFiles adds files with objects to a table, and gives it a retention that they are past.
func (c *cluster) expiredFiles(n int) []model.File {
	files := make([]model.File, n)
	for i := range files {
		files[i] = foreign("raw", -48*time.Hour+time.Duration(i), -47*time.Hour)
		c.put(files[i].Key, "x")
	}
	for batch := range slices.Chunk(files, model.MaxChangeFiles) {
		_, err := c.commit(batch, nil)
		c.check(err)
	}
	c.retain("raw", time.Hour)
	return files
}

func TestAStaleListingCanBeReadThroughoutTheGrace(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 2))
		stale := c.files("raw")
		c.elect()
		c.compactor("compactor")
		c.awaitMerge()

		time.Sleep(settings.Grace - time.Second)
		rows, err := toy{}.read(c.ctx, c.store, stale)
		c.check(err)
		c.equal("rows within the grace", len(rows), 2)
		time.Sleep(3 * time.Second)
		if _, err := (toy{}).read(c.ctx, c.store, stale); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("after the grace: got %v", err)
		}
	})
}

func TestTheGraceIsWholeWhileTheClockCatchesUpAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{settings.Grace / 3, 10 * settings.Grace} {
		t.Run(outage.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				file := c.write("raw", point(0, "a", 1))
				c.locked(func() { c.leaderless = true })
				time.Sleep(outage)
				c.locked(func() { c.leaderless = false })
				c.elect()
				time.Sleep(time.Second)
				_, err := c.commit(nil, []model.File{file})
				c.check(err)

				time.Sleep(settings.Grace - time.Second)
				c.equal("the object went within its grace", c.size(file.Key) < 0, false)
				c.until("it goes", 3*time.Second, func() bool { return c.size(file.Key) < 0 })
			})
		})
	}
}

// limiter answers 503 beyond a number of batch deletes in each second.
func limiter(perSecond int, refusals *int) func(context.Context, func() error) error {
	var mu sync.Mutex
	used := map[int64]int{}
	return func(_ context.Context, call func() error) error {
		mu.Lock()
		defer mu.Unlock()
		if used[time.Now().Unix()]++; used[time.Now().Unix()] > perSecond {
			*refusals++
			return bucket.ErrThrottled
		}
		return call()
	}
}

func TestALargeExpiryKeepsToTheBucketsRateThroughAChangeOfLeader(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		files := c.expiredFiles(100_000)
		var refusals int
		limit := on("delete", limiter(4, &refusals))
		freezer := c.newFreezer()
		first := c.elect(limit)
		c.until("the expiry", 2*time.Second, func() bool { return c.view().Catalog().Len() == 0 })
		time.Sleep(settings.Grace + 5*time.Second)
		first.set(freezer.before("delete"))
		freezer.await()

		second := c.elect(limit)
		took := c.until("the deletion", time.Minute, func() bool { return c.view().Jobs().TombstoneCount() == 0 })
		freezer.thaw()
		if slices.ContainsFunc(files, func(f model.File) bool { return c.size(f.Key) >= 0 }) {
			t.Error("an object is left")
		}
		calls := len(first.answers("delete")) + len(second.answers("delete"))
		t.Logf("%d deletes and %d refusals; the second leader took %s", calls, refusals, took)
		if refusals > calls/10 {
			t.Error("over a tenth of the deletes were throttled")
		}
	})
}

// fillOldHours gives each as many files as one job can drop, and adds one file of the present.
func (c *cluster) fillOldHours(hours time.Duration) {
	for hour := range hours {
		files := make([]model.File, jobs.MaxFiles)
		for i := range files {
			files[i] = foreign("raw", (hour-48)*time.Hour, (hour-47)*time.Hour-1)
		}
		_, err := c.commit(files, nil)
		c.check(err)
	}
	c.add(foreign("raw", -time.Minute, 0))
}

func TestTheFilesOfALargeExpiryLeaveAsQuicklyOnceTheRetentionIsLengthened(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.fillOldHours(3)
		c.elect()
		time.Sleep(10 * time.Second)
		c.retain("raw", time.Hour)
		c.until("the first entry", time.Second, func() bool { return len(c.runs(jobs.Retention)) > 0 })
		c.retain("raw", 100*time.Hour)
		c.equal("files are left", c.view().Catalog().Len() > jobs.MaxFiles, true)
		time.Sleep(2 * time.Second)
		c.equal("files that are left after 2 s", c.view().Catalog().Len(), 1)
	})
}

func TestALargeExpiryIsHiddenAtOnceAndItsFilesLeaveWithoutTheBucket(t *testing.T) {
	scenario(t, func(c *cluster) {
		const hours = 5
		c.fillOldHours(hours)
		c.elect(latency(time.Second))
		time.Sleep(10 * time.Second)

		c.retain("raw", time.Hour)
		c.until("the first entry", 5*time.Second, func() bool { return len(c.runs(jobs.Retention)) > 0 })
		table, left := c.view().Jobs().Table("raw"), c.files("raw")
		c.equal("files that are left", len(left), (hours-1)*jobs.MaxFiles+1)
		c.equal("files that show rows", len(slices.DeleteFunc(left, func(f model.File) bool { return table.HidesAll(&f) })), 1)
		c.equal("an empty hour has expired", table.HasExpiredAll(instant(at(-40*time.Hour))), false)
		c.until("the others leave", 100*time.Millisecond, func() bool { return c.view().Catalog().Len() == 1 })
	})
}

func TestAnObjectThatCannotBeDeletedBlocksNoOther(t *testing.T) {
	scenario(t, func(c *cluster) {
		files := c.expiredFiles(2 * firstCollectRate)
		c.elect(on("delete 1000 from "+files[0].Key, failWith(errors.New("object is locked"))))
		c.until("it is parked", time.Minute, func() bool { return slices.ContainsFunc(c.setbacks(), jobs.Parked) })
		c.until("the others go", time.Minute, func() bool { return c.size(files[len(files)-1].Key) < 0 })
		c.equal("tombstones kept", c.buriedData(), bucket.MaxBatch)
	})
}

func TestAnObjectThatCannotBeDeletedStaysParkedUntilItGoes(t *testing.T) {
	scenario(t, func(c *cluster) {
		files := c.expiredFiles(2 * firstCollectRate)
		leader := c.elect(func(n *node) { n.locked = files[0].Key })
		parked := func() bool { return slices.ContainsFunc(c.setbacks(), jobs.Parked) }
		c.until("it is parked", time.Minute, parked)
		for range 300 {
			time.Sleep(time.Second)
			if !parked() {
				c.t.Fatal("the object is still there, and nothing says so")
			}
		}
		leader.set(func(n *node) { n.locked = "" })
		c.until("it goes", 2*settings.Grace, func() bool { return c.size(files[0].Key) < 0 && !parked() })
	})
}

func TestAPausedWritersCommitIsRefusedOrItsObjectIsThere(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		var uploads []model.File
		for i := range 30 {
			uploads = append(uploads, c.upload("raw", point(time.Duration(i), "a", 1)))
		}
		var refused []model.File
		for _, file := range uploads {
			time.Sleep(settings.Horizon / 10)
			if _, err := c.commit([]model.File{file}, nil); err != nil {
				refused = append(refused, file)
			}
		}
		time.Sleep(5 * settings.Horizon)
		if saved := len(c.rows("raw")); saved == 0 || len(refused) == 0 || saved+len(refused) != len(uploads) {
			t.Errorf("%d saved and %d refused", saved, len(refused))
		}
		if slices.ContainsFunc(refused, func(f model.File) bool { return c.size(f.Key) >= 0 }) {
			t.Error("an orphan is left")
		}
	})
}

func idAged(age time.Duration) string {
	return ulid.MustNew(ulid.Timestamp(time.Now().Add(-age)), machine.System()).String()
}

func (c *cluster) holdSweep(held bool) {
	c.order(&logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: held}})
}

func (c *cluster) present(keys ...string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return c.size(key) < 0 })
}

func TestTheSweepTouchesOnlyThisClustersOrphans(t *testing.T) {
	scenario(t, func(c *cluster) {
		own := garbage.Folder(c.view().Roster().Cluster)
		kept := []string{c.put("before/"+idAged(0), "from just before the cluster")}
		c.holdSweep(true)
		c.declare("zebra/", true)
		c.declare("zebra/inner/", true)
		c.elect()
		kept = append(kept,
			c.put("theirs/"+idAged(time.Hour), "x"), c.put("database/"+idAged(time.Hour), "x"), c.put(model.OwnPrefix+idAged(time.Hour), "x"),
			c.put(own+"notes.txt", "x"), c.put(own+"seal/"+idAged(fence.SealLife-time.Hour), ""),
			c.put("data/guest/"+layout.HeadKey, "x"), c.put("data/guest/data/"+idAged(time.Hour), "x"),
			c.put("invoices/00000000000000000000012345.pdf", "x"), c.put("hashes/00A1F3C2D4E5B6978812345678ABCDEF", "x"),
			c.put("data/"+model.OwnPrefix+idAged(-2*longestLead), "x"), c.write("raw", point(0, "a", 1)).Key)
		orphans := []string{c.put(own+"seal/"+idAged(fence.SealLife+time.Hour), ""), c.put("zebra/inner/"+idAged(time.Hour), "x")}
		for range jobs.MaxFiles {
			orphans = append(orphans, c.put("data/"+idAged(time.Hour), "x"), c.put(own+idAged(time.Hour), "x"))
		}

		time.Sleep(5 * settings.Horizon)
		c.equal("orphans while the sweep is held", len(c.present(orphans...)), len(orphans))
		kept = append(kept, c.put(own+"fast/"+idAged(-6*time.Minute), "x"))
		c.holdSweep(false)
		time.Sleep(5 * settings.Horizon)
		c.equal("orphans left", c.present(orphans...), []string{})
		c.equal("other objects left", c.present(kept...), kept)
	})
}

func TestAnOperatorCanStopTheSweepWithinTheGrace(t *testing.T) {
	for name, allow := range map[string]func(*cluster, bool){
		"by holding it":           func(c *cluster, allowed bool) { c.holdSweep(!allowed) },
		"by taking back a prefix": func(c *cluster, allowed bool) { c.declare("data/", allowed) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				orphan := c.put("data/"+idAged(time.Hour), "x")
				c.elect()
				c.until("it is condemned", time.Minute, func() bool { return c.buriedData() == 1 })
				allow(c, false)
				time.Sleep(3 * settings.Grace)
				c.equal("objects left", c.present(orphan), []string{orphan})
				allow(c, true)
				c.until("it goes", 3*settings.Grace, func() bool { return c.size(orphan) < 0 })
			})
		})
	}
}

func TestWhatAJobUploadedInVainGoesWithNoSweepAndItsSealsStay(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.holdSweep(true)
		c.dueWindow()
		freezer := c.newFreezer()
		old := c.elect(freezer.after("create data"))
		freezer.await()
		reserved := c.view().Jobs().Obstacles(jobs.Rollup, "raw", old.term, clockOf(c.view()))[0].Outputs
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Pause{Pause: jobs.Rollup}}) // so that it cannot land
		freezer.thaw()
		c.until("it goes", settings.Grace+5*time.Second, func() bool { return c.size(reserved[0]) < 0 })
		c.equal("seals", c.present(reserved[1:]...), reserved[1:])
	})
}

func TestWhatAnOldTermUploadedStillFencesItsKeyAfterTheGrace(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.holdSweep(true)
		c.dueWindow()
		freezer := c.newFreezer()
		old := c.elect(freezer.after("create data"))
		freezer.await()
		reserved := c.view().Jobs().Obstacles(jobs.Rollup, "raw", old.term, clockOf(c.view()))[0].Outputs
		c.elect()
		c.await("sums", 3)
		c.sleep(settings.Grace + 5*time.Second)
		c.equal("objects and seals", c.present(reserved...), reserved)
	})
}

func TestTheSweepSparesTheOutputOfALongJob(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.elect(on("propose land output", func(ctx context.Context, call func() error) error {
			_ = machine.System().Sleep(ctx, 5*settings.Horizon)
			return call()
		}))
		time.Sleep(10 * settings.Horizon)
		c.equal("sums", c.values("sums"), []int{3})
	})
}

func TestARollupThatOutlastsTheGraceKeepsItsInputs(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		for i := range 40 {
			c.write("raw", point(-10*time.Minute+time.Duration(i), "a", 1))
		}
		inputs := c.files("raw")
		c.elect(func(n *node) {
			n.around = func(_ context.Context, op, _ string, call func() error) error {
				if op == "range" {
					time.Sleep(time.Second)
				}
				return call()
			}
		})
		time.Sleep(time.Second)
		c.compactor("compactor")
		c.until("the window lands", 10*time.Minute, func() bool { return len(c.runs(jobs.Rollup)) > 0 || len(c.setbacks()) > 0 })
		c.equal("setbacks", len(c.setbacks()), 0)
		c.until("the merged files go", time.Minute, func() bool { return c.size(inputs[0].Key) < 0 })
	})
}
