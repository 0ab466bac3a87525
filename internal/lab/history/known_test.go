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
	for _, pattern := range []string{"testdata/*.txt", "testdata/level2/*.txt"} {
		eachKnown(t, pattern, func(t *testing.T, h History) {
			if result := Play(t, h, Options{}); result.Fault != nil {
				t.Errorf("%v\n%s", result.Fault, strings.Join(result.Trace, "\n"))
			}
		})
	}
}

// The rules of level 2 are fixed for ever, bugs and all, so the model must go on finding those.
func TestTheFaultsOfLevel2AreFound(t *testing.T) {
	eachKnown(t, "testdata/level2/*.txt", func(t *testing.T, h History) {
		result := Play(t, slices.Insert(h, 0, "level 2"), Options{Strict: true})
		if result.Fault == nil {
			t.Errorf("nothing was found:\n%s", strings.Join(result.Trace, "\n"))
		}
		t.Log(result.Fault)
	})
}
