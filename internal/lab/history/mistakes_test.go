package history

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// In these histories the raw rows and their objects are gone when a mistake takes the rollups' rows too. Every disk is
// lost, and the mistake is undone.
func TestAnUndoBringsBackTheWindowsThatAMistakeTook(t *testing.T) {
	need.Long(t)
	searchOutlived(t, (*operator).mistake)
}

func (o *operator) mistake() error {
	o.cluster.setGrace(90 * time.Second)
	o.cluster.setWindow(time.Hour)
	o.erases = true
	want, all := map[reading]int{}, meaning.Span{From: origin, To: origin + 2*window}
	write := func() error {
		values, lines := o.drawWrite()
		maps.Copy(want, values)
		return o.send(values, lines)
	}
	order := func(method string, request fields) func() error {
		return func() error { o.say("%s %v", method, request); return o.order(method, request) }
	}
	var undone []uint64
	remove := func(method string, request fields) func() error {
		return func() error {
			index, err := o.node.change("MaintenanceService/"+method, request)
			o.say("%s %v", method, request)
			undone = append(undone, index)
			return err
		}
	}
	ofTurbine := func(table, turbine string) fields {
		request := o.over(table, all)
		request["tags"] = fields{"turbine": turbine}
		return request
	}
	mistakes := oneOf(o.rand,
		[]func() error{remove("Delete", o.over(oneOf(o.rand, wind, "fine", "beside"), all))},
		[]func() error{remove("Delete", ofTurbine(oneOf(o.rand, wind, "fine"), "a")), o.briefPause, remove("Delete", ofTurbine("beside", "b"))},
		[]func() error{remove("DropTable", fields{"table": oneOf(o.rand, "beside", "coarse")})},
		[]func() error{remove("SetRetention", fields{"table": oneOf(o.rand, "fine", "coarse", "beside"), "keep": "600s"})},
		[]func() error{remove("ClearPolicy", fields{"table": wind, "kind": "retention"}), remove("Reopen", o.over(wind, all))},
	)
	eraseForGood := func() error {
		maps.DeleteFunc(want, func(r reading, _ int) bool { return r.turbine == "c" })
		return order("Delete", ofTurbine(wind, "c"))()
	}
	losing, forgetting := func() error { return o.loseDisks(0) }, func() error { return o.loseDisks(time.Hour) }
	undoing := func() error { return order("Undo", fields{"indexes": undone})() }
	steps := []func() error{write, o.setOutlivers, write, wait, write, wait, order("SetRetention", fields{"table": wind, "keep": "600s"}), wait, wait, wait}
	steps = append(slices.Concat(steps, mistakes), o.briefPause, oneOf(o.rand, eraseForGood, o.briefPause), o.briefPause)
	if o.rand.IntN(3) == 0 {
		steps = append(steps, oneOf(o.rand, losing, forgetting), o.briefPause)
	}
	err := inTurn(append(steps, losing, undoing, o.confirmClock, wait)...)
	for _, rollup := range outlivers {
		for _, turbine := range turbines {
			err = errors.Join(err, o.compareSums(rollup.into, turbine, rollup.window, want))
		}
	}
	return err
}

// The grace is a second, and the cluster is lost at any moment after the raw rows have expired.
func TestRollupsOutliveRawObjectsThatGoBetweenTwoCheckpoints(t *testing.T) {
	need.Long(t)
	searchOutlived(t, func(o *operator) error {
		want := map[reading]int{}
		write := func() error {
			values, lines := o.drawWrite()
			maps.Copy(want, values)
			return o.send(values, lines)
		}
		retain := func() error {
			return o.order("SetRetention", fields{"table": wind, "keep": seconds(10*time.Second - origin)})
		}
		writeAndLose := func() error {
			for range 3 {
				time.Sleep(2 * time.Second)
				if err := write(); err != nil {
					return err
				}
			}
			time.Sleep(time.Duration(o.rand.IntN(25000)) * time.Millisecond)
			return o.loseDisks(0)
		}
		err := inTurn(o.setOutlivers, retain, writeAndLose, o.confirmClock, wait)
		for _, rollup := range outlivers {
			for _, turbine := range turbines {
				err = errors.Join(err, o.compareSums(rollup.into, turbine, rollup.window, want))
			}
		}
		return err
	})
}

func (o *operator) briefPause() error {
	time.Sleep(oneOf(o.rand, 100*time.Millisecond, 1100*time.Millisecond, 4*time.Second, 12*time.Second))
	return nil
}
