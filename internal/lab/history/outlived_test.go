package history

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

// In these histories the raw rows expire and their objects go, and then every disk is lost.
func TestRollupsOutliveTheirRawRowsThroughARestore(t *testing.T) {
	need.Long(t)
	searchOutlived(t, func(o *operator) error { return o.outlive(1, false) })
}

// A late point comes just after the last restore, and must be refused or counted.
func TestRollupsOutliveTheirRawRowsBesideALatePoint(t *testing.T) {
	need.Long(t)
	searchOutlived(t, func(o *operator) error { return o.outlive(1+o.rand.IntN(2), true) })
}

func TestRollupsOutliveTheirRawRowsThroughThreeRestores(t *testing.T) {
	need.Long(t)
	searchOutlived(t, func(o *operator) error { return o.outlive(3, false) })
}

// In these the rows pass a retention while the cluster is down, and then the clock is confirmed.
func TestRollupsCountWhatExpiresWhileTheClusterIsDown(t *testing.T) {
	need.Long(t)
	searchOutlived(t, (*operator).expireMeanwhile)
}

func searchOutlived(t *testing.T, live func(*operator) error) {
	for seed := *first; seed < *first+*restoreSeeds/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := &operator{rand: rand.New(rand.NewPCG(seed, 1)), conditions: conditions{compacts: true}}
				o.player = newPlayer(nil, Options{Logger: slog.New(slog.DiscardHandler)})
				o.node.stop()
				o.cluster.setGrace(time.Second)
				o.startNode()
				if err := live(o); err != nil {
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

func (o *operator) setOutlivers() (err error) {
	for i := 0; i < len(outlivers) && err == nil; i++ {
		err = o.order("SetRollup", fields{"table": outlivers[i].from, "into": outlivers[i].into, "window": seconds(outlivers[i].window)})
	}
	return err
}

func (o *operator) confirmClock() error {
	return o.order("ConfirmClock", fields{"time": o.instant(o.now())})
}

func wait() error { time.Sleep(time.Minute); return nil }

// loseDisks restores the cluster after it has been down for some time.
func (o *operator) loseDisks(down time.Duration) error {
	if err := o.awaitCheckpoint(); err != nil {
		return err
	}
	o.node.stop()
	time.Sleep(down)
	o.say("restore")
	_, err := o.restoreBy(restore.Request{}, o.cluster.store)
	o.startNode()
	return err
}

func (o *operator) expireMeanwhile() error {
	want := map[reading]int{}
	write := func() error {
		values, lines := o.drawWrite()
		maps.Copy(want, values)
		return o.send(values, lines)
	}
	expiring := oneOf(o.rand, []string{wind}, []string{"fine"}, []string{wind, "fine"})
	policies := []func() error{o.setOutlivers}
	for _, table := range expiring {
		policies = append(policies, func() error {
			return o.order("SetRetention", fields{"table": table, "keep": seconds(time.Hour - origin)})
		})
	}
	steps := slices.Concat(policies, []func() error{write, oneOf(o.rand, wait, write)})
	for range 30 {
		steps = append(steps, oneOf(o.rand, write, write, write, write, o.pause))
	}
	restore := func() error { return o.loseDisks(2 * time.Hour) }
	// Until the clock is confirmed, retention runs late and the rows stay.
	stay := func() error { return o.compareSums(expiring[0], "a", window, want) }
	if err := inTurn(append(steps, restore, wait, stay, o.confirmClock, wait)...); err != nil {
		return err
	}
	for _, turbine := range turbines {
		err := errors.Join(o.compareSums("coarse", turbine, window, want), o.compareSums("beside", turbine, window, want), o.compareSums(expiring[0], turbine, window, nil))
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *operator) outlive(restores int, latePoint bool) error {
	want := map[string]map[reading]int{"fine": {}, "coarse": {}, "beside": {}}
	rollUp, confirm := o.setOutlivers, o.confirmClock
	write := func() error {
		values, lines := o.drawWrite()
		for _, points := range want {
			maps.Copy(points, values)
		}
		return o.send(values, lines)
	}
	retain := func() error { return o.order("SetRetention", fields{"table": wind, "keep": "600s"}) }
	// A delete reaches every rollup, whichever table it names.
	erase := func(table string) func() error {
		return func() error {
			turbine := oneOf(o.rand, turbines...)
			for _, points := range want {
				maps.DeleteFunc(points, func(r reading, _ int) bool { return r.turbine == turbine && r.second < 4 })
			}
			request := o.over(table, meaning.Span{From: origin, To: origin + window})
			request["tags"] = fields{"turbine": turbine}
			o.say("delete %s from %s", turbine, table)
			return o.order("Delete", request)
		}
	}
	eraseRaw := erase(wind)
	anyErase := func() func() error {
		return oneOf(o.rand, wait, eraseRaw, erase("fine"), erase("beside"))
	}
	restore := func() error { return o.loseDisks(0) }
	writeLate := func() error {
		if !latePoint {
			return nil
		}
		late := reading{oneOf(o.rand, turbines...), o.rand.IntN(windSeconds)}
		b := &batch{lines: []byte(o.line(wind, late, 1000))}
		b.send(o.node.ctx, o.node)
		if o.say("write %v: %d %s", late, b.status, b.reply); b.status == http.StatusNoContent {
			for _, points := range want {
				points[late] = 1000
			}
		}
		return b.err
	}
	steps := []func() error{write, rollUp, write, wait, write, write, wait, retain, wait, anyErase(), wait}
	for range restores - 1 {
		steps = slices.Insert(steps, 1+o.rand.IntN(7), restore)
	}
	steps = append(steps, restore, writeLate, oneOf(o.rand, wait, eraseRaw), oneOf(o.rand, wait, confirm), wait)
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
