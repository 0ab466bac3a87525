package maintenance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// freezeAnUpload leaves a leader about to upload a window to the key that it returns. Another table then has a window due.
func (c *cluster) freezeAnUpload() (old *node, f *freezer, key string) {
	c.dueWindow()
	f = c.newFreezer()
	old = c.elect(f.before("create data/sums"))
	f.await()
	open := c.view().Jobs().Open()
	key = open[slices.IndexFunc(open, func(job *logpb.Job) bool { return job.Kind == jobs.Rollup })].Outputs[0]
	c.locked(func() { c.term++ })
	c.rollUp("other", "other-sums", time.Minute)
	c.write("other", point(-time.Hour, "a", 4))
	return old, f, key
}

func TestAKeyThatNobodyCanSealHoldsUpOnlyItsOwnWindow(t *testing.T) {
	for _, refusal := range []error{bucket.ErrDenied, bucket.ErrBadRequest} {
		t.Run(refusal.Error(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				old, f, key := c.freezeAnUpload()
				leader := c.elect(onWrite(key, failWith(refusal)))
				time.Sleep(refusedFor - time.Second)
				c.equal("the head's term at first", c.head().Term, old.term)
				c.until("another table's rollup", 3*time.Second, func() bool { return len(c.files("other-sums")) == 1 })
				c.write("raw", point(-5*time.Minute, "a", 8))
				time.Sleep(10 * time.Minute)
				c.equal("the table's own windows", c.values("sums"), []int{8})
				c.equal("the key is named", strings.Contains(leader.whyBehind(), key), true)
				if intents := len(leader.answers("propose")); intents > 1000 {
					t.Errorf("it has proposed %d commands", intents)
				}

				leader.set(healthy)
				c.until("the window", 5*time.Second, func() bool { return len(c.files("sums")) == 2 })
				f.thaw()
				c.all412("the old upload", old.answers("create data"))
			})
		})
	}
}

func TestARefusedSealStaysOwedInLaterTerms(t *testing.T) {
	scenario(t, func(c *cluster) {
		old, f, key := c.freezeAnUpload()
		for _, wait := range []time.Duration{refusedFor + 2*time.Second, time.Second, time.Second} {
			leader := c.elect(onWrite(key, failWith(bucket.ErrDenied)))
			c.until("its term is in the head", wait, func() bool { return c.head().Term == leader.term })
			time.Sleep(time.Minute)
			c.equal("the key is reserved, and its window waits", c.view().Jobs().Reserved(key) && !aRollup.done(c), true)
			leader.stop()
		}
		c.elect()
		c.await("sums", 3)
		f.thaw()
		c.all412("the old upload", old.answers("create data"))
	})
}

func TestAnUploadToAKeyWhoseSealIsOwedNeverLandsAndHoldsUpItsErasure(t *testing.T) {
	for _, cleared := range []bool{false, true} {
		t.Run(fmt.Sprint("cleared ", cleared), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				old, f, key := c.freezeAnUpload()
				old.set(forwarding)
				c.elect(onWrite(key, failWith(bucket.ErrDenied)))
				if cleared {
					c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
				}
				at := c.delete("raw", model.AllTime(), "")
				time.Sleep(10 * settings.Horizon)
				c.equal("it is erased while the upload can be stored", c.erased(at.Index), false)
				f.thaw()
				c.until("it is erased", 10*settings.Horizon, func() bool { return c.erased(at.Index) })
				c.equal("the upload's size, and the rollup's files", []int{c.size(key), len(c.files("sums"))}, []int{-1, 0})
			})
		})
	}
}

func TestOnlyARefusalLetsATermPastAKeyWithNoSeal(t *testing.T) {
	for name, fault := range map[string]func(context.Context, func() error) error{
		"hang": hang, "reset": failWith(errLost), "503": failWith(bucket.ErrThrottled), "409": failWith(bucket.ErrConflict),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				old, _, key := c.freezeAnUpload()
				c.elect(onWrite(key, fault))
				time.Sleep(5 * time.Minute)
				c.equal("the head's term", c.head().Term, old.term)
			})
		})
	}
}

// A leader of an earlier release would forget the seal.
func TestNoTermGoesPastARefusedSealBeforeTheFinish(t *testing.T) {
	scenarioAt(t, level.Seven, func(c *cluster) {
		old, _, key := c.freezeAnUpload()
		c.elect(onWrite(key, failWith(bucket.ErrDenied)))
		time.Sleep(time.Minute)
		c.equal("the head's term", c.head().Term, old.term)
	})
}

func TestAKeyWhoseSealIsNeverAnsweredHoldsUpOnlyItsOwnWindow(t *testing.T) {
	scenario(t, func(c *cluster) {
		_, _, key := c.freezeAnUpload()
		c.elect(onWrite(key, failWith(errLost)))
		time.Sleep(time.Minute)
		known.Bug(t, unless(len(c.files("other-sums")) == 1, "another table is not rolled up"), "another table is not rolled up")
	})
}

func TestJobsThatCannotBeSealedLeaveRoomForOtherTables(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		var tables []string
		for i := range 20 {
			tables = append(tables, fmt.Sprint("raw", i))
			c.rollUp(tables[i], fmt.Sprint("refused", i), time.Second)
		}
		leader := c.elect(onWrite("data/refused", failWith(bucket.ErrBadRequest)))
		for range 70 {
			for _, table := range tables {
				c.write(table, point(time.Since(epoch), "a", 1))
			}
			time.Sleep(time.Second)
		}
		c.dueWindow()
		c.until("another table's rollup", 5*time.Second, func() bool { return aRollup.done(c) })
		leader.set(healthy)
		c.until("the refused windows", 2*time.Minute, func() bool {
			return !slices.ContainsFunc(tables, func(table string) bool { return len(c.values("refused"+table[3:])) < 70 })
		})
	})
}
