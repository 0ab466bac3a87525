package history

import (
	"bytes"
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
)

// In these histories the raw rows expire and their objects go, and a backup from some time before is restored.
func TestRollupsOutliveTheirRawRowsThroughARestore(t *testing.T) {
	searchOutlived(t, func(o *operator) error { return o.outlive(1, false) })
}

// A late point comes between the last restore and take-back, and must be refused or counted.
func TestRollupsOutliveTheirRawRowsBesideALatePoint(t *testing.T) {
	searchOutlived(t, func(o *operator) error { return o.outlive(1+o.rand.IntN(2), true) })
}

func TestRollupsOutliveTheirRawRowsThroughThreeRestores(t *testing.T) {
	searchOutlived(t, func(o *operator) error { return o.outlive(3, false) })
}

// In these the rows pass a retention while the cluster is down, and the clock is confirmed before they are taken back.
func TestRollupsCountWhatExpiresBeforeItIsTakenBack(t *testing.T) {
	searchOutlived(t, (*operator).expireMeanwhile)
}

func searchOutlived(t *testing.T, live func(*operator) error) {
	for seed := *first; seed < *first+*restoreSeeds/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := &operator{rand: rand.New(rand.NewPCG(seed, 1)), named: map[string][]string{}, conditions: conditions{compacts: true}}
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
	steps = slices.Insert(steps, oneOf(o.rand, 0, len(steps), len(steps)), o.backUp)
	for range 30 {
		steps = append(steps, oneOf(o.rand, write, write, write, write, o.pause))
	}
	restore := func() error {
		o.node.stop()
		time.Sleep(2 * time.Hour)
		_, err := o.restoreCluster(o.backup, nil)
		o.startNode()
		return err
	}
	takeBack := func() error {
		return o.takeBackWith(racing{o.cluster.store, func() { time.Sleep(3 * time.Second) }}) // Maintenance runs between the copies.
	}
	if err := inTurn(slices.Concat(steps, []func() error{restore}, policies, []func() error{o.confirmClock, wait, o.saysWhatWaits(expiring), takeBack, wait, o.saysWhatWaits(nil)})...); err != nil {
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

// saysWhatWaits demands that a retention is called late, and for take-back, just if it is one of some whose table still has rows.
func (o *operator) saysWhatWaits(tables []string) func() error {
	return func() error {
		var listing struct {
			Policies []struct {
				Kind, Table, Late string
				AwaitsTakeBack    bool
			}
		}
		err := o.node.call("MaintenanceService/ListPolicies", fields{}, &listing)
		for _, p := range listing.Policies {
			files, unlisted := o.node.files(p.Table)
			waits := p.Kind == "retention" && slices.Contains(tables, p.Table) && len(files) > 0
			if err = errors.Join(err, unlisted); p.AwaitsTakeBack != waits || (p.Late != "0s") != waits {
				return fmt.Errorf("with %d files, the policy is %+v", len(files), p)
			}
		}
		return err
	}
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
	steps = slices.Insert(steps, 1+o.rand.IntN(7), o.backUp)
	for range restores - 1 {
		steps = append(steps, restore)
		for _, step := range []func() error{rollUp, wait, o.backUp, retain, o.takeAllBack, confirm, wait, o.backUp} {
			steps = append(steps, oneOf(o.rand, step, step, wait))
		}
	}
	steps = append(steps, restore, writeLate, rollUp, oneOf(o.rand, wait, eraseRaw), wait, retain, o.takeAllBack, confirm, wait, o.takeAllBack, wait)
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
