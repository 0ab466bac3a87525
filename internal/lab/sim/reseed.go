package sim

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

const (
	// otherSeeds and a script's own make twenty.
	otherSeeds = 19
	// seedStride is more than any script counts its own seeds up to.
	seedStride = 1000
)

var declaredTest = regexp.MustCompile(`(?m)^func (Test\w+)\(`)

// Reseed plays every test in some files of the running package again in other seeds, so that none passes by luck.
//
// mostMisses says in how many of those seeds each script may meet its known bug. A change of timing draws other runs, so
// each bound is what the bug's measured share passes about once in a hundred draws.
func Reseed(t *testing.T, mostMisses map[string]int, files ...string) {
	need.Long(t)
	names, outputs := testsIn(t, files), make([]string, otherSeeds)
	t.Run("shift", func(t *testing.T) {
		for i := range outputs {
			shift := *seedShift + uint64(i+1)*seedStride
			t.Run(fmt.Sprint(shift), func(t *testing.T) {
				t.Parallel()
				outputs[i] = playShifted(t, names, shift)
			})
		}
	})
	for _, name := range names {
		switch misses := countMisses(name, outputs); {
		case misses > mostMisses[name]:
			t.Errorf("the known bug of %s has grown to %d of %d seeds", name, misses, otherSeeds)
		case misses > 0:
			t.Logf("expected to fail: %s, in %d of %d seeds", name, misses, otherSeeds)
		}
	}
}

func testsIn(t *testing.T, files []string) (names []string) {
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range declaredTest.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}

// playShifted runs this program again, with one seed of each test, and returns what it printed.
func playShifted(t *testing.T, names []string, shift uint64) string {
	pattern := "^(" + strings.Join(names, "|") + ")$"
	run := exec.CommandContext(t.Context(), must(os.Executable()), "-test.run", pattern, "-test.v", "-test.short", "-shift", fmt.Sprint(shift))
	run.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", known.Reseeded+"=1")
	output, err := run.CombinedOutput()
	if err != nil {
		routine := regexp.MustCompile(`(?m)^ *(=== |--- PASS).*\n`)
		t.Errorf("replay with -short -shift %d:\n%s", shift, routine.ReplaceAll(output, nil))
	}
	return string(output)
}

// countMisses returns in how many of the outputs a test has met its known bug.
func countMisses(name string, outputs []string) (misses int) {
	missed := regexp.MustCompile(known.Missed + name + `\b`)
	for _, output := range outputs {
		if missed.MatchString(output) {
			misses++
		}
	}
	return misses
}
