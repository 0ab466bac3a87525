package history

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
	for _, pattern := range []string{"testdata/*.txt", "testdata/level?/*.txt"} {
		eachKnown(t, pattern, func(t *testing.T, h History) {
			if result := Play(t, h, Options{}); result.Fault != nil {
				t.Errorf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		})
	}
}

// Level 3 gets those in its own folder wrong, and one that reaches it from level 2.
func TestKnownHistoriesAtLevel3(t *testing.T) {
	for _, pattern := range []string{"testdata/*.txt", "testdata/level2/*.txt"} {
		eachKnown(t, pattern, func(t *testing.T, h History) {
			wrong := filepath.Base(t.Name()) == "raise-of-an-empty-raw-table-that-was-a-target"
			if result := Play(t, append(h.atLevel3(), "raise", "settle"), Options{}); (result.Fault != nil) != wrong {
				t.Errorf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		})
	}
}

// The rules of a released level are fixed for ever, bugs and all, so the model must go on finding those.
func TestTheFaultsOfOldLevelsAreFound(t *testing.T) {
	for _, level := range []string{"2", "3"} {
		eachKnown(t, "testdata/level"+level+"/*.txt", func(t *testing.T, h History) {
			result := Play(t, slices.Insert(h, 0, "level "+level), Options{Strict: true})
			if result.Fault == nil {
				t.Errorf("nothing was found:\n%s", strings.Join(result.Trace, "\n"))
			}
			t.Log(result.Fault)
		})
	}
}

// Level 3 makes each wrong record itself, and is raised after any step.
func TestTheRaiseMendsOrDisownsTheRecordsOfLevel3(t *testing.T) {
	eachKnown(t, "testdata/level3/*.txt", func(t *testing.T, h History) {
		for i := range h {
			raised := slices.Concat(History{"level 3"}, h[:i+1], History{"raise"}, h[i+1:], History{"settle"})
			if result := Play(t, raised, Options{}); result.Fault != nil {
				t.Fatalf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		}
	})
}
