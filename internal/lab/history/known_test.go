package history

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func eachKnown(t *testing.T, pattern string, test func(*testing.T, History)) {
	for _, path := range must(filepath.Glob(pattern)) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			test(t, Parse(string(must(os.ReadFile(path)))))
		})
	}
}

// Each file in testdata is a short history of a bug that there has been.
func TestKnownHistories(t *testing.T) {
	need.Long(t)
	for _, pattern := range []string{"testdata/*.txt", "testdata/level?/*.txt"} {
		eachKnown(t, pattern, func(t *testing.T, h History) {
			if result := Play(t, h, Options{}); result.Fault != nil {
				t.Errorf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		})
	}
}

// Those in the folder of level 7 need its record of a delete.
func TestKnownHistoriesAtLevel6(t *testing.T) {
	need.Long(t)
	for _, pattern := range []string{"testdata/*.txt", "testdata/level[2-6]/*.txt"} {
		eachKnown(t, pattern, func(t *testing.T, h History) {
			if h.level().NeedsConversion() {
				return
			}
			if result := Play(t, append(h.atLevel6(), "raise", "settle"), Options{}); result.Fault != nil {
				t.Errorf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		})
	}
}

// Level 3 gets those in its own folder wrong, and one that reaches it from level 2.
func TestKnownHistoriesAreConvertedFromLevel3(t *testing.T) {
	for _, pattern := range []string{"testdata/*.txt", "testdata/level2/*.txt"} {
		eachKnown(t, pattern, func(t *testing.T, h History) {
			result := Play(t, append(h.atLevel3(), "raise", "settle"), Options{})
			if filepath.Base(t.Name()) == "raise-of-an-empty-raw-table-that-was-a-target" {
				if !strings.HasPrefix(fmt.Sprint(result.Fault), "under the release") {
					t.Errorf("the fault of level 3 was not found, but %v", result.Fault)
				}
			} else if result.Fault != nil {
				t.Errorf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		})
	}
}

// Level 3 makes each wrong record itself, and is converted after any step.
func TestTheConversionMendsOrDisownsTheRecordsOfLevel3(t *testing.T) {
	eachKnown(t, "testdata/level3/*.txt", func(t *testing.T, h History) {
		for i := range h {
			raised := slices.Concat(History{"level 3"}, h[:i+1], History{"raise"}, h[i+1:], History{"settle"})
			if result := Play(t, raised, Options{}); result.Fault != nil {
				t.Fatalf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		}
	})
}

// needlessDoubt plays a history in which a restore gives up no point of some window, and returns the fault if that is never called whole.
func needlessDoubt(t *testing.T, history string) error {
	fault := Play(t, Parse(history), Options{}).Fault
	if fault != nil && !strings.Contains(fault.Error(), "never says that it is whole") {
		t.Fatal(fault)
	}
	return fault
}

// The delete rewrites a file with points ahead of the clock, which then looks like a write that is given up.
func TestGoingBackPastADeleteDoubtsNoWindowOfPointsAheadOfTheClock(t *testing.T) {
	known.Bug(t, needlessDoubt(t, "write raw b@1.3s a@1.3s\nbackup\ndelete raw 0s 24s turbine=a widen\nwrite raw a@-1s\ncompare\nsleep 5.1s\nrollup raw t3 1s 0s\nsettle"), "never says that it is whole")
}

func TestGoingBackToAClustersFirstInstantDoubtsNoEarlierWindow(t *testing.T) {
	known.Bug(t, needlessDoubt(t, "rollup raw t1 2s 0s\nbackup\ncompare\nwrite raw b@-600ms\nsettle"), "never says that it is whole")
}
