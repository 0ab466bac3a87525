package history

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// In these histories the raw rows and their objects are gone when a mistake takes the rollups' rows too. Within the grace,
// a backup from before some of the points is restored.
func TestARestoreBringsBackTheWindowsThatAMistakeTook(t *testing.T) {
	searchOutlived(t, (*operator).mistake)
}

func (o *operator) mistake() error {
	o.cluster.setGrace(90 * time.Second)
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
		[]func() error{order("SetRetention", fields{"table": oneOf(o.rand, "fine", "coarse", "beside"), "keep": "600s"})},
	)
	backupAt := o.rand.IntN(7)
	if backupAt == 0 && o.rand.IntN(2) == 0 { // A window that could take writes again returns only if the backup has none of it.
		mistakes = []func() error{order("ClearPolicy", fields{"table": wind, "kind": "retention"}), order("Reopen", o.over(wind, all))}
	}
	eraseForGood := func() error {
		maps.DeleteFunc(want, func(r reading, _ int) bool { return r.turbine == "c" })
		return order("Delete", ofTurbine(wind, "c"))()
	}
	restore := func(undo *[]uint64) (err error) {
		o.node.stop()
		defer o.startNode()
		defer o.refound()
		r, err := recovery.Survey(context.Background(), o.cluster.store, must(snapshot.Read(bytes.NewReader(o.backups[0]))), recovery.Watch{})
		for i := 0; i < len(*undo) && err == nil; i++ {
			err = r.Undo((*undo)[i])
		}
		if *undo = nil; err != nil {
			return err
		}
		o.say("restore")
		return r.Apply(context.Background(), 1)
	}
	undoing, forgetting := func() error { return restore(&undone) }, func() error { return restore(new([]uint64)) }
	steps := slices.Insert([]func() error{write, o.setOutlivers, write, wait, write, wait}, backupAt, o.backUp)
	steps = append(steps, order("SetRetention", fields{"table": wind, "keep": "600s"}), wait, wait, wait)
	steps = append(slices.Concat(steps, mistakes), o.briefPause, oneOf(o.rand, eraseForGood, o.briefPause), o.briefPause, undoing)
	if o.rand.IntN(3) == 0 {
		if backupAt == 0 { // The same goes for an undo that comes late.
			steps[len(steps)-1] = oneOf(o.rand, undoing, forgetting)
		}
		steps = append(steps, oneOf(o.rand, wait, o.setOutlivers), oneOf(o.rand, wait, o.takeAllBack), wait, undoing)
	}
	err := inTurn(append(steps, o.setOutlivers, oneOf(o.rand, wait, o.briefPause), o.takeAllBack, o.confirmClock, wait, o.takeAllBack, wait)...)
	for _, rollup := range outlivers {
		for _, turbine := range turbines {
			err = errors.Join(err, o.compareSums(rollup.into, turbine, rollup.window, want))
		}
	}
	return err
}

// The grace is a second, and the cluster is lost at any moment after the raw rows have expired.
func TestRollupsOutliveRawObjectsThatGoBetweenTwoCheckpoints(t *testing.T) {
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
			o.node.stop()
			_, err := o.restoreCluster(o.backup, nil)
			o.startNode()
			return err
		}
		err := inTurn(o.setOutlivers, retain, o.backUp, writeAndLose, o.takeAllBack, o.confirmClock, wait)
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
