package history

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
	"github.com/tidewell-grid/keelson/internal/level"
)

// These histories are of restores. A few points are written over and over, each time with a new value, through up to three
// restores. In the end each must have its last value, or none if it was erased. A restore that goes back gives up the
// later writes, and no delete.

const (
	quickRestoreSeeds = 8
	longRestoreSeeds  = 120
)

var restoreSeeds = flag.Uint64("restore-seeds", longRestoreSeeds, "how many seeds TestManyRestores draws")

func TestAFewRestores(t *testing.T) { searchRestores(t, 1, need.Seeds(quickRestoreSeeds)) }

// Each of these seeds has found a mistake.
func TestKnownRestores(t *testing.T) {
	need.Long(t)
	for _, seed := range []uint64{127, 445, 1678, 2357, 10333, 42003027, 56000494, 6001216, 7001633, 7401400, 8001313, 8005309, 8005457, 9000152, 9101927, 9303106} {
		searchRestores(t, seed, 1)
	}
}

func TestManyRestores(t *testing.T) {
	need.Long(t)
	searchRestores(t, *first, *restoreSeeds)
}

func searchRestores(t *testing.T, from, count uint64) {
	searchLives(t, from, count, func(r *rand.Rand) (*operator, func() error) {
		o := newOperator(r, drawConditions(r))
		return o, o.live
	})
}

func searchLives(t *testing.T, from, count uint64, draw func(*rand.Rand) (_ *operator, live func() error)) {
	var failed atomic.Int64
	for seed := from; seed < from+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if t.Parallel(); failed.Load() >= int64(*failures) {
				t.Skip("enough seeds have failed")
			}
			synctest.Test(t, func(t *testing.T) {
				o, live := draw(rand.New(rand.NewPCG(seed, 0)))
				if err := live(); err != nil && regexp.MustCompile(*wanted).MatchString(err.Error()) {
					failed.Add(1)
					t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(o.Trace, "\n"))
				}
				o.node.stop()
				time.Sleep(time.Hour) // The bubble must outlast every timer.
			})
		})
	}
}

// conditions are what stays the same through one history.
type conditions struct {
	level level.Level
	grace time.Duration
	// faults lets uploads be stored and fail, clients leave, and reads of a restore fail.
	compacts, rollsUp, faults bool
}

const longGrace = time.Hour

func drawConditions(r *rand.Rand) conditions {
	return conditions{
		level:    oneOf(r, level.Newest, level.Newest, level.Newest, level.Newest, level.Newest, level.Served),
		grace:    oneOf(r, longGrace, longGrace, 10*time.Second, time.Second),
		compacts: r.IntN(4) > 0, rollsUp: r.IntN(2) > 0, faults: r.IntN(2) > 0,
	}
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// live draws and takes every step. No draw depends on what the cluster has done, so a seed gives the same steps.
func (o *operator) live() error {
	steps := []func() error{o.awaitCheckpoint, o.setPolicies, o.backUp}
	for restores := 1 + o.rand.IntN(3); restores > 0; restores-- {
		for range 4 + o.rand.IntN(12) {
			steps = append(steps, oneOf(o.rand, o.write, o.write, o.write, o.write, o.write, o.pause, o.pause, o.pause, o.erase, o.erase, o.backUp, o.backfill, o.retire, o.abandon))
		}
		steps = append(steps, o.restore)
		steps = append(steps, oneOf(o.rand, nil, nil, []func() error{o.write, o.erase}, []func() error{o.release})...)
	}
	return inTurn(append(steps, o.release, o.judge)...)
}

const recoveryCode = "internal/recovery/"

var restorePlants = []plant{
	{"a replay stops before the end", "has|report", []edit{{recoveryCode + "past/history.go", "after, min(through, end.Last.Index), h.Runtime.Now()", "after, min(through, end.Last.Index-3), h.Runtime.Now()"}}},
	{"a survivor that lags is restored", "has|report", []edit{{recoveryCode + "restore/source.go", "backup.Stale && request.To == 0", "false"}}},
	{"a fork is trusted", "has|report", []edit{{recoveryCode + "restore/source.go", "case lags || forked || !r.continues(view, last):", "case lags:"}}},
	{"an undone delete is repeated later", "should have", []edit{{recoveryCode + "restore/later.go", "append(r.Undone, report.Undone...);", "append(r.Undone, report.Undone[:0]...);"}}},
	{"a restore gives an undo up", "should", []edit{{recoveryCode + "restore/undo_again.go", "if len(orders) == 0 {", "if len(orders) >= 0 {"}}},
	{"a restore ends the undo of an earlier drop", "open to an undo", []edit{
		{rules + "doubt.go", "	s.doubt(table, span)\n	s.amendBefore(", "	s.obstructMarks(table, span, \"a restore\", jobs.Env{})\n	s.amendBefore("},
	}},
	{"a delete on a rollup counts as applied when nothing refuses it", "erased", []edit{{rules + "repeat.go", "if points.Min <= points.Max {", "if false {"}}},
	{"an unreadable checkpoint counts as none", "has|report|no checkpoint", []edit{{recoveryCode + "past/history.go", "case err != nil && !isGone(err):", "case false:"}}},
	{"a restore that loses nothing doubts the past", "not called whole", []edit{{recoveryCode + "restore/begin.go", "if r.DoubtsAll {", "if true {"}}},
}

func TestPlantedRestoreBugsAreFound(t *testing.T) {
	findPlants(t, restorePlants, "^TestMany(Restores|Undos|SecondThoughts)$", "-restore-seeds")
}

const erasuresCode = "internal/state/erasures/erasures.go"

var recordPlants = []plant{
	{"a copy repeats no delete from a rollup beside it", "the copy of", []edit{
		{recoveryCode + "copies/copy_deletes.go", "case finding == erasures.Untouched:", "case finding == erasures.Untouched, !slices.Contains(s.Tables, erasure.Table):"},
	}},
	{"a restore keeps a window that it cannot make again", "the copy of", []edit{{rules + "repeat.go", "direct && taken.Covers(cut) {", "direct && taken.Covers(cut) && false {"}}},
	{"a record forgets the kept windows", "the copy of|" + shrunk, []edit{{erasuresCode, "!kept.Covers(spans.Clip(cut, points))", "!kept.Covers(spans.Clip(cut, points)) || true"}}},
	{"a delete spares the rollups beside the one that it names", undeleted, []edit{{rules + "delete.go", "if beside == link {", "if true {"}}},
}

func TestPlantedBugsOfADeletesRecordAreFound(t *testing.T) {
	findPlants(t, recordPlants, "^TestACopyEqualsItsTableAfterGoingBack$", "-seeds")
}

// findPlants runs some tests over each plant. A flag tells those how many seeds to draw.
func findPlants(t *testing.T, plants []plant, tests, seedsFlag string) {
	for i, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			patched := patch.New(t) // Even a plant that is skipped must still fit the code.
			for _, e := range p.edits {
				patched.Replace(filepath.Join("..", "..", "..", e.file), e.old, e.replacement)
			}
			need.Long(t)
			if i > 0 && !*everyPlant {
				t.Parallel()
				patched.Compile()
				t.Skip("run with -plants")
			}
			output := patched.Test("-run", tests, ".", seedsFlag, fmt.Sprint(*plantSeeds), "-failures", "1", "-fault", p.fault)
			found := regexp.MustCompile(`seed \d+: .*`).FindString(output)
			if found == "" {
				t.Fatalf("it was not found:\n%s", output)
			}
			t.Log(found)
		})
	}
}
