package maintenance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

func TestRetentionPassesAFileThatCannotBeRead(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.write("raw", point(-9*time.Hour, "a", 1))
		c.retain("raw", time.Hour)
		c.elect(using(toy{afterRead: func(context.Context, []model.File) error { return errors.New("bad page") }}))
		time.Sleep(time.Minute)
		var wrong error
		if len(c.files("raw")) > 0 {
			wrong = errors.New("its window neither rolls up nor expires")
		}
		known.Bug(c.t, wrong, "neither rolls up nor expires")
	})
}
