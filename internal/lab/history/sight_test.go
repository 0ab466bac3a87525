package history

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
)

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

// Level 2 told its users that such a delete leaves the rollup as it is, so the finish may not take those rows.
func TestAFrozenWindowThatAnOldDeleteMissedIsNotWholeAndYieldsToTheNext(t *testing.T) {
	const old = "level 2\nrollup raw t1 4s 0s\nwrite raw a@-8s\nsettle\nretain raw 2s\nsleep 5s\ndelete raw -1h 1h turbine=a\nraise\nsettle"
	sight := finalSight(t, old, "t1")
	whole := slices.ContainsFunc(sight.Whole, func(s meaning.Span) bool { return s.From <= -8*time.Second && s.To >= -4*time.Second })
	if whole || len(sight.Points) != 1 {
		t.Errorf("the rollup counts %v, and is whole in %v", sight.Points, sight.Whole)
	}
	if sight = finalSight(t, old+"\ndelete raw -1h 1h turbine=a", "t1"); len(sight.Points) > 0 {
		t.Errorf("the rollup still counts %v", sight.Points)
	}
}
