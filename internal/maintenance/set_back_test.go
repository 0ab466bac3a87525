package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestADeleteIsErasedOnceEveryClockHasBeenSetBack(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		c.retain("kept", 10*time.Second)
		c.write("kept", point(0, "a", 1))
		file := c.write("raw", point(0, "a", 1))
		at := c.delete("raw", model.AllTime(), "a")
		c.locked(func() { c.skew = -time.Hour })
		c.awaitErased(at.Index, 10*settings.Horizon, file.Key)
		c.equal("rows that only elapsed time calls expired", c.values("kept"), []int{1})
	})
}

func TestADeadlineThatFastClocksHaveGivenIsKept(t *testing.T) {
	need.Long(t)
	for ahead, kept := range map[time.Duration]time.Duration{30 * time.Minute: 29 * time.Minute, 1000 * time.Hour: 59 * time.Minute} {
		t.Run(ahead.String(), func(t *testing.T) { deleteUnderFastClocks(t, ahead, kept) })
	}
}

func deleteUnderFastClocks(t *testing.T, ahead, kept time.Duration) {
	scenario(t, func(c *cluster) {
		c.elect()
		file := c.write("raw", point(0, "a", 1))
		at := c.deleteWithClocksAhead(ahead)
		time.Sleep(settings.Grace + kept)
		c.equal("the oldest order that can be undone", c.view().OldestUndoable(), at.Index)
		c.equal("its object is there", c.size(file.Key) > 0, true)
		c.until("its object goes", 10*time.Minute, func() bool { return c.size(file.Key) <= 0 })
		c.equal("the oldest order that can be undone", c.view().OldestUndoable(), uint64(0))
	})
}

func TestADeadlineOfClocksThatAreDaysFastIsKept(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		c.elect()
		file := c.write("raw", point(0, "a", 1))
		deadline := time.Now().Add(48*time.Hour + settings.Grace)
		at := c.deleteWithClocksAhead(48 * time.Hour)
		time.Sleep(settings.Grace + 2*time.Hour)
		c.equal("its object is there", c.size(file.Key) > 0, true)
		c.equal("how far its deadline has moved", c.deadlineOf(at.Index).Sub(deadline).Round(time.Minute), time.Duration(0))
	})
}

func TestADeadlineThatCannotBeKeptIsNotShown(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		c.write("raw", point(0, "a", 1))
		at := c.deleteWithClocksAhead(1000 * time.Hour)
		time.Sleep(5 * time.Second)
		c.equal("the time beyond the grace", (time.Until(c.deadlineOf(at.Index)) - settings.Grace).Round(time.Minute), time.Hour)
	})
}

func (c *cluster) deadlineOf(index uint64) time.Time {
	for order, standing := range c.view().Standings() {
		if order.Index == index {
			return time.Unix(0, standing.Until)
		}
	}
	return time.Time{}
}

func (c *cluster) deleteWithClocksAhead(ahead time.Duration) model.Position {
	c.locked(func() { c.skew = ahead })
	defer c.locked(func() { c.skew = 0 })
	time.Sleep(3 * time.Second)
	return c.delete("raw", model.AllTime(), "a")
}
