package history

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/lab/known"
)

// These are the wrong answers that the model excuses, because the cluster has nothing to tell them by or may not mend them.

// finalSight plays a history that the model accepts, and returns what a table then shows.
func finalSight(t *testing.T, history, table string) (sight meaning.Sight) {
	synctest.Test(t, func(t *testing.T) {
		h := Parse(history)
		p := newPlayer(h, Options{Logger: slog.New(slog.DiscardHandler)})
		if err := p.play(h); err != nil {
			t.Error(err)
		}
		sight = p.sights[table]
		p.node.stop()
		time.Sleep(time.Hour) // The bubble must outlast every timer.
	})
	return sight
}

func TestTheFinishCarriesAnOldDeleteIntoAFrozenWindow(t *testing.T) {
	sight := finalSight(t, "level 2\nrollup raw t1 4s 0s\nwrite raw a@-8s\nsettle\nretain raw 2s\nsleep 5s\ndelete raw -1h 1h turbine=a\nraise\nsettle", "t1")
	var wrong error
	if len(sight.Points) > 0 {
		wrong = fmt.Errorf("the rollup still counts %v", sight.Points)
	}
	known.Bug(t, wrong)
}
