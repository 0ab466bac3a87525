package sim

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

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
func Reseed(t *testing.T, files ...string) {
	need.Long(t)
	t.Parallel()
	pattern := "^(" + strings.Join(testsIn(t, files), "|") + ")$"
	for i := range uint64(otherSeeds) {
		shift := *seedShift + (i+1)*seedStride
		t.Run(fmt.Sprint("shift ", shift), func(t *testing.T) {
			t.Parallel()
			if err := playShifted(t, shift, pattern); err != nil {
				t.Error(err)
			}
		})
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

// playShifted runs this program again, with one seed of each test that matches a pattern.
func playShifted(t *testing.T, shift uint64, pattern string) error {
	run := exec.CommandContext(t.Context(), must(os.Executable()), "-test.run", pattern, "-test.v", "-test.short", "-shift", fmt.Sprint(shift))
	run.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GOMEMLIMIT=1500MiB")
	output, err := run.CombinedOutput()
	if err != nil {
		routine := regexp.MustCompile(`(?m)^ *(=== |--- PASS).*\n`)
		return fmt.Errorf("replay with -short -shift %d:\n%s", shift, routine.ReplaceAll(output, nil))
	}
	return nil
}
