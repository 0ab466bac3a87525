package history

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
)

// In these histories the raw rows expire and their objects go, and a backup from some time before is restored.
func TestRollupsOutliveTheirRawRowsThroughARestore(t *testing.T) { searchOutlived(t, 1) }

func TestRollupsOutliveTheirRawRowsThroughThreeRestores(t *testing.T) { searchOutlived(t, 3) }

func searchOutlived(t *testing.T, restores int) {
	for seed := *first; seed < *first+*restoreSeeds/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := &operator{rand: rand.New(rand.NewPCG(seed, 1)), named: map[string][]string{}, conditions: conditions{compacts: true}}
				o.player = newPlayer(nil, Options{Logger: slog.New(slog.DiscardHandler)})
				o.node.stop()
				o.cluster.setGrace(time.Second)
				o.startNode()
				if err := o.outlive(restores); err != nil {
					t.Errorf("%v\n%s", err, strings.Join(o.Trace, "\n"))
				}
				o.node.stop()
				time.Sleep(time.Hour) // The bubble must outlast every timer.
			})
		})
	}
}

// outlivers are a chain of two rollups, and one beside them.
var outlivers = []struct {
	from, into string
	window     time.Duration
}{{wind, "fine", 2 * time.Second}, {"fine", "coarse", window}, {wind, "beside", window}}

func (o *operator) outlive(restores int) error {
	want := map[string]map[reading]int{"fine": {}, "coarse": {}, "beside": {}}
	rollUp := func() (err error) {
		for i := 0; i < len(outlivers) && err == nil; i++ {
			err = o.order("SetRollup", fields{"table": outlivers[i].from, "into": outlivers[i].into, "window": seconds(outlivers[i].window)})
		}
		return err
	}
	write := func() error {
		values, lines := o.drawWrite()
		for _, points := range want {
			maps.Copy(points, values)
		}
		return o.send(values, lines)
	}
	wait := func() error { time.Sleep(time.Minute); return nil }
	retain := func() error { return o.order("SetRetention", fields{"table": wind, "keep": "600s"}) }
	erase := func(table string, reached ...string) func() error {
		return func() error {
			turbine := oneOf(o.rand, turbines...)
			for _, rollup := range reached {
				maps.DeleteFunc(want[rollup], func(r reading, _ int) bool { return r.turbine == turbine && r.second < 4 })
			}
			request := o.over(table, meaning.Span{From: origin, To: origin + window})
			request["tags"] = fields{"turbine": turbine}
			o.say("delete %s from %s", turbine, table)
			return o.order("Delete", request)
		}
	}
	eraseRaw := erase(wind, "fine", "coarse", "beside")
	anyErase := func() func() error {
		return oneOf(o.rand, wait, eraseRaw, erase("fine", "fine", "coarse"), erase("beside", "beside"))
	}
	restore := func() error {
		o.node.stop()
		from := 0
		if len(o.backups) > 1 {
			from = o.rand.IntN(len(o.backups))
		}
		o.say("restore backup %d", from)
		_, err := o.restoreCluster(&backup{stored: *bytes.NewBuffer(o.backups[from])}, nil)
		o.startNode()
		return err
	}
	confirm := func() error { return o.order("ConfirmClock", fields{"time": o.instant(o.now())}) }
	steps := []func() error{write, rollUp, write, wait, write, write, wait, retain, wait, anyErase(), wait}
	steps = slices.Insert(steps, 1+o.rand.IntN(7), o.backUp)
	for range restores - 1 {
		steps = append(steps, restore)
		for _, step := range []func() error{rollUp, wait, o.backUp, retain, o.takeAllBack, confirm, wait, o.backUp} {
			steps = append(steps, oneOf(o.rand, step, step, wait))
		}
	}
	steps = append(steps, restore, rollUp, oneOf(o.rand, wait, eraseRaw), wait, retain, o.takeAllBack, confirm, wait, o.takeAllBack, wait)
	if err := inTurn(steps...); err != nil {
		return err
	}
	for _, rollup := range outlivers {
		for _, turbine := range turbines {
			if err := o.compareSums(rollup.into, turbine, rollup.window, want[rollup.into]); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestARestoreDisownsTheWindowOfALatePointThatItLost(t *testing.T) {
	sight := finalSight(t, "rollup raw t1 4s 0s\nwrite raw a@-40s\nsettle\nbackup\nwrite raw b@-39s\nsettle\nrestore old\nsettle")
	if whole := slices.ContainsFunc(sight.Whole, func(s meaning.Span) bool { return s.From <= -40*time.Second && s.To >= -36*time.Second }); whole && len(sight.Points) < 2 {
		t.Errorf("the window counts only %v, and is called whole", sight.Points)
	}
}
