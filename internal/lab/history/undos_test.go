package history

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// These are the histories of TestManyRestores with an undo in most restores, which go back and forth between the backups.
func TestManyUndos(t *testing.T) {
	need.Long(t)
	searchLives(t, *first, *restoreSeeds/4, func(r *rand.Rand) (*operator, func() error) {
		c := drawConditions(r)
		c.grace = longGrace
		o := newOperator(r, c)
		o.cluster.setWindow(24 * time.Hour)
		return o, o.liveWithUndos
	})
}

func (o *operator) liveWithUndos() error {
	steps := []func() error{o.awaitCheckpoint, o.setPolicies, o.backUp}
	work := func(most int) {
		for range o.rand.IntN(most) {
			steps = append(steps, oneOf(o.rand, o.write, o.write, o.write, o.write, o.pause, o.pause, o.erase, o.backUp))
		}
	}
	work(16)
	steps = append(steps, o.write, o.erase, o.erase)
	for round := range 2 + o.rand.IntN(3) {
		work(6)
		steps = append(steps, o.backUp, func() error {
			from := o.rand.IntN(len(o.backups))
			if round == 0 {
				from /= 2
			}
			return o.restoreFrom(from, o.rand.IntN(ways), o.rand.IntN(3), o.rand.Int64N(12))
		})
		steps = append(steps, oneOf(o.rand, nil, nil, nil, []func() error{o.write}, []func() error{o.release})...)
	}
	return inTurn(append(steps, o.release, func() error { return o.finalize(nil) }, o.judge)...)
}

// The model is never told of the mistake. After the undo, the cluster must be as if nobody had made it.
func TestAnUndoGivesTheHistoryWithoutTheMistake(t *testing.T) {
	need.Long(t)
	reached := search(t, DrawRegretted, *first, *seeds/2)
	for _, what := range slices.Sorted(maps.Keys(reached)) {
		if strings.HasPrefix(what, "an undo") {
			t.Logf("%7d %s", reached[what], what)
		}
	}
	if done, refused := reached[undoIsDone], reached[undoIsRefused]; done < 5*refused && *seeds >= longSeeds {
		t.Errorf("%d undos were done, and %d refused", done, refused)
	}
}

// The same holds of an undo on the running cluster, of one mistake or several.
func TestALiveUndoGivesTheHistoryWithoutTheMistake(t *testing.T) {
	need.Long(t)
	reached := search(t, DrawUndone, *first, *seeds/2)
	for _, what := range []string{undoIsDone, undoIsRefused, undoIsTooLate, undoMeetsCarried, undoMeetsThinned, undoMeetsVeil, "a delete is erased"} {
		if t.Logf("%7d %s", reached[what], what); reached[what] == 0 && *seeds >= longSeeds && !t.Failed() {
			t.Errorf("no seed reached %q", what)
		}
	}
	if done, refused := reached[undoIsDone], reached[undoIsRefused]; 10*done < 24*refused && *seeds >= longSeeds {
		t.Errorf("%d histories had an undo done, and %d had one refused", done, refused)
	}
}

// An order that is not final hides what a final one takes, and its rows are removed once it is.
func TestOrdersThatTakeAWhileToBeFinal(t *testing.T) {
	need.Long(t)
	if reached := search(t, DrawHidden, *first, *seeds/2); reached["a delete is erased"] == 0 && *seeds >= longSeeds && !t.Failed() {
		t.Error("no delete was erased")
	}
}

func TestAFewLiveUndos(t *testing.T) { search(t, DrawUndone, 1, 4) }

func TestUndosThatMustBeDone(t *testing.T) {
	need.Long(t)
	eachKnown(t, "testdata/undone/*.txt", func(t *testing.T, h History) {
		if result := Play(t, h, Options{}); result.Fault != nil || !result.Reached[undoIsDone] {
			t.Errorf("%v, and it reached %v\n%s", result.Fault, result.Reached, strings.Join(result.Trace, "\n"))
		}
	})
}

func TestUndosThatWouldDestroyRowsAreRefused(t *testing.T) {
	need.Long(t)
	eachKnown(t, "testdata/refused/*.txt", func(t *testing.T, h History) {
		if result := Play(t, h, Options{}); result.Fault != nil || !result.Reached[undoWouldDestroy] {
			t.Errorf("%v, and it reached %v\n%s", result.Fault, result.Reached, strings.Join(result.Trace, "\n"))
		}
	})
}

// These seeds have found mistakes.
func TestKnownUndos(t *testing.T) { search(t, DrawRegretted, 738, 1) }

func TestHistoriesThatLoseEveryDisk(t *testing.T) {
	need.Long(t)
	if reached := search(t, DrawDisastrous, *first, *seeds/2); reached["disaster"] == 0 && !t.Failed() {
		t.Error("no seed lost its disks")
	}
}

// Each pair of kinds of mistake comes once in every 324 seeds.
func TestMistakesThatMeetAreUndone(t *testing.T) {
	need.Long(t)
	reached := search(t, DrawMeetings, *first, *seeds)
	if done := reached[undoIsDone]; 4*done < 3*reached["the end"] && *seeds >= longSeeds && !t.Failed() {
		t.Errorf("only %d of %d histories had their mistakes undone", done, reached["the end"])
	}
}

func TestNoPatternDestroysAPointAtOnce(t *testing.T) {
	need.Long(t)
	search(t, DrawHeirs, *first, *seeds/10)
}
