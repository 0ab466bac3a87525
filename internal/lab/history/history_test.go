package history

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

const (
	quickSeeds = 20
	longSeeds  = 400
)

var (
	first    = flag.Uint64("from", 1, "the first seed")
	seeds    = flag.Uint64("seeds", longSeeds, "how many seeds TestManyHistories draws")
	failures = flag.Int("failures", 5, "stop after this many seeds have failed")
	wanted   = flag.String("fault", "", "count only the faults that match this pattern")
	shrink   = flag.Bool("shrink", true, "shrink a history that fails")
	replay   = flag.String("replay", "", "the file of the history that TestReplay plays")
)

// rare must each be reached by some seed, or the seeds have stopped testing it.
var rare = []string{
	"write refused", "a write is saved in part", "abandon", "linger refused", "lossy", "foreign", "foreign refused", "delete", "delete refused", "a rollup's own rows are deleted",
	"rollup refused", "pause", "clear", "reopen", "drop", "stripe", "clock", "elect", "crash", "restore", "a restore loses a file",
	"a restore repeats a delete", "a delete is erased", "barrage", "raise", "a conversion", "a rollup shows its first and last values",
	"a rollup shows a deviation", "a late point is added",
}

// Those that would begin at an old level, and so need the release, are played at level 6.
func TestAFewHistories(t *testing.T) {
	search(t, func(seed uint64) History {
		if Draw(seed).level().NeedsConversion() {
			return DrawRolled(seed)
		}
		return Draw(seed)
	}, 1, max(4, need.Seeds(quickSeeds)))
}

func TestHistoriesAtLevel6(t *testing.T) {
	need.Long(t)
	search(t, DrawRolled, *first, *seeds/2)
}

func TestManyHistories(t *testing.T) {
	need.Long(t)
	reached := search(t, Draw, *first, *seeds)
	for _, what := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%7d %s", reached[what], what)
	}
	for _, what := range rare {
		if reached[what] == 0 && *seeds >= longSeeds && !t.Failed() {
			t.Errorf("no seed reached %q", what)
		}
	}
}

func TestHistoriesThatAreConvertedFromLevel3(t *testing.T) {
	need.Long(t)
	search(t, DrawRaised, *first, *seeds/2)
}

func TestHistoriesOfTheThirdRelease(t *testing.T) {
	need.Long(t)
	search(t, DrawThird, *first, *seeds)
}

func TestHistoriesInWhichAnOperatorVouches(t *testing.T) {
	need.Long(t)
	search(t, DrawVouched, *first, *seeds/2)
}

func TestHistoriesWhoseBackupIsBehindItsRollups(t *testing.T) {
	need.Long(t)
	searchFor(t, DrawBehind, "a restore repeats a delete from a rollup on the raw table")
}

func TestHistoriesWhoseBackupIsBehindItsRollupsAtLevel6(t *testing.T) {
	need.Long(t)
	searchFor(t, func(seed uint64) History { return append(History{"level 6"}, DrawBehind(seed)...) }, "a restore lets a delete stand")
}

func TestACopyEqualsItsTableAfterGoingBack(t *testing.T) {
	need.Long(t)
	searchFor(t, DrawCopied, "a copy equals its restored table", "a copy keeps a window that a delete has cut", "a restore widens a delete",
		"a restore repeats a delete from a rollup on the raw table")
}

// searchFor plays half as many seeds as usual, which must reach some things.
func searchFor(t *testing.T, draw func(seed uint64) History, things ...string) {
	reached := search(t, draw, *first, *seeds/2)
	for _, what := range things {
		if t.Logf("%7d %s", reached[what], what); reached[what] == 0 && *seeds >= longSeeds && !t.Failed() {
			t.Errorf("no seed reached %q", what)
		}
	}
}

// search plays a range of seeds on every core, and counts those that reached each thing.
func search(t *testing.T, draw func(seed uint64) History, from, count uint64) map[string]int {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	var mu sync.Mutex
	var taken, failed atomic.Uint64
	reached := map[string]int{}
	t.Run("cores", func(t *testing.T) {
		for core := range runtime.GOMAXPROCS(0) {
			t.Run(fmt.Sprint(core), func(t *testing.T) {
				t.Parallel()
				for i := taken.Add(1) - 1; i < count && failed.Load() < uint64(*failures); i = taken.Add(1) - 1 {
					result := playSeed(t, draw, from+i)
					if result.Fault != nil {
						failed.Add(1)
					}
					mu.Lock()
					reached["the end"]++
					for what := range result.Reached {
						reached[what]++
					}
					mu.Unlock()
				}
			})
		}
	})
	return reached
}

func playSeed(t *testing.T, draw func(seed uint64) History, seed uint64) Result {
	h, options := draw(seed), Options{}
	result := Play(t, h, options)
	if result.Fault == nil || !regexp.MustCompile(*wanted).MatchString(result.Fault.Error()) {
		result.Fault = nil
		return result
	}
	shortest := result
	if *shrink {
		Shrink(h[:len(result.Trace)], func(shorter History) bool {
			again := Play(t, shorter, options)
			if kindOf(again.Fault) != kindOf(result.Fault) {
				return false
			}
			shortest = again
			return true
		})
	}
	t.Errorf("seed %d: %v\n%s", seed, shortest.Fault, strings.Join(shortest.Trace, "\n"))
	return result
}

var particulars = regexp.MustCompile(`\S*\d\S*|:.*`)

// kindOf keeps shrinking from drifting to another fault.
func kindOf(fault error) string { return particulars.ReplaceAllString(fmt.Sprint(fault), "") }

func TestReplay(t *testing.T) {
	if *replay == "" {
		t.Skip("name a history's file with -replay")
	}
	logger := slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug}))
	result := Play(t, Parse(string(must(os.ReadFile(*replay)))), Options{Logger: logger})
	t.Log("\n" + strings.Join(result.Trace, "\n"))
	if result.Fault != nil {
		t.Error(result.Fault)
	}
}

func TestShrinkingKeepsOnlyWhatMatters(t *testing.T) {
	h := Parse("sleep 1s\nwrite raw a@1s b@2s c@3s # three points\n\nhold\nelect\nheal")
	got := Shrink(h, func(h History) bool { return strings.Contains(h.String(), "b@2s") && slices.Contains(h, "elect") })
	if want := (History{"write raw b@2s", "elect"}); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if !slices.Equal(Draw(7), Draw(7)) {
		t.Error("a seed drew two histories")
	}
}
