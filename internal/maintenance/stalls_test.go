package maintenance

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

// unless returns the complaint unless all is well.
func unless(well bool, complaint string) error {
	if well {
		return nil
	}
	return errors.New(complaint)
}

func TestAKeyThatNobodyCanSealHoldsUpOnlyItsOwnWindow(t *testing.T) {
	scenario(t, func(c *cluster) {
		anInterruptedRollup.prepare(c)
		c.rollUp("other", "other-sums", time.Minute)
		c.write("other", point(-time.Hour, "a", 4))
		c.elect(onWrite("data/sums", denied))
		time.Sleep(time.Minute)
		known.Bug(c.t, unless(len(c.files("other-sums")) == 1, "another table is not rolled up"))
	})
}

func TestALeaderWhoseUploadsAloneAreNotStoredGivesWay(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.newWriters(on("create data", failWith(errLost)), spared, spared)
		time.Sleep(time.Minute)
		known.Bug(c.t, unless(aRollup.done(c), "it leads on, and the window has not landed"))
	})
}

func TestFourLargeJobsThatHangHoldUpNoOtherTable(t *testing.T) {
	scenario(t, func(c *cluster) {
		for i := range 4 {
			table := fmt.Sprint("large", i)
			c.rollUp(table, table+"-sums", time.Minute)
			large := foreign(table, -time.Hour, -time.Hour)
			large.Key, large.Bytes, large.Meta = toy{}.Key(table, "", large.ID), 8<<20, []byte("toy")
			_, err := c.store.Create(c.ctx, large.Key, make([]byte, large.Bytes))
			c.check(err)
			c.add(large)
		}
		c.elect(using(rolling{do: func(ctx context.Context, _ model.Objects, first model.File) error {
			if first.Table != "other" {
				<-ctx.Done()
			}
			return ctx.Err()
		}}))
		time.Sleep(time.Second)
		c.rollUp("other", "other-sums", time.Minute)
		c.write("other", point(-time.Hour, "a", 4))
		time.Sleep(2 * time.Minute)
		known.Bug(c.t, unless(len(c.files("other-sums")) == 1, "another table is not rolled up"))
	})
}
