package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestExpiredRowsLeaveTheirFileThoughTheRetentionNoLongerTakesThem(t *testing.T) {
	for name, relent := range map[string]func(*cluster){
		"lengthened": func(c *cluster) { c.retain("raw", 1000*time.Hour) },
		"cleared": func(c *cluster) {
			c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Retention}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(-10*time.Minute, "a", 1), point(-5*time.Minute, "a", 2), point(0, "a", 4))
				c.retain("raw", 6*time.Minute)
				c.elect()
				c.await("raw", 2, 4)
				relent(c)
				c.until("the file has lost the row", time.Minute, func() bool { return c.files("raw")[0].Rows == 2 })
				c.equal("values", c.values("raw"), []int{2, 4})
			})
		})
	}
}

func TestADeleteLeavesEachFileInItsStripes(t *testing.T) {
	scenario(t, func(c *cluster) {
		var want []model.Striping
		for i, turbine := range []string{"a", "b", "c"} {
			file := c.upload("raw", point(time.Duration(i), turbine, 1), point(time.Minute, turbine, 2))
			file.Striping = model.Striping{Tag: "turbine", Stripes: model.StripeOf(turbine)}
			want = append(want, c.add(file).Striping)
		}
		last := point(time.Minute, "a", 0).Time
		c.delete("raw", model.Span{Min: last, Max: last}, "")
		c.elect(using(streamingToy{}))
		c.awaitDeletes()
		var got []model.Striping
		for _, file := range c.files("raw") {
			got = append(got, file.Striping)
		}
		c.equal("stripes", got, want)
	})
}
